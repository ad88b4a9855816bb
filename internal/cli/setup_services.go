package cli

// This file starts the package's systemd services.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/disk"
)

// milterDefaults has the flags of the package's milter.
const milterDefaults = "/etc/default/tallyfold-milter"

// hasSystemd says whether that runs this machine.
func hasSystemd() bool {
	_, err := os.Stat("/run/systemd/system")
	return err == nil
}

// hasServices says whether the package's can be started.
func hasServices() bool { return hasSystemd() && isFile("/lib/systemd/system/tallyfold.service") }

var (
	milterOptionsLine = regexp.MustCompile(`(?m)^[ \t]*MILTER_OPTIONS[ \t]*=.*$`)
	// plainAssignment means the same to systemd and to a shell, and ends with its line.
	plainAssignment = regexp.MustCompile(`^[ \t]*\w+=(?:"([^"'\\$` + "`" + `]*)"|'([^"'\\$` + "`" + `]*)'|([^"'\\$#` + "`" + `]*))\s*$`)
)

// writeMilterDefaults keeps the operator's own flags there, but for those that this command was given anew. It returns where the milter listens.
func (o setupOptions) writeMilterDefaults(path string) (listen string, err error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	text := string(data)
	if !milterOptionsLine.MatchString(text) {
		text += "\nMILTER_OPTIONS=\"\"\n"
	}
	all := milterOptionsLine.FindAllStringIndex(text, -1)
	from, to := all[len(all)-1][0], all[len(all)-1][1] // The last one counts.
	value := plainAssignment.FindStringSubmatch(text[from:to])
	if value == nil || strings.HasSuffix(strings.TrimRight(text[:from], "\r\n"), `\`) {
		return "", fmt.Errorf("%s: cannot read MILTER_OPTIONS; write it on a line of its own, in one pair of quotes, with no \\ or $", path)
	}
	options, err := o.mergeFlags(strings.Join(value[1:], ""))
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return lastValue(options, "--listen"), disk.Write(path, []byte(text[:from]+`MILTER_OPTIONS="`+options+`"`+text[to:]), disk.Public)
}

func flagPattern(name string) *regexp.Regexp { return regexp.MustCompile(name + `[\s=]+(\S+)`) }

func lastValue(options, flag string) string {
	return lo.LastOrEmpty(lo.LastOrEmpty(flagPattern(flag).FindAllStringSubmatch(options, -1)))
}

// mergeFlags opens a port of the operator's own to --hosts only if it is the usual one.
func (o setupOptions) mergeFlags(options string) (string, error) {
	given := map[string]bool{"--listen": o.listen != "", "--scan": o.scan != "", "--allow-from": true}
	for flag := range slices.Chunk(o.milterFlags(), 2) {
		switch own := lastValue(options, flag[0]); {
		case own == flag[1]:
		case own == "" || given[flag[0]] || own == "127.0.0.1"+flag[1]:
			options = flagPattern(flag[0]).ReplaceAllString(options, "") + " " + strings.Join(flag, " ")
		case len(o.hosts) > 0 && (access.CheckAddress(own) != nil || !access.Exposed(own)):
			return "", fmt.Errorf("MILTER_OPTIONS has %s %s, which other hosts cannot reach; give this with a %[1]s that they can", flag[0], own)
		}
	}
	return strings.Join(strings.Fields(options), " "), nil
}

// startServices restarts those that run, since their settings may be new.
func startServices(ctx context.Context) error {
	if err := systemctl(ctx, "enable", "tallyfold", "tallyfold-milter"); err != nil {
		return err
	}
	return systemctl(ctx, "restart", "tallyfold", "tallyfold-milter")
}

func systemctl(ctx context.Context, verb string, units ...string) error {
	if said, err := exec.CommandContext(ctx, "systemctl", append([]string{verb}, units...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("systemctl %s: %w: %s; `journalctl -u %s` says why", verb, err, strings.TrimSpace(string(said)), strings.Join(units, " -u "))
	}
	return nil
}

// awaitPort returns once the milter listens.
func awaitPort(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	address = strings.TrimPrefix(address, "unix:")
	for {
		conn, err := new(net.Dialer).DialContext(ctx, lo.Ternary(filepath.IsAbs(address), "unix", "tcp"), address)
		if err == nil {
			return conn.Close()
		}
		if !remote.Sleep(ctx, 50*time.Millisecond) {
			return fmt.Errorf("the milter does not answer at %s (%w); its log says why", address, err)
		}
	}
}
