package api

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/core/peer"
)

func TestASpamReportIsTakenOnlyOnceItCountsAndIsOnDisk(t *testing.T) {
	const spam = `{"message":{"whole":"$A"}}`
	for name, tc := range map[string]struct {
		body                string
		observeErr, diskErr error
		code                int
		want                string
	}{
		"taken":         {spam, nil, nil, http.StatusOK, `"status":"taken"`},
		"no keys":       {`{"message":{}}`, nil, nil, http.StatusOK, `"status":"uncounted"`},
		"a bad trait":   {`{"message":{"traits":[{"kind":"link","members":["00"]}]}}`, nil, nil, http.StatusBadRequest, "8 bytes"},
		"over the rate": {spam, peer.ErrOverloaded, nil, http.StatusTooManyRequests, "error"},
		"a full disk":   {spam, nil, peer.ErrDisk, http.StatusInsufficientStorage, "error"},
		"refused":       {spam, errors.New("no member"), nil, http.StatusConflict, "no member"},
	} {
		f := newFakeIn(t.TempDir())
		f.observeErr, f.diskErr = tc.observeErr, tc.diskErr
		if w := f.call("POST /v1/mail/spam " + tc.body); w.Code != tc.code || !strings.Contains(w.Body.String(), tc.want) {
			t.Errorf("%s: %d %s", name, w.Code, w.Body)
		}
	}
}
