package peer

// Forgive ends all bans.
func (p *Peer) Forgive() { clear(p.bans) }
