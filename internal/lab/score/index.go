package score

// listedAt is how many earlier spams must have had a key for it to count as listed.
const listedAt = 3

// index finds the messages whose keys match a given one.
type index struct {
	byDigest  map[string][]*message
	byShingle map[string][]*entry
}

// entry is one key of one message.
type entry struct{ *message }

func newIndex() index { return index{map[string][]*message{}, map[string][]*entry{}} }

func (x index) add(m *message, keys []key) {
	for _, k := range keys {
		x.byDigest[k.Digest] = append(x.byDigest[k.Digest], m)
		e := &entry{m}
		for _, shingle := range k.Shingles {
			x.byShingle[shingle] = append(x.byShingle[shingle], e)
		}
	}
}

func (x index) matches(k key) map[*message]bool {
	found := map[*message]bool{}
	for _, m := range x.byDigest[k.Digest] {
		found[m] = true
	}
	shared := map[*entry]int{}
	for _, shingle := range k.Shingles {
		for _, e := range x.byShingle[shingle] {
			if shared[e]++; shared[e] > len(k.Shingles)/2 {
				found[e.message] = true
			}
		}
	}
	return found
}

// lists says whether one of the keys is listed. As in the network, different keys' counts do not add up.
func (x index) lists(keys []key) bool {
	for _, k := range keys {
		if len(x.matches(k)) >= listedAt {
			return true
		}
	}
	return false
}

// has says whether one of the keys matches a message of the wanted sort.
func (x index) has(keys []key, wanted func(*message) bool) bool {
	for _, k := range keys {
		for m := range x.matches(k) {
			if wanted(m) {
				return true
			}
		}
	}
	return false
}
