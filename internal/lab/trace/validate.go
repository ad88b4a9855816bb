package trace

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// Limits on what a trace can ask for.
const (
	MaxNodes = 1 << 20

	maxSeconds     = 365 * 24 * 3600
	maxFloodCount  = 10_000_000
	minFingerprint = 16 // Bytes.
	maxFingerprint = 64
)

// Validate says what is wrong with the header, if anything.
func (h Header) Validate() error {
	switch {
	case h.Nodes < 1 || h.Nodes > MaxNodes:
		return fmt.Errorf(`"nodes" is %d; it must be from 1 to %d`, h.Nodes, MaxNodes)
	case !(h.Epoch > 0):
		return fmt.Errorf(`"epoch" is %v; it must be a positive number of seconds`, h.Epoch)
	case h.Epochs < 1 || h.Epoch*float64(h.Epochs) > maxSeconds:
		return fmt.Errorf(`"epochs" is %d; there must be at least one, and a year of them at most`, h.Epochs)
	case !(0 < h.Rare && h.Rare < h.Popular && h.Popular <= 1):
		return fmt.Errorf(`"rare" is %v and "popular" %v; they must satisfy 0 < rare < popular <= 1`, h.Rare, h.Popular)
	case h.Overload != nil && !(0 <= h.Overload.From && h.Overload.From < h.Overload.To && h.Overload.To <= maxSeconds):
		return fmt.Errorf(`"overload" is from %v to %v; they must be seconds, with 0 <= from < to`, h.Overload.From, h.Overload.To)
	case !(0 <= h.Window && h.Window <= roster.MaxWindow.Seconds()):
		return fmt.Errorf(`"window" is %v; it must be a number of seconds, and a week at most`, h.Window)
	case h.Trust != "" && h.Trust != DefaultTrust:
		return fmt.Errorf(`"trust" is %.40q; it must be %q, or be left out`, h.Trust, DefaultTrust)
	case h.PerMachine < 0:
		return fmt.Errorf(`"per_machine" is %d; it may not be negative`, h.PerMachine)
	}
	if err := errors.Join(h.Limits.Validate(), h.checkSizes()); err != nil {
		return err
	}
	for _, scheme := range h.Schemes {
		if err := oneOf("schemes", scheme, []string{"stamp", "claim"}); err != nil {
			return err
		}
	}
	return distinctPeers("liars", h.Liars, h.Nodes)
}

// A validator checks a trace's lines, in order, against its header.
type validator struct {
	nodes   int
	schemes []string
	liar    map[int]bool
	last    float64
	joined  int // of the nodes
	left    map[int]bool
}

func newValidator(h Header) (*validator, error) {
	if err := h.Validate(); err != nil {
		return nil, err
	}
	v := &validator{nodes: h.Nodes, schemes: h.Schemes, liar: make(map[int]bool, len(h.Liars)), left: map[int]bool{}}
	if len(v.schemes) == 0 {
		v.schemes = []string{"stamp"}
	}
	for _, peer := range h.Liars {
		v.liar[peer] = true
	}
	return v, nil
}

func (v *validator) check(l Line) error {
	if !(l.T >= v.last && l.T <= maxSeconds) {
		return fmt.Errorf(`"t" is %v; it must be from %v, as lines are in order of time, to %d`, l.T, v.last, maxSeconds)
	}
	v.last = l.T

	delivery := l.Deliver != "" || l.To != nil || l.Scheme != "" || l.Aimed
	attack := l.Attack != "" || l.Item != "" || l.Count != 0 || l.Shared || l.Victims != nil || l.By != nil
	fault := l.Fault != "" || l.Peers != nil || l.Sides != nil
	switch {
	case l.Fault != Limit && l.Limits != Limits{}:
		return errors.New(`only a line with "fault": "limit" takes "limits"`)
	case l.Fault != Roster && (l.Join != nil || l.Leave != nil):
		return errors.New(`only a line with "fault": "roster" takes "join" and "leave"`)
	case delivery && !attack && !fault:
		return v.checkDelivery(l)
	case attack && !delivery && !fault:
		return v.checkAttack(l)
	case fault && !delivery && !attack:
		return v.checkFault(l)
	}
	return errors.New(`a line must have the keys of exactly one of "deliver", "attack" and "fault"`)
}

