package copies

// This file remembers which copies a watcher has been told are exempt, so that its successor can name them once they are not.

import (
	"bytes"
	"maps"
	"time"

	"tallyfold.org/tallyfold/client"
)

// exemptMark begins a line of the spool that has only a key.
const exemptMark = "exempt\t"

// TrackExempt notes those of some copies that are Exempt, and sets WasExempt of the others.
func (l *Log) TrackExempt(found []client.Copy) (err error) {
	l.finding.Lock()
	defer l.finding.Unlock()
	if l.exempted == nil {
		if l.exempted, err = l.readExempted(); err != nil {
			return err
		}
	}
	maps.DeleteFunc(l.exempted, func(_ string, at time.Time) bool { return time.Since(at) > maxAge })
	for i, c := range found {
		if len(c.Keys) == 0 {
			continue
		}
		_, noted := l.exempted[c.Keys[0]]
		if found[i].WasExempt = noted && !c.Exempt; c.Exempt && !noted {
			l.exempted[c.Keys[0]] = time.Now()
			l.Append([]byte(exemptMark + c.Keys[0]))
		}
	}
	return nil
}

func (l *Log) readExempted() (map[string]time.Time, error) {
	parts, err := l.Parts(0)
	if err != nil {
		return nil, err
	}
	exempted := map[string]time.Time{}
	for _, p := range parts {
		lines, err := l.Read(p)
		if err != nil {
			return nil, err
		}
		for line := range bytes.Lines(lines) {
			if key, marked := bytes.CutPrefix(bytes.TrimSpace(line), []byte(exemptMark)); marked {
				exempted[string(key)] = time.Now()
			}
		}
	}
	return exempted, nil
}
