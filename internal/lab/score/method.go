package score

// This file gets each method's keys for a list of messages.

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
)

// Method is a way of telling that messages are copies.
type Method struct {
	Name string
	read func(context.Context, []*message) ([]reading, error)
}

// reading is what a method makes of one message.
type reading struct {
	// Keys are reported, and the sought ones are looked up.
	Keys, sought []key
	Seconds      float64
}

// key matches another with the same digest or, as in Rspamd, with more than half of the same shingles.
type key struct {
	Digest   string
	Shingles []string
}

var (
	//go:embed digests.py
	pyzorScript []byte
	//go:embed shingles.lua
	rspamdScript []byte
)

// Pyzor and Rspamd are Debian's, each called as a library, so that starting it is not timed.
var (
	Pyzor  = Method{"Pyzor", readWithScript(pyzorScript, "/usr/bin/python3")}
	Rspamd = Method{"Rspamd", readWithScript(rspamdScript, "rspamadm", "lua")}
)

// readWithScript runs a script in a folder that has the messages as files named 0, 1 and so on.
// The script writes a reading for each, in JSON, to the file "readings".
func readWithScript(script []byte, program string, args ...string) func(context.Context, []*message) ([]reading, error) {
	return func(ctx context.Context, messages []*message) ([]reading, error) {
		dir, err := os.MkdirTemp("", "tallylab-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(dir)
		for i, m := range messages {
			if err := os.WriteFile(filepath.Join(dir, strconv.Itoa(i)), m.raw, 0o600); err != nil {
				return nil, err
			}
		}
		if err := os.WriteFile(filepath.Join(dir, "script"), script, 0o600); err != nil {
			return nil, err
		}
		cmd := exec.CommandContext(ctx, program, append(args, "script")...)
		cmd.Dir = dir
		if said, err := cmd.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("%w; install Debian's pyzor and rspamd, or pass --alone\n%s", err, said[max(0, len(said)-1000):])
		}
		return parseReadings(filepath.Join(dir, "readings"), len(messages))
	}
}

func parseReadings(file string, count int) ([]reading, error) {
	written, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	readings, in := make([]reading, count), json.NewDecoder(bytes.NewReader(written))
	for i := range readings {
		if err := in.Decode(&readings[i]); err != nil {
			return nil, fmt.Errorf("the reading of message %d of %d: %w", i, count, err)
		}
		readings[i].sought = readings[i].Keys
	}
	return readings, nil
}
