package sim

import (
	"maps"
	"testing"
	"time"
)

func TestUsersTakeTurnsAtAResource(t *testing.T) {
	const ms = time.Millisecond
	type stage struct {
		*scheduler
		r    *resource
		a, b *user
		give func(u *user, name string, work time.Duration)
	}
	for _, tc := range []struct {
		name    string
		servers int
		script  func(s stage)
		want    map[string]time.Duration // when each job was done
	}{
		{"one user's jobs go in order, on one server", 2, func(s stage) {
			s.give(s.a, "first", 10*ms)
			s.give(s.a, "second", ms)
		}, map[string]time.Duration{"first": 10 * ms, "second": 11 * ms}},
		{"two users have a server each", 2, func(s stage) {
			s.give(s.a, "a", 10*ms)
			s.give(s.b, "b", 10*ms)
		}, map[string]time.Duration{"a": 10 * ms, "b": 10 * ms}},
		{"a short job waits one turn behind a long one", 1, func(s stage) {
			s.give(s.a, "long", 100*ms)
			s.give(s.b, "short", ms)
		}, map[string]time.Duration{"short": turnLength + ms, "long": 101 * ms}},
		{"lifting the limit ends a backlog", 1, func(s stage) {
			s.give(s.a, "a", time.Hour)
			s.give(s.b, "b", time.Hour)
			s.after(10*ms, func() { s.r.limit(1, 0) })
		}, map[string]time.Duration{"a": 10 * ms, "b": 12 * ms}},
		{"a stopped user waits, and leaves the server to others", 1, func(s stage) {
			s.give(s.a, "stopped", 10*ms)
			s.give(s.b, "other", 10*ms)
			s.a.stop()
			s.after(50*ms, s.a.proceed)
		}, map[string]time.Duration{"other": turnLength + 10*ms, "stopped": 60*ms - turnLength}},
		{"an abandoned job is never done", 1, func(s stage) {
			s.give(s.a, "abandoned", 10*ms)
			s.give(s.b, "other", 10*ms)
			s.a.abandon()
		}, map[string]time.Duration{"other": turnLength + 10*ms}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			clock, got := new(scheduler), map[string]time.Duration{}
			r := &resource{clock: clock, servers: tc.servers, rate: float64(time.Second)}
			tc.script(stage{clock, r, &user{resource: r}, &user{resource: r}, func(u *user, name string, work time.Duration) {
				u.do(int64(work), func() { got[name] = clock.now.Round(ms) })
			}})
			for clock.due.len() > 0 {
				clock.step()
			}
			if !maps.Equal(got, tc.want) {
				t.Errorf("done at %v, want %v", got, tc.want)
			}
		})
	}
}
