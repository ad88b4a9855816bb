package clearing

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// expect checks that exactly these keys are cleared.
func expect(t *testing.T, b *Book, names ...string) {
	t.Helper()
	var want []string
	for _, name := range names {
		if want = append(want, key(name)); b.Account(key(name)).Until == 0 {
			t.Fatalf("the account of %s is %+v", name, b.Account(key(name)).Asking)
		}
	}
	if slices.Sort(want); !slices.Equal(b.InForce(), want) {
		t.Fatalf("%d keys are cleared; want %q", len(b.InForce()), names)
	}
}

func TestItTakesMoreMembersThanMayLieOrAQuorum(t *testing.T) {
	for members, needed := range map[int]roster.ID{3: 2, 4: 2, 6: 3, 7: 3, 9: 4, 100: 34} {
		r := newRealm(members)
		b := NewBook(r.voices(), start)
		plead(t, b, r.authority(0), asks(day, "news", "memo"))
		for id := range needed {
			expect(t, b)
			plead(t, b, r.member(id), asks(day, "news", fmt.Sprint(id)), asks(day, fmt.Sprint("copy", id), "news"))
		}
		expect(t, b, "news")
		plead(t, b, r.authority(1), asks(day, "memo"))
		expect(t, b, "news", "memo")
		if a := b.Account(key("news")); len(a.Proof) != int(needed) || a.Asking != (Count{int(needed), 1}) {
			t.Errorf("%d pleas prove it, and %+v ask", len(a.Proof), a.Asking)
		}
	}
}

func TestAClearingLastsWhileEnoughRequestsDo(t *testing.T) {
	r := newRealm(7)
	b := NewBook(r.voices(), start)
	for id, days := range []time.Duration{1, 2, 9999, 9999} {
		plead(t, b, r.member(roster.ID(id)), asks(days*day, "news"))
	}
	if until := b.Account(key("news")).Until; until != start.Add(2*day).Unix() {
		t.Errorf("it is to end at %v", time.Unix(until, 0))
	}
	b.Advance(start.Add(2*day - time.Second))
	expect(t, b, "news")
	b.Advance(start.Add(2 * day))
	expect(t, b)
	b.Advance(start) // The clock was fast.
	expect(t, b, "news")
	if keys, next, ok := b.Flips(0); len(keys) != 1 || next != 3 || !ok {
		t.Errorf("%d keys have flipped, %d times (%v)", len(keys), next, ok)
	}
}

func TestARequestThatWasUndoneCannotBeReplayed(t *testing.T) {
	r := newRealm(4)
	b := NewBook(r.voices(), start)
	plead(t, b, r.member(0), asks(day, "news"))
	old := plead(t, b, r.member(1), asks(day, "news"))
	plead(t, b, r.member(1), undoes("news"))
	if err := b.Put(old); !errors.Is(err, ErrReplaced) {
		t.Error(err)
	}
	expect(t, b)
	if _, err := Read(newRealm(5).net, old.encoded); err == nil {
		t.Error("another network takes it")
	}
}

func TestRevising(t *testing.T) {
	a := newRealm(4).member(0)
	for name, tc := range map[string]struct {
		changes []Change
		want    []Change
	}{
		"asking again renews":               {[]Change{asks(day, "a", "b"), asks(2*day, "a", "b")}, []Change{asks(2*day, "a", "b")}},
		"one key does not cut a message's":  {[]Change{asks(day, "a", "b"), asks(day, "a")}, []Change{asks(day, "a", "b"), asks(day, "a")}},
		"nor a message one key's":           {[]Change{asks(9*day, "a"), asks(day, "a", "b")}, []Change{asks(9*day, "a"), asks(day, "a", "b")}},
		"any key undoes a message":          {[]Change{asks(day, "a", "b"), undoes("b")}, nil},
		"a message undoes any of its keys":  {[]Change{asks(day, "b"), undoes("a", "b")}, nil},
		"another with the same words stays": {[]Change{asks(day, "a", "b"), asks(day, "a", "c"), undoes("a", "c")}, []Change{asks(day, "a", "b")}},
		"a fingerprint goes before a file":  {[]Change{asks(day, "a", "b", "c"), asks(day, "a"), undoes("a")}, []Change{asks(day, "a", "b", "c")}},
		"another keeps a shared key":        {[]Change{asks(day, "a", "b"), asks(day, "c", "b"), undoes("a", "b")}, []Change{asks(day, "c", "b")}},
	} {
		if got := rulestest.Must(a.Revise(nil, start, tc.changes...)).Again(start); fmt.Sprint(got) != fmt.Sprint(tc.want) {
			t.Errorf("%s: got %x", name, fmt.Sprint(got))
		}
	}
	full := rulestest.Must(a.Revise(nil, start, Change{Request: junk("a")[0]}))
	if _, err := a.Revise(full, start, asks(day, "more")); !errors.Is(err, ErrFull) {
		t.Errorf("one too many: %v", err)
	}
	if _, err := a.Revise(full, start.Add(day), asks(2*day, "more")); err != nil {
		t.Errorf("once the others have expired: %v", err)
	}
	if _, err := a.Revise(full, start, undoes("never")); !errors.Is(err, ErrNotAsked) {
		t.Errorf("undoing nothing: %v", err)
	}
	if next := rulestest.Must(a.Revise(full, start.Add(-day))); !next.Edition.After(full.Edition) {
		t.Error("a slow clock makes an older edition")
	}
}

