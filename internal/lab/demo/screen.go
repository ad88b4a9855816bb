package demo

import (
	"fmt"
	"io"
	"strings"
)

// ANSI styles.
const (
	bold   = "1"
	dim    = "2"
	red    = "1;31"
	green  = "32"
	yellow = "1;33"
)

// screen is a growing narration and, on a terminal, a panel redrawn below it.
type screen struct {
	out        io.Writer
	live       bool
	panelLines int
}

// say adds a line to the narration.
func (s *screen) say(format string, args ...any) {
	s.draw(nil)
	fmt.Fprintf(s.out, format+"\n", args...)
}

// draw replaces the panel, in one write so that it does not flicker.
func (s *screen) draw(lines []string) {
	if !s.live {
		return
	}
	// Wrapping is off meanwhile: a wrapped line would throw off the count.
	const lineUp, eraseBelow, wrapOff, wrapOn = "\x1b[F", "\x1b[J", "\x1b[?7l", "\x1b[?7h"
	text := strings.Repeat(lineUp, s.panelLines) + eraseBelow + wrapOff
	for _, line := range lines {
		text += line + "\n"
	}
	fmt.Fprint(s.out, text+wrapOn)
	s.panelLines = len(lines)
}

func (s *screen) paint(style, text string) string {
	if !s.live {
		return text
	}
	return "\x1b[" + style + "m" + text + "\x1b[0m"
}
