// Package importer puts on shelves the reports and receipts that releases up to 546f15f5 kept in their logs.
//
// It changes nothing in the log, whose files expire as they always did, and adds nothing that the shelves have.
// So an import that is killed at any point is simply made again. Its last step is a file that says it is done.
// docs/shelves.md says what becomes of each record.
package importer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	doneFile = "imported"
	// syncBytes is how much is shelved between syncs.
	syncBytes = 8 << 20
)

// Log is a node's log, whose Replay ends with an import if one is due.
type Log struct {
	store.Log
	// Sync makes that log durable.
	Sync    func() error
	Genesis *genesis.Genesis
	Network *sig.Network
	Rosters *roster.Chain
	Keys    []*sig.PrivateKey
	// Done is told of each import, with the number of reports and receipts that it has added.
	Done func(reports, receipts int)
}

// A place is where a record is. The log may be larger than memory should be.
type place struct {
	epoch  uint64
	offset int64
	length int
}

// Replay is the log's own. When it returns, all that the old records hold is on shelves, and durable.
func (l *Log) Replay(each func(epoch uint64, offset int64, record []byte)) (damaged bool, err error) {
	job := job{Log: l}
	defer func() { l.Rosters = nil }() // Or they could never be freed.
	damaged, err = l.Log.Replay(func(epoch uint64, offset int64, record []byte) {
		if m, err := wire.Decode(record); err == nil && m.Epoch == epoch {
			job.survey(m, place{epoch, offset, len(record)})
		}
		each(epoch, offset, record)
	})
	if err != nil || !job.old {
		return damaged, err
	}
	files, _, _, err := l.OpenFiles()
	if _, done := files[doneFile]; done || err != nil {
		return damaged, err
	}
	if err := job.run(damaged); err != nil {
		return damaged, fmt.Errorf("moving its reports to shelves, which needs as much free space again: %w", err)
	}
	return damaged, nil
}

type job struct {
	*Log
	// old says that the log has records which only those releases wrote.
	old         bool
	own, others []place
	standing    standing

	shelves *shelf.Store
	// shelved has a hash of each report and note, for the epochs that have been looked through.
	shelved           map[uint64]map[plane.Name]struct{}
	syncedAt          int64
	reports, receipts int
}

func (j *job) survey(m wire.Message, at place) {
	j.standing.take(m, j.Rosters)
	switch holds(m) {
	case ownMail:
		j.own = append(j.own, at)
	case othersMail:
		j.others = append(j.others, at)
	case nothing:
		return
	}
	j.old = true
}

func (j *job) run(damaged bool) (err error) {
	if j.shelves, err = shelf.Open(store.New(j.Log.Log)); err != nil {
		return err
	}
	j.shelved, j.syncedAt = map[uint64]map[plane.Name]struct{}{}, j.shelves.Bytes()
	// The first sync removes some signs of damage, so that is noted at once.
	if lost := damaged || j.shelves.Damaged(); lost && !j.shelves.SetState(lostStatement.Pack()) {
		return j.refusal()
	}
	// The peer's own come first, since their marks cover those of its copies for its committee.
	for _, at := range slices.Concat(j.own, j.others) {
		if err := j.importRecord(at); err != nil {
			return err
		}
	}
	if j.shelves.State() == nil && !j.shelves.SetState(j.standing.statement(j.Genesis, j.Rosters).Pack()) {
		return j.refusal()
	}
	if err := errors.Join(j.AppendFile(doneFile, nil), j.Sync()); err != nil {
		return err
	}
	j.Done(j.reports, j.receipts)
	return nil
}

// refusal returns why the shelves take no more.
func (j *job) refusal() error { return errors.Join(errors.New("the shelves take no more"), j.Sync()) }

