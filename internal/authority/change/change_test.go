package change_test

import (
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
)

func TestCount(t *testing.T) {
	w := authoritytest.New(t, 4, 5)
	wants := func(changes ...change.Change) change.Ballot { return change.Ballot{Changes: changes} }
	absent := func(ids ...roster.ID) change.Ballot { return change.Ballot{Absent: ids} }
	thrice := func(b change.Ballot) []change.Ballot { return []change.Ballot{b, b, b} }
	newCard, copied := authoritytest.Card("new"), authoritytest.Card("copier")
	copied.VoteKey = newCard.VoteKey
	join := w.Invite(0, "a").Apply(w.Network, newCard)
	needsLast := wants(change.Invite(w.Network, w.Authorities[3], [32]byte{}, time.Time{}, true).Apply(w.Network, newCard))
	peer := authoritytest.Card(1).Key

	for _, tc := range []struct {
		name    string
		ballots []change.Ballot
		want    string // the ids, and the authorities' quorum and number; or "" for no version
	}{
		{"a quorum admit", thrice(wants(join)), "[0 1 2 3 4 5] 3/4"},
		{"one short do not", []change.Ballot{wants(join), wants(join, join), {}, {}}, ""},
		{"a quorum drop", []change.Ballot{absent(1, 2), absent(1, 2, 2), absent(1, 99), absent(3)}, "[0 2 3 4] 3/4"},
		{"a giver's approval is needed", thrice(needsLast), ""},
		{"and is one of the quorum", []change.Ballot{{}, needsLast, needsLast, needsLast}, "[0 1 2 3 4 5] 3/4"},
		{"a vote key serves one peer", thrice(wants(join, w.Invite(0, "b").Apply(w.Network, copied))), "[0 1 2 3 4 5] 3/4"},
		{"a quorum reseed", thrice(change.Ballot{Reseed: true}), "[0 1 2 3 4] 3/4"},
		{"one short do not reseed", []change.Ballot{{Reseed: true}, {Reseed: true}, {}}, ""},
		{"nobody goes if too few would stay", thrice(change.Ballot{Absent: []roster.ID{0, 1, 2, 3, 4}, Reseed: true}), "[0 1 2 3 4] 3/4"},
		{"the quorum follows the authorities", thrice(wants(change.Change{Kind: change.AddAuthority, Key: peer})), "[0 1 2 3 4] 4/5"},
		{"nonsense changes nothing", thrice(wants(change.Change{Kind: change.Join}, change.Change{Kind: change.Rekey, Key: peer}, change.Change{})), ""},
	} {
		t.Run(tc.name, func(t *testing.T) {
			for i, ballot := range tc.ballots {
				tc.ballots[i] = w.Sign(w.Authorities[i], ballot)
			}
			got := ""
			if outcome, err := w.Count(change.Bundle(tc.ballots)); err == nil {
				policy := outcome.Draft.PolicyUnder(w.Genesis)
				got = fmt.Sprintf("%v %d/%d", outcome.Draft.IDs(), policy.Quorum, len(policy.Authorities))
			}
			if got != tc.want {
				t.Fatalf("got %q, want %q", got, tc.want)
			}
		})
	}
}

func TestMotionsOnParameters(t *testing.T) {
	w := authoritytest.New(t, 4, 20)
	thresholds := change.Change{Kind: change.SetThresholds, PopularPPM: 500_000}
	size := func(name string, number int) change.Change {
		return change.Change{Kind: change.SetSize, Size: name, Number: number}
	}
	source, stamps := change.Change{Kind: change.AddSource, Key: authoritytest.Key("source").Public()}, change.Change{Kind: change.SetSchemes, Schemes: "stamp,claim"}
	for _, tc := range []struct {
		name    string
		motions []change.Change
		want    string // schemes, quorum, need and jury size; or "" for no version
	}{
		{"thresholds", []change.Change{thresholds}, "[claim] 3 7 20"},
		{"thresholds that cannot be told apart", []change.Change{{Kind: change.SetThresholds, PopularPPM: 10}}, ""},
		{"the thresholds that it has", []change.Change{{Kind: change.SetThresholds}}, ""},
		{"a size", []change.Change{size("jury_size", 15)}, "[claim] 3 4 15"},
		{"the size that it has", []change.Change{size("jury_size", 20)}, ""},
		{"a size that suits only the new thresholds", []change.Change{size("need", 6), thresholds}, "[claim] 3 6 20"},
		{"sizes that cannot be, beside one that can", []change.Change{size("need", 6), size("girth", 1), size("jury_size", 15)}, "[claim] 3 4 15"},
		{"stamps without a source", []change.Change{stamps}, ""},
		{"stamps with one", []change.Change{stamps, source}, "[stamp claim] 3 4 20"},
		{"trust in nobody", []change.Change{{Kind: change.SetTrust}}, "[claim] 3 4 20"},
		{"trust in anyone, which it has not yet named", []change.Change{{Kind: change.SetTrust, Trust: genesis.Anyone}}, "[claim] 3 4 20"},
		{"a higher quorum", []change.Change{{Kind: change.SetQuorum, Number: 4}}, "[claim] 4 4 20"},
		{"one that a liar could fork", []change.Change{{Kind: change.SetQuorum, Number: 2}}, ""},
	} {
		var ballots []change.Ballot
		for _, key := range w.Authorities[:3] {
			ballots = append(ballots, w.Sign(key, change.Ballot{Changes: tc.motions}))
		}
		got := ""
		if outcome, err := w.Count(change.Bundle(ballots)); err == nil {
			policy, sizes := outcome.Draft.PolicyUnder(w.Genesis), outcome.Draft.Sizes
			got = fmt.Sprint(policy.Schemes, policy.Quorum, sizes.Need, sizes.JurySize)
		}
		if got != tc.want {
			t.Errorf("%s: got %q, want %q", tc.name, got, tc.want)
		}
		if _, err := w.Count(change.Bundle(ballots[:2])); err == nil {
			t.Errorf("%s: one short of a quorum made a version", tc.name)
		}
	}
	if w.CheckMotion(change.Change{Kind: change.SetTrust, Trust: 7}) == nil { // No ballot can spell that.
		t.Error("it would trust an unknown party")
	}
}

