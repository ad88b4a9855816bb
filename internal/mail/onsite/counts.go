package onsite

// This file counts the different recipients of each key.

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"hash/crc32"
	"hash/fnv"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/disk"
)

const (
	// Copies count together for countedTogether, and a key that was bulk is remembered for rememberedFor.
	countedTogether = 24 * time.Hour
	rememberedFor   = 7 * 24 * time.Hour
	// The latest maxKeys are sure to be kept, and at most twice as many are. A message has up to five.
	maxKeys = 100_000
	// maxCountsBytes is more than the fullest file has.
	maxCountsBytes = 4 << 30
)

// Counts has hashes of keys and of recipients, and no address.
type Counts struct {
	needed int

	mu sync.RWMutex
	tables
	changed bool
}

// tables are what is saved. Those keys that were bulk have one of their own, so that a flood of other mail cannot push them out.
type tables struct {
	// Seen has the latest recipients of each key, up to as many as are needed, oldest first. Its slices never change.
	Seen recent[[]delivery]
	// Bulk has when each key last had that many.
	Bulk recent[int64]
	// Needed is how many that was, if the file says.
	Needed int
}

type delivery struct {
	Recipient uint32
	Unix      int64
}

// recent is a map that forgets. Older never changes.
type recent[V any] struct {
	Newer, Older map[uint64]V
	BegunUnix    int64
}

func (r *recent[V]) get(key uint64) V {
	if value, found := r.Newer[key]; found {
		return value
	}
	return r.Older[key]
}

// put keeps a value for at least life, if there is room.
func (r *recent[V]) put(key uint64, value V, now time.Time, life time.Duration) {
	if r.Newer == nil || len(r.Newer) >= maxKeys || now.Sub(time.Unix(r.BegunUnix, 0)) >= life {
		r.Newer, r.Older, r.BegunUnix = map[uint64]V{}, r.Newer, now.Unix()
	}
	r.Newer[key] = value
}

// hashOf need not be strong, since a key is a cryptographic hash already.
func hashOf(key []byte) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write(key) // A hash takes any write.
	return hash.Sum64()
}

// mailboxOf is the same for ada@example.org and Ada+shop@example.org. A sender could otherwise make a crowd of one user.
func mailboxOf(address string) uint32 {
	user, domain, _ := strings.Cut(strings.ToLower(address), "@")
	user, _, _ = strings.Cut(user, "+")
	return crc32.ChecksumIEEE([]byte(user + "@" + domain))
}

// Add notes that a message came at some time for these recipients. Noting it again changes nothing.
func (c *Counts) Add(keys []client.Key, recipients []string, at time.Time) {
	var came []delivery
	for _, address := range recipients {
		if d := (delivery{mailboxOf(address), at.Unix()}); len(came) < c.needed && !slices.Contains(came, d) {
			came = append(came, d)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range keys {
		hash := hashOf(key.Fingerprint)
		seen := c.merge(c.Seen.get(hash), came)
		c.Seen.put(hash, seen, at, countedTogether)
		if len(seen) == c.needed && seen[len(seen)-1].Unix-seen[0].Unix < int64(countedTogether.Seconds()) {
			c.Bulk.put(hash, seen[len(seen)-1].Unix, at, rememberedFor)
		}
		c.changed = true
	}
}

// merge returns the latest delivery to each of the latest recipients. Mail that waited for the node comes out of order.
func (c *Counts) merge(before, came []delivery) []delivery {
	if len(before) == 0 {
		return came
	}
	all := slices.Concat(before, came)
	slices.SortFunc(all, func(a, b delivery) int {
		return cmp.Or(cmp.Compare(a.Recipient, b.Recipient), cmp.Compare(b.Unix, a.Unix))
	})
	all = slices.CompactFunc(all, func(a, b delivery) bool { return a.Recipient == b.Recipient })
	slices.SortFunc(all, func(a, b delivery) int { return cmp.Compare(a.Unix, b.Unix) })
	return all[max(0, len(all)-c.needed):]
}

func (c *Counts) bulkAt(key []byte, now time.Time) (at time.Time, remembered bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	unix := c.Bulk.get(hashOf(key))
	at = time.Unix(unix, 0)
	return at, unix != 0 && now.Sub(at) < rememberedFor
}

// Load replaces the counts with those in a file, if there is one.
func (c *Counts) Load(path string) error {
	saved, err := disk.Load(path, maxCountsBytes, func(data []byte) (saved tables, err error) {
		err = gob.NewDecoder(bytes.NewReader(data)).Decode(&saved)
		return saved, err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		if saved.Needed != 0 && saved.Needed < c.needed { // Those keys had fewer recipients than it now takes.
			saved.Bulk = recent[int64]{}
		}
		c.tables, c.changed = saved, saved.Needed != c.needed
	}
	return err
}

// Save writes the counts to a file, unless that has them. Only one call may run at a time.
func (c *Counts) Save(path string) error {
	saved, changed := c.snapshot()
	if !changed {
		return nil
	}
	var data bytes.Buffer
	err := gob.NewEncoder(&data).Encode(saved)
	if err == nil {
		err = disk.Stream(path, &data, disk.Secret)
	}
	if err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.changed = true
	}
	return err
}

func (c *Counts) snapshot() (saved tables, changed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.changed {
		return saved, false
	}
	saved, c.changed = c.tables, false
	saved.Needed = c.needed
	saved.Seen.Newer, saved.Bulk.Newer = maps.Clone(c.Seen.Newer), maps.Clone(c.Bulk.Newer)
	return saved, true
}
