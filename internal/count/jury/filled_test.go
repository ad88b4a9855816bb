package jury_test

import (
	"fmt"
	"testing"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/lab/expect"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// At 400,000 peers every listing takes a proof of 92 kB down the prover's own lane. Its lying mates fill that link first.
func TestMatesCannotFillAProversLink(t *testing.T) {
	t.Parallel()
	const peers, liars = 400_000, 13
	w := counttest.New(t, peers, defaults(peers))
	proveBehind := func(junkBytes int) error {
		v, item := w.View(0), counttest.Item(1)
		panel := jury.Draw(v).Panels[0]
		for _, liar := range v.Router.Mates[:liars] {
			junk := &wire.Parcel{
				RosterVersion: 1, Origin: uint32(liar), Lane: uint32(v.Router.Home.Seat),
				Committee: uint32(panel.Desk()), To: 999, Message: make([]byte, junkBytes),
			}
			if _, ok := v.Router.Admit(liar, junk); ok { // A peer does no more with a parcel of no known kind.
				v.Router.Carry(junk, wire.Encode(&wire.Message_Parcel{Parcel: junk}))
			}
		}
		made := proof.Proof{Item: item, CountedIn: epoch, Reports: w.Reports(item, epoch, w.Roster.IDs()[:v.Threshold]...)}.Pack(nil)
		panel.Submit(made, true, v.Router.Pick(v.Random, panel.Desk(), 1)...)
		for _, sent := range counttest.Flush(v.Office) {
			if p, ok := sent.Kind.(*wire.Message_Parcel); ok && roster.ID(p.Parcel.Origin) == v.Self {
				return nil
			}
		}
		return fmt.Errorf("a proof of %d bytes never left its prover, once %d mates had sent %d bytes each", len(made), liars, junkBytes)
	}
	if err := proveBehind(0); err != nil {
		t.Fatal(err)
	}
	expect.Failure(t, "F11, a link that lying mates can fill", proveBehind(92<<10))
}
