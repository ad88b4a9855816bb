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
	"regexp"
	"slices"
	"strings"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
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

var milterOptionsLine = regexp.MustCompile(`(?m)^[ \t]*MILTER_OPTIONS=["']?([^"'\n]*)["']?[ \t\r]*$`)

// writeMilterDefaults keeps the operator's own flags there, but for those that this command was given anew.
func (o setupOptions) writeMilterDefaults(path string) error {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !milterOptionsLine.Match(text) {
		if regexp.MustCompile(`(?m)^[ \t]*MILTER_OPTIONS`).Match(text) {
			return fmt.Errorf("%s: cannot read MILTER_OPTIONS; write it on one line, in one pair of quotes", path)
		}
		text = append(text, "\nMILTER_OPTIONS=\"\"\n"...)
	}
	given := map[string]bool{"--listen": o.listen != "", "--scan": o.scan != ""}
	text = milterOptionsLine.ReplaceAllFunc(text, func(line []byte) []byte {
		options := string(milterOptionsLine.FindSubmatch(line)[1])
		for flag := range slices.Chunk(o.milterFlags(), 2) {
			earlier := regexp.MustCompile(flag[0] + `[ =]+\S+`)
			if given[flag[0]] || len(o.hosts) > 0 || !earlier.MatchString(options) {
				options = earlier.ReplaceAllString(options, "") + " " + strings.Join(flag, " ")
			}
		}
		return fmt.Appendf(nil, `MILTER_OPTIONS="%s"`, strings.Join(strings.Fields(options), " "))
	})
	return disk.Write(path, text, disk.Public)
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
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			return conn.Close()
		}
		if !remote.Sleep(ctx, 50*time.Millisecond) {
			return fmt.Errorf("the milter does not answer at %s (%w); its log says why", address, err)
		}
	}
}
