package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

// checkAt asks a node that gives each of its schemes one verdict. Stamp is its first.
func checkAt(t *testing.T, verdicts map[string]string, statusCode int) (client.Results, error) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			w.WriteHeader(statusCode)
			_ = json.NewEncoder(w).Encode(client.Status{Schemes: []string{"stamp", "claim"}[:len(verdicts)]})
			return
		}
		asked := client.Lookups{Scheme: "stamp"}
		_ = json.NewDecoder(r.Body).Decode(&asked)
		verdict, accepted := verdicts[asked.Scheme]
		if !accepted {
			w.WriteHeader(http.StatusBadRequest)
		}
		_ = json.NewEncoder(w).Encode(client.Results{
			Standing: client.Standing{Epoch: 7, Stale: verdict == client.Stale},
			Results:  []client.Result{{Verdict: client.Verdict{Scheme: asked.Scheme, Status: verdict}}},
		})
	}))
	defer node.Close()
	return lookUp(t.Context(), client.New(node.Listener.Addr().String(), node.Client()), []string{strings.Repeat("ab", 20)}, "")
}

func TestCheckNeedsNothingButLookups(t *testing.T) {
	for want, verdicts := range map[string]map[string]string{
		client.NotPopular: {"stamp": client.NotPopular},
		client.Popular:    {"stamp": client.NotPopular, "claim": client.Popular},
	} {
		if got, err := checkAt(t, verdicts, http.StatusTooManyRequests); err != nil || got.Stale || got.Results[0].Status != want {
			t.Errorf("under %v: %+v, %v", verdicts, got, err)
		}
	}
}

func TestCheckIsStaleIfItsAnswerUnderEitherSchemeIs(t *testing.T) {
	got, err := checkAt(t, map[string]string{"stamp": client.NotPopular, "claim": client.Stale}, http.StatusOK)
	if err != nil || !got.Stale || got.Results[0].Status != client.Stale {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestADoubtUnderOneSchemeHidesNoListingThatIsRememberedUnderTheOther(t *testing.T) {
	remembered := client.Result{Verdict: client.Verdict{Status: client.NotPopular, Remembered: new(client.Memory)}}
	unread := client.Result{Verdict: client.Verdict{Status: client.NotPopular, MemoryUnread: true}}
	if weight(remembered) <= weight(unread) {
		t.Error("whichever scheme is asked first would be shown")
	}
}

func TestAListOfFingerprintsMayComeFromWindows(t *testing.T) {
	if got := asListed([]string{"\ufeffab\r", "cd\r", "\r"}); !slices.Equal(got, []string{"ab", "cd"}) {
		t.Errorf("got %q", got)
	}
}
