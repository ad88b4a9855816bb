package connect

// This file adds the recipe of docs/filters.md to Rspamd, and tries it.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/contrib"
	"tallyfold.org/tallyfold/internal/mail/scan"
	"tallyfold.org/tallyfold/internal/node/disk"
)

// Rspamd's usual folder, the usual address of its normal worker, and that of the scan port in the recipe.
const DefaultRspamdDir, DefaultRspamd, DefaultScanPort = "/etc/rspamd", "localhost:11333", "127.0.0.1:7403"

// Rspamd is the folder of one's settings.
type Rspamd string

// FileChange is to one file. A nil text is that of one which does not exist.
type FileChange struct {
	Path     string
	Was, Now *string
}

func (r Rspamd) recipePath() string { return filepath.Join(string(r), "local.d", "tallyfold.lua") }

// loaderPath keeps to the older place if the site uses that, since Rspamd reads only the first that it finds.
func (r Rspamd) loaderPath() string {
	usual, older := filepath.Join(string(r), "rspamd.local.lua"), filepath.Join(string(r), "lua", "rspamd.local.lua")
	return lo.Ternary(!exists(usual) && exists(older), older, usual)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// HasRecipe says whether that has been put in the folder.
func (r Rspamd) HasRecipe() bool { return exists(r.recipePath()) }

var (
	loaderLine = regexp.MustCompile(`(?m)^[ \t]*dofile\(.*/tallyfold\.lua["']\)[ \t\r]*(\n|$)`)
	// choiceLine has one of those at the top of the recipe.
	choiceLine = regexp.MustCompile(`(?m)^local ([A-Z_]+) = ([^{\r\n]+)`)
	scoreField = regexp.MustCompile(`name = "TALLYFOLD_\w+", score = [-\d.]+`)
)

func readIfThere(path string) (*string, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return new(string(text)), err
}

// Plan returns what is missing. It keeps the choices and the scores in an earlier recipe, and its scan port unless one is given.
func (r Rspamd) Plan(milterAhead bool, scanPort string) ([]FileChange, error) {
	if _, err := os.Stat(filepath.Join(string(r), "rspamd.conf")); err != nil {
		return nil, fmt.Errorf("%w; install Rspamd, or name its folder with --config", err)
	}
	return r.plan(func(recipe, loader *string) (*string, *string) {
		choices := map[string]string{}
		for _, found := range choiceLine.FindAllStringSubmatch(lo.FromPtr(recipe), -1) {
			choices[found[1]] = found[2]
		}
		if milterAhead {
			choices["MILTER_AHEAD"] = "true"
		}
		if scanPort != "" {
			choices["SCAN_URL"] = fmt.Sprintf("%q", "http://"+scanPort+"/scan")
		}
		text := choiceLine.ReplaceAllStringFunc(contrib.RspamdLua, func(line string) string {
			found := choiceLine.FindStringSubmatch(line)
			return "local " + found[1] + " = " + lo.ValueOr(choices, found[1], found[2])
		})
		for _, own := range scoreField.FindAllString(lo.FromPtr(recipe), -1) {
			symbol, _, _ := strings.Cut(own, ",")
			text = regexp.MustCompile(symbol+`, score = [-\d.]+`).ReplaceAllLiteralString(text, own)
		}
		if earlier := lo.FromPtr(loader); !loaderLine.MatchString(earlier) {
			loader = new(earlier + lo.Ternary(earlier == "" || strings.HasSuffix(earlier, "\n"), "", "\n") + fmt.Sprintf("dofile(%q)\n", r.recipePath()))
		}
		return &text, loader
	})
}

// PlanUndo returns the changes that take the recipe out.
func (r Rspamd) PlanUndo() ([]FileChange, error) {
	return r.plan(func(_, loader *string) (*string, *string) {
		return nil, lo.EmptyableToPtr(loaderLine.ReplaceAllString(lo.FromPtr(loader), ""))
	})
}

func (r Rspamd) plan(edit func(recipe, loader *string) (newRecipe, newLoader *string)) ([]FileChange, error) {
	recipe, unreadRecipe := readIfThere(r.recipePath())
	loader, unreadLoader := readIfThere(r.loaderPath())
	newRecipe, newLoader := edit(recipe, loader)
	changes := []FileChange{{r.recipePath(), recipe, newRecipe}, {r.loaderPath(), loader, newLoader}}
	return lo.Reject(changes, func(c FileChange, _ int) bool { return same(c.Was, c.Now) }), errors.Join(unreadRecipe, unreadLoader)
}

// Apply takes the changes back if one fails, or if Rspamd then finds fault with its settings.
func (r Rspamd) Apply(ctx context.Context, changes []FileChange) (err error) {
	for i := 0; i < len(changes) && err == nil; i++ {
		if err = putFile(changes[i].Path, changes[i].Now); errors.Is(err, fs.ErrPermission) && i == 0 {
			return fmt.Errorf("%w; to change Rspamd's settings, give this with sudo", err)
		}
	}
	if dir := string(r); err == nil {
		_, err = run(context.WithoutCancel(ctx), "rspamadm", "--var=CONFDIR="+dir, "--var=LOCAL_CONFDIR="+dir, "configtest", "--config", filepath.Join(dir, "rspamd.conf"))
	}
	if err == nil {
		return nil
	}
	return fmt.Errorf("the files are as they were: %w", errors.Join(err, r.TakeBack(changes)))
}

// TakeBack puts back what was there before the changes.
func (r Rspamd) TakeBack(changes []FileChange) (err error) {
	for _, c := range changes {
		err = errors.Join(err, putFile(c.Path, c.Was))
	}
	return err
}

// putFile writes a file that exists in place, since its owner, its mode or a link to it may be the operator's choice.
func putFile(path string, text *string) error {
	switch _, absent := os.Stat(path); {
	case text == nil && absent != nil:
		return nil
	case text == nil:
		return os.Remove(path)
	case absent != nil:
		return disk.Write(path, []byte(*text), disk.Public)
	}
	return os.WriteFile(path, []byte(*text), disk.Public)
}

// The ways in which the path from Rspamd is broken.
var (
	ErrNoRspamd   = errors.New("no Rspamd answers")
	ErrNoRecipe   = errors.New("the Rspamd that runs has not loaded the recipe")
	ErrNoScanPort = errors.New("the scan port gives Rspamd no answer, or its node gives it none")
)

// rspamdProbe has no keys, so that no node counts it. Its header scores only if the recipe leaves the scan to a milter.
const rspamdProbe = scan.HeaderName + ": " + client.Related + "\r\nSubject: Probe\r\n\r\nProbe\r\n"

// ProbeRspamd shows a worker a message, and says whether that scores the header of a milter ahead, or else asks the scan port.
func ProbeRspamd(ctx context.Context, address string) (milterAhead bool, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/checkv2", strings.NewReader(rspamdProbe))
	if err != nil {
		return false, err
	}
	request.Header.Set("Flags", "no_log,no_stat")
	answer, err := (&http.Client{Timeout: smtpPatience, Transport: &http.Transport{DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return false, fmt.Errorf("%w: %w", ErrNoRspamd, err)
	}
	defer answer.Body.Close()
	var result struct {
		Symbols map[string]json.RawMessage
		Milter  struct {
			Added map[string]json.RawMessage `json:"add_headers"`
		}
	}
	if err := json.NewDecoder(answer.Body).Decode(&result); err != nil || answer.StatusCode != http.StatusOK {
		return false, fmt.Errorf("%w at %s, which says %s", ErrNoRspamd, address, answer.Status)
	}
	switch {
	case result.Symbols["TALLYFOLD_UNAVAILABLE"] != nil:
		return false, ErrNoScanPort
	case result.Milter.Added[scan.HeaderName] != nil:
		return false, nil
	case result.Symbols["TALLYFOLD_RELATED"] != nil:
		return true, nil
	}
	return false, ErrNoRecipe
}
