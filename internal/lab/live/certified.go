package live

import (
	"bytes"
	"encoding/json"
	"sync"

	"tallyfold.org/tallyfold/client"
)

// maxCachedAnswers is a few seconds of them, where peers take updates in many groupings. A full cache starts again.
const maxCachedAnswers = 256

// verdictCache maps the JSON of an answer's items to their values. Most peers give the same for each update.
type verdictCache struct {
	mu    sync.Mutex
	known map[string][]client.Verdict
}

// parseCertified takes the items to be the answer's last field. The caller must not change them.
func (c *verdictCache) parseCertified(body []byte) (got client.Certified, err error) {
	head, items, _ := bytes.Cut(body, []byte(`,"items":`))
	c.mu.Lock()
	known, found := c.known[string(items)]
	c.mu.Unlock()
	if found {
		got.Items = known
		err = json.Unmarshal(append(head, '}'), &got)
		return got, err
	}
	if err := json.Unmarshal(body, &got); err != nil || len(got.Items) == 0 {
		return got, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.known == nil || len(c.known) >= maxCachedAnswers {
		c.known = map[string][]client.Verdict{}
	}
	c.known[string(items)] = got.Items
	return got, nil
}
