package live

import (
	"bytes"
	"encoding/json"
	"slices"
	"sync"

	"tallyfold.org/tallyfold/client"
)

// maxCachedEntries is a few seconds of the busiest list. A full cache starts again.
const maxCachedEntries = 1 << 16

// entryCache maps an entry's JSON to its value. Every peer shows the same
// entries at about the same time, so all but the first sighting is a lookup.
type entryCache struct {
	mu    sync.RWMutex
	known map[string]client.Entry
}

// parseChanges gives the result of json.Unmarshal, which it falls back on
// unless the answer ends as a node's does: `,"items":[{...},{...}]}`.
func (c *entryCache) parseChanges(body []byte) (changes client.Changes, err error) {
	head, rest, found := bytes.Cut(bytes.TrimRight(body, "\n"), []byte(`,"items":[`))
	items, closed := bytes.CutSuffix(rest, []byte("]}"))
	if found && closed && json.Unmarshal(slices.Concat(head, []byte(`,"":0}`)), &changes) == nil && changes.Items == nil {
		if entries, ok := c.parseEntries(items); ok {
			changes.Items = entries
			return changes, nil
		}
	}
	changes = client.Changes{}
	err = json.Unmarshal(body, &changes)
	return changes, err
}

// parseEntries reads objects that have commas between them, and no brace within.
func (c *entryCache) parseEntries(text []byte) ([]client.Entry, bool) {
	entries := make([]client.Entry, 0, bytes.Count(text, []byte("}")))
	for more := len(text) > 0; more; {
		end := bytes.IndexByte(text, '}') + 1
		entry, ok := c.parseEntry(text[:end])
		if !ok {
			return nil, false
		}
		entries = append(entries, entry)
		text, more = bytes.CutPrefix(text[end:], []byte(","))
	}
	return entries, len(text) == 0
}

func (c *entryCache) parseEntry(text []byte) (client.Entry, bool) {
	c.mu.RLock()
	known, ok := c.known[string(text)]
	c.mu.RUnlock()
	if ok {
		return known, true
	}
	var entry client.Entry
	if json.Unmarshal(text, &entry) != nil {
		return entry, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.known == nil || len(c.known) >= maxCachedEntries {
		c.known = map[string]client.Entry{}
	}
	c.known[string(text)] = entry
	return entry, true
}
