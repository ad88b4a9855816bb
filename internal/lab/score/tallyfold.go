package score

// This file gets the keys that relays would choose.

import (
	"context"
	"hash/adler32"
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

// WithReports are Hints where spam is reported as it arrives, and no wanted mail is. The last two are what a relay does.
var WithReports = []Method{
	{"and spam reports, with nothing guessable", recipe{hints: true, percentReported: 100, without: guessable}.read},
	{"with all but links", recipe{hints: true, percentReported: 100, without: []string{client.Link}}.read},
	{"with all", recipe{hints: true, percentReported: 100}.read},
	{"if half is reported", recipe{hints: true, percentReported: 50}.read},
}

var guessable = []string{client.Subject, client.ReplyTo, client.Link, client.File}

type recipe struct {
	hints           bool
	without         []string
	percentReported uint32
}

func (r recipe) read(_ context.Context, messages []*message) ([]reading, error) {
	var stocks [relays]stock.Stock
	of := map[*message]reading{}
	for _, m := range slices.SortedStableFunc(slices.Values(messages), byArrival) {
		began := time.Now()
		told, common := describe(m.raw, m.Aligned), &stocks[crc32.ChecksumIEEE(m.raw)%relays]
		told.Traits = slices.DeleteFunc(told.Traits, func(t client.Trait) bool { return slices.Contains(r.without, t.Kind) })
		plan, spam := judge.PlanFor(told, false, common), judge.SpamPlanFor(told, false, common)
		if !m.spam || adler32.Checksum(m.raw)%100 >= r.percentReported {
			spam.Report = nil
		}
		if plan.Trusted {
			common.Learn(told.Traits, m.Arrived)
		}
		of[m] = r.readingOf(plan, spam, time.Since(began))
	}
	readings := make([]reading, len(messages))
	for i, m := range messages {
		readings[i] = of[m]
	}
	return readings, nil
}

func (r recipe) readingOf(plan judge.Plan, spam judge.SpamPlan, took time.Duration) reading {
	found := reading{Seconds: took.Seconds()}
	for _, k := range plan.Report {
		found.Keys = append(found.Keys, key{Digest: string(k.Fingerprint)})
	}
	for _, digest := range spam.Report {
		found.Keys = append(found.Keys, key{Digest: string(digest)})
	}
	sought := slices.Concat(plan.Marks, spam.Marks)
	if r.hints {
		sought = slices.Concat(sought, plan.Header, plan.Body, spam.Hints, spam.Weak)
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
