// Package priority puts a node ahead of its machine's other work while it keeps others waiting.
//
// A full machine shares its cores equally, and so slows most the programs that have most to do.
// Those are the jurors, and nodes that are catching up (journal/full-machine.md).
// It takes root or a limit on niceness that allows it. Without either, nothing changes.
package priority

import "log/slog"

// Follower returns a function that is to be told, as often as is handy, whether the node is pressed.
func Follower(log *slog.Logger) func(pressed bool) {
	raise, raised := raiser(), false
	return func(pressed bool) {
		if pressed == raised || raise == nil {
			return
		}
		raised = pressed
		if err := raise(raised); err != nil {
			log.Debug("this node may not raise its priority", "error", err)
			raise = nil
		}
	}
}
