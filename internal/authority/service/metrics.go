package service

import (
	"time"

	"tallyfold.org/tallyfold/internal/node/exposition"
)

func (s *service) describe(text *exposition.Text) {
	status, absent := s.status(time.Now()), 0
	for _, peer := range status.Silent {
		absent += exposition.Bit(peer.Absent)
	}
	add := func(name, help string, value any) { text.Add("gauge", "authority_"+name, help, value) }
	add("roster_version", "The latest, or 0 before the first.", status.Version)
	add("quorum", "How many authorities the next version takes.", status.Quorum)
	add("voters", "The authorities, this one too, that it has lately heard and that wait for nothing.", status.Voters)
	add("waking", "1 while it waits to hear enough before it votes.", exposition.Bit(status.Waking))
	add("stuck", "1 while it cannot save or sign what is due, or lacks versions that members have.", exposition.Bit(status.Stuck != "" || status.Behind > 0))
	add("cut_off", "1 while so many peers are missing that it will not drop them by itself.", exposition.Bit(status.CutOff || status.NeedsWord))
	add("peers", "The size of the roster.", status.Peers)
	add("silent_peers", "Those that have missed a check-in.", len(status.Silent))
	add("absent_peers", "Those that it votes to drop.", absent)
	add("requests", "Peers' and applicants' requests that wait for a version.", len(status.Requests))
	add("motions", "What any authority's operator has voted for.", len(status.Pending))
}
