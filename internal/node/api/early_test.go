package api

import (
	"net/http"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/core/peer"
)

func TestAStartingNodeConfirmsValidMailWithItsEarlyEpoch(t *testing.T) {
	const post = `POST /v1/observations {"observations": [{"fingerprint": "$A", "scheme": "claim"}`
	for _, tc := range []struct {
		early   uint64
		request string
		code    int
		says    string
	}{
		{7, post + `]}`, http.StatusOK, `"epoch":7,"stale":true`},
		{0, post + `]}`, http.StatusServiceUnavailable, `"epoch":0`},
		{7, post + `, {"fingerprint": "$B", "scheme": "new"}]}`, http.StatusServiceUnavailable, `"epoch":0`},
		{7, "GET /v1/items/$A", http.StatusServiceUnavailable, `"epoch":0`},
	} {
		f := newFake()
		f.standing = peer.Standing{EarlyEpoch: tc.early}
		if got := f.call(tc.request); got.Code != tc.code || !strings.Contains(got.Body.String(), tc.says) {
			t.Errorf("%+v: %d %s", tc, got.Code, got.Body)
		}
	}
}
