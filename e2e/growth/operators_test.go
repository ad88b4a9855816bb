//go:build growth

package growth

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

// A newcomer answers lookups before any vote, and is admitted though the gap between versions is far from over.
func TestANewcomerServesAtOnce(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, *epoch)
	n.gap = time.Hour
	n.found(4, 5)
	n.await("the founders to be ready", 5, n.allReady)
	traffic := startTraffic(n)
	join := func(epochsToAdmit time.Duration) (*machine, *roster.Roster) {
		m, began, peers := n.newMachine("peer"), time.Now(), n.latest().Len()
		n.start(m, joinCommand(m, n.invite(n.authorities[0], 1)[0])...)
		n.enrol(m)
		n.await("the newcomer to be current", 2, func() bool { return m.api.Ready(t.Context()) == nil })
		n.say("%s answers %v after the command", m.name, time.Since(began).Round(time.Second/10))
		if status := n.tallyfold("status", "--dir", m.dir); strings.Contains(status, "Follower:") || strings.Contains(status, "join with an invitation") {
			t.Errorf("it is told: %s", status)
		}
		n.expectListedAt(m, "before it is a member")
		return m, n.awaitRoster(peers+1, epochsToAdmit)
	}
	join(5)
	second, admitted := join(10) // It has to wait for the first one's version to begin.
	n.sleepUntil(admitted.FromEpoch - 1)
	n.await("its seat", 1, func() bool {
		status, err := second.api.Status(t.Context())
		return err == nil && !status.Stale && !status.Follower
	})
	n.expectListedAt(second, "in the epoch before it counts")
	n.sleepUntil(n.latest().FromEpoch + 2)
	traffic.finish()
}

// expectListedAt has members list a new message, and then shows it to m as a mail filter would.
func (n *network) expectListedAt(m *machine, when string) {
	message := []client.Observation{{Fingerprint: fmt.Sprintf("%032x", time.Now().UnixNano())}}
	for _, member := range n.serving(n.epoch(), n.epoch()) {
		_, err := member.api.Observe(n.t.Context(), message, client.WaitDisk)
		n.check(err)
	}
	n.await(fmt.Sprint(m.name, " to list a message ", when), 2, func() bool {
		answer, err := m.api.Observe(n.t.Context(), message, client.WaitDisk)
		n.check(err)
		return answer.Results[0].Status == client.Popular
	})
}

// vote has a quorum of the authorities vote for a change, and waits for a version that passes a test.
func (n *network) vote(made func(*roster.Roster) bool, motion ...string) {
	n.t.Helper()
	for _, a := range n.authorities[:3] {
		n.tallyfold(append([]string{"authority", "vote", "--dir", a.dir}, motion...)...)
	}
	n.await(fmt.Sprint("a version for ", motion), 15, func() bool { return made(n.latest()) })
	n.say("version %d has %v", n.latest().Version, motion)
}

func TestAuthoritiesVoteOnParameters(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, *epoch)
	n.found(4, 12)
	n.await("the founders to be ready", 5, n.allReady)
	traffic := startTraffic(n)
	source := n.newMachine("source")
	n.tallyfold("keygen", "--dir", source.dir, "--role", "source")
	for _, a := range n.authorities[:3] {
		n.tallyfold("authority", "vote", "--dir", a.dir, "add-source", source.card())
		n.tallyfold("authority", "vote", "--dir", a.dir, "size", "jury_size=11")
	}
	for _, a := range n.authorities[:2] { // One short of a quorum.
		n.tallyfold("authority", "vote", "--dir", a.dir, "size", "planned_mail=99")
	}
	n.vote(func(r *roster.Roster) bool { return r.Sizes.Need == 6 }, "thresholds", "0.75,0.25")
	n.vote(func(r *roster.Roster) bool { return len(r.PolicyUnder(n.genesis).Schemes) == 2 }, "schemes", "claim,stamp")
	n.vote(func(r *roster.Roster) bool { return r.PolicyUnder(n.genesis).Quorum == 4 }, "quorum", "4")

	last := n.latest()
	if s := last.Sizes; s.Need != 6 || s.JurySize != 11 || s.PlannedMail == 99 {
		t.Errorf("the last version has sizes %+v", s)
	}
	n.sleepUntil(last.FromEpoch + 2)
	for _, m := range n.peers {
		if s, err := m.api.Status(t.Context()); err != nil || s.Threshold != 6 || !slices.Equal(s.Schemes, []string{"claim", "stamp"}) {
			t.Errorf("%s has a threshold of %d, and schemes %v (%v)", m.name, s.Threshold, s.Schemes, err)
		}
	}
	traffic.finish()
	if n.latest() != last {
		t.Error("the votes that stand made another version")
	}
}

