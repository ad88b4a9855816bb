package api

import (
	"encoding/json"
	"net/http"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/genesis"
)

// withoutStamps is a node whose network has just stopped accepting stamps. What they listed "lapses as usual" (docs/roster.md).
type withoutStamps struct{ *fake }

func (withoutStamps) Policy() *genesis.Policy { return &genesis.Policy{Schemes: []string{"claim"}} }

func TestEveryPageCanBeReadAfterASchemeIsDropped(t *testing.T) {
	f := newFake()
	f.handler = New(genesis.Defaults(), withoutStamps{f}, f.local)
	var first client.Page
	if err := json.Unmarshal(f.call("GET /v1/popular?limit=1").Body.Bytes(), &first); err != nil {
		t.Fatal(err)
	}
	if second := f.call("GET /v1/popular?limit=1&after=" + first.Next); second.Code != http.StatusOK {
		t.Errorf("the node refuses its own \"next\": %d %s", second.Code, second.Body)
	}
}
