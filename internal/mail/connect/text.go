package connect

// This file reads main.cf and master.cf as text, and edits them in place. postconf cannot do either for us:
// it squeezes the white space in a value, and merges the entries of a service that is there twice.

import (
	"iter"
	"slices"
	"strings"

	"github.com/samber/lo"
)

const (
	mainCF, masterCF = "main.cf", "master.cf"
	blanks           = " \t\r\n\v\f"
	// serviceColumns end with the command.
	serviceColumns = 8
)

// files has the text of both, by name.
type files map[string]string

// span is a part of a text.
type span struct{ from, to int }

func (s span) of(text string) string { return text[s.from:s.to] }

func (s span) replace(text, with string) string { return text[:s.from] + with + text[s.to:] }

// trim leaves out the white space at both ends.
func (s span) trim(text string) span {
	s.to = s.from + len(strings.TrimRight(s.of(text), blanks))
	s.from = s.to - len(strings.TrimLeft(s.of(text), blanks))
	return s
}

// field is one place at which a file has a setting.
type field struct {
	setting Setting
	// whole goes if the setting does. form has the value, and the spaces or braces around it.
	whole, form, value span
	// overridden says that a later field has the same setting, or the same service.
	overridden bool
	// optionsEnd is set for a service only.
	optionsEnd int
}

func isComment(line string) bool { return strings.HasPrefix(strings.TrimLeft(line, blanks), "#") }

// masked has spaces in place of each comment, which may stand between the lines of one value.
func masked(text string) string {
	var out strings.Builder
	for line := range strings.Lines(text) {
		if isComment(line) {
			content := strings.TrimRight(line, "\r\n")
			line = strings.Repeat(" ", len(content)) + line[len(content):]
		}
		out.WriteString(line)
	}
	return out.String()
}

// maskedValue is masked for a text that begins within a line.
func maskedValue(value string) string { return masked("=" + value)[1:] }

// uncommented is for a copy of a value.
func uncommented(value string) string {
	return strings.Join(slices.DeleteFunc(slices.Collect(strings.Lines("="+value)), isComment), "")[1:]
}

// squeezed is a value as postconf shows it.
func squeezed(value string) string { return strings.Join(strings.Fields(maskedValue(value)), " ") }

// entries returns the logical lines of a masked text.
func entries(text string) (all []span) {
	at := 0
	for line := range strings.Lines(text) {
		switch content := (span{at, at + len(line)}).trim(text); {
		case content.from == content.to:
		case content.from == at:
			all = append(all, content)
		case len(all) > 0:
			all[len(all)-1].to = content.to
		}
		at += len(line)
	}
	return all
}

// words splits a part of a masked text at separators, but not within braces.
func words(text string, in span, separators string) (all []span) {
	depth, from := 0, -1
	for at := in.from; at < in.to; at++ {
		if depth == 0 && strings.IndexByte(separators, text[at]) >= 0 {
			if from >= 0 {
				all, from = append(all, span{from, at}), -1
			}
			continue
		}
		if from < 0 {
			from = at
		}
		if text[at] == '{' {
			depth++
		} else if text[at] == '}' && depth > 0 {
			depth--
		}
	}
	if from >= 0 {
		all = append(all, span{from, in.to})
	}
	return all
}

// assignment reads "name = value".
func assignment(text string, in span) (name Setting, after span, found bool) {
	before, _, found := strings.Cut(in.of(text), "=")
	return Setting(strings.Trim(before, blanks)), span{in.from + len(before) + 1, in.to}, found
}

func parameterIn(text string, entry span) []field {
	name, after, found := assignment(text, entry)
	if !found {
		return nil
	}
	return []field{{setting: name, whole: entry, form: after, value: after.trim(text)}}
}

// serviceIn returns a service, and then its options.
func serviceIn(text string, entry span) []field {
	w := words(text, entry, blanks)
	if len(w) < serviceColumns {
		return nil
	}
	service := Setting(w[0].of(text) + "/" + w[1].of(text))
	all := []field{{setting: service, whole: entry, form: entry, value: entry, optionsEnd: w[serviceColumns-1].to}}
	for w = w[serviceColumns:]; len(w) > 0 && text[w[0].from] == '-' && w[0].of(text) != "--"; w = w[1:] {
		flag := w[0]
		_, joined, isOption := strings.Cut(flag.of(text), "o")
		form := span{flag.to - len(joined), flag.to}
		if isOption && joined == "" && len(w) > 1 {
			w = w[1:]
			form.to = w[0].to
		}
		all[0].optionsEnd = form.to
		inner := form.trim(text)
		if strings.HasPrefix(inner.of(text), "{") && strings.HasSuffix(inner.of(text), "}") {
			inner = span{inner.from + 1, inner.to - 1}
		}
		if name, after, found := assignment(text, inner); found {
			all = append(all, field{setting: service.option(name), whole: span{flag.from, form.to}, form: form, value: after.trim(text)})
		}
	}
	return all
}