// A peer and a follower sleep until no version that they know is kept, and an authority has been replaced. Then a newcomer joins.
func TestSleepersOutliveTheKeptVersions(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3*time.Second)
	founders := n.found(4, 7)
	n.await("the founders to be ready", 5, n.allReady)
	sleeper, follower := founders[0], n.newMachine("follower")
	target := regexp.MustCompile(`\w+@\S+`).FindString(n.tallyfold("status", "--dir", founders[1].dir))
	n.start(follower, "follow", target, "--api", follower.apiAddress())
	n.await("the follower", 5, func() bool { return follower.api.Ready(t.Context()) == nil })
	sleeper.kill()
	follower.kill()

	retired, successor := n.authorities[3], n.newAuthority()
	n.start(successor, "authority", "run", "--network", n.link)
	n.vote(func(r *roster.Roster) bool { return len(r.PolicyUnder(n.genesis).Authorities) == 3 }, "remove-authority", retired.card())
	retired.kill()
	n.vote(func(r *roster.Roster) bool { return len(r.PolicyUnder(n.genesis).Authorities) == 4 }, "add-authority", successor.card())
	for dropped := n.awaitRoster(len(founders)-1, absenceEpochs+10).Version; n.latest().Version < dropped+roster.Kept; {
		mail := 100 + int(n.latest().Version)
		n.vote(func(r *roster.Roster) bool { return r.Sizes.PlannedMail == mail }, "size", fmt.Sprint("planned_mail=", mail))
	}
	n.authorities[2].kill() // So the return needs the vote of the newest authority.

	n.start(sleeper, "run")
	n.start(follower, "run")
	newcomer := n.newMachine("peer")
	n.start(newcomer, joinCommand(newcomer, n.invite(successor, 1)[0])...)
	n.enrol(newcomer)
	n.sleepUntil(n.awaitRoster(len(founders)+1, 15).FromEpoch + 1)
	n.await("all to be ready", 2, n.allReady)
	n.await("the follower", 5, func() bool { return follower.api.Ready(t.Context()) == nil })
	n.expectListedAt(follower, "after its sleep")
	for _, m := range []*machine{sleeper, follower, newcomer, founders[1], successor} {
		if kept, _ := filepath.Glob(filepath.Join(m.dir, "rosters", "*.roster")); len(kept) != roster.Kept {
			t.Errorf("%s keeps %v", m.name, kept)
		}
		if _, err := os.Stat(home.RosterPath(m.dir, 1)); err == nil {
			t.Errorf("%s still has version 1", m.name)
		}
	}
	checkOneChain(n)
}

func TestAnAuthorityOutlivesAHangup(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, *epoch)
	n.found(4, 4)
	n.await("the founders to be ready", 5, n.allReady)
	for _, a := range n.authorities {
		n.check(a.process.Process.Signal(syscall.SIGHUP))
	}
	n.vote(func(r *roster.Roster) bool { return r.Sizes.PlannedMail == 28 }, "size", "planned_mail=28")
}

// The third of them stays on the roster.
func TestAnExodusOfHalfEndsWithNoOperator(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3*time.Second)
	founders := n.found(4, 6)
	n.await("the founders to be ready", 5, n.allReady)
	for _, m := range founders[:3] {
		m.kill()
	}
	n.sleepUntil(n.awaitRoster(4, absenceEpochs+10).FromEpoch)
	n.await("the survivors to be ready", 2, n.allReady)
	n.expectListedAt(founders[3], "after the exodus")
	if status := n.tallyfold("authority", "status", "--dir", n.authorities[0].dir); n.latest().Len() != 4 || !strings.Contains(status, "absent --gone") {
		t.Errorf("%d are left, and the operator is told: %s", n.latest().Len(), status)
	}
}
