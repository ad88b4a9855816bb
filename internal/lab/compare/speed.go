package compare

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/lab/cores"
)

const (
	listedDigests = 200
	// pacedPerSecond is a load that all can carry. Its new digests are nearly as many as one relay may report.
	pacedPerSecond = 2000
	speedEpoch     = 20 * time.Second
)

// Turn is one server under one load.
type Turn struct {
	Server string `json:"server"`
	Cores  int    `json:"cores"`
	// Offered is the checks sent in a second, or 0 for as many as were answered.
	Offered int     `json:"offered"`
	Seconds float64 `json:"seconds"`
	// Failed checks got an error, or no answer within a second.
	Right     int     `json:"right"`
	Wrong     int     `json:"wrong"`
	Failed    int     `json:"failed"`
	P99Millis float64 `json:"p99_ms"`
	// CPU is the server's, with its database; OthersCPU is that of the other peers.
	CPUSeconds       float64 `json:"cpu_s"`
	OthersCPUSeconds float64 `json:"others_cpu_s"`
	// Novel checks are of digests never seen before. Sightings are those that the server
	// took to be counted, and take in the listed digests again when an epoch begins.
	Novel     int `json:"novel"`
	Sightings int `json:"sightings"`
}

// Speed gives the servers turns, and tells of each as it ends. It takes the process's cores for its own.
func Speed(ctx context.Context, o Options, tell func(Turn)) error {
	division, err := cores.Divide(o.Cores)
	if err != nil {
		return err
	}
	racers := []contestant{
		{"Tallyfold", networkStarter("claim")},
		{"pyzord, gdbm", rivalStarter(pyzor{}, pyzordOnGDBM)},
		{"pyzord, Redis", rivalStarter(pyzor{}, pyzordOnRedis)},
		{"Rspamd, SQLite", rivalStarter(fuzzy{}, rspamdOnSQLite)},
		{"Rspamd, Redis", rivalStarter(fuzzy{}, rspamdOnRedis)},
	}
	for _, c := range slices.Repeat(racers, o.Rounds) {
		if err := race(ctx, c, o, division, tell); err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
	}
	return nil
}

func race(ctx context.Context, c contestant, o Options, division cores.Division, tell func(Turn)) (err error) {
	s, err := c.start(ctx, setting{cores: o.Cores, epoch: max(speedEpoch, 2*o.Length), bin: o.Bin})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	l := load{length: o.Length}
	l.protocol, l.address = s.port()
	if l.listed, err = populate(ctx, s); err != nil {
		return err
	}
	server, rest := s.processes()
	cores.Pin(division.Server, server...)
	cores.Pin(division.Rest, rest...)
	cores.Pin(division.Load, os.Getpid())
	defer cores.Pin(division.All, os.Getpid())
	for _, l.perSecond = range []int{pacedPerSecond, 0} {
		turn, err := measure(ctx, s, l)
		if err != nil {
			return err
		}
		turn.Server, turn.Cores = c.name, o.Cores
		tell(turn)
	}
	return nil
}

// populate has enough relays receive some digests, and waits until the server flags them all.
func populate(ctx context.Context, s system) ([]digest, error) {
	listed := make([]digest, listedDigests)
	for i := range listed {
		listed[i] = newDigest()
	}
	for relay := range spamAssassinHit {
		if err := s.receive(ctx, relay, listed...); err != nil {
			return nil, err
		}
	}
	p, address := s.port()
	return listed, await(ctx, "the listings", func() bool {
		return !slices.ContainsFunc(listed, func(d digest) bool { return askOnce(p, address, check, d) != flagged })
	})
}

func measure(ctx context.Context, s system, l load) (Turn, error) {
	server, rest := s.processes()
	sightedBefore, errBefore := s.sightings(ctx)
	serverBefore, restBefore, start := cores.Used(server), cores.Used(rest), time.Now()
	score, err := l.run(ctx)
	turn := Turn{
		Offered: l.perSecond, Seconds: time.Since(start).Seconds(),
		Right: score.right, Wrong: score.wrong, Failed: score.failed, Novel: score.novel,
		CPUSeconds: (cores.Used(server) - serverBefore).Seconds(), OthersCPUSeconds: (cores.Used(rest) - restBefore).Seconds(),
	}
	if n := len(score.waits); n > 0 {
		turn.P99Millis = float64(score.waits[n*99/100].Microseconds()) / 1000
	}
	sighted, errAfter := s.sightings(ctx)
	turn.Sightings = sighted - sightedBefore
	return turn, errors.Join(err, errBefore, errAfter)
}
