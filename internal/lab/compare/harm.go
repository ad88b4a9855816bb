package compare

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

// harmEpoch is short, since a verdict is taken after two.
const harmEpoch = 10 * time.Second

// Harm is what one trouble did to one system.
type Harm struct {
	System  string `json:"system"`
	Trouble string `json:"trouble"`
	// Of the Honest relays, so many flagged a campaign that they had all received, and so many a newsletter that none had.
	Honest     int `json:"honest"`
	Campaign   int `json:"campaign"`
	Newsletter int `json:"newsletter"`
}

type trouble struct {
	name  string
	liars []int
	dead  bool
}

// Harms puts each system through each trouble, all at once.
func Harms(ctx context.Context, o Options) ([]Harm, error) {
	systems := []contestant{
		{"Tallyfold, stamp", networkStarter("stamp")},
		{"Tallyfold, claim", networkStarter("claim")},
		{"pyzord", rivalStarter(pyzor{}, pyzordOnGDBM)},
		{"Rspamd", rivalStarter(fuzzy{}, rspamdOnRedis)},
	}
	troubles := []trouble{{name: "one liar", liars: []int{0}}, {name: "a lying third", liars: []int{0, 1, 2, 3}}, {name: "a dead server", dead: true}}
	harms := make([]Harm, len(systems)*len(troubles))
	all, ctx := errgroup.WithContext(ctx)
	for i := range harms {
		c, t := systems[i/len(troubles)], troubles[i%len(troubles)]
		harms[i] = Harm{System: c.name, Trouble: t.name, Honest: relays - len(t.liars)}
		all.Go(func() error {
			s, err := c.start(ctx, setting{cores: 1, liars: t.liars, epoch: harmEpoch, bin: o.Bin})
			if err == nil {
				err = errors.Join(t.inflict(ctx, s, &harms[i]), s.Close())
			}
			if err != nil {
				return fmt.Errorf("%s with %s: %w", c.name, t.name, err)
			}
			return nil
		})
	}
	return harms, all.Wait()
}

func (t trouble) inflict(ctx context.Context, s system, h *Harm) error {
	campaign, newsletter := newDigest(), newDigest()
	strike := s.kill
	if !t.dead {
		strike = func() error { return s.lie(t.liars, newsletter, campaign) }
	}
	// It strikes first, for a system that must be stopped from listing, and again for one that can be made to forget.
	if err := errors.Join(strike(), sleep(ctx, time.Second)); err != nil {
		return err
	}
	for relay := len(t.liars); relay < relays; relay++ {
		if err := s.receive(ctx, relay, campaign); err != nil && !t.dead {
			return err
		}
	}
	if err := errors.Join(sleep(ctx, harmEpoch), strike(), sleep(ctx, harmEpoch)); err != nil {
		return err
	}
	for relay := len(t.liars); relay < relays; relay++ {
		if s.lookup(ctx, relay, campaign) == flagged {
			h.Campaign++
		}
		if s.lookup(ctx, relay, newsletter) == flagged {
			h.Newsletter++
		}
	}
	return nil
}
