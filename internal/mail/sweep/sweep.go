// Package sweep moves the unread copies of reported spam from users' inboxes to Junk, and back once they are spam no longer.
//
// Promise: it only moves mail, and only between those two folders. It keeps no state but a keyword on each message
// that it has moved, so it can be stopped at any point, and a message that its reader moves back stays there.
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
	// Keyword is put on each message that is moved to Junk.
	Keyword = "TallyfoldSwept"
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
	known := deliveries(lo.KeyBy(copies, func(c client.Copy) identity { return identityOf(c.QueueID, c.MessageID) }))
	// The node forgets a copy after a week.
	untouched := []string{"mailbox", inbox, "unseen", "unflagged", "unanswered", "undeleted", "unkeyword", Keyword, "savedsince", "8d"}
	swept := []string{"mailbox", s.Junk, "undeleted", "keyword", Keyword, "savedsince", "8d"}
	return errors.Join(
		s.moveAll(ctx, known, client.NotSpam, swept, inbox, s.bringBack),
		s.moveAll(ctx, known, client.Spam, untouched, s.Junk, s.putAway),
	)
}

// mover moves some of one user's messages, if they still fit a query.
type mover func(ctx context.Context, user string, messages []stored, query []string) error

// moveAll moves the messages that fit a query, and of which the node now says so.
func (s Sweeper) moveAll(ctx context.Context, known deliveries, now string, query []string, to string, move mover) error {
	found, err := s.Dovecot.search(ctx, query...)
	found = lo.Filter(found, func(m stored, _ int) bool { return known.of(m).Now == now })
	found = lo.UniqBy(found, func(m stored) [2]string { return [2]string{m.User, m.UID} }) // Two patterns may name one user.
	var movers errgroup.Group
	var telling sync.Mutex
	movers.SetLimit(usersAtOnce)
	for _, ofOne := range lo.PartitionBy(found, func(m stored) string { return m.User }) {
		movers.Go(func() error {
			for some := range slices.Chunk(ofOne, messagesAtOnce) {
				var failed error
				if !s.DryRun {
					failed = move(ctx, some[0].User, some, query)
				}
				telling.Lock()
				err = errors.Join(err, failed)
				for _, m := range lo.Ternary(failed == nil, some, nil) {
					s.Tell(Move{m.User, to, known.of(m).Delivery})
				}
				telling.Unlock()
			}
			return nil
		})
	}
	_ = movers.Wait() // Every failure is in err.
	return err
}

func uidsOf(messages []stored) []string {
	return []string{"uid", strings.Join(lo.Map(messages, func(m stored, _ int) string { return m.UID }), ",")}
}

// putAway marks a message first, so that none is in Junk that could not be brought back.
func (s Sweeper) putAway(ctx context.Context, user string, messages []stored, query []string) error {
	if err := s.Dovecot.ensure(ctx, user, s.Junk); err != nil {
		return err
	}
	_, err := s.Dovecot.run(ctx, slices.Concat([]string{"flags", "add", "-u", user, Keyword}, query, uidsOf(messages))...)
	marked := slices.Concat([]string{"mailbox", inbox, "keyword", Keyword}, uidsOf(messages))
	if err == nil {
		_, err = s.Dovecot.run(ctx, slices.Concat([]string{"move", "-u", user, s.Junk}, marked)...)
	}
	if err != nil { // The next sweep is to try again.
		_, unmarked := s.Dovecot.run(context.WithoutCancel(ctx), slices.Concat([]string{"flags", "remove", "-u", user, Keyword}, marked)...)
		return errors.Join(err, unmarked)
	}
	return nil
}

// bringBack takes the keyword off last, for the same reason. A move gives a message another UID.
func (s Sweeper) bringBack(ctx context.Context, user string, messages []stored, query []string) error {
	if _, err := s.Dovecot.run(ctx, slices.Concat([]string{"move", "-u", user, inbox}, query, uidsOf(messages))...); err != nil {
		return err
	}
	args := []string{"flags", "remove", "-u", user, Keyword, "mailbox", inbox, "keyword", Keyword, "("}
	for _, m := range messages {
		args = append(args, "guid", m.GUID, "or")
	}
	args[len(args)-1] = ")"
	_, err := s.Dovecot.run(ctx, args...)
	return err
}