// fields returns those of one file, from its end. So an edit to one does not move those that are still to come.
func (f files) fields(file string) (all []field) {
	text, read := masked(f[file]), lo.Ternary(file == mainCF, parameterIn, serviceIn)
	seen := map[Setting]bool{}
	for _, entry := range slices.Backward(entries(text)) {
		found := read(text, entry)
		for _, one := range slices.Backward(found) {
			one.overridden = seen[found[0].setting] || seen[one.setting]
			seen[one.setting] = true
			all = append(all, one)
		}
	}
	return all
}

// places returns each field that has a setting, from the last.
func (f files) places(s Setting) []field {
	return lo.Filter(f.fields(s.File()), func(one field, _ int) bool { return one.setting == s })
}

// find returns the field that Postfix uses.
func (f files) find(s Setting) (field, bool) {
	return lo.Find(f.places(s), func(one field) bool { return !one.overridden })
}

// all yields each setting that is in force, with its value as it is written.
func (f files) all() iter.Seq2[Setting, string] {
	return func(yield func(Setting, string) bool) {
		for _, file := range []string{mainCF, masterCF} {
			for _, one := range slices.Backward(f.fields(file)) {
				if !one.overridden && !yield(one.setting, one.value.of(f[file])) {
					return
				}
			}
		}
	}
}

func (f files) valueAt(at field) string { return at.value.of(f[at.setting.File()]) }

// valueOf returns nil for a setting that is not written.
func (f files) valueOf(s Setting) *string {
	if at, written := f.find(s); written {
		return new(f.valueAt(at))
	}
	return nil
}

func (f files) value(s Setting) string { return lo.FromPtr(f.valueOf(s)) }

func (f files) lineEnd(file string) string {
	return lo.Ternary(strings.Contains(f[file], "\r\n"), "\r\n", "\n")
}

// add writes a setting that is not there. An option's service must be.
func (f files) add(s Setting, value string) {
	file, end := s.File(), f.lineEnd(s.File())
	if service, name, isOption := s.split(); isOption {
		at, _ := f.find(service)
		f[file] = span{at.optionsEnd, at.optionsEnd}.replace(f[file], end+"  -o "+optionForm(name, value))
		return
	}
	if f[file] != "" && !strings.HasSuffix(f[file], "\n") { // This one stays after an undo, or postconf would join its next line to the last.
		f[file] += end
	}
	f[file] += lo.Ternary(file == mainCF, strings.TrimRight(string(s)+" = "+value, " "), value) + end
}

func optionForm(name Setting, value string) string {
	if strings.ContainsAny(value, blanks) {
		return "{ " + string(name) + " = " + value + " }"
	}
	return string(name) + "=" + value
}

// put gives a field another value.
func (f files) put(at field, value string) {
	file := at.setting.File()
	word := at.form.trim(masked(f[file]))
	switch _, name, isOption := at.setting.split(); {
	case isOption && f[file][word.from] != '{':
		f[file] = word.replace(f[file], lo.Ternary(word == at.form, " ", "")+optionForm(name, value))
	case file == mainCF && (at.form.of(f[file]) == "" || value == "") && !strings.Contains(at.form.of(f[file]), "\n"):
		f[file] = at.form.replace(f[file], lo.Ternary(value == "", "", " "+value))
	default:
		f[file] = at.value.replace(f[file], value)
	}
}

// remove takes a field out, and the line end or the spaces that came with it.
func (f files) remove(at field) {
	file, gone := at.setting.File(), at.whole
	text := f[file]
	if _, _, isOption := at.setting.split(); !isOption {
		rest, _, _ := strings.Cut(text[gone.to:], "\n")
		gone.to = min(len(text), gone.to+len(rest)+1)
	} else if before := strings.TrimRight(text[:gone.from], blanks); !isComment(before[strings.LastIndexByte(before, '\n')+1:]) {
		gone.from = len(before)
	}
	f[file] = gone.replace(text, "")
}

// removeEdited is remove, but leaves the comments between the field's lines.
func (f files) removeEdited(at field) {
	file := at.setting.File()
	comments := strings.Join(lo.Filter(slices.Collect(strings.Lines(at.whole.of(f[file]))), func(line string, _ int) bool { return isComment(line) }), "")
	f.remove(at)
	f[file] = span{at.whole.from, at.whole.from}.replace(f[file], comments)
}
