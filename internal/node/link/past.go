package link

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// A guest that asks for past listings sends a nonce and a query. The member sends its signature on those and a page, and then the page.
const (
	pastDomain sig.Domain = "past"

	nonceBytes   = 16
	queryBytes   = 8 + 32 + 1 + 1
	maxPageBytes = 256 << 10
)

func (m *Mesh) givePast(conn paced) {
	asked, key := make([]byte, nonceBytes+queryBytes), m.credentials.Load().key
	if _, err := io.ReadFull(conn, asked); err != nil || key == nil || m.guests.past == nil {
		return
	}
	if page, err := m.guests.past(asked[nonceBytes:]); err == nil {
		_, _ = conn.Write(append(m.network.Sign(key, pastDomain, slices.Concat(asked, page)), page...)) // The guest sees that it is cut short.
	}
}

// FetchPast returns what Config.Past gives for a query, at a member. A peer shows its pass, as mail waits for these pages.
func (m *Mesh) FetchPast(ctx context.Context, id roster.ID, address string, key sig.PublicKey, query []byte) (page []byte, err error) {
	asked := append(make([]byte, nonceBytes), query...)
	rand.Read(asked[:nonceBytes])
	err = m.fetchAsPeer(ctx, id, address, pastPassGreeting, pastGreeting, string(asked), func(from io.Reader) error {
		answer, err := io.ReadAll(io.LimitReader(from, sig.SignatureSize+maxPageBytes))
		if err != nil {
			return err
		}
		if len(answer) < sig.SignatureSize || !m.network.Verify(key, pastDomain, slices.Concat(asked, answer[sig.SignatureSize:]), answer[:sig.SignatureSize]) {
			return errors.New("the member has not signed that page")
		}
		page = answer[sig.SignatureSize:]
		return nil
	})
	return page, err
}