func TestBadRequestsAreRefusedWithTheLimit(t *testing.T) {
	good := [][]byte{[]byte(key("a"))}
	for _, tc := range []struct {
		keys         [][]byte
		life         time.Duration
		reason, want string
	}{
		{nil, day, "", "needs a fingerprint"},
		{[][]byte{{1}}, day, "", "16"},
		{good, 0, "", "365 days"},
		{good, 366 * day, "", "365 days"},
		{good, day, "\x1b[2J", "one line"},
		{good, day, strings.Repeat("x", 201), "200 bytes"},
	} {
		if _, err := NewChange(tc.keys, tc.reason, start, tc.life, false); err == nil || !strings.Contains(err.Error(), tc.want) {
			t.Errorf("got %v, want %q", err, tc.want)
		}
	}
}

func TestAClearingOutlastsAMonthOfRostersAndAChangeOfKey(t *testing.T) {
	r := newRealm(4)
	b := NewBook(r.voices(), start)
	plead(t, b, r.member(0), asks(40*day, "news"))
	plead(t, b, r.member(1), asks(40*day, "news"))
	thief, fresh := r.member(1), sig.FromSeed([32]byte{1})
	r.next(func(d *roster.Draft) { _ = d.Rekey(1, fresh.Public(), r.net.VoteKey(fresh)) })
	b.SetVoices(r.voices())
	expect(t, b, "news")

	rekeyed := Author{r.net, thief.Signer, fresh, 2}
	if v := b.Voices(); !v.Outdated(b.Plea(thief.Signer), rekeyed) || !v.Outdated(nil, rekeyed) || v.Outdated(nil, r.member(2)) {
		t.Error("just the member with a new key should sign again")
	}
	if err := b.Put(rulestest.Must(thief.sign(Edition{Roster: 1, Serial: math.MaxUint64}, b.Plea(thief.Signer).Requests))); err != nil {
		t.Fatal(err)
	}
	plead(t, b, rekeyed)
	for version := range uint64(4) {
		if b.Put(rulestest.Must(thief.sign(Edition{Roster: version, Serial: math.MaxUint64}, nil))) == nil {
			t.Errorf("the old key speaks under roster %d", version)
		}
	}

	for range 30 {
		r.next()
		b.SetVoices(r.voices())
		expect(t, b, "news")
	}
	newcomer := NewBook(r.voices(), start)
	all, _ := b.Since(0)
	for _, p := range all {
		if err := newcomer.Put(p); err != nil {
			t.Error(err)
		}
	}
	expect(t, newcomer, "news")
}

func TestOnlyPresentSignersCount(t *testing.T) {
	r := newRealm(5)
	b := NewBook(r.voices(), start)
	for i := range 2 {
		plead(t, b, r.member(roster.ID(i)), asks(day, "news"))
		plead(t, b, r.authority(i), asks(day, "memo"))
	}
	joiner := sig.FromSeed([32]byte{1})
	r.next(func(d *roster.Draft) {
		_ = d.Leave(1)
		d.Join(joiner.Public(), r.net.VoteKey(joiner), "joiner.invalid:7400")
		d.ChangePolicy(r.Genesis).Authorities[1] = sig.FromSeed([32]byte{2}).Public()
	})
	b.SetVoices(NewVoices(r.Genesis, r.chain, r.Roster))
	plead(t, b, r.member(0), asks(day, "later"))
	plead(t, b, Author{r.net, Signer{Member: 5}, joiner, 2}, asks(day, "later"))
	expect(t, b, "news", "memo")
	b.SetVoices(r.voices())
	expect(t, b, "later")
}

