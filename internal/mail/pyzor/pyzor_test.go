package pyzor

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/mail/inlet"
	"tallyfold.org/tallyfold/internal/mail/inlet/inlettest"
)

const empty = "da39a3ee5e6b4b0d3255bfef95601890afd80709"

var rare, few, many, huge, allowed, past = digest("0"), digest("1"), digest("2"), digest("3"), digest("a"), digest("b")

func digest(digit string) string { return strings.Repeat(digit, 40) }

func newInlet() *inlettest.Inlet {
	return &inlettest.Inlet{Verdicts: map[string]inlet.Verdict{
		"claim:" + few: {Count: 4}, "claim:" + many: {Count: 77}, "claim:" + huge: {Count: 2e6},
		"claim:" + allowed: {Allowed: true}, "claim:" + empty: {Count: 500}, "claim:" + past: {Remembered: true, Age: time.Hour},
		"claim:" + digest("c"): {Certified: true},
	}}
}

// ask makes a request as the stock client does.
func ask(op string, digests ...string) string {
	text := "Op: " + op + "\n"
	for _, d := range digests {
		text += "Op-Digest: " + d + "\n"
	}
	return text + "Thread: 4711\nPV: 2.1\nUser: anonymous\nTime: 1799097600\nSig: " + rare + "\n\n"
}

// answer returns all that is sent back, at once or later.
func answer(d Inlet, datagram []byte) (late []byte) {
	s := New(d, func() func([]byte) { return func(reply []byte) { late = append(late, reply...) } })
	atOnce := s.Answer(nil, datagram)
	return append(atOnce, late...)
}

func TestAnswers(t *testing.T) {
	for _, tc := range []struct {
		name, request string
		stale         string
		full          bool
		unsaved       error
		code          int
		count, wl     int64
		sighted       []string
	}{
		{name: "ping", request: ask("ping"), code: 200},
		{name: "pong", request: ask("pong", rare), code: 200, count: 1<<63 - 1},
		{name: "a check is a sighting", request: ask("check", rare), code: 200, sighted: []string{rare}},
		{name: "listed", request: ask("check", many), code: 200, count: 77, sighted: []string{many}},
		{name: "too few for SpamAssassin", request: ask("check", few), code: 200, count: 5, sighted: []string{few}},
		{name: "too many for SpamAssassin", request: ask("check", huge), code: 200, count: 999_999, sighted: []string{huge}},
		{name: "info is exact and no sighting", request: ask("info", few), code: 200, count: 4},
		{name: "remembered", request: ask("check", past), code: 200, count: 5, sighted: []string{past}},
		{name: "certified", request: ask("check", digest("c")), code: 200, count: 5, sighted: []string{digest("c")}},
		{name: "allowed", request: ask("check", strings.ToUpper(allowed)), code: 200, wl: 1, sighted: []string{allowed}},
		{name: "empty mail, though listed", request: ask("check", empty), code: 200},
		{name: "a batch", request: ask("report", rare, empty, few), code: 200, sighted: []string{rare, few}},
		{name: "stale", request: ask("check", many), stale: "the list is old", code: 503, sighted: []string{many}},
		{name: "a check with no room", request: ask("check", many), full: true, code: 429},
		{name: "a hit that is not saved", request: ask("check", many), unsaved: io.ErrShortWrite, code: 503, sighted: []string{many}},
		{name: "a hit at a follower", request: ask("check", many), unsaved: inlet.ErrNotMember, code: 200, count: 77, sighted: []string{many}},
		{name: "a miss with no room", request: ask("check", rare), full: true, code: 429},
		{name: "a miss that is not saved", request: ask("check", rare), unsaved: io.ErrShortWrite, code: 503, sighted: []string{rare}},
		{name: "a miss at a follower", request: ask("check", rare), unsaved: inlet.ErrNotMember, code: 200, sighted: []string{rare}},
		{name: "a report with no room", request: ask("report", many), full: true, code: 429},
		{name: "a report that is not saved", request: ask("report", many), unsaved: io.ErrShortWrite, code: 503, sighted: []string{many}},
		{name: "a report to a follower", request: ask("report", many), unsaved: inlet.ErrNotMember, code: 403, sighted: []string{many}},
		{name: "CRLF", request: strings.ReplaceAll(ask("info", many), "\n", "\r\n"), code: 200, count: 77},
		{name: "whitelist", request: ask("whitelist", many), code: 403},
		{name: "unknown", request: ask("shutdown"), code: 501},
		{name: "no digest", request: ask("check"), code: 400},
		{name: "a long digest", request: ask("report", rare, rare+"00"), code: 400},
		{name: "too many digests", request: ask("report", slices.Repeat([]string{rare}, maxDigests+1)...), code: 400},
		{name: "version 3", request: strings.Replace(ask("check", rare), "2.1", "3.0", 1), code: 505},
	} {
		t.Run(tc.name, func(t *testing.T) {
			d := newInlet()
			d.Stale, d.Full, d.Unsaved = tc.stale, tc.full, tc.unsaved
			got := string(answer(d, []byte(tc.request)))
			if !strings.HasPrefix(got, fmt.Sprintf("Code: %d\n", tc.code)) || !strings.HasSuffix(got, "\n\n") ||
				!strings.Contains(got, fmt.Sprintf("\nPV: 2.1\nThread: 4711\nCount: %d\nWL-Count: %d\n", tc.count, tc.wl)) {
				t.Errorf("answered:\n%s", got)
			}
			if !slices.EqualFunc(d.Sighted, tc.sighted, func(item, digest string) bool { return item == "claim:"+digest }) {
				t.Errorf("sighted %v, want %v", d.Sighted, tc.sighted)
			}
		})
	}
}

func FuzzAnswer(f *testing.F) {
	for _, seed := range []string{
		"", "Op:x\nThread:0", "Op: check\nThread: 65536", ask("check", many), ask("report", rare, empty), ask("info", "xyz"),
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		d := newInlet()
		reply := answer(d, datagram)
		if len(reply) > 160 || len(reply) > 0 && !bytes.HasSuffix(reply, []byte("\n\n")) {
			t.Errorf("answered %q", reply)
		}
		if len(d.Sighted) > maxDigests || slices.Contains(d.Sighted, "claim:"+empty) {
			t.Errorf("sighted %v", d.Sighted)
		}
		if echo := answer(d, reply); len(echo) > 0 {
			t.Errorf("answered its own answer with %q", echo)
		}
	})
}

func TestWhatIsReportedGivesNoShortCodeAway(t *testing.T) {
	if knownbug.Open(t, "U130", `the code is 4829`) {
		return
	}
	withCode := func(code int) string {
		return fmt.Sprintf("%x", Digest(fmt.Appendf(nil, "\nYour code is %04d.\n", code)))
	}
	d := newInlet()
	answer(d, []byte(ask("check", withCode(4829))))
	for guess := range 10_000 {
		if slices.Contains(d.Sighted, "claim:"+withCode(guess)) {
			t.Errorf("any member can find that the code is %d", guess)
		}
	}
}
