package node

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// openMailPorts gives node 0 its two UDP ports, and leaves their other settings as they are by default.
func (tr *trial) openMailPorts() home.Config {
	dir := home.NodeDir(tr.dir, 0)
	config, err := home.ReadConfig(dir)
	tr.must(err)
	config.Pyzor.Listen, config.DNS.Listen = freeAddress(tr.T), freeAddress(tr.T)
	tr.must(home.WriteConfig(dir, config))
	return config
}

// reportByPyzor returns the port's answer.
func (tr *trial) reportByPyzor(address, digest string) string {
	conn, err := net.Dial("udp", address)
	tr.must(err)
	defer conn.Close()
	fmt.Fprintf(conn, "Op: report\nOp-Digest: %s\nThread: 1234\nPV: 2.1\n\n", digest)
	tr.must(conn.SetReadDeadline(time.Now().Add(time.Minute)))
	answer := make([]byte, 200)
	n, err := conn.Read(answer)
	tr.must(err)
	return string(answer[:n])
}

// replays says whether a copy of a running node's log or shelves has a record with some bytes.
func (tr *trial) replays(node int, part []byte) (found bool) {
	dir, copied := home.NodeDir(tr.dir, node), tr.TempDir()
	files, _ := filepath.Glob(filepath.Join(home.DataDir(dir), "*.log"))
	shelved, _ := filepath.Glob(filepath.Join(home.DataDir(dir), "*.shelf"))
	for _, file := range slices.Concat([]string{filepath.Join(home.DataDir(dir), wal.RingName)}, files, shelved) {
		tr.must(os.WriteFile(filepath.Join(copied, filepath.Base(file)), rulestest.Must(os.ReadFile(file)), 0o600))
	}
	log := rulestest.Must(wal.Open(wal.OS(copied), rulestest.Must(home.ReadGenesis(dir)).ID()))
	defer log.Close()
	rulestest.Must(log.Replay(func(_ uint64, _ int64, record []byte) { found = found || bytes.Contains(record, part) }))
	shelves := rulestest.Must(shelf.Open(store.New(log)))
	for _, epoch := range shelves.Epochs() {
		for r := range shelves.Scan(epoch, 0) {
			found = found || strings.Contains(string(r.Entry.Item), string(part))
		}
	}
	return found
}

func TestPyzorsReportIsInTheLogWhenItIsAnswered(t *testing.T) {
	tr := newTrial(t, time.Minute, time.Second)
	config := tr.openMailPorts()
	tr.start(0, 1, 2, 3, 4)
	tr.awaitReady(0)
	saved := 0
	for i := range 20 {
		digest := fmt.Appendf(nil, "the digest number %2d", i)
		if !strings.HasPrefix(tr.reportByPyzor(config.Pyzor.Listen, fmt.Sprintf("%x", digest)), "Code: 200") {
			continue // The machine is so busy that a sync took seconds.
		}
		saved++
		if !tr.replays(0, digest) {
			t.Fatalf("report %d was answered with OK, and a crash would now lose it", i)
		}
	}
	if saved == 0 {
		t.Error("no report was taken")
	}
}

func TestByDefaultNoQueryOfTheDNSListIsASighting(t *testing.T) {
	tr := newTrial(t, time.Minute, time.Second)
	config := tr.openMailPorts()
	tr.start(0, 1, 2, 3, 4)
	tr.awaitReady(0)
	resolver := &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return net.Dial("udp", config.DNS.Listen) }}
	lookUp := func(labels string) error {
		_, err := resolver.LookupIP(t.Context(), "ip4", labels+"."+home.DefaultZone+".")
		return err
	}
	tr.until("the list to answer", func() bool { return lookUp("test") == nil })
	for _, label := range []string{"seen", "seen-", "seen-secret"} {
		_ = lookUp(trialPrint + "." + label) // It is not listed.
	}
	// Sightings reach the peer in order, so those have if this one has.
	later := strings.Repeat("cd", 20)
	tr.reportByPyzor(config.Pyzor.Listen, later)
	reported := func(fingerprint string) bool {
		_, err := tr.client(0).Report(t.Context(), fingerprint, "claim", 0)
		return err == nil
	}
	if tr.until("a report", func() bool { return reported(later) }); reported(trialPrint) {
		t.Error("a name that any sender can have looked up made a claim")
	}
}

