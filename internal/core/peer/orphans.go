//go:build !streams

package peer

// A folder can lose the roster version under which its log has others' saved reports. No member of that version then hands them over.

import (
	"maps"
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// replayOrphans takes a Batch of such a version from the log.
func (p *Peer) replayOrphans(m wire.Message, body store.Ref) {
	reports, _ := evidence.Unpack(m.Body) // The log has checked that these are the bytes that it was given.
	for _, ref := range body.Parts(reports) {
		p.orphans[m.Epoch] = append(p.orphans[m.Epoch], ref)
	}
}

// handOverOrphans copies those that are true under the version in force to its committees, while their epochs are open.
func (p *Peer) handOverOrphans() {
	maps.DeleteFunc(p.orphans, func(epoch uint64, _ []store.Ref) bool { return p.closed(epoch) })
	t, room := p.due(), p.now.Budget(params.TickReports)/8
	if !t.seated() || !p.now.Connected {
		return
	}
	for _, epoch := range slices.Sorted(maps.Keys(p.orphans)) {
		room = p.copyEach(t, t, epoch, len(p.orphans[epoch]), room, func(number int) (evidence.Report, bool) {
			report, intact := lo.First(p.disk.Reports(epoch, p.orphans[epoch][number]))
			return report, intact && t.rules.CheckEvidence(report) == nil
		})
	}
}
