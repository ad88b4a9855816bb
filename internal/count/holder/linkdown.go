package holder

// LinkDown sends again the reports whose lanes have all just closed. The peer at
// the other end may have died with them, and a timeout would take seconds to tell.
func (o *Outbox) LinkDown() {
	for _, t := range o.waiting {
		if t.tries == t.report.tries && !t.done() && o.stranded(t.report) {
			o.retry(t.report)
		}
	}
}

func (o *Outbox) stranded(r *report) bool {
	for attempt, changes := range r.changes {
		if !r.awaits(attempt) {
			continue
		}
		committee := o.Committee(r.item, attempt)
		way := o.known(committee)
		if way != nil && way.changes+1 == changes && o.closed(committee, way) {
			return true
		}
	}
	return false
}
