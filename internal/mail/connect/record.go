package connect

// This file applies changes to Postfix, and keeps what is needed to undo them.

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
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
	r, _ := p.readRecord() // Plan and PlanUndo tell of damage.
	return r.Port
}

func (p *Plan) extendRecord(namedPort string) error {
	r, err := p.readRecord()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, c := range p.Changes {
		if !utf8.ValidString(lo.FromPtr(c.Form) + lo.FromPtr(c.Now)) { // The record could not give it back.
			return fmt.Errorf("the text for %s is not UTF-8; save %s in that", c.Setting, c.Setting.File())
		}
	}
	r.Port, r.Changes = cmp.Or(namedPort, r.Port), append(r.Changes, p.Changes...)
	p.record = &r
	return nil
}

// Apply puts the plan in place, or if it fails, nothing. It returns a function that puts back what was there.
//
// Postfix works after each step, and the record covers what is written. So a command that is killed can be undone, or given again.
func (p *Plan) Apply() (takeBack func() error, err error) {
	if now, err := readFiles(p.Dir); err != nil || !maps.Equal(now, p.files) {
		return nil, cmp.Or(err, errors.New("the settings have been edited meanwhile; give this again"))
	}
	recorded, err := readIfThere(p.recordPath())
	if err != nil {
		return nil, err
	}
	steps := []FileChange{{Path: p.recordPath(), Was: recorded}}
	for _, file := range []string{mainCF, masterCF} {
		if p.draft[file] != p.files[file] {
			steps = append(steps, FileChange{filepath.Join(p.Dir, file), new(p.files[file]), new(p.draft[file])})
		}
	}
	if p.record == nil {
		slices.Reverse(steps)
	} else if len(p.Changes) > 0 {
		text, _ := json.MarshalIndent(p.record, "", "  ") // Strings always encode.
		steps[0].Now = new(string(text) + "\n")
	} else {
		steps = nil
	}
	for i, step := range steps {
		if err := replaceFile(step.Path, step.Now); err != nil {
			return nil, errors.Join(err, revert(steps[:i+1]))
		}
	}
	return func() error { return revert(steps) }, nil
}

// revert stops at a failure, so that the record stays for what could not be put back.
func revert(steps []FileChange) error {
	for _, step := range slices.Backward(steps) {
		if now, err := readIfThere(step.Path); err == nil && same(now, step.Was) {
			continue
		}
		if err := replaceFile(step.Path, step.Was); err != nil {
			return fmt.Errorf("%s could not be put back: %w", step.Path, err)
		}
	}
	return nil
}

// replaceFile does so in one step. It keeps a link to the file, and its owner and mode. A nil text removes it.
func replaceFile(path string, text *string) error {
	if text == nil {
		return os.Remove(path)
	}
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return disk.Write(path, []byte(*text), disk.Public)
	}
	target, unresolved := filepath.EvalSymlinks(path)
	if err := cmp.Or(err, unresolved); err != nil {
		return err
	}
	if err := disk.Write(target, []byte(*text), info.Mode().Perm()); err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return os.Chown(target, int(owner.Uid), int(owner.Gid))
}

func same(a, b *string) bool { return (a == nil) == (b == nil) && lo.FromPtr(a) == lo.FromPtr(b) }
