package cli

import (
	"cmp"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/home"
)

// askTimeout is longer than any wait of a node's own.
const askTimeout = 90 * time.Second

// endpoint holds the flags that say where a node's API is, and how to be let in.
type endpoint struct{ address, tokenFile string }

func apiFlag(cmd *cobra.Command, api *endpoint) {
	cmd.Flags().StringVar(&api.address, "api", cmp.Or(os.Getenv("TALLYFOLD_API"), home.DefaultAPI), "the `address` of the node's API (or set TALLYFOLD_API)")
	cmd.Flags().StringVar(&api.tokenFile, "token-file", os.Getenv("TALLYFOLD_TOKEN_FILE"), "the `file` with the API's token, if it has one (or set TALLYFOLD_TOKEN_FILE)")
}

// connect returns a client that calls through via, or if that is nil, one for a single command.
func (e endpoint) connect(via *http.Client) (*client.Client, error) {
	c := client.New(e.address, cmp.Or(via, &http.Client{Timeout: askTimeout}))
	if e.tokenFile == "" {
		return c, nil
	}
	token, err := access.ReadToken(e.tokenFile)
	return c.WithToken(token), err
}

// connectIn is connect, once e is pointed at the node that runs in dir, if that is not empty.
func (e *endpoint) connectIn(dir string, via *http.Client) (*client.Client, error) {
	if dir != "" {
		config, err := home.ReadConfig(dir)
		if err != nil {
			return nil, err
		}
		*e = e.in(dir, config)
	}
	return e.connect(via)
}

func (e endpoint) in(dir string, config home.Config) endpoint {
	return endpoint{config.LocalAPI(), cmp.Or(e.tokenFile, config.TokenPath(dir))}
}
