package settings

import (
	"encoding"
	"fmt"
	"reflect"
	"strings"
)

// maxSlips is how many letters a name may be off by, and still be guessed.
const maxSlips = 2

// field is a setting or a table that a file may have.
type field struct{ key, takes string }

func fields(t reflect.Type, prefix string) []field {
	var all []field
	for f := range t.Fields() {
		name, _, _ := strings.Cut(f.Tag.Get("toml"), ",")
		if name == "" || name == "-" {
			continue
		}
		value := f.Type
		if value.Kind() == reflect.Pointer {
			value = value.Elem()
		}
		switch key, kind := prefix+name, value.Kind(); {
		case kind == reflect.String, reflect.PointerTo(value).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
			all = append(all, field{key, "text in quotes"})
		case kind == reflect.Struct:
			all = append(append(all, field{key, "settings of its own, under a line [" + key + "]"}), fields(value, key+".")...)
		case kind == reflect.Slice:
			all = append(all, field{key, "a list, like ['one', 'two']"})
		case kind == reflect.Bool:
			all = append(all, field{key, "true or false, without quotes"})
		default:
			all = append(all, field{key, "a number, without quotes"})
		}
	}
	return all
}

// misspelt guesses what an unknown key was meant to be.
func misspelt(key string, known []field) error {
	table, name := split(key)
	var siblings []string
	for _, f := range known {
		if t, n := split(f.key); t == table {
			siblings = append(siblings, n)
		}
	}
	for _, sibling := range siblings {
		if distance(name, sibling) <= min(maxSlips, len(sibling)/3) {
			return fmt.Errorf("there is no setting %.60q; did you mean %s?", key, sibling)
		}
	}
	for _, f := range known {
		if t, n := split(f.key); n == name && t == "" {
			return fmt.Errorf("%s does not belong to [%.60s]; move it above the first line in square brackets", name, table)
		} else if n == name {
			return fmt.Errorf("%s belongs under the line [%s]; move it there", name, t)
		}
	}
	return fmt.Errorf("there is no setting %.60q; remove it, or use one of: %s", key, strings.Join(siblings, ", "))
}

func split(key string) (table, name string) {
	dot := strings.LastIndexByte(key, '.')
	return key[:max(dot, 0)], key[dot+1:]
}

// distance counts the letters to add, drop or change to make a into b.
func distance(a, b string) int {
	row := make([]int, len(b)+1)
	for j := range row {
		row[j] = j
	}
	for i := range len(a) {
		diagonal := row[0]
		row[0]++
		for j := range len(b) {
			if a[i] != b[j] {
				diagonal++
			}
			diagonal, row[j+1] = row[j+1], min(diagonal, row[j]+1, row[j+1]+1)
		}
	}
	return row[len(b)]
}