func TestABadLineInTheAllowListStopsNoChangeOfRole(t *testing.T) {
	tr, opts := newTrial(t, time.Minute, time.Second), Options{Log: slog.New(slog.DiscardHandler)}
	dir := home.NodeDir(tr.dir, 0)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	tr.must(runInOneRole(stopped, dir, &opts, nil))
	tr.must(os.WriteFile(filepath.Join(dir, allow.FileName), []byte("a bad line\n"), 0o644))
	tr.must(runInOneRole(stopped, dir, &opts, nil))
	if Run(stopped, dir, Options{Log: opts.Log}) == nil {
		t.Error("the operator started it with a bad line, and was not told")
	}
}

// The guide's `sudo tee -a` would otherwise make a file of root's, to which the node could not add.
func TestANodeMakesItsOwnAllowList(t *testing.T) {
	tr := newTrial(t, time.Minute, time.Second)
	dir := home.NodeDir(tr.dir, 0)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	tr.must(Run(stopped, dir, Options{Log: slog.New(slog.DiscardHandler)}))
	_, err := os.Stat(filepath.Join(dir, allow.FileName))
	tr.must(err)
}

// watchedLog closes each channel once a line has had its text.
type watchedLog map[string]chan struct{}

func (w watchedLog) Write(line []byte) (int, error) {
	for text, seen := range w {
		select {
		case <-seen:
		default:
			if strings.Contains(string(line), text) {
				close(seen)
			}
		}
	}
	return len(line), nil
}

// Otherwise a later typo would undo the edit, and messages that come together would get the old list.
func TestAnEditOfTheAllowListIsReadThoughNoMailComes(t *testing.T) {
	tr := newTrial(t, time.Minute, time.Second)
	dir, started, read := home.NodeDir(tr.dir, 0), make(chan struct{}), make(chan struct{})
	log := slog.New(slog.NewTextHandler(watchedLog{"msg=started": started, `msg="read the allow list" entries=1`: read}, nil))
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	defer stop()
	ended := make(chan error)
	go func() { ended <- Run(ctx, dir, Options{Log: log}) }()
	await := func(what string, happened chan struct{}) {
		select {
		case <-happened:
		case err := <-ended:
			t.Fatalf("the node has not %s (%v)", what, err)
		}
	}
	await("started", started)
	tr.must(os.WriteFile(filepath.Join(dir, allow.FileName), []byte("signer bank.example\n"), 0o644))
	await("read the edit", read)
	stop()
	tr.must(<-ended)
}

// Commit 958722a took each of these lines in silence.
func TestAnAllowEntryThatCannotMatchIsNamedAndStopsNoNode(t *testing.T) {
	const saved = "signer d=bank.example\nsigner club.example\nsigner b\xfccher.example\n"
	tr := newTrial(t, time.Minute, time.Second)
	dir, named := home.NodeDir(tr.dir, 0), make(chan struct{})
	path := filepath.Join(dir, allow.FileName)
	tr.must(os.WriteFile(path, []byte(saved), 0o644))
	log := slog.NewTextHandler(watchedLog{`error="line 3: `: named}, &slog.HandlerOptions{Level: slog.LevelError})
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	ended := make(chan error)
	go func() { ended <- Run(ctx, dir, Options{Log: slog.New(log)}) }()
	select {
	case <-named:
	case err := <-ended:
		t.Fatalf("the node has not named the line (%v)", err)
	}
	config, err := home.ReadConfig(dir)
	tr.must(err)
	awaitWarning := func(text string) {
		tr.until(text, func() bool {
			status, _ := client.New(config.LocalAPI(), nil).Status(ctx)
			return strings.Contains(fmt.Sprint(status.Warnings), text)
		})
	}
	awaitWarning(`allow.txt: line 1: "d=bank.example" is not a domain`)
	tr.must(os.WriteFile(path, []byte(saved+"sender mailto:a@b.example\n"), 0o644))
	awaitWarning("allow.txt: line 4: ")
	stop()
	tr.must(<-ended)
}
