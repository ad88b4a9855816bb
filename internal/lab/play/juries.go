package play

import (
	"fmt"

	"tallyfold.org/tallyfold/internal/rules"
)

// heldJuries describes each jury of some epochs whose liars can certify alone, or whose honest members cannot. The promises
// leave that to luck, which a trace with a small jury_size often lacks. It excuses no violation, and only explains it.
func (p *player) heldJuries(first, last uint64) (held []string) {
	for epoch := first; epoch <= last; epoch++ {
		for _, jury := range rules.New(p.Founded.Genesis, p.Signer, p.rosterAt(epoch)).Juries(epoch) {
			lies := func(rank int) bool { return p.liar[jury.Jurors[rank]] }
			if jury.Carries(lies) || !jury.Carries(func(rank int) bool { return !lies(rank) }) {
				held = append(held, fmt.Sprintf("liars held the jury of %d that sat from t=%.0f; a larger jury_size makes that rarer", len(jury.Jurors), p.epochStart(epoch).Seconds()))
			}
		}
	}
	return held
}
