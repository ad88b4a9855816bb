// Package connect points a site's mail software at Tallyfold, checks that path, and undoes its own changes.
//
// Promise: the site's own settings stay in force, and a change that fails is taken back.
package connect

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"path"
	"slices"
	"strings"

	"github.com/samber/lo"
)

// Postfix is one instance, as its own programs show it.
type Postfix struct {
	// Dir has main.cf and master.cf.
	Dir string
	// written has what those files say, and expanded every setting with its defaults and without its variables.
	written, expanded map[Setting]string
}

// Setting names a parameter of main.cf, a service of master.cf such as smtp/inet, or an option of one such as smtp/inet/content_filter.
type Setting string

// flag is that by which postconf edits it, and removeFlag removes it.
func (s Setting) flag() string {
	return []string{"-e", "-M", "-P"}[min(2, strings.Count(string(s), "/"))]
}

func (s Setting) removeFlag() string { return strings.Replace(s.flag()+"X", "e", "", 1) }

// File returns the one that has it.
func (s Setting) File() string { return lo.Ternary(s.flag() == "-e", "main.cf", "master.cf") }

func (s Setting) option(name Setting) Setting { return s + "/" + name }

// run looks in /usr/sbin too, which an ordinary user's PATH lacks.
func run(ctx context.Context, program string, args ...string) (string, error) {
	file, err := exec.LookPath(program)
	if err != nil {
		if file, err = exec.LookPath("/usr/sbin/" + program); err != nil {
			return "", fmt.Errorf("%s is not installed on this machine", program)
		}
	}
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, file, args...)
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", program, err, strings.TrimSpace(complaints.String()+string(output)))
	}
	return string(output), nil
}

// ReadPostfix reads the settings in dir, or for "" those of the machine's own instance.
func ReadPostfix(ctx context.Context, dir string) (*Postfix, error) {
	if dir == "" {
		usual, err := run(ctx, "postconf", "-h", "config_directory")
		if err != nil {
			return nil, err
		}
		dir = strings.TrimSpace(usual)
	}
	p := &Postfix{Dir: dir, written: map[Setting]string{}, expanded: map[Setting]string{}}
	for flag, into := range map[string]map[Setting]string{"-n": p.written, "-P": p.written, "-M": p.written, "-x": p.expanded, "-Px": p.expanded} {
		lines, err := run(ctx, "postconf", "-c", dir, flag)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(lines) {
			name, value, _ := strings.Cut(line, " =")
			if fields := strings.Fields(line); flag == "-M" {
				name, value = fields[0]+"/"+fields[1], strings.Join(fields, " ")
			}
			into[Setting(name)] = strings.TrimSpace(value)
		}
	}
	return p, nil
}

// inForce returns the setting that decides a parameter for a service: its own option, if it has one.
func (p *Postfix) inForce(service, name Setting) Setting {
	_, overrides := p.written[service.option(name)]
	return lo.Ternary(overrides, service.option(name), name)
}

// command returns the program that a service runs.
func (p *Postfix) command(service Setting) string {
	const commandField = 7
	return lo.NthOrEmpty(strings.Fields(p.written[service]), commandField)
}

// write sets a setting, or removes it if value is nil.
func (p *Postfix) write(ctx context.Context, s Setting, value *string) (err error) {
	switch {
	case value == nil:
		_, err = run(ctx, "postconf", "-c", p.Dir, s.removeFlag(), string(s))
	case s.flag() == "-P" && strings.ContainsAny(*value, " \t"):
		err = p.writeInBraces(ctx, s, *value)
	default:
		_, err = run(ctx, "postconf", "-c", p.Dir, s.flag(), string(s)+"="+*value)
	}
	return err
}

// writeInBraces is for an option with spaces, which postconf takes only as part of its whole service.
func (p *Postfix) writeInBraces(ctx context.Context, option Setting, value string) error {
	const mark = "TALLYFOLD-WRITES-THIS"
	service, name := path.Dir(string(option)), path.Base(string(option))
	if err := p.write(ctx, option, new(mark)); err != nil {
		return err
	}
	line, err := run(ctx, "postconf", "-c", p.Dir, "-M", service)
	if err != nil {
		return err
	}
	return p.write(ctx, Setting(service), new(strings.Replace(strings.TrimSpace(line), name+"="+mark, "{ "+name+" = "+value+" }", 1)))
}

// Running takes root, and is false without.
func (p *Postfix) Running(ctx context.Context) bool {
	_, err := run(ctx, "postfix", "-c", p.Dir, "status")
	return err == nil
}

// Reload has a running Postfix read its settings again.
func (p *Postfix) Reload(ctx context.Context) error {
	_, err := run(ctx, "postfix", "-c", p.Dir, "reload")
	return err
}

// items splits a list as Postfix does: at commas and spaces, but not within braces.
func items(list string) []string {
	depth := 0
	marked := strings.Map(func(r rune) rune {
		switch {
		case r == '{':
			depth++
		case r == '}':
			depth--
		case depth == 0 && strings.ContainsRune(", \t", r):
			return '\n'
		}
		return r
	}, list)
	return lo.Compact(strings.Split(marked, "\n"))
}

// listOf leaves out what is empty.
func listOf(parts ...string) string { return strings.Join(lo.Compact(parts), ", ") }

// refersTo says whether a list has a parameter among its items, in any of the three ways to write that.
func refersTo(list string, name Setting) bool {
	return slices.ContainsFunc(items(list), func(item string) bool { return isReference(item, name) })
}

func isReference(item string, name Setting) bool {
	return strings.HasPrefix(item, "$") && Setting(strings.Trim(item, "${}()")) == name
}
