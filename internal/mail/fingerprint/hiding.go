package fingerprint

// This file finds where a hidden element ends. HTML lets many end tags be left out.

import "golang.org/x/net/html/atom"

// hiding counts the open elements by name, which costs the same however deep they nest.
type hiding struct {
	// hidden says that hider is open.
	hidden bool
	hider  atom.Atom
	// around are the elements that are open outside the hider, and within those inside it.
	around, within map[atom.Atom]int
}

// start notes what a start tag ends.
func (h *hiding) start(tag atom.Atom) {
	if h.hidden && h.endedByStartOf(tag) {
		h.hidden = false
	}
	if !h.hidden && isBlock(tag) {
		delete(h.around, atom.P)
	}
}

func (h *hiding) endedByStartOf(tag atom.Atom) bool {
	switch {
	case tableDepth(tag) > 1:
		return h.around[atom.Table] > 0 && h.within[atom.Table] == 0 && tableDepth(tag) <= h.depthInTable()
	case tag == atom.Li && h.hider == atom.Li:
		return h.within[atom.Ul]+h.within[atom.Ol] == 0
	case (tag == atom.Dd || tag == atom.Dt) && (h.hider == atom.Dd || h.hider == atom.Dt):
		return h.within[atom.Dl] == 0
	case isBlock(tag):
		return h.hider == atom.P || h.around[atom.P] > 0 && !isBlock(h.hider) && !isFormatting(h.hider)
	}
	return false
}

// enter notes an element that has contents.
func (h *hiding) enter(tag atom.Atom, hides bool) {
	if h.around == nil {
		h.around, h.within = map[atom.Atom]int{}, map[atom.Atom]int{}
	}
	switch {
	case h.hidden:
		h.within[tag]++
	case hides:
		h.hidden, h.hider = true, tag
		clear(h.within)
	default:
		h.around[tag]++
	}
}

// end notes an end tag, and says whether its element is shown.
func (h *hiding) end(tag atom.Atom) (shown bool) {
	switch {
	case !h.hidden:
	case h.within[tag] > 0:
		h.within[tag]--
		return false
	case tag == h.hider:
		h.hidden = false
		return false
	case h.around[tag] > 0 && h.endedByEndOf(tag):
		h.hidden = false
	default:
		return false
	}
	if h.around[tag] > 0 {
		h.around[tag]--
	}
	if isBlock(tag) {
		delete(h.around, atom.P)
	}
	return true
}

// endedByEndOf takes an element that is around the hider.
func (h *hiding) endedByEndOf(tag atom.Atom) bool {
	switch {
	case h.within[atom.Table] > 0:
		return false
	case tableDepth(tag) > 0:
		return tableDepth(tag) < h.depthInTable()
	case tableDepth(h.hider) > 0 || isFormatting(h.hider): // A browser opens the latter again.
		return false
	}
	return isBlock(tag) || !isBlock(h.hider) && tag != atom.Body && tag != atom.Html
}

const inCell = 5

func (h *hiding) depthInTable() int {
	if depth := tableDepth(h.hider); depth > 0 {
		return depth
	}
	return inCell
}

// tableDepth is 0 unless the element is part of a table's frame.
func tableDepth(tag atom.Atom) int {
	switch tag {
	case atom.Table:
		return 1
	case atom.Thead, atom.Tbody, atom.Tfoot, atom.Caption:
		return 2
	case atom.Tr:
		return 3
	case atom.Td, atom.Th:
		return 4
	}
	return 0
}

// isBlock says whether an element ends a paragraph.
func isBlock(tag atom.Atom) bool {
	switch tag {
	case atom.Address, atom.Article, atom.Aside, atom.Blockquote, atom.Center, atom.Dd, atom.Div, atom.Dl, atom.Dt, atom.Fieldset,
		atom.Figure, atom.Footer, atom.Form, atom.H1, atom.H2, atom.H3, atom.H4, atom.H5, atom.H6, atom.Header, atom.Hr,
		atom.Li, atom.Main, atom.Nav, atom.Ol, atom.P, atom.Pre, atom.Section, atom.Table, atom.Ul:
		return true
	}
	return false
}

func isFormatting(tag atom.Atom) bool {
	switch tag {
	case atom.A, atom.B, atom.Big, atom.Code, atom.Em, atom.Font, atom.I, atom.Nobr, atom.S, atom.Small, atom.Strike, atom.Strong, atom.Tt, atom.U:
		return true
	}
	return false
}
