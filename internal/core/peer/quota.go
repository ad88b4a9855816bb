package peer

// This file lets the quota follow what the network carries. It is never under params.MailPerSecond.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/plane"
)

// promptReceipt leaves a report some seconds before its seal would lapse.
const promptReceipt = plane.SealLife - 2*time.Second

// setQuota raises it for a peer that has been saving nearly all of it. It stays within
// the plane's share for each holder, so only the members of a small network get more.
func (p *Peer) setQuota() {
	rate := min(p.plane.Share(), 1.25*p.room.fastest)
	if rate < params.MailPerSecond || !p.keepsUp() {
		rate = params.MailPerSecond
	}
	p.mail.Resize(p.now.Mono, rate, params.MailBurst)
}

// keepsUp says whether the peer's mail is saved and listed promptly.
func (p *Peer) keepsUp() bool {
	late, _ := p.plane.Late(promptReceipt)
	listed := p.counted.seated() && p.counted.prover.Backlog(p.now).Items <= params.Overlap && !p.lags()
	return p.now.Connected && p.room.pace == 0 && late == 0 && listed
}
