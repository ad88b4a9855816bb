package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestLookingUpNothingStillGivesTheNodesStanding(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"epoch":7,"stale":true}`) }))
	defer node.Close()
	if got, err := New(node.URL, nil).AllLookups(t.Context(), nil, ""); err != nil || got.Epoch != 7 || !got.Stale {
		t.Errorf("got %+v, %v", got, err)
	}
}
