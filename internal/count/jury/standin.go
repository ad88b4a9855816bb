package jury

import "time"

const (
	// neglect is longer than honest editors leave news waiting.
	neglect = 2 * SlotLength
	// mostEarly is how many slots ahead of its own an editor may propose. Jurors allow for that and for clocks.
	mostEarly = 8
	// leastFlight is the quickest that a proposal is certified: two ticks.
	leastFlight = 200 * time.Millisecond
	// staggerFlight is the flight at which standing in would gain nothing.
	staggerFlight = 6 * leastFlight
)

// standIn uses this editor's slot early if those before it are being wasted: liars in
// consecutive seats would hold up every listing. It moves a proposal, and gives nobody another.
func (e *Editor) standIn() {
	if e.Punctual || e.slot < 0 || e.Sampled() || e.Genesis.Panels > 0 || e.Hurried() || e.Strained() || e.Crowded() || e.Stalled() || e.slow() {
		return
	}
	for slot := uint32(e.slot + 1); int(slot) <= min(e.slot+mostEarly, e.Slots()-1); slot++ {
		if e.EditorOf(slot) == e.Self {
			if !e.answered[slot] && e.neglected(e.stagger(slot)) {
				e.propose(slot)
			}
			return
		}
	}
}

// stagger lets the editor whose slot is nearest be heard before the next begins. That takes longer where the jury does.
func (e *Editor) stagger(slot uint32) time.Duration {
	return e.SlotStart(slot).Sub(e.Now.Wall) * max(e.usualFlight, leastFlight) / staggerFlight
}

// neglected says whether a first listing has waited too long, with no true proposal in all that time.
// What the last jury left waiting counts, once the first editor has had its chance.
func (e *Editor) neglected(stagger time.Duration) bool {
	wait := neglect + stagger
	if e.Now.Mono-e.heardAt < wait || e.Now.Wall.Sub(e.Start()) < SlotLength/2+stagger {
		return false
	}
	for s, p := range e.urgent {
		if _, proposed := e.flying[s]; !proposed && e.Now.Mono-p.since >= wait && e.stillUrgent(p) && !e.loud(p) {
			return true
		}
	}
	return false
}
