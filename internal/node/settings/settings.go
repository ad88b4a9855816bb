// Package settings reads a TOML file into a struct, for a person who edits it by hand.
//
// Promise: every error quotes the line at fault, if there is one, and says what
// to write instead. A misspelt name is an error, never a silent default.
package settings

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"tallyfold.org/tallyfold/internal/plaintext"
)

// mistake is a setting's fault.
type mistake struct {
	key string
	error
}

// Blame ties err, unless it is nil, to a setting such as "api" or "dns.zone",
// so that [Decode] can find its line. The error should say the fix.
func Blame(key string, err error) error {
	if err == nil {
		return nil
	}
	return mistake{key, fmt.Errorf("%s: %w", key, err)}
}

// Decode reads data over the defaults in *into, and then calls check on the result.
func Decode[T any](data []byte, into *T, check func(T) error) error {
	data = plaintext.Decode(data)
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(into)
	known := fields(reflect.TypeFor[T](), "")
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return quote(data, line, misspelt(keyAt(data, line), known))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := malformed.Position()
		if r := characterAt(data, line, column); r != utf8.RuneError && r > unicode.MaxASCII { // The library would name its first byte.
			return quote(data, line, fmt.Errorf("%#U is no plain space, quote or letter; type it again", r))
		}
		return quote(data, line, mistyped(malformed, keyAt(data, line), known))
	}
	if err != nil {
		return err
	}
	err = check(*into)
	if m, ok := errors.AsType[mistake](err); ok {
		return quote(data, lineOf(data, m.key), m)
	}
	return err
}

// quote adds a line of data, counted from 1, to err. Line 0 is a setting that is absent.
func quote(data []byte, line int, err error) error {
	lines := bytes.Split(data, []byte("\n"))
	if line < 1 || line > len(lines) {
		return err
	}
	return fmt.Errorf("line %d: %w\n  %[1]d | %.200[3]s", line, err, bytes.TrimSpace(lines[line-1]))
}

// characterAt counts lines, and a line's bytes, from 1.
func characterAt(data []byte, line, column int) rune {
	for range line - 1 {
		_, data, _ = bytes.Cut(data, []byte("\n"))
	}
	r, _ := utf8.DecodeRune(data[min(max(column-1, 0), len(data)):])
	return r
}

func mistyped(err *toml.DecodeError, key string, known []field) error {
	if i := slices.IndexFunc(known, func(f field) bool { return f.key == key }); i >= 0 && strings.Contains(err.Error(), "cannot ") {
		return fmt.Errorf("%s takes %s", key, known[i].takes)
	}
	return fmt.Errorf("%s; write each setting once, as name = 'text', name = 12 or name = ['one', 'two']", strings.TrimPrefix(err.Error(), "toml: "))
}

// assignment is a line that sets a key or opens a table.
type assignment struct {
	key  string
	line int
}

// assignments lists those of data, as far as it can be parsed.
func assignments(data []byte) []assignment {
	var all []assignment
	var table []string
	var p unstable.Parser
	p.Reset(data)
	for p.NextExpression() {
		var path []string
		line := 0
		for part := p.Expression().Key(); part.Next(); {
			path, line = append(path, string(part.Node().Data)), p.Shape(part.Node().Raw).Start.Line
		}
		if p.Expression().Kind == unstable.KeyValue {
			path = slices.Concat(table, path)
		} else {
			table = path
		}
		all = append(all, assignment{strings.Join(path, "."), line})
	}
	return all
}

// keyAt returns the setting whose value takes in this line.
func keyAt(data []byte, line int) (key string) {
	for _, a := range assignments(data) {
		if a.line <= line {
			key = a.key
		}
	}
	return key
}

func lineOf(data []byte, key string) int {
	for _, a := range assignments(data) {
		if a.key == key {
			return a.line
		}
	}
	return 0
}
