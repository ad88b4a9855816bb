package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// Cleared is a [Finding]'s status: the network's operators have asked that the message be marked no more.
const Cleared = "cleared"

// ClearRequest is the body of POST /v1/clearings. It is about one message.
type ClearRequest struct {
	Fingerprints []string `json:"fingerprints,omitempty" doc:"Its keys, each 16 to 64 bytes in hex. The first stands for it."`
	Message      []byte   `json:"message,omitempty" doc:"Or the message, with its header, in base64. All its keys are then asked for."`
	Signer       string   `json:"signer,omitempty" doc:"Takes that as signed by this domain, whatever its Authentication-Results say."`
	Reason       string   `json:"reason,omitempty" doc:"One line of at most 200 bytes, which anyone can read."`
	ForSeconds   uint32   `json:"for_s,omitempty" doc:"How long the request lasts: 30 days by default, and 365 at most."`
	Undo         bool     `json:"undo,omitempty" doc:"Takes this member's request back."`
}

// Clearing says who has asked that one key be marked no more.
type Clearing struct {
	Fingerprint string    `json:"fingerprint" doc:"In hex. A clearing holds under every scheme."`
	Cleared     bool      `json:"cleared" doc:"Enough have asked."`
	Until       time.Time `json:"until,omitzero" required:"false" doc:"When that ends, unless requests are renewed or undone."`
	Members     int       `json:"members" doc:"How many members ask."`
	Authorities int       `json:"authorities" doc:"How many authorities ask."`
	Reason      string    `json:"reason,omitempty" doc:"That of one of the requests."`
	Own         bool      `json:"own,omitempty" doc:"This member asks. Among over 1,024 members, that counts only while it is drawn."`
}

// ClearingBar is how many must ask. Either number is enough.
type ClearingBar struct {
	MembersNeeded     int `json:"members_needed"`
	AuthoritiesNeeded int `json:"authorities_needed"`
}

// ClearRequests are others' requests that have yet to clear their messages, and that this node has not joined.
type ClearRequests struct {
	ClearingBar
	Open  int        `json:"open" doc:"How many there are, up to 2,000."`
	First []Clearing `json:"first" doc:"The ten that have most askers."`
}

// Clearings answers GET /v1/clearings.
type Clearings struct {
	Standing
	ClearingBar
	Clearings []Clearing `json:"clearings"`
}

// ClearingCertificate answers GET /v1/clearings/{fingerprint} and POST /v1/clearings.
type ClearingCertificate struct {
	Standing
	Clearing
	ClearingBar
	Network       Hex      `json:"network" doc:"The network's id."`
	RosterVersion uint64   `json:"roster_version" doc:"The roster whose members and authorities are counted."`
	Askers        []Asker  `json:"askers"`
	Pleas         [][]byte `json:"pleas" doc:"If the key is cleared, the askers' signed pleas."`
}

// Asker is one signer's request.
type Asker struct {
	Member    *uint32   `json:"member,omitempty" doc:"A member's id."`
	Authority Hex       `json:"authority,omitempty" doc:"Or an authority's key."`
	Made      time.Time `json:"made"`
	Until     time.Time `json:"until"`
	Reason    string    `json:"reason,omitempty"`
}

// Clear has the member ask that a message be marked no more, or take that back. It returns once most members have that on disk.
func (c *Client) Clear(ctx context.Context, r ClearRequest) (ClearingCertificate, error) {
	return post[ClearingCertificate](ctx, c, "/v1/clearings", r)
}

// Clearing explains one key, whether it is cleared or not.
func (c *Client) Clearing(ctx context.Context, fingerprint string) (ClearingCertificate, error) {
	return get[ClearingCertificate](ctx, c, "/v1/clearings/"+url.PathEscape(fingerprint))
}

// Clearings returns every key that is cleared, whether it is listed, remembered or neither.
func (c *Client) Clearings(ctx context.Context) (Clearings, error) {
	return get[Clearings](ctx, c, "/v1/clearings")
}

// ClearingsAsked returns the first key of each message that anyone asks to clear.
func (c *Client) ClearingsAsked(ctx context.Context) (Clearings, error) {
	return get[Clearings](ctx, c, "/v1/clearings?show=asked")
}

// Plea returns the signed plea of the authority with that key, in hex.
func (c *Client) Plea(ctx context.Context, authority string) ([]byte, error) {
	return c.do(ctx, http.MethodGet, "/v1/pleas/"+url.PathEscape(authority), "", nil)
}

// AddPlea gives a member an authority's signed plea, which it passes on to the network.
func (c *Client) AddPlea(ctx context.Context, plea []byte) (Standing, error) {
	return call[Standing](ctx, c, http.MethodPost, "/v1/pleas", "application/octet-stream", plea)
}