func (j *job) importRecord(at place) error {
	record := make([]byte, at.length)
	if err := j.Read(at.epoch, at.offset, record); err != nil {
		return err
	}
	m, err := wire.Decode(record)
	if err != nil {
		return err
	}
	if m.Kind == receipt && !j.shelveReceipt(m) {
		return j.refusal()
	}
	for _, r := range reportsIn(m) {
		if r = r.Original(); r.Source() == evidence.RenewalMark { // No release took that for true, and no shelf could hold it.
			continue
		}
		if !j.shelveReport(r, holds(m) == ownMail || j.isUnderFormerKey(r)) {
			return j.refusal()
		}
	}
	if j.shelves.Bytes() < j.syncedAt+syncBytes {
		return nil
	}
	j.syncedAt = j.shelves.Bytes()
	return j.Sync()
}

func (j *job) shelveReceipt(m wire.Message) (ok bool) {
	read, err := rules.ReadReceipt(m.Epoch, m.Body)
	if err != nil { // Its reports are sent again.
		return true
	}
	note := plane.ReceiptNote(m.Version, read)
	if !j.isNew(m.Epoch, nameOfNote(note)) {
		return true
	}
	j.receipts++
	_, ok = j.shelves.AppendNote(m.Epoch, note)
	return ok
}

// shelveReport gives it the version 0, which is earlier than any, so the plane hands it to its present home and twin.
func (j *job) shelveReport(r evidence.Report, own bool) (ok bool) {
	epoch, marks := j.Genesis.EpochAt(r.Date()), plane.Shared|plane.ToHome
	if own {
		marks = plane.Own | plane.ToKeepers
	}
	if r.Drawn() { // Those releases drew from a roster's seed, so no peer would now take it. Only its holder can draw again.
		j.standing.lose(epoch)
		if !own {
			return true
		}
		if r, ok = j.drawAgain(r); !ok {
			marks = plane.Own // The peer signs it anew with the key that it has now.
		}
	}
	if epoch == 0 || !j.isNew(epoch, plane.NameOf(r)) {
		return true
	}
	j.reports++
	_, _, ok = j.shelves.Append(epoch, shelf.Entry{Report: r, Marks: uint16(marks), Kept: true})
	return ok
}

// isUnderFormerKey says whether a report is a claim of this peer's that it must sign anew. Those releases kept old claims
// only for the committee. The others stay so, or a whole window of them would ask for receipts again.
func (j *job) isUnderFormerKey(r evidence.Report) bool {
	key, _ := j.Rosters.Latest().Key(r.Holder)
	ours := slices.ContainsFunc(j.Keys, func(own *sig.PrivateKey) bool { return own.Public() == key })
	return ours && r.Item.Scheme() == evidence.Claim && !j.Network.VerifyAll([]sig.Claim{r.SignedBy(key)})
}

// drawAgain returns a claim as it is if the key that signed it is gone.
func (j *job) drawAgain(r evidence.Report) (_ evidence.Report, ok bool) {
	for _, key := range j.Keys {
		if !j.Network.VerifyAll([]sig.Claim{r.SignedBy(key.Public())}) {
			continue
		}
		ahead := evidence.KeyAhead(evidence.Claim, r.Source())
		r.Evidence = evidence.NewDrawnClaim(j.Network, key, j.Network.ID[:], r.Item.Fingerprint(), r.Holder, r.Date())
		if ahead > 0 {
			r.Evidence = r.UnderLaterKey(j.Network, key, ahead)
		}
		return r, true
	}
	return r, false
}

func nameOfNote(note []byte) plane.Name {
	hash := sha256.Sum256(note)
	return plane.Name(hash[:])
}

// isNew says whether a shelf lacks something, which the caller must then add.
func (j *job) isNew(epoch uint64, name plane.Name) bool {
	if j.shelved[epoch] == nil {
		j.shelved[epoch] = map[plane.Name]struct{}{}
		for record := range j.shelves.Scan(epoch, 0) {
			if record.Note != nil {
				j.shelved[epoch][nameOfNote(record.Note)] = struct{}{}
			} else {
				j.shelved[epoch][plane.NameOf(record.Entry.Report)] = struct{}{}
			}
		}
	}
	_, has := j.shelved[epoch][name]
	j.shelved[epoch][name] = struct{}{}
	return !has
}
