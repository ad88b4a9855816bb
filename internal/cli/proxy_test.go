package cli

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
)

func TestNoCommandCallsANodeThroughAProxy(t *testing.T) {
	var direct atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		direct.Add(1)
		w.WriteHeader(http.StatusTeapot)
	}))
	defer node.Close()
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("the proxy got %s", r.URL) }))
	defer proxy.Close()
	address := strings.Replace(node.URL, "127.0.0.1", "0.0.0.0", 1) // It reaches loopback, which Go exempts only by its usual names.
	item := strings.Repeat("ab", 20)
	for _, command := range []string{"status", "popular", "watch", "senders", "clear --list", "export --format rbldnsd", "check " + item, "explain " + item, "observe " + item} {
		cmd := exec.CommandContext(t.Context(), "tallyfold", append(strings.Fields(command), "--api", address)...)
		cmd.Env = append(os.Environ(), "HTTP_PROXY="+proxy.URL, "NO_PROXY=", "no_proxy=")
		if output, _ := cmd.CombinedOutput(); direct.Swap(0) == 0 {
			t.Errorf("%s did not call the node: %s", command, output)
		}
	}
}
