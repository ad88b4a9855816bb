package window

import (
	"maps"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A reading is how far one of the holder's epochs has been taken. Its mark covers what was logged for it.
type reading struct {
	next int
	mark store.Mark
}

// closed says whether an epoch that still counts has, and is not merely one that a wrong clock has shown.
func (k *Keeper) closed(now role.Moment, epoch uint64) bool {
	return !now.Open(epoch) && epoch >= k.firstKept() && epoch <= k.store.oldest+keptEpochs
}

// FirstUnread returns the first closed epoch whose file may have the only copy of a late report, if there is one.
func (k *Keeper) FirstUnread(now role.Moment) (epoch uint64, found bool) {
	for epoch := range k.holder.Epochs {
		if read := k.readOwn[epoch]; k.closed(now, epoch) && (read.next < k.holder.Held(epoch) || !k.store.disk.Safe(read.mark)) {
			return epoch, true
		}
	}
	return 0, false
}

// takeLate keeps the peer's own reports whose epochs have closed without a receipt, or with no jury at work.
// Their committees take them, however long a cut lasts. Each is renewed as often as that happens, but only while the peer
// is connected, and no more in an epoch than a node takes mail. The others wait in their files.
func (k *Keeper) takeLate(now role.Moment) {
	if now.Epoch > k.store.oldest+2*keptEpochs { // No update bears the clock out, and by a fast one no report is worth renewing.
		return
	}
	room := now.Budget(params.TickReports) / 8
	if !now.Connected || float64(k.holder.Held(now.Epoch)) >= params.MailPerSecond*k.seat.EpochLength().Seconds() {
		return
	}
	for epoch := range k.holder.Epochs {
		if !k.closed(now, epoch) {
			break
		}
		read, late := k.readOwn[epoch], []evidence.Report(nil)
		for ; read.next < k.holder.Held(epoch) && len(late) < room; read.next++ {
			if k.holder.Saved(epoch, read.next) && k.Worked[epoch+rules.Hold] {
				continue
			}
			if r, intact := k.holder.Own(epoch, read.next); intact {
				if !k.Renew(r) {
					break
				}
				late = append(late, r)
			}
		}
		if late != nil {
			k.take(now, late)
			read.mark, room = k.store.disk.Appended(), room-len(late)
		}
		k.readOwn[epoch] = read
	}
	maps.DeleteFunc(k.readOwn, func(epoch uint64, _ reading) bool { return k.holder.Held(epoch) == 0 })
}
