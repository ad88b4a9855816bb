// Package connect points a site's mail software at Tallyfold, checks that path, and undoes its own changes.
//
// Promise: the site's own settings stay in force, and as they are written. What is not understood is
// refused by name, and a change that fails is taken back.
package connect

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/samber/lo"
)

// Postfix is one instance's settings.
type Postfix struct {
	// Dir has main.cf and master.cf.
	Dir   string
	files files
	// written has what those files say, and expanded every setting with its defaults and without its variables.
	written, expanded map[Setting]string
}

// Setting names a parameter of main.cf, a service of master.cf such as smtp/inet, or an option of one such as smtp/inet/content_filter.
type Setting string

// File returns the one that has it.
func (s Setting) File() string { return lo.Ternary(strings.Contains(string(s), "/"), masterCF, mainCF) }

func (s Setting) option(name Setting) Setting { return s + "/" + name }

// split returns an option's service and name. Any other setting is its own name.
func (s Setting) split() (service, name Setting, isOption bool) {
	if strings.Count(string(s), "/") < 2 {
		return "", s, false
	}
	last := strings.LastIndexByte(string(s), '/')
	return s[:last], s[last+1:], true
}

func (s Setting) name() Setting {
	_, name, _ := s.split()
	return name
}

func (s Setting) isService() bool { return strings.Count(string(s), "/") == 1 }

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
	dir, err := filepath.Abs(dir) // Postfix's own commands take no other.
	if err != nil {
		return nil, err
	}
	texts, err := readFiles(dir)
	if err != nil {
		return nil, err
	}
	return interpret(ctx, dir, texts)
}

func readFiles(dir string) (files, error) {
	main, unreadMain := os.ReadFile(filepath.Join(dir, mainCF))
	master, unreadMaster := os.ReadFile(filepath.Join(dir, masterCF))
	return files{mainCF: string(main), masterCF: string(master)}, errors.Join(unreadMain, unreadMaster)
}

// interpret has postconf say what these texts would mean in dir.
func interpret(ctx context.Context, dir string, texts files) (*Postfix, error) {
	expanded, err := postconf(ctx, dir, texts, "-x", "-Mx")
	delete(expanded, "process_id") // It is postconf's own.
	return &Postfix{Dir: dir, files: texts, written: maps.Collect(texts.all()), expanded: expanded}, err
}

// postconf shows that program a copy of the texts, and reads what it prints of each.
func postconf(ctx context.Context, dir string, texts files, ofMain, ofMaster string) (map[Setting]string, error) {
	scratch, err := os.MkdirTemp("", "tallyfold-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	for name, text := range texts {
		path, settled := filepath.Join(scratch, name), time.Now().Add(-time.Hour) // Postfix waits for a new file to settle.
		if err := errors.Join(os.WriteFile(path, []byte(text), 0o600), os.Chtimes(path, settled, settled)); err != nil {
			return nil, err
		}
	}
	shown := files{}
	for name, flag := range map[string]string{mainCF: ofMain, masterCF: ofMaster} {
		if shown[name], err = run(ctx, "postconf", "-c", scratch, "-o", "config_directory="+dir, flag); err != nil {
			return nil, errors.New(strings.ReplaceAll(err.Error(), scratch, dir))
		}
	}
	return maps.Collect(shown.all()), nil
}

// checkReading refuses files that postconf reads otherwise than we do.
func (p *Postfix) checkReading(ctx context.Context) error {
	shown, err := postconf(ctx, p.Dir, p.files, "-n", "-M")
	delete(shown, "config_directory") // We have set it.
	for _, s := range slices.Sorted(maps.Keys(shown)) {
		if value, written := p.written[s]; !written || !s.isService() && squeezed(value) != squeezed(shown[s]) {
			return fmt.Errorf("cannot be sure what %s says in %s; write it more plainly, and each option as -o name=value", s, s.File())
		}
	}
	return err
}

// inForce returns the setting that decides a parameter for a service: its own option, if it has one.
func (p *Postfix) inForce(service, name Setting) Setting {
	_, overrides := p.written[service.option(name)]
	return lo.Ternary(overrides, service.option(name), name)
}

// valueFor returns a parameter's value for a service.
func (p *Postfix) valueFor(service, name Setting) string { return p.expanded[p.inForce(service, name)] }

// command returns the program that a service runs.
func (p *Postfix) command(service Setting) string {
	return lo.NthOrEmpty(strings.Fields(maskedValue(p.written[service])), serviceColumns-1)
}

// services returns those that run one of these programs.
func (p *Postfix) services(commands ...string) []Setting {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.written)), func(s Setting) bool {
		return !s.isService() || !slices.Contains(commands, p.command(s))
	})
}

// Running is true unless Postfix is known to be stopped, so that any other failure shows in [Postfix.Reload]. It takes root.
func (p *Postfix) Running(ctx context.Context) bool {
	if _, err := os.Stat(filepath.Join(p.expanded["queue_directory"], "pid", "master.pid")); errors.Is(err, fs.ErrNotExist) {
		return false
	}
	_, locked := run(ctx, filepath.Join(p.expanded["daemon_directory"], "master"), "-c", p.Dir, "-t")
	return locked != nil
}

// Reload has a running Postfix read its settings again.
func (p *Postfix) Reload(ctx context.Context) error {
	if _, err := run(ctx, "postfix", "-c", p.Dir, "reload"); err != nil {
		return fmt.Errorf("Postfix cannot be reloaded (%w); its log says why", err)
	}
	return nil
}
