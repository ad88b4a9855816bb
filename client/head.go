package client

import (
	"context"
	"encoding/hex"
	"fmt"
)

// Digest is a SHA-256 hash, which JSON carries in hexadecimal.
type Digest [32]byte

// MarshalText implements [encoding.TextMarshaler].
func (d Digest) MarshalText() ([]byte, error) { return Hex(d[:]).MarshalText() }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (d *Digest) UnmarshalText(text []byte) error {
	if len(text) != 2*len(d) {
		return fmt.Errorf("a digest has %d hex digits, not %d", 2*len(d), len(text))
	}
	_, err := hex.Decode(d[:], text)
	return err
}

// Head names a point of the list that most of the network's witnesses have signed.
type Head struct {
	Digest        Digest `json:"digest" doc:"In hex. GET /v1/head?digest= gives its signatures."`
	Kind          string `json:"kind" enum:"bare,firm,closing" doc:"A node says not_popular only on a firm head, or for a few seconds after a roster change on a closing one."`
	TimeMS        int64  `json:"time_ms" doc:"When it was proposed, in Unix milliseconds."`
	RosterVersion uint64 `json:"roster_version" doc:"The roster from which the witnesses were drawn."`
	Votes         int    `json:"votes" doc:"How many of them signed."`
}

// HeadCertificate answers GET /v1/head. It shows to anyone with genesis and the rosters that the witnesses signed its head.
type HeadCertificate struct {
	Standing
	Network  Hex    `json:"network" doc:"The network's id."`
	Proposal []byte `json:"proposal" doc:"The head's kind, time and proposer, and the updates that it names, packed as they were signed."`
	Sound    Votes  `json:"sound" doc:"The votes of the witnesses that were sure to have lost nothing."`
	Unsound  Votes  `json:"unsound" doc:"The others'."`
}

// Votes is those of some witnesses.
type Votes struct {
	Signers   Hex `json:"signers,omitempty" doc:"A bit for each witness, by rank."`
	Signature Hex `json:"signature,omitempty" doc:"Their BLS signatures, added into one."`
}

// Head returns the signatures of the head that an answer named, or with no digest, of the node's present one.
func (c *Client) Head(ctx context.Context, digest string) (HeadCertificate, error) {
	return get[HeadCertificate](ctx, c, "/v1/head"+query("digest", digest))
}
