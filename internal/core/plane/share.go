package plane

// Share returns how many reports a second all committees together keep of each holder, if all holders send many.
func (p *Plane) Share() float64 { return slowRows / float64(p.seat.Rules.Roster.Len()) }
