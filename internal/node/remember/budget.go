package remember

// Each query costs both ends a connection, even if it is refused. After a long stall every node fetches at once, and could so cause the next.

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"tallyfold.org/tallyfold/internal/core/params"
)

const (
	// A node makes queriesPerSecond over the square of its tempo, and can save up one walk's and one poll's.
	queriesPerSecond = 16
	queryBurst       = 2 * Drawn
	// With fewMembers to ask, the pauses between tries bound them enough.
	fewMembers = 32
)

// withBudget charges all queries to one. A stale node counts as at the slowest tempo: its list comes first.
func (net Network) withBudget() Network {
	net.budget = rate.NewLimiter(queriesPerSecond, queryBurst)
	net.Draw = afterEachQuery(net.Draw, func(error) {
		tempo := 1.0
		if _, current := net.Current(); !current {
			tempo = params.MaxTempo
		} else if net.Tempo != nil {
			tempo = max(1, net.Tempo())
		}
		net.budget.ReserveN(time.Now(), int(tempo*tempo))
	})
	return net
}

// awaitBudget lasts until earlier queries are paid for. It comes before a query, so as to take none of a member's patience.
func (net *Network) awaitBudget(ctx context.Context) {
	if net.budget != nil {
		sleep(ctx, time.Duration(-net.budget.Tokens()/queriesPerSecond*float64(time.Second)))
	}
}

// afterEachQuery has drawn members report how each query ended, unless they are few.
func afterEachQuery(draw func() ([]Ask, int), ended func(error)) func() ([]Ask, int) {
	return func() (watched []Ask, peers int) {
		members, peers := draw()
		if len(members) <= fewMembers {
			return members, peers
		}
		for _, ask := range members {
			watched = append(watched, func(ctx context.Context, query []byte) ([]byte, error) {
				page, err := ask(ctx, query)
				ended(err)
				return page, err
			})
		}
		return watched, peers
	}
}
