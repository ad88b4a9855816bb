package client

import (
	"context"
	"net/url"
)

// MemoryCertificate answers GET /v1/items/{fingerprint}/memory. It shows to anyone
// with genesis and the rosters that the witnesses vouch for a listing that may have expired.
type MemoryCertificate struct {
	HeadCertificate
	Entry
	ListedMS  int64    `json:"listed_ms" doc:"When a jury certified the entry, in Unix milliseconds."`
	Summaries [][]byte `json:"summaries" doc:"The head names the first by its hash, each names the next, and the last has a note of the entry."`
}

// Memory returns what shows that a remembered item was listed.
func (c *Client) Memory(ctx context.Context, fingerprint, scheme string) (MemoryCertificate, error) {
	return get[MemoryCertificate](ctx, c, "/v1/items/"+url.PathEscape(fingerprint)+"/memory"+query("scheme", scheme))
}