func TestCountRefusesStuffedBallots(t *testing.T) {
	w := authoritytest.New(t, 4, 5)
	cast := func(i int) change.Ballot { return w.Sign(w.Authorities[i], change.Ballot{Absent: []roster.ID{1}}) }
	forged := cast(1)
	forged.Authority = 2
	for name, third := range map[string]change.Ballot{"repeated": cast(1), "forged": forged, "nobody's": {Authority: 4}} {
		if _, err := w.Count(change.Bundle([]change.Ballot{cast(0), cast(1), third})); err == nil {
			t.Errorf("a %s ballot was counted", name)
		}
	}
}

// TestFullBallotsFit checks that the limits on a ballot keep a version small enough to travel.
func TestFullBallotsFit(t *testing.T) {
	const longestLine, rest = 4 + 32 + 96 + 1 + roster.MaxAddress, 32 << 10
	if size := change.MaxChanges*longestLine + change.MaxAbsent*4 + rest; size > roster.MaxDifference {
		t.Fatalf("a difference can have %d bytes", size)
	}
}

func TestTheFullestBallotIsCounted(t *testing.T) {
	w, longest := authoritytest.New(t, 1, 5), authoritytest.Card("new")
	longest.Address = strings.Repeat("a", roster.MaxAddress-len(":7400")) + ":7400"
	ballot := w.Sign(w.Authorities[0], change.Ballot{
		Changes: slices.Repeat([]change.Change{w.Invite(0, "a").Apply(w.Network, longest)}, change.MaxChanges),
		Absent:  slices.Repeat([]roster.ID{99_999_999}, change.MaxAbsent),
	})
	_, err := w.Count(change.Bundle([]change.Ballot{ballot}))
	authoritytest.Check(t, err)
}

func TestALiarsBundleCostsLittleMemory(t *testing.T) {
	w := authoritytest.New(t, 4, 5)
	many := strings.Repeat("{},", 1_500_000) + "{}"
	for _, bundle := range []string{"[" + many + "]", `[{"changes":[` + many + `]}]`, `[{"CHANGES":[` + many + `],"changes":[]}]`} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := w.Count([]byte(bundle))
		runtime.ReadMemStats(&after)
		if took := int(after.TotalAlloc - before.TotalAlloc); err == nil || took > 4*len(bundle) {
			t.Errorf("%.20s... of %d MB took %d MB, and gave %v", bundle, len(bundle)/1e6, took/1e6, err)
		}
	}
}

func TestALinkHasNothingThatAShellWouldRun(t *testing.T) {
	for _, host := range []string{"$(id)", "`id`", "a;id", "a|id", "a&id", "a b", "a\nid", "a'", `a"`, "a>b", "a,b", "a/b", "a*", "~", "!!", "-a", "[::1%$(id)]", "[a]", "a\x1b"} {
		link := change.Link{Addresses: []string{"a.example.org:7500", host + ":7500", "[::1]:7500"}}
		if text := link.String(); !strings.HasPrefix(text, "tallyfold:a.example.org:7500,[::1]:7500/") {
			t.Errorf("with the host %q, the link is %q", host, text)
		}
	}
}

func FuzzParseLink(f *testing.F) {
	w := authoritytest.New(f, 1, 5)
	link := change.Link{Addresses: []string{"a.example.org:7500", "[::1]:7500"}, Network: w.Network.ID, Invitation: w.Invite(0, "a")}
	if parsed, err := change.ParseLink(link.String()); err != nil || !reflect.DeepEqual(parsed, link) {
		f.Fatalf("%v came back as %v (%v)", link, parsed, err)
	}
	f.Add(link.String())
	f.Add(link.String()[:200])
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := change.ParseLink(text); err == nil && !strings.HasPrefix(text, "tallyfold:"+parsed.Addresses[0]) {
			t.Fatalf("%q was read as %v", text, parsed)
		}
	})
}

func FuzzCount(f *testing.F) {
	w := authoritytest.New(f, 1, 5)
	f.Add(change.Bundle([]change.Ballot{w.Sign(w.Authorities[0], change.Ballot{Absent: []roster.ID{1}})}))
	f.Fuzz(func(t *testing.T, bundle []byte) {
		if outcome, err := w.Count(bundle); err == nil && outcome.Draft.Len() != 4 {
			t.Fatalf("%q made a version that nobody voted for", bundle)
		}
	})
}

// Each honest authority of four has room for two of a giver's peers, and they are not the same two.
func TestSplitBallotsBringBackNoMoreThanOneHasRoomFor(t *testing.T) {
	w := authoritytest.New(t, 4, 5)
	var all []change.Change
	for i := range 3 {
		c := authoritytest.Card("dropped", i)
		all = append(all, change.Change{Kind: change.Return, Key: c.Key, Card: &c, Giver: w.Authorities[3].Public()})
	}
	var ballots []change.Ballot
	for i, changes := range [][]change.Change{all[:2], all[1:], {all[0], all[2]}, all} {
		ballots = append(ballots, w.Sign(w.Authorities[i], change.Ballot{Changes: changes}))
	}
	outcome, err := w.Count(change.Bundle(ballots))
	authoritytest.Check(t, err)
	if len(outcome.Changes) != 2 {
		t.Errorf("%d return", len(outcome.Changes))
	}
}
