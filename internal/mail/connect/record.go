package connect

// This file applies changes to Postfix, and keeps what is needed to undo them.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"unicode/utf8"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/node/disk"
)

// recordFile is beside main.cf.
const recordFile = "tallyfold.v1.json"

const maxRecordBytes = 1 << 20

// record has all that has been changed, oldest first, and the service that the operator named, if any.
type record struct {
	Port    string   `json:"port,omitempty"`
	Changes []Change `json:"changes"`
}

func (p *Postfix) recordPath() string { return filepath.Join(p.Dir, recordFile) }

func (p *Postfix) readRecord() (record, error) {
	return disk.Load(p.recordPath(), maxRecordBytes, func(text []byte) (r record, err error) {
		if err := json.Unmarshal(text, &r); err != nil {
			return r, fmt.Errorf("%w; restore that file, or remove it and undo by hand what the manual's page on Postfix lists", err)
		}
		return r, nil
	})
}

func (p *Postfix) hasRecord() bool {
	_, err := os.Stat(p.recordPath())
	return err == nil
}

func (p *Postfix) readRecordedPort() string {
	r, _ := p.readRecord() // Apply and Undo tell of damage.
	return r.Port
}

// Apply first records the changes, so that it can be undone or given again even if it is killed.
func (p *Plan) Apply(ctx context.Context, namedPort string) error {
	r, err := p.readRecord()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, c := range p.Changes {
		if !utf8.ValidString(lo.FromPtr(c.Was) + lo.FromPtr(c.Now)) { // The record could not give it back.
			return fmt.Errorf("nothing was changed, as the text for %s is not UTF-8; save %s in that", c.Setting, c.Setting.File())
		}
	}
	r.Port, r.Changes = lo.CoalesceOrEmpty(namedPort, r.Port), append(r.Changes, p.Changes...)
	text, _ := json.MarshalIndent(r, "", "  ") // Strings always encode.
	if err := disk.Write(p.recordPath(), append(text, '\n'), disk.Public); err != nil {
		return fmt.Errorf("%w; to change Postfix's settings, give this with sudo", err)
	}
	return p.writeAll(ctx, p.Changes)
}

// writeAll takes back what it has done, if one fails. An interrupt does not stop it halfway.
func (p *Postfix) writeAll(ctx context.Context, changes []Change) error {
	ctx = context.WithoutCancel(ctx)
	if err := errors.Join(endLastLine(filepath.Join(p.Dir, "main.cf")), endLastLine(filepath.Join(p.Dir, "master.cf"))); err != nil {
		return err
	}
	for i, c := range changes {
		if err := p.write(ctx, c.Setting, c.Now); err != nil {
			_ = p.write(ctx, c.Setting, c.Was) // It may be half done. If it is not begun, this fails in the same way.
			for _, done := range slices.Backward(changes[:i]) {
				err = errors.Join(err, p.write(ctx, done.Setting, done.Was))
			}
			return err
		}
	}
	return nil
}

// endLastLine is needed since postconf would join the first line that it adds to one that has no end.
func endLastLine(path string) error {
	text, err := os.ReadFile(path)
	if err != nil || len(text) == 0 || text[len(text)-1] == '\n' {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString("\n")
	return errors.Join(err, file.Close())
}

// PlanUndo returns the changes that take ours out. What the operator has added to a list since then stays.
func (p *Postfix) PlanUndo() ([]Change, error) {
	r, err := p.readRecord()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("`tallyfold connect` has changed nothing in %s", p.Dir)
	}
	values, order := map[Setting]*string{}, []Setting(nil)
	for _, c := range slices.Backward(r.Changes) {
		now, seen := values[c.Setting]
		if !seen {
			now, order = p.valueOf(c.Setting), append(order, c.Setting)
		}
		values[c.Setting] = c.undone(now)
	}
	// The site's own checks were moved there, and may have been edited since.
	if own := values["common_header_checks"]; own != nil && slices.Contains(order, "header_checks") && !refersTo(lo.FromPtr(values["header_checks"]), "common_header_checks") {
		values["header_checks"], values["common_header_checks"] = own, nil
	}
	var changes []Change
	for _, s := range order {
		if was := p.valueOf(s); !same(was, values[s]) {
			changes = append(changes, Change{s, was, values[s]})
		}
	}
	return changes, err
}

func (p *Postfix) valueOf(s Setting) *string {
	value, written := p.written[s]
	return lo.Ternary(written, &value, nil)
}

func same(a, b *string) bool { return (a == nil) == (b == nil) && lo.FromPtr(a) == lo.FromPtr(b) }

// ourItems may be taken out of a list that has been edited.
var ourItems = []string{"$tallyfold", dropForged, keepScored, dropBcc}

// undone returns what a setting that now has some value is to have. Only ours use a service that we have added, or these two names.
func (c Change) undone(now *string) *string {
	switch {
	case same(now, c.Now), c.Was == nil && (c.Setting.flag() == "-M" || c.Setting == "tallyfold" || c.Setting == "requeued_header_checks"):
		return c.Was
	case now == nil || !lo.Some(items(*now), ourItems):
		return now
	}
	return new(listOf(lo.Without(items(*now), ourItems...)...))
}

// Undo makes the changes of [Postfix.PlanUndo], and forgets ours.
func (p *Postfix) Undo(ctx context.Context, changes []Change) error {
	if err := p.writeAll(ctx, changes); err != nil {
		return err
	}
	return os.Remove(p.recordPath())
}
