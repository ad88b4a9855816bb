package remember

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// maxVisits bounds the search from one head. The three epochs in which a note may have been certified have fewer summaries, unless they last for hours.
	maxVisits = 1 << 16
	// maxOldHeads is from how many it searches, if the present one does not lead to a note.
	maxOldHeads = 8
)

// Proof is a way from a head to a note.
type Proof struct {
	Head rules.Update
	// Summaries begins with one that the head names. Each names the next, and the last has the note.
	Summaries []rules.Summary
	Note      rules.Note
}

// Prove shows that something was counted in an epoch, which began at a time. It starts from the present head, whose
// roster anyone can get. If a break is in the way, it starts from a head that this node checked before that.
func (s *Store) Prove(name evidence.Item, countedIn uint64, began time.Time, present rules.Update) (Proof, bool) {
	search := search{reader: s.archive.reader(), hash: rules.NoteHash(name), countedIn: countedIn, sinceMS: began.UnixMilli()}
	if search.from(present) {
		return search.Proof, true
	}
	numbers, _ := s.archive.numbers() // What cannot be read proves nothing.
	first, _ := slices.BinarySearch(numbers, volumeOf(search.sinceMS))
	for _, number := range numbers[first:min(first+maxOldHeads, len(numbers))] {
		v, _ := s.archive.read(number)
		m, _ := wire.Decode(v.head) // If it is malformed, so is the update.
		if head, err := rules.ReadUpdate(m); err == nil && search.from(head) {
			return search.Proof, true
		}
	}
	return Proof{}, false
}

type search struct {
	reader
	hash, countedIn uint64
	sinceMS         int64
	visited         map[rules.Ref]bool
	Proof
}

func (s *search) from(head rules.Update) bool {
	s.Proof, s.visited = Proof{Head: head}, map[rules.Ref]bool{}
	return s.descend(head.Past)
}

// descend takes the longest stride first.
func (s *search) descend(refs []rules.Ref) bool {
	for _, ref := range slices.SortedFunc(slices.Values(refs), rules.Ref.Compare) {
		if ref.TimeMS < s.sinceMS || s.visited[ref] || len(s.visited) == maxVisits {
			continue
		}
		summary, _ := s.find(ref) // One that is lacking leads nowhere.
		s.visited[ref], s.Summaries = true, append(s.Summaries, summary)
		for _, n := range summary.Notes {
			if s.Note = n; n.Hash == s.hash && n.CountedIn == s.countedIn {
				return true
			}
		}
		if s.descend(summary.Earlier) {
			return true
		}
		s.Summaries = s.Summaries[:len(s.Summaries)-1]
	}
	return false
}
