package play

// recall audits a saved report once more, late in its counting window. One time in three that is in
// the window's last epoch, and the tally of the next is then recorded too.
func (p *player) recall(s saved) {
	last := s.answer.Body.ReportEpoch + uint64(p.head.Window)
	s.epoch = min(last, s.answer.Body.ReportEpoch+uint64(p.head.Hold+p.draw(3*p.head.Window/2)))
	if !p.sleepUntil(p.epochStart(s.epoch)+p.head.Epoch/4) || p.audit.Load() {
		return
	}
	if askers := p.members(p.honestHere()); len(askers) > 0 {
		p.search(s, askers)
	}
	if s.epoch == last && p.sleepUntil(p.epochStart(last+1)+p.head.Epoch/4) && !p.audit.Load() {
		p.rec.Tally(p.tally(p.oneOf(p.honestHere()), s.subject, last+1))
	}
}
