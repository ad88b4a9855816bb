package client

import "context"

// Forecast answers POST /v1/mail/forecast.
type Forecast struct {
	Standing
	Finding
	Keys []Match `json:"keys" doc:"All that could give the message a score."`
}

// Scored returns the latest messages of the last week that had a score, and that have all of some words. A limit of 0 is the node's.
func (c *Client) Scored(ctx context.Context, words string, limit uint64) (Marks, error) {
	return get[Marks](ctx, c, "/v1/mail/scored"+query("q", words, "limit", number(limit)))
}

// Forecast returns what a copy of a message would get now. It is not counted, reported or noted.
func (c *Client) Forecast(ctx context.Context, m Message) (Forecast, error) {
	return post[Forecast](ctx, c, "/v1/mail/forecast", m)
}
