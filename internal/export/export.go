// Package export writes all that a node would mark, as a file for other software.
//
// Promise: the file has every item that the node lists as popular or remembers so, and the digests of the site's own spam, and none that is allowed or cleared.
// A node that is stale, or lacks past listings, gives no file.
package export

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/inlet"
	"tallyfold.org/tallyfold/internal/node/remember"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// ErrStale is the error of Read at a node that is.
var ErrStale = errors.New("the node is stale; `tallyfold status` says why")

// List is what a node would mark.
type List struct {
	Epoch uint64
	// Popular and Remembered have fingerprints in hex, ascending.
	Popular, Remembered []string
	// Unnamed has the hashes of remembered listings whose fingerprints the node does not have.
	Unnamed []uint64
}

// Read asks a node. The list comes first, since what leaves that is remembered by then.
func Read(ctx context.Context, node *client.Client) (l List, err error) {
	status, err := node.Status(ctx)
	if err != nil {
		return l, err
	}
	own, err := node.LocalSpam(ctx, "")
	if l.Epoch, l.Popular = own.Epoch, own.Digests; err != nil || status.Alone {
		return l, err
	}
	if err := l.readPopular(ctx, node, status.Schemes); err != nil {
		return l, err
	}
	for from, more := uint64(0), true; more; more = from != 0 {
		page, err := node.Remembered(ctx, from)
		if err != nil {
			return l, err
		}
		if from = page.Next; page.Stale {
			return l, ErrStale
		}
		for ; len(page.Hashes) >= 8; page.Hashes = page.Hashes[8:] {
			l.Unnamed = append(l.Unnamed, binary.BigEndian.Uint64(page.Hashes))
		}
	}
	err = l.readNames(ctx, node, status.Schemes)
	return l, err
}

// readPopular looks each entry up, since only a lookup applies the allow list.
func (l *List) readPopular(ctx context.Context, node *client.Client, schemes []string) error {
	page, err := node.AllPopular(ctx)
	if err != nil {
		return err
	}
	byScheme := map[string][]string{}
	for _, e := range page.Items {
		byScheme[e.Scheme] = append(byScheme[e.Scheme], e.Fingerprint)
	}
	for _, scheme := range schemes {
		found, err := node.AllLookups(ctx, byScheme[scheme], scheme)
		if err != nil {
			return err
		}
		for _, v := range found.Results {
			if v.Status == client.Popular && !v.Cleared {
				l.Popular = append(l.Popular, v.Fingerprint)
			}
		}
		page.Stale = page.Stale || found.Stale
	}
	if l.Epoch, l.Popular = page.Epoch, sortedSet(l.Popular); page.Stale {
		return ErrStale
	}
	return nil
}

// readNames moves the listings whose fingerprints are known out of Unnamed. Those of a scheme that was voted out mark nothing.
func (l *List) readNames(ctx context.Context, node *client.Client, schemes []string) error {
	named := make([]bool, len(l.Unnamed))
	noted := func(name evidence.Item) bool {
		i, found := slices.BinarySearch(l.Unnamed, rules.NoteHash(name))
		if found {
			named[i] = true
		}
		return found
	}
	// A listing that was fetched has no name, though it may be popular again. No port flags empty mail.
	empty := hex.EncodeToString(inlet.EmptyMail.Fingerprint())
	l.Popular = sortedSet(append(l.Popular, empty))
	for _, fingerprint := range l.Popular {
		for _, scheme := range []evidence.Scheme{evidence.Stamp, evidence.Claim} {
			item, _ := parse(scheme.String() + ":" + fingerprint)
			noted(item)
		}
	}
	for from, more := uint64(0), true; more; more = from != 0 {
		page, err := node.RememberedNames(ctx, from)
		if from = page.Next; err != nil {
			return err
		}
		for _, name := range page.Reported {
			item, _ := parse(name)
			noted(remember.AsReported(item))
		}
		for _, name := range page.Popular {
			item, fingerprint := parse(name)
			if _, listed := slices.BinarySearch(l.Popular, fingerprint); noted(item) && !listed && slices.Contains(schemes, item.Scheme().String()) {
				l.Remembered = append(l.Remembered, fingerprint)
			}
		}
	}
	unnamed := l.Unnamed[:0]
	for i, hash := range l.Unnamed {
		if !named[i] {
			unnamed = append(unnamed, hash)
		}
	}
	l.Popular = slices.DeleteFunc(l.Popular, func(key string) bool { return key == empty })
	l.Remembered, l.Unnamed = sortedSet(l.Remembered), unnamed
	return nil
}

// parse gives a malformed name an item that has no note.
func parse(name string) (item evidence.Item, fingerprint string) {
	schemeName, fingerprint, _ := strings.Cut(name, ":")
	scheme, _ := evidence.ParseScheme(schemeName)
	raw, _ := hex.DecodeString(fingerprint)
	item, _ = evidence.NewItem(scheme, raw)
	return item, fingerprint
}

func sortedSet(keys []string) []string {
	slices.Sort(keys)
	return slices.Compact(keys)
}
