package client

import "context"

// Hashes answers GET /v1/remembered.
type Hashes struct {
	Standing
	Hashes []byte `json:"hashes" doc:"Those of remembered listings, ascending, of eight bytes each: the start of the SHA-256 of the scheme's number in one byte, and the fingerprint."`
	Next   uint64 `json:"next,omitempty,string" doc:"There is a further page."`
}

// Names answers GET /v1/remembered/names.
type Names struct {
	Standing
	Popular  []string `json:"popular" doc:"Items that the node has seen popular, each as scheme:fingerprint. They may repeat."`
	Reported []string `json:"reported" doc:"Those that it has seen reported. Their hashes are taken with a zero byte in front."`
	Next     uint64   `json:"next,omitempty" doc:"There is a further page."`
}

// Remembered returns a page of the hashes of past listings. from is 0, or the Next of the page before.
func (c *Client) Remembered(ctx context.Context, from uint64) (Hashes, error) {
	return get[Hashes](ctx, c, "/v1/remembered"+query("from", number(from)))
}

// RememberedNames returns a page of the items that those stand for, as far as the node knows them.
func (c *Client) RememberedNames(ctx context.Context, from uint64) (Names, error) {
	return get[Names](ctx, c, "/v1/remembered/names"+query("from", number(from)))
}
