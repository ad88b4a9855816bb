package e2e

import (
	"errors"
	"net/http"
	"testing"

	"tallyfold.org/tallyfold/e2e/signers"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

func TestAPostedRosterReachesEveryDisk(t *testing.T) {
	t.Parallel()
	n := start(t, usualEpoch)
	from := n.current(0).Epoch + 2*roster.Notice
	next, err := n.Roster().Next(from).Roster()
	n.must(err)
	rival, err := n.Roster().Next(from + 1).Roster()
	n.must(err)
	late, err := n.Roster().Next(n.current(0).Epoch + roster.Notice - 1).Roster()
	n.must(err)

	if _, err := n.client(0).AddRoster(t.Context(), next.Encode()); codeOf(err) != http.StatusBadRequest {
		t.Errorf("an unsigned roster: %v", err)
	}
	if _, err := n.client(0).AddRoster(t.Context(), n.signed(late).Encode()); codeOf(err) != http.StatusConflict {
		t.Errorf("a late roster: %v", err)
	}
	next = n.signed(next)
	_, err = n.client(0).AddRoster(t.Context(), next.Encode())
	n.must(err)
	for i := range peers {
		dir := n.node(i).Dir
		n.eventually(func() error {
			_, chain, err := home.ReadChain(dir)
			if err == nil && chain.Latest().Digest() != next.Digest() {
				err = errors.New("the roster is not in " + dir)
			}
			return err
		})
	}
	for name, r := range map[string]*roster.Roster{"a conflicting": n.signed(rival), "an old": n.Roster()} {
		if _, err := n.client(1).AddRoster(t.Context(), r.Encode()); codeOf(err) != http.StatusConflict {
			t.Errorf("%s roster: %v", name, err)
		}
	}
}

func (n network) signed(r *roster.Roster) *roster.Roster {
	n.t.Helper()
	r, err := signers.Sign(n.Genesis(), n.Dir(), r)
	n.must(err)
	return r
}
