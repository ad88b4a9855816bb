package verify_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/verify"
)

func TestStatusAndSources(t *testing.T) {
	w := rulestest.NewDistrustful(sig.NewEd25519(), 12)
	chain := rulestest.Must(roster.NewChain(w.Genesis, w.Network, w.Roster))
	claimed, stamped := rulestest.ItemOf(evidence.Claim, 1), rulestest.Item(1)
	stamps := func(item evidence.Item, sources ...int) (stamps []client.HolderReport) {
		for holder, source := range sources {
			r := w.StampBy(source, item, roster.ID(holder), epoch)
			stamps = append(stamps, client.HolderReport{Holder: uint32(holder), Evidence: r.Evidence})
		}
		return stamps
	}
	for _, tc := range []struct {
		item   evidence.Item
		count  int
		status string
		stamps []client.HolderReport
		want   string
	}{
		{claimed, 5, client.Reported, nil, "valid: (only reported"},
		{claimed, 5, "", nil, "valid: (only reported"},
		{claimed, 6, client.Popular, nil, "valid: (popular)"},
		{claimed, 5, client.Popular, nil, "refused: it says \"popular\""},
		{claimed, 6, client.Popular, stamps(stamped, 0, 0, 0, 1), "refused: it has stamps, but lists a claim"},
		{stamped, 4, client.Popular, stamps(stamped, 0, 0, 0, 1), "valid: (popular; sources of its stamps: 2)"},
		{stamped, 4, client.Popular, nil, "valid: (popular; the file has no stamps"},
		{stamped, 4, client.Popular, stamps(stamped, 1, 1, 1, 1), "refused: its stamps: a listing needs the stamps of 2 sources"},
		{stamped, 4, client.Popular, stamps(rulestest.Item(2), 0, 0, 0, 1), "refused: its stamps: the evidence is not signed"},
		{stamped, 4, client.Popular, make([]client.HolderReport, 4), "refused: its stamps: evidence is 75 bytes, not 0"},
	} {
		entry, jury := rules.Entry{Item: tc.item, Count: tc.count, CountedIn: epoch}, w.Juries(epoch)[0]
		update := w.UpdateBy(w.Proposal(w.Genesis.StartOf(epoch), entry), jury.Majority())
		file := answer.Certificate(client.Standing{}, w.Network.ID, rules.Bars{}, peer.Certificate{Entry: entry, Update: update, Jury: jury})
		file.Status, file.Stamps = tc.status, tc.stamps
		shown, err := verify.New(w.Genesis, chain, w.Genesis.StartOf(epoch)).File(rulestest.Must(json.Marshal(file)))
		got := "valid:" + strings.TrimPrefix(shown, fmt.Sprintf("%v was listed with %d holders", tc.item, tc.count))
		if err != nil {
			got = fmt.Sprint("refused: ", err)
		}
		if !strings.HasPrefix(got, tc.want) {
			t.Errorf("got %q, want %q", got, tc.want)
		}
	}
}

func TestAVeryLateVersionVoidsNoCertificate(t *testing.T) {
	if err := verifyOverdue(rulestest.NewWith(sig.NewEd25519(), 7)); err != nil {
		t.Error(err)
	}
}

// The four voters are a third of twelve.
func TestAThirdOfTheMembersCannotSignAsARetiredJury(t *testing.T) {
	w := rulestest.NewWith(sig.NewEd25519(), 7)
	for joiners, valid := range map[byte]bool{4: true, 5: false} {
		err := verifyOverdue(w, func(d *roster.Draft) {
			for i := range joiners {
				key := sig.FromSeed([32]byte{i})
				d.Join(key.Public(), w.Network.VoteKey(key), "joiner.invalid:7400")
			}
		})
		if (err == nil) != valid {
			t.Errorf("with %d newcomers: %v", joiners, err)
		}
	}
}

// Version 2 is due in epoch 2, and reaches the members only after epoch 15. Their last head under version 1 shows that.
func TestAVeryLateVersionVoidsNoCertificateOfAJuryThatIsFewOfTheMembers(t *testing.T) {
	w, _ := versions()
	second := w.Next(2, beginByHandover(w))
	for name, tc := range map[string]struct {
		head  client.HeadCertificate
		valid bool
	}{
		"a head of its epoch":    {head(w, 15, 23, 0), true},
		"one of two before":      {head(w, 13, 23, 0), true},
		"one of three before":    {head(w, 12, 23, 0), false},
		"one with too few votes": {head(w, 15, 19, 0), false},
		"the next version's":     {head(second, 15, 23, 0), false},
	} {
		file := certificate(w, 15, 8)
		file.InForce = &tc.head
		if _, err := verifyUnder(file, w, second); (err == nil) != tc.valid {
			t.Errorf("with %s: %v", name, err)
		}
	}
}

