// Package sweep moves the unread copies of reported spam from users' inboxes to Junk, and back once they are spam no longer.
//
// Promise: it only moves mail, and only between those two folders. It keeps no state but keywords on the messages,
// so it can be stopped at any point, and a message that its reader fetches from Junk stays in the inbox.
// Only one sweep may run at a time: two that move one message both copy it.
package sweep

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/samber/lo"
	"golang.org/x/sync/errgroup"

	"tallyfold.org/tallyfold/client"
)

const (
	// Keyword is put on each message before it is moved to Junk, so that none is there that could not be brought back.
	Keyword = "TallyfoldSwept"
	// wasJunk is put on whatever has reached Junk, by a sweep or by a filter. In the inbox it shows a reader's choice.
	wasJunk = "TallyfoldWasJunk"
	inbox   = "INBOX"
	// idRunes of a Message-ID are compared. The node keeps twice as many.
	idRunes = 100
	// So many messages are named on one command line, and so many users' mail is moved side by side.
	messagesAtOnce, usersAtOnce = 500, 8
)

// Move is that of one message.
type Move struct {
	User string `json:"user"`
	To   string `json:"to"`
	client.Delivery
}

// Sweeper has the settings of a sweep.
type Sweeper struct {
	Dovecot Dovecot
	Junk    string
	DryRun  bool
	// Tell is given each move once it is made, or would be, one at a time.
	Tell func(Move)
	// Warn is told of spam that is left alone, since its reader may have chosen to keep it.
	Warn func(user string, messages int)
}

// identity takes both ids. A sender chooses the one, and Postfix uses the other again.
type identity struct{ queueID, messageID string }

func identityOf(queueID, messageID string) identity {
	messageID, _, _ = strings.Cut(messageID, ">")
	plain := strings.Map(func(r rune) rune { return lo.Ternary(r > ' ' && r <= '~', r, -1) }, messageID)
	return identity{queueID, plain[:min(len(plain), idRunes)]}
}

// deliveries has the node's copies.
type deliveries map[identity]client.Copy

// deliveriesOf has no opinion on two that differ, and that have the same ids.
func deliveriesOf(copies []client.Copy) deliveries {
	d := deliveries{}
	for _, c := range copies {
		id := identityOf(c.QueueID, c.MessageID)
		if earlier, has := d[id]; has && earlier.Now != c.Now {
			c.Now = ""
		}
		d[id] = c
	}
	return d
}

var queueIDs = regexp.MustCompile(`\sid\s+([\w-]+)`)

// of returns a message's copy. If several of the site's servers have judged it, one that is spam comes first.
func (d deliveries) of(m stored) (c client.Copy) {
	for _, found := range queueIDs.FindAllStringSubmatch(m.Received, -1) {
		if next, has := d[identityOf(found[1], m.MessageID)]; has && c.Now != client.Spam {
			c = next
		}
	}
	return c
}

// Run makes the moves that the node's copies call for. If it fails for one user, it goes on to the next.
func (s Sweeper) Run(ctx context.Context, copies []client.Copy) error {
	known := deliveriesOf(copies)
	week := []string{"savedsince", "8d"} // The node then forgets a copy.
	return errors.Join(
		s.noteJunk(ctx, known, slices.Concat(s.newInJunk(), week)),
		s.emptyJunk(ctx, known, slices.Concat([]string{"mailbox", s.Junk}, swept, week)),
		s.fillJunk(ctx, known, slices.Concat([]string{"mailbox", inbox}, untouched, week)),
		ctx.Err(),
	)
}

// The messages that may be moved from the inbox, and from Junk.
var (
	untouched = []string{"unseen", "unflagged", "unanswered", "undeleted", "unkeyword", wasJunk}
	swept     = []string{"undeleted", "keyword", Keyword}
)

func (s Sweeper) newInJunk() []string { return []string{"mailbox", s.Junk, "unkeyword", wasJunk} }