func TestAClearingOutlastsAnAuthorityButFormerOnesClearNothing(t *testing.T) {
	r := newRealm(5)
	b := NewBook(r.voices(), start)
	replace := func(i int) {
		successor := sig.FromSeed([32]byte{9, byte(i)})
		r.next(func(d *roster.Draft) {
			policy := d.ChangePolicy(r.Genesis)
			policy.Authorities[i], policy.Quorum = successor.Public(), 3
		})
		r.Founded.Authorities[i] = successor
		for range roster.Kept {
			r.next()
		}
		b.SetVoices(r.voices())
	}
	for i := range 3 {
		plead(t, b, r.authority(i), asks(day, "memo"))
	}
	former := r.authority(1)
	replace(1)
	expect(t, b, "memo")
	if proof := b.Account(key("memo")).Proof; len(proof) != 2 {
		t.Errorf("%d pleas prove it", len(proof))
	}
	if former.Roster = 2; b.Put(rulestest.Must(former.Revise(nil, start, asks(day, "spam")))) == nil {
		t.Error("the former authority still has a voice")
	}
	replace(0)
	expect(t, b)
}

func TestANewAuthorityEndsNoClearingAndRaisesTheBarForNewOnes(t *testing.T) {
	r := newRealm(5)
	b := NewBook(r.voices(), start)
	ask := func(name string) {
		plead(t, b, r.authority(0), asks(day, name))
		plead(t, b, r.authority(1), asks(day, name))
	}
	ask("before")
	r.next(func(d *roster.Draft) {
		policy := d.ChangePolicy(r.Genesis)
		policy.Authorities, policy.Quorum = append(policy.Authorities, sig.FromSeed([32]byte{9}).Public()), 3
	})
	b.SetVoices(r.voices())
	ask("after")
	expect(t, b, "before")
	for _, renewal := range []Change{asks(2*day, "before"), asks(3*day, "before", "more"), asks(4*day, "another", "before")} {
		plead(t, b, r.authority(0), renewal)
		expect(t, b, "before")
	}
	plead(t, b, r.authority(0), undoes("before", "more"))
	expect(t, b, "before")
}

func TestUndoingAFingerprintLeavesTheMessagesThatHaveIt(t *testing.T) {
	a := newRealm(4).member(0)
	letters := []Change{asks(day, "a", "hint"), asks(day, "b", "hint")}
	left := rulestest.Must(a.Revise(nil, start, letters[0], asks(9*day, "hint"), letters[1], undoes("hint")))
	if fmt.Sprint(left.Again(start)) != fmt.Sprint(letters) {
		t.Errorf("%d requests are left", len(left.Requests))
	}
	if _, err := a.Revise(left, start, undoes("hint")); err == nil || !strings.Contains(err.Error(), "several messages share") {
		t.Errorf("undoing it again: %v", err)
	}
	if _, err := a.Revise(left, start, undoes("a", "another link")); !errors.Is(err, ErrNotAsked) {
		t.Errorf("undoing another message with the same words: %v", err)
	}
}

func TestALargeRosterSpeaksByASample(t *testing.T) {
	r := newRealm(3000)
	b := NewBook(r.voices(), start)
	for range 3 {
		for id := range roster.ID(1500) {
			if a := r.member(id); b.Voices().Hears(a.Signer) {
				plead(t, b, a, asks(day, "news", map[bool]string{true: "spam", false: "other"}[id < 1000]))
			}
		}
		expect(t, b, "news")
		r.next()
		b.SetVoices(NewVoices(r.Genesis, r.chain.Clone(), r.chain.Version(r.chain.Latest().Version-1)))
		if expect(t, b, "news"); len(b.Voices().heard) > 2*maxVoices+3 {
			t.Errorf("%d signers are heard", len(b.Voices().heard))
		}
	}
}

