package connect

// This file edits Postfix's lists, and leaves all else in them as it is written.

import (
	"regexp"
	"slices"
	"strings"

	"github.com/samber/lo"
)

func itemSpans(list string) []span { return words(maskedValue(list), span{0, len(list)}, blanks+",") }

// items splits a list as Postfix does: at commas and spaces, but not within braces.
func items(list string) []string {
	return lo.Map(itemSpans(list), func(at span, _ int) string { return squeezed(at.of(list)) })
}

// listOf leaves out what is empty. It adds no space to a list that has none, since an option would then need braces.
func listOf(s Setting, parts ...string) string {
	return strings.Join(lo.Compact(parts), lo.Ternary(s.File() == masterCF, ",", ", "))
}

// replaceItems puts a text, which may be empty, in place of each item that fits.
func replaceItems(list string, fits func(item string) bool, with string) string {
	const separators = ", \t"
	for _, at := range slices.Backward(itemSpans(list)) {
		if !fits(squeezed(at.of(list))) {
			continue
		}
		if with == "" {
			rest := strings.TrimLeft(list[at.to:], separators)
			before := strings.TrimRight(list[:at.from], separators)
			at.to = len(list) - len(rest)
			if rest == "" && !strings.HasSuffix(before, "\n") { // A line's indent stays, or what is put after it would begin a setting.
				at.from = len(before)
			}
		}
		list = at.replace(list, with)
	}
	return list
}

// referenceTo fits a parameter in any of the three ways to write that.
func referenceTo(name Setting) func(item string) bool {
	return func(item string) bool {
		return strings.HasPrefix(item, "$") && Setting(strings.Trim(item, "${}()")) == name
	}
}

// refersTo says whether a list has a parameter among its items.
func refersTo(list string, name Setting) bool {
	return slices.ContainsFunc(items(list), referenceTo(name))
}

// uses says whether a value depends on a parameter anywhere, if only by a condition.
func uses(value string, name Setting) bool {
	return regexp.MustCompile(`\$[{(]?\s*` + regexp.QuoteMeta(string(name)) + `\b`).MatchString(maskedValue(value))
}
