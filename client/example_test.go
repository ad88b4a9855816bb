package client_test

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"time"

	"tallyfold.org/tallyfold/client"
)

// A mail filter tells its node of a message, and learns whether it is bulk.
func Example() {
	server := exampleNode()
	defer server.Close()
	node := client.New(server.URL, nil).WithToken("what-is-in-the-api-token-file")

	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	message := client.Observation{Fingerprint: "5f2b51ca2fdc5baa31ec02e002f69aec", Scheme: "claim"}
	answer, err := node.Observe(ctx, []client.Observation{message}, client.WaitNone)
	if err != nil {
		log.Print("delivering it unchecked: ", err)
		return
	}
	// Anything but Popular, be it Stale or an Error, should let the mail through.
	if result := answer.Results[0]; result.Status == client.Popular {
		fmt.Printf("bulk: seen by %d relays, as of epoch %d\n", result.Count, answer.Epoch)
	}
	// Output: bulk: seen by 31 relays, as of epoch 7
}

// exampleNode stands in for a node, which is usually at 127.0.0.1:7401.
func exampleNode() *httptest.Server {
	return httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer what-is-in-the-api-token-file" {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		fmt.Fprint(w, `{"epoch": 7, "stale": false, "results": [{"status": "popular", "count": 31}]}`)
	}))
}
