package role

// Founding says how a founder came to its network. Other founders may never start, so it cannot wait for them.
type Founding uint8

// The zero Founding is that of any other peer.
const (
	// InTime says that it has been connected ever since the network began to work.
	InTime Founding = 1 + iota
	// Late says that the network may have saved reports without it, or with a run of it that a snapshot has undone.
	Late
)

// Suffices says whether a peer has caught up, once it is level with most of its committee, and those know of no loss.
// vouched says that one of those has caught up itself.
func (f Founding) Suffices(vouched bool) bool { return f == InTime || f == Late && vouched }
