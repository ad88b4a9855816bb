package replay

// This file replays a user's own folders.

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/samber/lo"
	"golang.org/x/sync/errgroup"

	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
)

// Folders is one site's mail, each list in order of arrival.
type Folders struct {
	// Received has the Inbox, Junk, and what was deleted.
	Received, Inbox, Junk []*Message
	all                   []*Message
}

// filed is a message, with where it was found.
type filed struct {
	*Message
	known.Filing
	wanted bool
}

// ReadFolders sorts the mail at some paths by the names of its folders. All that at the junk paths is Junk.
func ReadFolders(ctx context.Context, paths, junk []string, ours []netip.Prefix, progress io.Writer) (*Folders, error) {
	found, err := readAll(ctx, paths, junk, ours, progress)
	if err != nil {
		return nil, err
	}
	f := &Folders{all: lo.Map(found, func(m *filed, _ int) *Message { return m.Message })}
	Sort(f.all)
	slices.SortStableFunc(found, func(a, b *filed) int { return a.Arrived.Compare(b.Arrived) })
	var wanted []*Message
	for _, m := range found {
		switch {
		case m.Junk:
			f.Junk = append(f.Junk, m.Message)
		case m.Filing.Sent:
			m.Message.Sent = true
			continue
		case !m.Discarded:
			f.Inbox = append(f.Inbox, m.Message)
		}
		f.Received = append(f.Received, m.Message)
		if m.wanted {
			wanted = append(wanted, m.Message)
		}
	}
	if len(f.Received) == 0 {
		return nil, fmt.Errorf("found no mail in %s; give an mbox file or a Maildir of mail that you have received", strings.Join(slices.Concat(paths, junk), ", "))
	}
	for _, m := range wanted[:len(wanted)/4] {
		m.Seed = true
	}
	return f, nil
}

// readAll reads a file once, though it is under several of the paths.
func readAll(ctx context.Context, paths, junk []string, ours []netip.Prefix, progress io.Writer) (found []*filed, err error) {
	paths = slices.Concat(junk, paths)
	var readBytes, totalBytes int64
	for _, path := range paths {
		size, err := mailbox.Bytes(path)
		if err != nil {
			return nil, err
		}
		totalBytes += size
	}
	var parsers errgroup.Group
	parsers.SetLimit(runtime.GOMAXPROCS(0))
	defer parsers.Wait()
	shown, seen := time.Now(), map[string]bool{}
	for i, path := range paths {
		err := mailbox.Walk(path, func(stored mailbox.Message) error {
			name, _ := filepath.Abs(stored.Name) // It has been opened.
			if seen[name] {
				return nil
			}
			m := new(filed)
			found, seen[name] = append(found, m), true
			parsers.Go(func() error {
				m.Message, m.Filing = Read(stored, ours...), known.FilingOf(stored)
				m.Junk = m.Junk || i < len(junk)
				m.wanted = !m.Junk && !m.Filing.Sent && !known.Unwanted(stored)
				return nil
			})
			if readBytes += int64(len(stored.Raw)); time.Since(shown) >= 2*time.Second {
				shown = time.Now()
				fmt.Fprintf(progress, "read %d messages, %d of %d MiB\n", len(found), readBytes>>20, totalBytes>>20)
			}
			return ctx.Err()
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// Run replays the mail with all of Junk reported. It returns how many of the Inbox and of Junk would score if none were.
func (f *Folders) Run(rule Rule) (unreported [2]int) {
	Run(f.all, rule)
	unreported = f.Count(func(m *Message) bool { return m.Finding.Score > 0 })
	for _, m := range f.Junk {
		m.Reported = true
	}
	if len(f.Junk) > 0 {
		Run(f.all, rule)
	}
	return unreported
}

// Count returns how many of the Inbox, and how many of Junk, are of some sort.
func (f *Folders) Count(is func(*Message) bool) [2]int {
	return [2]int{lo.CountBy(f.Inbox, is), lo.CountBy(f.Junk, is)}
}
