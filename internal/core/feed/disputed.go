package feed

// This file is for updates that owe their majority to keys which had left the roster by their epoch, or whose juries had
// retired. Honest jurors make such while a version spreads late, and whoever has since got those keys can make them up.
//
// Invariant: a disputed update is listed only if a whole head that is not disputed leads to it.
// Until then its items are in doubt, so the peer neither affirms a forgery nor denies a listing.

import (
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxSeconded bounds the updates whose seconders are remembered.
const maxSeconded = 4096

type disputes struct {
	// unlisted has the entries of the disputed updates that are not listed.
	unlisted map[rules.Name][]rules.Entry
	// seconded has, for disputed updates that are not here, a bit for each juror that has signed or sent one.
	seconded map[rules.Name][]byte
	// refusedAt is when each neighbour last sent one that was not taken.
	refusedAt map[roster.ID]time.Duration
	// outvoted says that for want of such updates the peer is level with too few neighbours, and doubts its whole list.
	outvoted bool
	// noted has those that came again meanwhile, and notedBytes their size.
	noted      map[rules.Name]rules.VerifiedUpdate
	notedBytes int
}

// Disputed says whether a true certificate owes its majority to keys that had left the roster by its epoch, or is a retired jury's.
func (f *Feed) Disputed(p wire.Period, jury int, signers []byte) bool {
	if !f.superseded(p) {
		return false
	}
	rosters := f.owner.Rosters
	retired := jury < rules.BareHead && !f.MayCertify(p)
	return retired || !f.owner.Panels(rosters.Version(p.Version)).SignedByMembers(p.Epoch, jury, signers, rosters.At(p.Epoch))
}

// Disputes says whether an update is disputed, and no head has asked for it. A closing head is an anchor all the same:
// it may have needed the votes of those who leave.
func (f *Feed) Disputes(verified rules.VerifiedUpdate) bool {
	u := verified.Update()
	return u.Jury != rules.ClosingHead && f.Disputed(u.Period, u.Jury, u.Votes().All().Signers) && !f.Awaits(verified.Name())
}

// Refuse is for a disputed update that is not taken. Its sender may have taken it before it had the roster that
// drops those signers. So the peer is not level with it, and asks for the update again.
//
// A peer that is outvoted notes the update instead, up to params.WaitingBytes, and so need doubt only its items.
// It does not offer it or vote for naming it, which would help a forgery onto the list.
func (f *Feed) Refuse(now time.Duration, from roster.ID, verified rules.VerifiedUpdate) {
	if u := verified.Update(); f.outvoted && f.notedBytes < params.WaitingBytes {
		name := verified.Name()
		f.List.Dispute(u.Entries...)
		f.Updates.Dismiss(name.Period, NameOf(name.Digest))
		f.noted[name], f.notedBytes = verified, f.notedBytes+sizeOf(verified)
		return
	}
	f.Updates.Doubt(now, from)
	maps.DeleteFunc(f.refusedAt, func(id roster.ID, _ time.Duration) bool { return !f.disputing(now, id) })
	f.refusedAt[from] = now
}

func sizeOf(u rules.VerifiedUpdate) int { return flow.Overhead + len(u.Update().Message().Body) }

func (d *disputes) forgetNoted(name rules.Name) {
	d.notedBytes -= sizeOf(d.noted[name])
	delete(d.noted, name)
}

// Awaited gives back the noted updates that a head has since named, to be taken.
func (f *Feed) Awaited() (named []rules.VerifiedUpdate) {
	if len(f.noted) == 0 {
		return nil
	}
	for _, name := range slices.SortedFunc(maps.Keys(f.waiting), compareNames) {
		if u, found := f.noted[name]; found && f.Awaits(name) {
			named = append(named, u)
			f.forgetNoted(name)
			f.Updates.Forget(name.Period, NameOf(name.Digest))
		}
	}
	return named
}

func (d *disputes) disputing(now time.Duration, id roster.ID) bool {
	at, found := d.refusedAt[id]
	return found && now-at < params.Fresh
}

func (d *disputes) expire(before uint64) {
	for name := range d.noted {
		if name.Epoch < before {
			d.forgetNoted(name)
		}
	}
	maps.DeleteFunc(d.unlisted, func(n rules.Name, _ []rules.Entry) bool { return n.Epoch < before })
	maps.DeleteFunc(d.seconded, func(n rules.Name, _ []byte) bool { return n.Epoch < before })
}

// Seconded notes that the juror of a rank has sent a disputed update, and says whether those who
// have sent or signed it are a majority that nobody disputes. Some honest member then took it in good faith.
func (f *Feed) Seconded(u rules.Update, name rules.Name, rank int) bool {
	backers := f.seconded[name]
	if backers == nil && len(f.seconded) >= maxSeconded {
		return false
	}
	if backers == nil {
		backers = u.Votes().All().Signers
	}
	backers = append(backers, make([]byte, max(0, rank/8+1-len(backers)))...)
	backers[rank/8] |= 1 << (rank % 8)
	f.seconded[name] = backers
	return !f.Disputed(u.Period, u.Jury, backers)
}

func (f *Feed) inDispute(r *record) bool { return f.Disputed(r.name.Period, r.jury, r.signers) }

// confirms says whether a record is a head on whose word a disputed update is listed.
func (f *Feed) confirms(r *record) bool {
	return r.isHead() && r.whole() && r.signers != nil && !f.inDispute(r)
}

// list adds an update's entries to the list, or puts them in doubt.
func (f *Feed) list(a arrival) {
	if u := a.update; len(u.Entries) == 0 || !f.Disputed(u.Period, u.Jury, u.Signers) {
		f.hold(u.Period, u.Entries)
	} else {
		f.unlisted[a.name] = u.Entries
		f.List.Dispute(u.Entries...)
	}
}

// confirm lists the disputed updates that a whole head leads to, unless that is disputed too.
func (f *Feed) confirm(head *record) {
	if len(f.unlisted) == 0 || !f.confirms(head) {
		return
	}
	f.visit++
	f.cover(0, head)
	for _, name := range slices.SortedFunc(maps.Keys(f.unlisted), compareNames) {
		if r := f.records[name]; r != nil && r.visited == f.visit {
			f.hold(name.Period, f.unlisted[name])
			f.sow(r, f.unlisted[name])
			delete(f.unlisted, name)
		}
	}
}

// Review is for when a roster version has come. It takes off the list what that disputes. If there is any, it reads the log, and so is slow.
func (f *Feed) Review() {
	f.setBars()
	f.visit++
	var listed []*record
	for _, name := range slices.SortedFunc(maps.Keys(f.records), compareNames) {
		if r := f.records[name]; f.confirms(r) {
			f.cover(0, r)
		} else if !r.isHead() && f.postponed.byName[name].bytes == 0 && f.unlisted[name] == nil {
			listed = append(listed, r)
		}
	}
	var withdrawn []rules.Entry
	items := map[evidence.Item]bool{}
	listed = slices.DeleteFunc(listed, func(r *record) bool {
		if r.visited == f.visit || !f.inDispute(r) {
			return false
		}
		f.unlisted[r.name] = f.read(r).Entries
		for _, e := range f.unlisted[r.name] {
			withdrawn, items[e.Item] = append(withdrawn, e), true
		}
		return true
	})
	if withdrawn == nil {
		return
	}
	others := list.New()
	for _, r := range listed {
		others.Add(slices.DeleteFunc(f.read(r).Entries, func(e rules.Entry) bool { return !items[e.Item] })...)
	}
	f.List.Withdraw(withdrawn, others)
}

// read returns a record's update from the log. If that is damaged, it returns an empty one, and the update is fetched again.
func (f *Feed) read(r *record) rules.Update {
	m, _ := f.Updates.Read(r.name.Period, NameOf(r.name.Digest))
	if postponed, is := f.postponed.byName[r.name]; is {
		m = postponed.Message
	} else if r.aside != (store.Ref{}) {
		m = wire.Message{Kind: wire.Update, Period: r.name.Period}
		m.Body, _ = f.disk.Read(r.name.Epoch, r.aside)
	}
	u, _ := rules.ReadUpdate(m)
	u.Entries = u.Listed()
	return u
}
