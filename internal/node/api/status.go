package api

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/node/health"
	"tallyfold.org/tallyfold/internal/node/link"
	"tallyfold.org/tallyfold/internal/node/remember"
	"tallyfold.org/tallyfold/internal/program"
	"tallyfold.org/tallyfold/internal/rules"
)

func (s *server) status(*http.Request) (any, error) { return s.describe(), nil }

func (s *server) load(*http.Request) (any, error) {
	return client.Load{Standing: s.standing(), Samples: s.node.Load()}, nil
}

func (s *server) describe() (status client.Status) {
	answer.Read(s.node, func(at answer.Moment) { status = s.describeAt(at) })
	return status
}

func (s *server) describeAt(at answer.Moment) client.Status {
	counters := s.node.Counters()
	maps.Copy(counters, s.local.Mail.Counters())
	counters["mail_counted"], counters["mail_not_counted"] = s.mailCounted.Load(), s.mailNotCounted.Load()
	var own peer.Status
	var disk error
	facts := health.Facts{Genesis: s.genesis, OldestProtocol: link.OldestProtocol, Syncing: s.node.Syncing(), Pyzor: s.local.Pyzor}
	s.node.With(func(now clock.Time, m peer.Machine) {
		own = m.Status(now)
		maps.Copy(counters, own.Counters)
		_, disk = m.Durable()
		facts.Now, facts.InForce, facts.Latest = now.Wall, peer.RosterAt(m, s.genesis.EpochAt(now.Wall)), m.Roster(0)
	})
	status := answer.Status(at.OfList(), own)
	network := s.genesis.ID()
	status.Why, status.Counters = cmp.Or(at.Why, at.Doubt.Why), counters
	if !at.Stale {
		facts.Doubt = at.Doubt.Why
	}
	standing, now := s.node.Standing()
	status.Network, status.Schemes = network[:], s.node.Policy().Schemes
	for _, source := range s.node.Policy().Sources {
		status.Sources = append(status.Sources, source.String())
	}
	status.PopularClaims = max(status.Threshold, rules.Bar(s.genesis, facts.InForce, facts.InForce), s.node.List().Bars().At(max(at.Epoch, facts.InForce.FromEpoch)))
	status.WindowSeconds = float64(facts.InForce.WindowEpochs(s.genesis.Epoch)) * s.genesis.Epoch.Seconds()
	status.SourcesNeeded = rules.SourcesNeeded(s.genesis, facts.InForce)
	status.EpochSeconds, status.ListAgeSeconds = s.genesis.Epoch.Seconds(), standing.ListAge(now).Seconds()
	if disk != nil {
		status.DiskError = disk.Error()
	}
	if status.Epoch == 0 {
		status.Error = peer.ErrNoEpoch.Error()
	}
	s.describeLinks(&status, facts.InForce)
	facts.Status, facts.ClockIsWrong, facts.UpdateAge = status, own.ClockIsWrong, own.UpdateAge
	facts.Awaited, facts.LostUntil, facts.Inheriting, facts.Rebooted = own.Awaited, own.LostUntil, own.Inheriting, own.Rebooted
	facts.PastUnreadable, facts.PastUnfetched = s.local.Past.Doubts(time.Now())
	if err := s.local.Past.Whole(time.Now()); errors.Is(err, remember.ErrUnsaved) {
		facts.PastUnsaved = err
	}
	if facts.PastUnfetched {
		facts.PastAwaits = s.local.Past.Awaits()
	}
	if refused := s.mailRefused.Load(); refused != nil {
		facts.MailRefused = *refused
	}
	if s.local.PortTrouble != nil {
		var droppedAt time.Time
		facts.Backlog, droppedAt = s.local.PortTrouble()
		facts.Dropping = time.Since(droppedAt) < health.WarnOfDrops
	}
	status.ClearRequests = s.clearRequests()
	status.NotCounted = health.NotCounted(facts)
	status.Cause, status.Warnings = health.Cause(facts), health.Warnings(facts)
	status.Warnings = append(status.Warnings, s.local.Mail.Allowed.List().Warnings()...)
	return status
}

func (s *server) describeLinks(status *client.Status, inForce *roster.Roster) {
	protocols, followers := s.node.Links()
	status.Follower = slices.Contains(status.Roles, "follower")
	status.Followers, status.AllLinks = followers, max(0, status.AllLinks-followers)
	status.Release, status.Protocol = program.Version(), link.NewestProtocol
	status.Ports = s.local.Ports
	digest := inForce.Digest()
	status.RosterDigest = digest[:]
	if self, enrolled := inForce.Member(roster.ID(status.Peer)); enrolled && !status.Follower {
		status.Address = self.Address
	}
	speakers := map[int][]uint32{}
	for _, id := range status.Neighbours {
		if version, known := protocols[roster.ID(id)]; known {
			speakers[version] = append(speakers[version], id)
		}
	}
	for _, version := range slices.Sorted(maps.Keys(speakers)) {
		status.Protocols = append(status.Protocols, client.Speakers{Version: version, Neighbours: speakers[version]})
	}
}

func (s *server) ready(*http.Request) (any, error) {
	status := s.describe()
	switch past := s.local.Past.Refilled(time.Now()); {
	case status.Epoch == 0:
		return nil, fmt.Errorf("%w: %s", peer.ErrNoEpoch, status.Why)
	case status.Stale:
		return nil, refuse(http.StatusServiceUnavailable, "this node is stale: %s", status.Why)
	case status.DiskError != "":
		return nil, refuse(http.StatusServiceUnavailable, "this node's disk has failed: %s", status.DiskError)
	case status.Cause != nil:
		return nil, refuse(http.StatusServiceUnavailable, "%s", status.Cause.Found)
	case status.CatchingUp:
		return nil, refuse(http.StatusServiceUnavailable, "this node is still catching up on the reports that it keeps for others")
	case past != nil:
		return nil, refuse(http.StatusServiceUnavailable, "%v", past)
	default:
		return status.Standing, nil
	}
}
