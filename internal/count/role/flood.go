package role

import (
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/quota"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// shortMemory keeps a flood from coming back as soon as holding it back has made room.
const shortMemory = time.Minute

// MeanReports returns how many an average relay sends one committee in an epoch, and a little for chance.
func (v *View) MeanReports() int {
	mean := int(quota.MeanPerSecond*v.Genesis.Epoch.Seconds())/v.Layout.Committees() + 2
	if v.Genesis.Settled(v.Layout.Roster.Len()) {
		return mean
	}
	return mean * int(v.Genesis.Hold)
}

// NoteShortage says that there is too little CPU, here or at the members that this peer reports to.
func (k *Kit) NoteShortage() { k.shortUntil = k.Now.Mono + shortMemory }

// Damming says whether there is a flood, and lately such a shortage: suspects' reports are then put off.
func (k *Kit) Damming() bool { return k.Flood.Flooded() && k.Now.Mono < k.shortUntil }

// NotePutOff says that one has been.
func (k *Kit) NotePutOff() {
	k.Counters["reports_put_off"]++
	k.heldUntil = k.Now.Mono + k.Genesis.Epoch
}

// ReviewFlood brings Flood up to date, once a second. Call it with the current epoch's view.
func (v *View) ReviewFlood() {
	if v.Now.Mono < v.reviewAt || v.Sampled() {
		return
	}
	if v.reviewAt = v.Now.Mono + time.Second; v.Crowded() || v.Cramped() || v.Strained() {
		v.NoteShortage()
	}
	v.Flood.Begin(v.Epoch)
	v.Flood.Review(v.Layout.Roster.IDs(), v.MeanReports(), v.Threshold, v.Now.Mono < v.heldUntil)
}

// Floods says whether an item seems to be part of a flood, by the holders that it rests on.
func (v *View) Floods(item evidence.Item, holders ...roster.ID) bool {
	return item.Scheme() != evidence.Stamp && !v.Sampled() && v.Flood.Blames(holders...)
}