// An earlier release's certificate has no head. It is the very kind of file that the next test wants refused.
func TestAVeryLateVersionVoidsNoCertificateOfAnEarlierProtocol(t *testing.T) {
	if knownbug.Open(t, "O2", `cannot sign for epoch 15`) {
		return
	}
	w, _ := versions()
	if err := verifyOverdue(w); err != nil {
		t.Error(err)
	}
}

// Version 2 reached every member in time, but does not require protocol 8.
func TestAReseedUnderAnEarlierProtocolEndsTheOldJuriesAtOnce(t *testing.T) {
	if knownbug.Open(t, "U12", `jurors of epoch 15 signed that`) {
		return
	}
	first, _ := versions()
	expect(t, "a forgery", certificate(first, secondFrom+5, 8), "cannot sign for epoch")
}

func beginByHandover(w *rulestest.Network) func(*roster.Draft) {
	return func(d *roster.Draft) { d.ChangePolicy(w.Genesis).Protocol = rules.HandoverProtocol }
}

func verifyUnder(file client.Certificate, first, second *rulestest.Network) (string, error) {
	chain := rulestest.Must(roster.NewChain(first.Genesis, first.Network, first.Roster, second.Roster))
	return verify.New(first.Genesis, chain, first.Genesis.StartOf(1000)).File(rulestest.Must(json.Marshal(file)))
}

// Version 2 begins in epoch 2, and reaches the members only after epoch 15.
func verifyOverdue(w *rulestest.Network, changes ...func(*roster.Draft)) error {
	entry, jury := rules.Entry{Item: rulestest.Item(1), Count: 4, CountedIn: 15}, w.Juries(15)[0]
	update := w.UpdateBy(w.Proposal(w.Genesis.StartOf(15), entry), jury.Majority())
	file := answer.Certificate(client.Standing{}, w.Network.ID, rules.Bars{}, peer.Certificate{Entry: entry, Update: update, Jury: jury})
	chain := rulestest.Must(roster.NewChain(w.Genesis, w.Network, w.Roster, w.Next(2, changes...).Roster))
	_, err := verify.New(w.Genesis, chain, w.Genesis.StartOf(16)).File(rulestest.Must(json.Marshal(file)))
	return err
}

// Version 2 reached every member in time. Whoever has bought eight of the forty has them sign as a jury of version 1.
func TestAReseedEndsTheOldJuriesAtOnce(t *testing.T) {
	first, _ := versions()
	second, last := first.Next(secondFrom, beginByHandover(first)), head(first, secondFrom-1, 23, 0)
	for _, epoch := range []uint64{secondFrom + rules.Window + 1, secondFrom + 5} {
		forgery := certificate(first, epoch, 8)
		for _, forgery.InForce = range []*client.HeadCertificate{nil, &last} {
			if got, err := verifyUnder(forgery, first, second); err == nil || !strings.Contains(err.Error(), "cannot sign for epoch") {
				t.Errorf("a forgery of epoch %d: got %q and %v", epoch, got, err)
			}
		}
	}
}

// Version 2 admits forty more, and is due in epoch 2. It reaches the members only after epoch 3.
func TestALateVersionChangesNoCertificatesStatus(t *testing.T) {
	w := rulestest.NewDistrustful(sig.NewEd25519(), 40)
	second := w.Next(2, func(d *roster.Draft) {
		for i := range byte(40) {
			key := sig.FromSeed([32]byte{9, i})
			d.Join(key.Public(), w.Network.VoteKey(key), fmt.Sprintf("joiner%d.invalid:7400", i))
		}
	})
	entry, jury := rules.Entry{Item: rulestest.ItemOf(evidence.Claim, 1), Count: 20, CountedIn: 3}, w.Juries(3)[0]
	update := w.UpdateBy(w.Proposal(w.Genesis.StartOf(3), entry), jury.Majority())
	file := answer.Certificate(client.Standing{}, w.Network.ID, rules.Bars{}, peer.Certificate{Entry: entry, Update: update, Jury: jury})
	for want, inForce := range map[string]*client.HeadCertificate{client.Popular: new(head(w, 3, 23, 0)), client.Reported: nil} { // Earlier releases gave no head.
		for _, file.Status = range []string{client.Popular, client.Reported} {
			file.InForce = inForce
			if _, err := verifyUnder(file, w, second); (err == nil) != (file.Status == want) {
				t.Errorf("a certificate that is %s says %s: %v", want, file.Status, err)
			}
		}
	}
}
