package connect

// This file takes recorded changes out of files that may have been edited since.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/samber/lo"
)

// ourItems may be taken out of a list that has been edited. Only earlier releases added the last.
var ourItems = []string{"$tallyfold", dropForged, keepScored, "regexp:{ { /^(Resent-)?Bcc:/ IGNORE } }"}

// PlanUndo returns the changes that take ours out. It refuses if an edit since then would be lost, or left without what it needs.
func (p *Postfix) PlanUndo(ctx context.Context) (*Plan, error) {
	r, err := p.readRecord()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("`tallyfold connect` has changed nothing in %s", p.Dir)
	}
	if err := cmp.Or(err, p.checkReading(ctx)); err != nil {
		return nil, err
	}
	draft := maps.Clone(p.files)
	if err := draft.undo(r); err != nil {
		return nil, err
	}
	after, err := interpret(ctx, p.Dir, draft)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(after.checkReading(ctx), p.checkNothingNeeded(after)); err != nil {
		return nil, err
	}
	plan := &Plan{Postfix: p, draft: draft}
	for s, was := range p.files.all() {
		if now := draft.valueOf(s); now == nil || !s.isService() && *now != was {
			plan.Changes = append(plan.Changes, Change{Setting: s, Was: &was, Now: now})
		}
	}
	return plan, nil
}

func (f files) undo(r record) (err error) {
	for rest := r.Changes; len(rest) > 0 && err == nil; rest = rest[:len(rest)-1] {
		c, before := rest[len(rest)-1], lo.NthOrEmpty(rest, -2)
		switch {
		case c.Setting == "header_checks" && before.Setting == "common_header_checks" && before.Was == nil:
			err = f.moveChecksBack(before, c)
			rest = rest[:len(rest)-1]
		case c.Setting.isService():
			err = f.removeService(c)
		default:
			err = f.undoChange(c)
		}
	}
	return err
}

func (f files) restore(at field, c Change) {
	switch file := c.Setting.File(); {
	case c.Was == nil:
		f.remove(at)
	case c.Form == nil:
		f.put(at, *c.Was)
	default:
		f[file] = at.form.replace(f[file], *c.Form)
	}
}

func (f files) undoChange(c Change) error {
	added, _ := lo.Difference(lo.Intersect(items(lo.FromPtr(c.Now)), ourItems), items(lo.FromPtr(c.Was)))
	for _, at := range f.places(c.Setting) {
		switch now := f.valueAt(at); {
		case now == lo.FromPtr(c.Now):
			f.restore(at, c)
		case c.Was == nil && c.Setting == "tallyfold":
			f.removeEdited(at)
		case c.Was == nil && c.Setting == "requeued_header_checks":
			if !slices.Equal(items(now), items(lo.FromPtr(c.Now))) {
				return edited(c.Setting)
			}
			f.removeEdited(at)
		default:
			f.put(at, replaceItems(now, func(item string) bool { return slices.Contains(added, item) }, ""))
		}
	}
	return nil
}

func edited(s Setting) error {
	return fmt.Errorf("%s has been edited, and would no longer be in force; move your edit elsewhere, or take it out", s)
}

// removeService is for one that we have added. The options that we then gave it are gone by now.
func (f files) removeService(c Change) error {
	added := files{masterCF: lo.FromPtr(c.Now)}
	for s, value := range f.all() {
		if service, _, _ := s.split(); service == c.Setting && (added.valueOf(s) == nil || squeezed(value) != squeezed(added.value(s))) {
			return edited(s)
		}
	}
	for _, at := range f.places(c.Setting) {
		f.removeEdited(at)
	}
	return nil
}

// moveChecksBack puts what is now the site's own in common_header_checks in place of header_checks' reference to that.
func (f files) moveChecksBack(common, checks Change) error {
	own := lo.FromPtr(checks.Was)
	if now := f.valueOf(common.Setting); now != nil && *now != lo.FromPtr(common.Now) {
		own = replaceItems(*now, func(item string) bool { return item == dropForged }, "")
		if !refersTo(f.value(checks.Setting), common.Setting) && !slices.Equal(items(own), items(lo.FromPtr(checks.Was))) {
			return edited(common.Setting)
		}
	}
	for _, at := range f.places(common.Setting) {
		f.remove(at)
	}
	for _, at := range f.places(checks.Setting) {
		if now := f.valueAt(at); now == lo.FromPtr(checks.Now) && own == lo.FromPtr(checks.Was) {
			f.restore(at, checks)
		} else {
			f.put(at, replaceItems(now, referenceTo(common.Setting), own))
		}
	}
	return nil
}

// checkNothingNeeded names a setting that uses a parameter or a service of ours which is gone afterwards.
func (p *Postfix) checkNothingNeeded(after *Postfix) error {
	for _, gone := range slices.Sorted(maps.Keys(p.written)) {
		if _, stays := after.written[gone]; stays {
			continue
		}
		_, hasDefault := after.expanded[gone]
		for s, value := range after.files.all() {
			byName := s.name() == "cleanup_service_name" && Setting(after.expanded[s]+"/unix") == gone
			if byName || gone.File() == mainCF && !hasDefault && !s.isService() && uses(value, gone) {
				return fmt.Errorf("%s in %s still uses %s, which would be removed; first take that out of it", s, s.File(), gone)
			}
		}
	}
	return nil
}
