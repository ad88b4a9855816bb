package score

// This file gets the keys that relays would choose.

import (
	"context"
	"hash/crc32"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/mail/stock"
)

// relays share the mail out, and each learns its own stock.
const relays = 6

// Marks finds what scores 3 by sightings, and Hints what scores at all.
var (
	Marks = Method{"Tallyfold's marks", recipe{}.read}
	Hints = Method{"and hints", recipe{hints: true}.read}
)

type recipe struct{ hints bool }

func (r recipe) read(_ context.Context, messages []*message) ([]reading, error) {
	var stocks [relays]stock.Stock
	of := map[*message]reading{}
	for _, m := range slices.SortedStableFunc(slices.Values(messages), byArrival) {
		began := time.Now()
		told, common := describe(m.raw, m.Aligned), &stocks[crc32.ChecksumIEEE(m.raw)%relays]
		plan := judge.PlanFor(told, false, common)
		if plan.Trusted {
			common.Learn(told.Traits, m.Arrived)
		}
		of[m] = r.readingOf(plan, time.Since(began))
	}
	readings := make([]reading, len(messages))
	for i, m := range messages {
		readings[i] = of[m]
	}
	return readings, nil
}

func (r recipe) readingOf(plan judge.Plan, took time.Duration) reading {
	found := reading{Seconds: took.Seconds()}
	for _, k := range plan.Report {
		found.Keys = append(found.Keys, key{Digest: string(k.Fingerprint)})
	}
	sought := plan.Marks
	if r.hints {
		sought = slices.Concat(sought, plan.Header, plan.Body)
	}
	for _, digest := range sought {
		found.sought = append(found.sought, key{Digest: string(digest)})
	}
	return found
}

func describe(raw []byte, signer string) client.Message {
	told := client.Message{From: "@" + signer, Aligned: signer != ""}
	fingerprint.Read(raw).Describe(&told)
	return told
}
