package params

// The wheel: see route/wheel.go. journal/wheel.md has what other values did.
const (
	// WheelTurn is how often each path has its slot. Its frames are then those that heartbeats need anyway.
	WheelTurn = Heartbeat
	// WheelFrom is how many messages of reports a second a peer sends before they wait for slots. Fewer would share no frames.
	WheelFrom = 30
)
