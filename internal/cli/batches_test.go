package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

func TestObserveReadsEveryBody(t *testing.T) {
	const body = `{"observations": [{"fingerprint": "aa"}]}` + "\n"
	for input, want := range map[string]int{body: 1, body + body: 2, "": 0, body + "junk": 0, body + "{}": 0} {
		if got, err := readObservations(strings.NewReader(input)); len(got) != want || (err == nil) != (want > 0) {
			t.Errorf("%q gives %v, %v", input, got, err)
		}
	}
}

func TestBatchesOfAnySizeAreSentAsTheNodeTakesThem(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var body struct{ Fingerprints, Observations []any }
		json.NewDecoder(r.Body).Decode(&body)
		if len(body.Fingerprints) > client.MaxBatch || body.Fingerprints == nil && body.Observations == nil {
			t.Errorf("%s is sent %d fingerprints and no observations", r.URL.Path, len(body.Fingerprints))
		}
		json.NewEncoder(w).Encode(client.Results{Results: make([]client.Result, len(body.Fingerprints))})
	}))
	defer server.Close()
	c := client.New(server.URL, nil)
	if got, err := lookUp(t.Context(), c, make([]string, client.MaxBatch+1), ""); err != nil || len(got.Results) != client.MaxBatch+1 {
		t.Errorf("%d results, %v", len(got.Results), err)
	}
	if _, err := c.Observe(t.Context(), nil, client.WaitDisk); err != nil {
		t.Error(err)
	}
}
