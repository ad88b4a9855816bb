package sweep

// This file spares what a reader may have fetched from Junk, where Dovecot has no recipe that marks such mail.
// All that shows then is a UID of Junk whose message is gone.

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"time"

	"github.com/samber/lo"
)

// neverInJunk returns those of some messages in inboxes that surely were not.
func (s Sweeper) neverInJunk(ctx context.Context, known deliveries, found []stored) (sure []stored, err error) {
	if len(found) == 0 {
		return nil, nil
	}
	if marked, err := s.Dovecot.hasRecipe(ctx, s.Junk); marked || err != nil {
		return lo.Ternary(marked, found, nil), err
	}
	for _, ofOne := range lo.PartitionBy(found, func(m stored) string { return m.User }) {
		junk, failed := s.Dovecot.pastOf(ctx, ofOne[0].User, s.Junk)
		if err = errors.Join(err, failed); failed != nil {
			continue
		}
		unsure, rest := lo.FilterReject(ofOne, func(m stored, _ int) bool { return junk.mayHaveHad(known.of(m).At) })
		if sure = append(sure, rest...); len(unsure) > 0 {
			s.Warn(ofOne[0].User, len(unsure))
		}
	}
	return sure, err
}

var (
	movesFrom = regexp.MustCompile(`(?m)^\s*(imapsieve_mailbox\d+)_from = (.*)$`)
	undoes    = regexp.MustCompile(`(?m)^\s*(imapsieve_mailbox\d+)_(?:before|after) = .*/report-spam-undo\.sieve$`)
)

// hasRecipe says whether Dovecot runs our script on what a reader moves out of a folder.
func (d Dovecot) hasRecipe(ctx context.Context, folder string) (bool, error) {
	settings, err := d.run(ctx, "config", "-n", "plugin")
	scripts := undoes.FindAllStringSubmatch(string(settings), -1)
	return slices.ContainsFunc(movesFrom.FindAllStringSubmatch(string(settings), -1), func(from []string) bool {
		return from[2] == folder && slices.ContainsFunc(scripts, func(script []string) bool { return script[1] == from[1] })
	}), err
}

// past is what a folder shows of the messages that it has had. They were numbered from 1, in the order in which they came.
type past struct {
	nextUID uint32
	// left has those that are still there, in that order.
	left []saved
}

type saved struct {
	User string `json:"user"`
	UID  uint32 `json:"uid,string"`
	// Unix is no earlier than when it came. In a Maildir or an mbox it may be much later.
	Unix int64 `json:"date.saved.unixtime,string"`
}

// pastOf reads the messages first, so that one which comes in between is taken for gone.
func (d Dovecot) pastOf(ctx context.Context, user, folder string) (p past, err error) {
	type status struct {
		User string `json:"username"` // It is given only for a name with a wildcard.
		Next uint32 `json:"uidnext,string"`
	}
	left, unread := rows[saved](ctx, d, "fetch", "-u", user, "user uid date.saved.unixtime", "mailbox", folder)
	statuses, err := rows[status](ctx, d, "mailbox", "status", "-u", user, "uidnext", folder)
	own, _ := lo.Find(statuses, func(s status) bool { return s.User == "" || s.User == user })
	p = past{own.Next, lo.Filter(left, func(m saved, _ int) bool { return m.User == user })}
	return p, errors.Join(lo.Reject([]error{unread, err}, func(err error, _ int) bool { return isMissing(err) })...)
}

// mayHaveHad says whether a message has gone that may have come at some time, or after.
func (p past) mayHaveHad(since time.Time) bool {
	next := p.nextUID
	for _, m := range slices.Backward(p.left) {
		if m.UID+1 != next || m.Unix < since.Unix() {
			return m.UID+1 != next
		}
		next = m.UID
	}
	return next > 1
}
