package verify

import (
	"errors"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/rules"
)

func (v Verifier) memory(c client.MemoryCertificate) (string, error) {
	item, err := parseItem(c.Scheme, c.Fingerprint)
	if err != nil {
		return "", err
	}
	head, signed, err := v.witnessed(c.HeadCertificate)
	if err != nil {
		return "", err
	}
	last := rules.Summary{Earlier: head.Past}
	for i, packed := range c.Summaries {
		next, err := rules.ReadSummary(packed)
		if err != nil || !slices.Contains(last.Earlier, next.Ref()) {
			return "", fmt.Errorf("the head does not lead to summary %d", i+1)
		}
		last = next
	}
	if last.TimeMS != c.ListedMS {
		return "", errors.New("the time that it gives is not that of its last summary")
	}
	name := item
	if c.Status == client.Reported {
		name = rules.ReportedMark + item
	}
	note := rules.Note{Name: name, Hash: rules.NoteHash(name), CountedIn: c.CountedIn, Count: c.Count}
	unnamed := rules.Note{Hash: note.Hash, CountedIn: c.CountedIn, Count: c.Count}
	if !slices.Contains(last.Notes, note) && !slices.Contains(last.Notes, unnamed) || c.Status != client.Popular && c.Status != client.Reported {
		return "", fmt.Errorf("its last summary has no note of %v as %.20q, with %d holders in epoch %d", item, c.Status, c.Count, c.CountedIn)
	}
	return fmt.Sprintf("%v was listed with %d holders (%s), counted in epoch %d; that is in the past of a head: %s", item, c.Count, c.Status, c.CountedIn, signed), nil
}