func TestLiarsFillASampleOnceInABillionVersions(t *testing.T) {
	choose := func(n, k int) float64 {
		all, _ := math.Lgamma(float64(n + 1))
		some, _ := math.Lgamma(float64(k + 1))
		others, _ := math.Lgamma(float64(n - k + 1))
		return all - some - others
	}
	for _, members := range []int{1025, 1026, 1030, 1050, 1100, 1500, 3000, 20_000, 400_000} {
		odds, liars := 0.0, members/3
		for k := membersNeeded(members); k <= min(liars, maxVoices); k++ {
			odds += math.Exp(choose(liars, k) + choose(members-liars, maxVoices-k) - choose(members, maxVoices))
		}
		if t.Logf("%d members: %d needed, odds %.1e", members, membersNeeded(members), odds); odds > 1e-9 {
			t.Fail()
		}
	}
}

// FuzzRead signs its input, or nothing would get past the signature.
func FuzzRead(f *testing.F) {
	r := newRealm(4)
	p := rulestest.Must(r.member(0).Revise(nil, start, asks(day, "a", "b"), asks(day, "c", "b")))
	f.Add(p.encoded[:len(p.encoded)-sig.SignatureSize])
	f.Fuzz(func(t *testing.T, body []byte) {
		p, err := Read(r.net, slices.Concat(body, r.net.Sign(r.Key(0), pleaDomain, body)))
		if b := NewBook(r.voices(), start); err == nil && b.Put(p) == nil {
			expect(t, b)
		}
	})
}

// BenchmarkFullOfJunk fills the place of every liar among 1,024 voices.
func BenchmarkFullOfJunk(b *testing.B) {
	r := newRealm(maxVoices)
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc) / (1 << 20)
	}
	for b.Loop() {
		book, before := NewBook(r.voices(), start), heap()
		for id := range roster.ID(maxVoices / 3) {
			plead(b, book, r.member(id), Change{Request: junk(fmt.Sprint(id))[0]})
		}
		b.ReportMetric(heap()-before, "MiB")
		runtime.KeepAlive(book)
	}
}

func BenchmarkDrawOf400000(b *testing.B) {
	ids := make([]roster.ID, 400_000)
	for i := range ids {
		ids[i] = roster.ID(i)
	}
	for b.Loop() {
		draw(ids, []byte("a seed"))
	}
}

func TestUndoingAKeyOfTwoEditionsTakesBackNeither(t *testing.T) {
	_, err := newRealm(4).member(0).Revise(nil, start, asks(day, "a", "b"), asks(day, "a", "c"), undoes("a"))
	if !errors.Is(err, ErrNotAsked) || !strings.Contains(err.Error(), fmt.Sprintf("%x", key("b"))) {
		t.Errorf("got %v", err)
	}
}

func TestUndoingAFingerprintTwiceLeavesItsFilesRequest(t *testing.T) {
	plea, err := newRealm(4).member(0).Revise(nil, start, asks(day, "a", "b"), asks(day, "a"), undoes("a"), undoes("a"))
	if err == nil && len(plea.Again(start)) == 0 {
		t.Error("the file's request is gone")
	}
}

func TestAnUndoingIsRememberedFromOnePleaToTheNext(t *testing.T) {
	r := newRealm(4)
	for _, a := range []Author{r.member(0), r.authority(0)} {
		plea := rulestest.Must(a.Revise(nil, start, asks(day, "a", "b"), asks(day, "a")))
		plea = rulestest.Must(a.Revise(rulestest.Must(a.Revise(plea, start, undoes("a"))), start))
		if _, err := a.Revise(plea, start, undoes("a")); !errors.Is(err, ErrNotAsked) {
			t.Errorf("undoing it again: %v", err)
		}
		if left := rulestest.Must(a.Revise(plea, start, undoes("b"))).Requests; len(left) > 0 {
			t.Errorf("once the file's is undone, %d requests are left", len(left))
		}
	}
}

func TestOnlyRequestsThatFitAreCounted(t *testing.T) {
	r := newRealm(4)
	b := NewBook(r.voices(), start)
	wide := func(keys []string) bool { return !slices.Contains(keys, key("narrow")) }
	plead(t, b, r.member(0), asks(day, "words"))
	plead(t, b, r.member(1), asks(2*day, "words", "narrow"), asks(day, "other"))
	for _, want := range []bool{false, true} {
		if b.ClearedBy([]byte(key("words")), wide) != want {
			t.Errorf("want %v", want)
		}
		plead(t, b, r.member(1), asks(day, "words"))
	}
}