func (v *validator) checkDelivery(l Line) error {
	if err := fingerprint("deliver", l.Deliver); err != nil {
		return err
	}
	if l.Scheme != "" {
		if err := oneOf("scheme", l.Scheme, v.schemes); err != nil {
			return err
		}
	}
	return requiredPeers("to", l.To, v.nodes)
}

func (v *validator) checkAttack(l Line) error {
	if err := oneOf("attack", l.Attack, append(Attacks(), Hoard, Throttle, Urge, Smuggle, Muffle, Snub, Dawdle)); err != nil {
		return err
	}
	if l.Item != "" || l.Attack == Frame || l.Attack == Bury {
		if err := fingerprint("item", l.Item); err != nil {
			return err
		}
	}
	if l.Count < 0 || l.Count > maxFloodCount || l.Count == 0 && l.Attack == Flood {
		return fmt.Errorf(`"count" is %d; it must be from 1 to %d`, l.Count, maxFloodCount)
	}
	if l.Victims != nil || l.Attack == Eclipse {
		if err := requiredPeers("victims", l.Victims, v.nodes); err != nil {
			return err
		}
	}
	for _, peer := range l.By {
		if !v.liar[peer] {
			return fmt.Errorf(`"by" names peer %d, which is not among the header's "liars"`, peer)
		}
	}
	return requiredPeers("by", l.By, v.nodes)
}

func (v *validator) checkFault(l Line) error {
	switch l.Fault {
	case Limit:
		return v.checkLimit(l)
	case Roster:
		return v.checkRoster(l)
	}
	if err := oneOf("fault", l.Fault, append(Faults(), Roster, Limit)); err != nil {
		return err
	}
	switch {
	case l.Fault != Partition && l.Sides != nil:
		return fmt.Errorf(`a %s takes no "sides"`, l.Fault)
	case l.Fault != Partition && l.Fault != Heal:
		return requiredPeers("peers", l.Peers, v.nodes)
	case l.Peers != nil:
		return fmt.Errorf(`a %s takes no "peers"`, l.Fault)
	case l.Fault == Partition && len(l.Sides) < 2:
		return fmt.Errorf(`a partition needs two or more "sides"; this has %d`, len(l.Sides))
	}
	return distinctPeers("sides", slices.Concat(l.Sides...), v.nodes)
}

func oneOf(key, value string, allowed []string) error {
	if !slices.Contains(allowed, value) {
		return fmt.Errorf("%q is %.40q; it must be one of %s", key, value, strings.Join(allowed, ", "))
	}
	return nil
}

func fingerprint(key, text string) error {
	ok := len(text)%2 == 0 && len(text) >= 2*minFingerprint && len(text) <= 2*maxFingerprint
	for i := 0; ok && i < len(text); i++ {
		c := text[i]
		ok = '0' <= c && c <= '9' || 'a' <= c && c <= 'f' || 'A' <= c && c <= 'F'
	}
	if !ok {
		return fmt.Errorf("%q is %.140q; it must be %d to %d bytes in hex", key, text, minFingerprint, maxFingerprint)
	}
	return nil
}

func requiredPeers(key string, peers []int, nodes int) error {
	if peers == nil {
		return fmt.Errorf("%q is missing; it must be a list of peers", key)
	}
	for _, peer := range peers {
		if peer < 0 || peer >= nodes {
			return fmt.Errorf("%q names peer %d; peers are numbered from 0 to %d", key, peer, nodes-1)
		}
	}
	return nil
}

func distinctPeers(key string, peers []int, nodes int) error {
	if len(peers) == 0 {
		return nil
	}
	sorted := slices.Sorted(slices.Values(peers))
	for i, peer := range sorted[1:] {
		if peer == sorted[i] {
			return fmt.Errorf("%q names peer %d twice", key, peer)
		}
	}
	return requiredPeers(key, peers, nodes)
}
