package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"sync"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/authority/service"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"tallyfold": func() { os.Exit(Main()) }})
}

func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata",
		RequireExplicitExec: true,
		Cmds:                map[string]func(*testscript.TestScript, bool, []string){"stubnode": stubNode},
		Setup: func(env *testscript.Env) error {
			env.Setenv(service.MemoDirVariable, env.WorkDir)
			return nil
		},
	})
}

// stubNode, given the folder from `init --local`, sets $API to a server that has
// as much of a node as the roster commands use. Package e2e tries the real one.
func stubNode(ts *testscript.TestScript, _ bool, args []string) {
	dir := ts.MkAbs(args[0])
	_, chain, err := home.ReadChain(home.NodeDir(dir, 0))
	ts.Check(err)

	var mu sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		version, _ := strconv.ParseUint(req.FormValue("version"), 10, 64)
		switch {
		case req.Method == http.MethodPost:
			stubSubmit(w, req, chain)
		case chain.Version(version) != nil:
			w.Write(chain.Version(version).Encode())
		default:
			http.NotFound(w, req)
		}
	}))
	ts.Defer(server.Close)
	ts.Setenv("API", server.URL)
}

func stubSubmit(w http.ResponseWriter, req *http.Request, chain *roster.Chain) {
	body, _ := io.ReadAll(req.Body)
	r, err := roster.Decode(body)
	if err == nil {
		err = chain.Add(r)
	}
	if err != nil {
		w.WriteHeader(http.StatusConflict)
		json.NewEncoder(w).Encode(client.Failure{Error: err.Error()})
		return
	}
	json.NewEncoder(w).Encode(client.RosterAccepted{Version: r.Version, FromEpoch: r.FromEpoch})
}
