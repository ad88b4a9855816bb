package clearing

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// DefaultLife is well beyond the week for which a listing is remembered.
	DefaultLife = 30 * 24 * time.Hour
	// MaxLife binds only honest signers. That is enough, as every clearing needs one.
	MaxLife = 365 * 24 * time.Hour

	maxReasonBytes = 200
	// lastSecond is in the year 4147. JSON has no time beyond 9999.
	lastSecond = 1 << 36
)

// A Request asks that one message be marked no more.
type Request struct {
	// Keys are its fingerprints, as raw bytes. The first stands for the message.
	Keys   []string
	Reason string
	// Made and Until are in seconds since 1970.
	Made, Until int64
	// Under is the roster version under which an authority made it. A member's has 0.
	Under uint64
}

func (r Request) check() error {
	if len(r.Keys) == 0 {
		return errors.New("a request needs a fingerprint")
	}
	if len(r.Reason) > maxReasonBytes || !utf8.ValidString(r.Reason) || strings.ContainsFunc(r.Reason, unicode.IsControl) {
		return fmt.Errorf("a reason is one line of UTF-8, of at most %d bytes", maxReasonBytes)
	}
	for _, key := range r.Keys {
		if _, err := evidence.NewItem(evidence.Claim, []byte(key)); err != nil {
			return err
		}
	}
	return nil
}

func (r Request) appendTo(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(r.Made)), uint64(r.Until))
	b = wire.AppendInt(wire.AppendSized(b, []byte(r.Reason)), len(r.Keys))
	for _, key := range r.Keys {
		b = wire.AppendSized(b, []byte(key))
	}
	return b
}

func readRequest(in *wire.Reader) Request {
	r := Request{Made: int64(min(in.Uint64(), lastSecond)), Until: int64(min(in.Uint64(), lastSecond)), Reason: string(in.Sized())}
	for n := in.Int(); n > 0 && in.Err() == nil; n-- {
		r.Keys = append(r.Keys, string(in.Sized()))
	}
	return r
}

// A Change makes a request, or takes one back.
type Change struct {
	Request
	Undo bool
}

// NewChange checks what an operator has given.
func NewChange(keys [][]byte, reason string, now time.Time, life time.Duration, undo bool) (Change, error) {
	if life < time.Second || life > MaxLife {
		return Change{}, fmt.Errorf("a request lasts from a second to %d days, not %v", MaxLife/(24*time.Hour), life)
	}
	c := Change{Request{Reason: reason, Made: now.Unix(), Until: now.Add(life).Unix()}, undo}
	seen := map[string]bool{}
	for _, key := range keys {
		if !seen[string(key)] {
			c.Keys, seen[string(key)] = append(c.Keys, string(key)), true
		}
	}
	return c, c.check()
}

// within says whether another request has all of this one's keys.
func (r Request) within(other Request) bool { return lo.Every(other.Keys, r.Keys) }

// applyTo replaces the requests for the same message that this one covers. It renews each that it shares a key with, and so keeps their version.
func (c Change) applyTo(requests []Request) ([]Request, error) {
	if c.Undo {
		return c.undo(requests)
	}
	for _, r := range requests {
		if lo.Some(r.Keys, c.Keys) {
			c.Under = min(c.Under, r.Under)
		}
	}
	covered := func(r Request) bool {
		return r.Keys[0] == c.Keys[0] && r.within(c.Request) && (len(r.Keys) > 1 || len(c.Keys) == 1) // A lone key is for all mail that has it.
	}
	return append(slices.DeleteFunc(requests, covered), c.Request), nil
}

// undo takes back the requests that fit best. Where it could mean either of two messages, it takes back neither.
func (c Change) undo(requests []Request) ([]Request, error) {
	for _, fits := range []func(Request) bool{
		func(r Request) bool { return r.within(c.Request) && c.within(r) },
		func(r Request) bool { return r.within(c.Request) },
	} {
		if slices.ContainsFunc(requests, fits) {
			return slices.DeleteFunc(requests, fits), nil
		}
	}
	has := func(r Request) bool { return slices.Contains(r.Keys, c.Keys[0]) }
	first := slices.IndexFunc(requests, has)
	if first < 0 {
		return nil, fmt.Errorf("%w: no request of yours has %x", ErrNotAsked, c.Keys[0])
	}
	if len(c.Keys) > 1 || slices.ContainsFunc(requests[first+1:], has) {
		return nil, fmt.Errorf("%w: several messages share %x; give the file that was cleared, or a key of one request alone, such as %x",
			ErrNotAsked, c.Keys[0], ownKey(requests, first))
	}
	return slices.Delete(requests, first, first+1), nil
}

// ownKey returns a key that only one of the requests has, or else its first.
func ownKey(requests []Request, i int) string {
	return lo.FindOrElse(requests[i].Keys, requests[i].Keys[0], func(key string) bool {
		return lo.CountBy(requests, func(r Request) bool { return slices.Contains(r.Keys, key) }) == 1
	})
}

// loneKeys returns those that are or were asked for by themselves.
func loneKeys(requests []Request) []string {
	return lo.FilterMap(requests, func(r Request, _ int) (string, bool) { return r.Keys[0], len(r.Keys) == 1 })
}

// endedKeys returns the lone keys that now only a message's request has. A plea keeps them, or a repeated undoing would take that back too.
func endedKeys(lone []string, standing []Request) []string {
	return lo.Filter(lo.Without(lo.Uniq(lone), loneKeys(standing)...), func(key string, _ int) bool {
		return slices.ContainsFunc(standing, func(r Request) bool { return slices.Contains(r.Keys, key) })
	})
}

// checkRepeat refuses an undoing of a lone key that has ended already, if that would take back a message's request.
func (c Change) checkRepeat(ended []string, standing []Request) error {
	having := lo.Filter(standing, func(r Request, _ int) bool { return c.within(r) })
	if !c.Undo || len(c.Keys) > 1 || len(having) != 1 || !slices.Contains(ended, c.Keys[0]) {
		return nil
	}
	return fmt.Errorf("%w: your request for %x alone has ended; to take back the message that has it too, give its file, or %x",
		ErrNotAsked, c.Keys[0], lo.LastOrEmpty(lo.Without(having[0].Keys, ended...)))
}
