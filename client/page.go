package client

// This file has the calls that the status page needs beyond the others.

import "context"

// Matches answers GET /v1/search.
type Matches struct {
	Standing
	Items   []Entry `json:"items" doc:"The matches with the highest counts, highest first."`
	Matches int     `json:"matches" doc:"How many entries match in all."`
}

// Load answers GET /v1/load.
type Load struct {
	Standing
	Samples []Sample `json:"samples" doc:"One every 5 s for the last hour, oldest first."`
}

// Sample is what a node had done since its start, at one moment.
type Sample struct {
	UptimeSeconds float64 `json:"uptime_s" doc:"When it was taken."`
	CPUSeconds    float64 `json:"cpu_s"`
	ReceivedBytes uint64  `json:"received_bytes" doc:"From other peers."`
	SentBytes     uint64  `json:"sent_bytes" doc:"To other peers."`
	Observations  uint64  `json:"observations" doc:"Those accepted, without repeats."`
	ReportsSaved  uint64  `json:"reports_saved"`
	Stale         bool    `json:"stale"`
}

// Search finds the entries whose fingerprints contain some hex digits. Here an
// empty scheme means any.
func (c *Client) Search(ctx context.Context, digits, scheme string) (Matches, error) {
	return get[Matches](ctx, c, "/v1/search"+query("q", digits, "scheme", scheme))
}

// Load returns the node's record of its own load.
func (c *Client) Load(ctx context.Context) (Load, error) {
	return get[Load](ctx, c, "/v1/load")
}
