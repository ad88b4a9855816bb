//go:build !streams

package peer

import (
	"bytes"
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/reporter"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// A filing is a message with reports of one epoch for one committee: on a path, or from a mate in a share or a batch.
type filing struct {
	in incoming
	rules.Filing
	batch   *rules.Batch
	fetched bool
}

// unchecked has the filings that wait for their signatures to be checked. A check of many costs little more than one of a few.
type unchecked struct {
	// One forgery has all in its check verified singly. So those of lanes that are not trusted wait apart, and their first tries apart again.
	main, firstTries, others pile
	reports                  [params.AlwaysSpotted]evidence.Report // lent to each filing that need not wait
}

type pile struct {
	filings []filing
	work    params.Work
	checks  flow.Bucket
	// due says that one of them should wait no longer than this tick.
	due, hasBatch bool
}

func newUnchecked(hops int) unchecked {
	perSecond := float64(params.ChecksPerSecond * hops)
	distrusted := pile{checks: flow.NewBucket(perSecond/2, params.CheckBurst)}
	return unchecked{main: pile{checks: flow.NewBucket(perSecond, params.CheckBurst)}, firstTries: distrusted, others: distrusted}
}

func (p *Peer) takeFiling(t *term, in incoming) (work params.Work, honest bool) {
	f := filing{in: in, Filing: rules.Filing{Epoch: in.Epoch}}
	inTime := p.keeps(in.Epoch) && (in.Kind == wire.Batch || p.now.Open(in.Epoch+1))
	if f.Committee, honest = t.filedAt(in); !honest || !inTime {
		return 0, honest
	}
	var err error
	if in.Kind != wire.Batch {
		f.Reports, err = evidence.AppendUnpacked(t.unchecked.reports[:0], in.Body)
	} else if f.batch, err = rules.ReadBatch(in.Body); err == nil {
		f.Reports = f.batch.Reports
	}
	if err != nil || len(f.Reports) == 0 || len(f.Reports) > rules.MaxBatchReports {
		return 0, false
	}
	work, affords := params.MessageWork*params.Work(len(f.Reports)), true
	if f.batch != nil {
		affords, f.fetched = t.member.Affords(p.now, in.from.Link, f.batch)
	}
	if !affords || t.rules.AwaitsSuccessor(f.Reports...) {
		return work, true
	}
	if !f.fetched { // A mate does not vouch for another's batch.
		f.Trusted = t.member.Trust(in.from, in.Message, f.Reports)
	}
	for i, r := range f.Reports {
		if !f.Trusts(i) && !t.member.Knows(in.Epoch, r) {
			work += verifying(r)
		}
	}
	if f.Trusted == nil || slices.Contains(f.Trusted, false) {
		p.awaitCheck(t, f, work)
	} else if !p.endFiling(t, &f, t.rules.OnTrust(f.Filing)) {
		return work, false
	}
	if in.Routed && in.To != p.self {
		work = max(work, sending(in.Message))
		if in.Kind == wire.Reports && in.Origin == in.from.Link { // It may go to twins too.
			work *= 2
		}
	}
	return work, true
}

// filedAt returns the committee that a message of reports is for, and whether an honest peer could have sent it that way.
func (t *term) filedAt(in incoming) (committee int, honest bool) {
	if in.Kind == wire.Share || in.Kind == wire.Batch {
		return t.seat.Committee(), !in.Routed && t.seat.Router.IsMate(in.from.Link)
	}
	return t.rules.Layout.PlaceOf(in.To).Committee, in.Routed && t.endsItsPath(in.Message)
}

func (p *Peer) awaitCheck(t *term, f filing, work params.Work) {
	if f.batch == nil { // Its body and reports may be lent.
		f.in.Body = bytes.Clone(f.in.Body)
		f.Reports, _ = evidence.Unpack(f.in.Body)
	}
	u := &t.unchecked.others
	if f.Trusted != nil || f.batch != nil {
		u = &t.unchecked.main
	} else if f.in.Kind == wire.Reports {
		u = &t.unchecked.firstTries
	}
	u.filings = append(u.filings, f)
	awaited := f.in.Kind == wire.Retries || f.in.Kind == wire.Reports && len(f.Reports) >= params.AlwaysSpotted // A short one was picked on few paths.
	if f.Trusted == nil {
		awaited = f.in.Kind != wire.Copies && !t.member.Distrusts(f.in.from, f.in.Message)
	}
	u.due = u.due || f.fetched || awaited
	if u.work, u.hasBatch = u.work+work, u.hasBatch || f.batch != nil; u.work >= signatures(params.VerifyTogether) {
		p.checkFilings(t, u)
	}
}

// tickFilings checks each pile, unless its checks have lately been many and nothing needs this one.
func (p *Peer) tickFilings(t *term) {
	for _, u := range [...]*pile{&t.unchecked.main, &t.unchecked.firstTries, &t.unchecked.others} {
		if len(u.filings) > 0 && (u.checks.Tokens(p.now.Progress()) >= 1 || u.due || u.hasBatch && t.member.AwaitsBatches(p.now)) {
			u.checks.Spend(p.now.Progress(), min(1, u.checks.Tokens(p.now.Progress())))
			p.checkFilings(t, u)
		}
	}
}

func (p *Peer) checkFilings(t *term, u *pile) {
	filings := lo.Map(u.filings, func(f filing, _ int) rules.Filing { return f.Filing })
	for i, verdict := range t.rules.VerifyFilings(filings, t.member.Knows) {
		if f := &u.filings[i]; !p.endFiling(t, f, verdict) {
			p.ban(f.in.offence())
		}
	}
	*u = pile{filings: slices.Delete(u.filings, 0, len(filings)), checks: u.checks}
}

// endFiling stores a filing or carries it on. A forgery shows a liar to be somewhere on its way.
func (p *Peer) endFiling(t *term, f *filing, verdict rules.CheckedFiling) (honest bool) {
	in := &f.in
	if verdict.Valid() && in.Routed && in.Origin == in.from.Link {
		p.pacing.intake.TookOwn(in.Origin, len(f.Reports))
	}
	if !verdict.Valid() && !f.fetched {
		t.member.Distrust(in.from, in.Message)
	}
	switch {
	case f.batch != nil:
		return p.banned(*in) || t.member.TakeBatch(p.now, in.from.Link, in.Epoch, f.batch, verdict)
	case !verdict.Valid():
		return false
	case in.Kind == wire.Share:
		t.member.TakeShare(p.now, verdict)
	case in.To == p.self:
		t.member.TakeReports(p.now, in.from.Link, in.Message, verdict)
	default:
		in.Lazy = in.Kind.Lazy()
		p.send(t, in.Message)
		p.send(t, reporter.TwinsCopies(t.seat, in.Message, f.Reports)...)
	}
	return true
}

func (p *Peer) takeSeal(t *term, in incoming) (work params.Work, honest bool) {
	seal, err := rules.ReadSeal(in.Body)
	if honest = err == nil && !in.Routed && t.seat.Router.IsMate(in.from.Link); honest {
		t.member.TakeSeal(p.now, in.from.Link, in.Epoch, seal)
	}
	return 2 * params.SignatureWork, honest
}

func (p *Peer) takeSignature(t *term, in incoming) (work params.Work, honest bool) {
	if honest = in.from.Link == p.self || t.seat.Router.IsMate(in.from.Link); honest {
		for _, liar := range t.member.TakeSignature(in.from.Link, in.Body) {
			p.ban(role.Offence{Kind: wire.Signature, Link: liar})
		}
	}
	return 2 * params.SignatureWork, honest
}
