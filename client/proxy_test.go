package client

import (
	"errors"
	"net/http"
	"testing"
)

func TestAGatewaysErrorIsForeignEvenInANodesForm(t *testing.T) {
	for code, foreign := range map[int]bool{http.StatusBadGateway: true, http.StatusGatewayTimeout: true, http.StatusServiceUnavailable: false} {
		if got, _ := errors.AsType[*Error](error(refusal(code, []byte(`{"error":"no"}`)))); got.Foreign != foreign {
			t.Errorf("with %d, Foreign is %v", code, got.Foreign)
		}
	}
}