// noteJunk marks the copies that a filter or a reader has put there, since they may be reported later.
func (s Sweeper) noteJunk(ctx context.Context, known deliveries, query []string) error {
	if s.DryRun {
		return nil
	}
	found, err := s.Dovecot.search(ctx, query...)
	found = lo.Filter(found, func(m stored, _ int) bool { return known.of(m).QueueID != "" })
	return errors.Join(err, s.inBatches(ctx, found, func(ctx context.Context, user string, messages []stored) error {
		return s.Dovecot.flag(ctx, "add", user, wasJunk, only(messages))
	}))
}

// action changes some messages of one folder.
type action func(ctx context.Context, user string, messages []stored) error

// find returns the messages that fit a query, and of which the node now says so.
func (s Sweeper) find(ctx context.Context, known deliveries, now string, query []string) ([]stored, error) {
	found, err := s.Dovecot.search(ctx, query...)
	return lo.Filter(found, func(m stored, _ int) bool { return known.of(m).Now == now }), err
}

func (s Sweeper) emptyJunk(ctx context.Context, known deliveries, query []string) error {
	found, err := s.find(ctx, known, client.NotSpam, query)
	return errors.Join(err, s.moveAll(ctx, known, found, inbox, s.bringBack))
}

func (s Sweeper) fillJunk(ctx context.Context, known deliveries, query []string) error {
	found, err := s.find(ctx, known, client.Spam, query)
	found, unsure := s.neverInJunk(ctx, known, found)
	return errors.Join(err, unsure, s.moveAll(ctx, known, found, s.Junk, s.putAway))
}

func (s Sweeper) moveAll(ctx context.Context, known deliveries, found []stored, to string, move action) error {
	var telling sync.Mutex
	return s.inBatches(ctx, found, func(ctx context.Context, user string, messages []stored) error {
		if !s.DryRun {
			if err := move(ctx, user, messages); err != nil {
				return err
			}
		}
		telling.Lock()
		defer telling.Unlock()
		for _, m := range messages {
			s.Tell(Move{user, to, known.of(m).Delivery})
		}
		return nil
	})
}

// inBatches finishes those in hand once ctx is done, since a doveadm that is killed may leave a message in both folders.
// Folders with one id take turns, since they may be one.
func (s Sweeper) inBatches(ctx context.Context, found []stored, act action) error {
	folders := lo.PartitionBy(s.Dovecot.distinct(ctx, found), func(m stored) string { return m.FolderID })
	failures := make([]error, len(folders))
	var actors errgroup.Group
	actors.SetLimit(usersAtOnce)
	for i, sameID := range folders {
		actors.Go(func() error {
			for _, ofOne := range lo.PartitionBy(sameID, func(m stored) string { return m.User }) {
				for some := range slices.Chunk(ofOne, messagesAtOnce) {
					if ctx.Err() == nil {
						failures[i] = errors.Join(failures[i], act(context.WithoutCancel(ctx), some[0].User, some))
					}
				}
			}
			return nil
		})
	}
	_ = actors.Wait() // None fails.
	return errors.Join(failures...)
}

func (s Sweeper) putAway(ctx context.Context, user string, messages []stored) error {
	if err := s.Dovecot.ensure(ctx, user, s.Junk); err != nil {
		return err
	}
	unread := slices.Concat(only(messages), untouched)
	if err := s.Dovecot.flag(ctx, "add", user, Keyword, unread); err != nil {
		return err
	}
	if err := s.Dovecot.move(ctx, user, s.Junk, slices.Concat(unread, swept)); err != nil {
		return err
	}
	return s.Dovecot.flag(ctx, "add", user, wasJunk, slices.Concat(s.newInJunk(), swept))
}

// bringBack takes the keywords off last. A move gives a message another UID.
func (s Sweeper) bringBack(ctx context.Context, user string, messages []stored) error {
	if err := s.Dovecot.move(ctx, user, inbox, slices.Concat(only(messages), swept)); err != nil {
		return err
	}
	return s.Dovecot.flag(ctx, "remove", user, Keyword+" "+wasJunk, append([]string{"mailbox", inbox, "keyword", Keyword}, byGUID(messages)...))
}
