package service

import (
	"context"
	"fmt"
	"math"
	"net"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

// Status is what an authority tells its operator.
type Status struct {
	Version      uint64 // the latest; 0 before the first, and then the rest is empty, but for Quorum, Waking and Copied
	Peers        int
	NextVote     time.Time
	Quorum       int
	Voters       int    // the most authorities of one release that were heard within an epoch and wait for nothing
	NotUpgraded  int    // how many such run an earlier release
	CutOff       bool   // it hears too few peers to judge any absent
	Crowded      bool   // it is closing connections, and so judges absent only those that it cannot dial
	NeedsWord    bool   // more members are missing than it drops without its operator's word
	Waking       bool   // it has not heard enough of the others since it started, and does not vote
	Copied       bool   // nor are its files the ones that it left
	NamesNoTrust bool   // so upgraded nodes do not start
	LacksRecords bool   // so it votes on nobody's joining or returning
	Behind       uint64 // a version that members have, and without which it does not vote; or 0
	Stuck        string // why it cannot save or sign what is due

	Authorities []Colleague
	Motions     []change.Change // its operator's
	SetAside    []change.Change // those of them that count only once they are given again
	Pending     []Motion
	Requests    []Request
	Silent      []Silent
}

// Colleague is an authority, as this one sees it.
type Colleague struct {
	Key      sig.PublicKey
	HeardAt  time.Time
	Admitted int // peers, on its invitations
}

// Request is one that waits for a version.
type Request struct {
	change.Change
	NeedsApproval bool
}

// Silent is a member that has missed a check-in.
type Silent struct {
	ID      roster.ID
	Address string
	For     time.Duration
	Absent  bool // this authority votes to drop it
}

// Ask returns the status of the authority that is running in dir.
func Ask(ctx context.Context, dir string) (status Status, err error) {
	config, err := ReadConfig(dir)
	if err != nil {
		return status, err
	}
	keys, err := home.ReadKeys(dir)
	if err != nil {
		return status, err
	}
	address := config.Listen
	if host, port, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() {
		address = net.JoinHostPort("127.0.0.1", port)
	}
	c := remote.Dial(keys[0], remote.Contact{Key: keys[0].Public(), Address: address})
	defer c.Close()
	if err := c.GetJSON(ctx, statusPath, math.MaxInt32-1, &status); err != nil {
		return status, fmt.Errorf("%w; is `tallyfold authority run --dir %s` running?", err, dir)
	}
	return status, nil
}

func (s *service) status(now time.Time) Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	waking := !s.awake && s.session != nil
	if s.base == nil {
		return Status{Quorum: change.Quorum(s.Policy()), Waking: waking, Copied: s.copied && waking}
	}
	r, absence := s.base.Roster, s.config.Absence.Duration
	status := Status{Version: r.Version, Peers: r.Len(), NextVote: s.nextVote(s.applicantWaits), Quorum: change.Quorum(s.base.Policy), CutOff: s.attendance.CutOff(absence), Crowded: s.crowded}
	status.Waking, status.Copied, status.LacksRecords = waking, s.copied && waking, !s.history.whole()
	status.NamesNoTrust = !s.Chain().NamesTrust(r.Version)
	status.NeedsWord = s.attendance.NeedsWord(absence)
	s.heardAt[s.key.Public()], s.waits[s.key.Public()] = now, waking || s.session == nil || s.isBehind() || s.stuck != nil
	if s.isBehind() {
		status.Behind = s.behind
	}
	if s.stuck != nil {
		status.Stuck = s.stuck.Error()
	}
	voters := map[bool]int{}
	for _, key := range s.base.Policy.Authorities {
		status.Authorities = append(status.Authorities, Colleague{key, s.heardAt[key], s.registry.Admitted(key)})
		if now.Sub(s.heardAt[key]) < s.Genesis.Epoch && !s.waits[key] {
			voters[s.earlier[key]]++
		}
	}
	status.Voters, status.NotUpgraded = max(voters[false], voters[true]), voters[true]
	standing := changesIn(s.Dir, "")
	status.Pending, status.SetAside = s.pending(standing), changesIn(s.Dir, asideSuffix)
	status.Motions = slices.Concat(standing, status.SetAside)
	for _, c := range s.registry.Waiting(now) {
		status.Requests = append(status.Requests, Request{c, s.needsApproval(c)})
	}
	absent := s.attendance.Absent(absence)
	for _, id := range s.attendance.Silent(2 * s.checkInEvery()) {
		m, _ := r.Member(id)
		_, drop := slices.BinarySearch(absent, id)
		status.Silent = append(status.Silent, Silent{id, m.Address, s.attendance.Silence(id), drop})
	}
	return status
}
