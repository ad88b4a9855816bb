package upgrade

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/authority/service"
	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/node"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/mark"
	"tallyfold.org/tallyfold/internal/node/remember"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// unpack returns a copy of a golden network, with nothing running.
func unpack(t *testing.T, name string) (n *network, said answers) {
	n = newNetwork(t)
	n.useTodaysProgram()
	t.Setenv(disk.MemoDirVariable, n.root)
	archive, err := zip.OpenReader(filepath.Join("testdata", name+".zip"))
	n.must(err)
	defer archive.Close()
	n.must(os.CopyFS(n.root, archive))
	for _, file := range archive.File {
		if file.Mode() == disk.Secret {
			n.must(os.Chmod(filepath.Join(n.root, file.Name), disk.Secret))
		}
	}
	n.must(json.Unmarshal(n.read(filepath.Join(n.root, answersFile)), &said))
	for _, m := range peers {
		n.passForOriginal(m)
	}
	n.acceptUnnamedTrust(nodes...)
	n.openGateway()
	return n, said
}

// passForOriginal has a folder's mark, if it has one, name the file that it now is, and puts its memo back.
// An upgrade copies no folder, and reboots no machine.
func (n *network) passForOriginal(m machine) {
	path := filepath.Join(n.dir(m), mark.FileName)
	info, err := os.Stat(path)
	if err != nil {
		return
	}
	now := fmt.Appendf(nil, `"inode":%d,"changed_by":%q`, info.Sys().(*syscall.Stat_t).Ino, time.Now().Add(patience).Format(time.RFC3339))
	text := regexp.MustCompile(`"inode":\d+,"changed_by":"[^"]+"`).ReplaceAll(bytes.TrimSpace(n.read(path)), now)
	n.must(os.WriteFile(path, text, disk.Secret))
	var names struct{ Memo string }
	n.must(json.Unmarshal(text, &names))
	if names.Memo != "" {
		memo := filepath.Join(disk.MemoDir(), fmt.Sprintf("tallyfold-node-%s-%d", names.Memo, os.Geteuid()))
		n.must(os.WriteFile(memo, fmt.Appendf(nil, "%-512s", text), disk.Public))
	}
}

func (n *network) read(path string) []byte {
	n.Helper()
	data, err := os.ReadFile(path)
	n.must(err)
	return data
}

// resume runs today's nodes in this process, with clocks that go on from a time.
func (n *network) resume(from time.Time, all ...machine) {
	n.offset = time.Until(from)
	for _, m := range all {
		ctx, cancel := context.WithCancel(context.Background())
		options := node.Options{ClockOffset: n.offset, Log: slog.New(slog.NewTextHandler(n.logOf(m), nil))}
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			if err := node.Run(ctx, n.dir(m), options); err != nil {
				n.Errorf("%s: %v", m.name, err)
			}
		}()
		n.onStop(m, func() { cancel(); <-ended })
	}
}

func TestANetworkHasAllThatItSaved(t *testing.T) {
	eachRelease(t, aNetworkHasAllThatItSaved)
}

func aNetworkHasAllThatItSaved(t *testing.T, release string) {
	n, said := unpack(t, release)
	// Its reports are then only with the members that gave receipts for them.
	const wiped = 4
	n.must(os.RemoveAll(home.DataDir(n.dir(peers[wiped]))))
	n.resume(said.Killed, nodes...)
	n.awaitReady(nodes...)

	for _, want := range said.Reports {
		if want.Holder != wiped {
			got, err := peers[want.Holder].api().Report(t.Context(), want.Fingerprint, want.Scheme, want.ReportEpoch)
			got.Standing = want.Standing
			n.must(errors.Join(err, same("a saved report", got, want)))
		}
	}
	for _, want := range said.Certificates[peers[wiped].name] { // No head had named the last ones, so they are new to an empty disk.
		n.within(patience, func() error {
			_, err := peers[wiped].api().Certificate(t.Context(), want.Fingerprint, want.Scheme)
			return err
		})
	}
	for _, m := range nodes {
		for _, want := range said.Certificates[m.name] {
			got, err := m.api().Certificate(t.Context(), want.Fingerprint, want.Scheme)
			n.must(errors.Join(err, same(m.name+"'s count", got.Count, want.Count), same("its update", got.Update, want.Update)))
		}
	}
	for _, m := range listed {
		n.awaitListed(m, nodes...)
	}
	for _, m := range nearly {
		n.deliver(m, client.WaitDisk, 2)
		n.awaitListed(m, nodes...)
	}
	for _, m := range unsent {
		n.deliver(m, client.WaitDisk, 1, 2, 3)
		n.awaitListed(m, nodes...)
	}
	for _, m := range relays {
		item, err := m.api().Lookup(t.Context(), allowed.fingerprint(), allowed.Scheme)
		n.must(errors.Join(err, same(m.name+" allows the newsletter", item.Allowed, true)))
	}
}

// With nobody to fetch them from, the listings must come from the node's own log.
func TestANodeAloneHasItsListings(t *testing.T) {
	eachRelease(t, aNodeAloneHasItsListings)
}

func aNodeAloneHasItsListings(t *testing.T, release string) {
	n, said := unpack(t, release)
	for _, m := range relays {
		n.resume(said.Killed, m)
		n.within(patience, func() error {
			status, _ := m.api().Status(t.Context()) // It comes with a refusal, as the node has no epoch.
			return same(m.name+"'s listings", status.Listed, len(said.Certificates[m.name]))
		})
		n.stop(m)
	}
}

// The API dates these by the real clock, so they are read from the folder, once today's node has run in it.
func TestARelayKeepsItsSendersAndPastListings(t *testing.T) {
	eachRelease(t, aRelayKeepsItsSendersAndPastListings)
}

func aRelayKeepsItsSendersAndPastListings(t *testing.T, release string) {
	n, said := unpack(t, release)
	for _, m := range relays {
		n.resume(said.Killed, m)
		n.stop(m)

		senders, err := known.Open(filepath.Join(n.dir(m), known.FileName))
		n.must(err)
		n.must(same(m.name+"'s senders", senders.All(said.Killed), said.Senders[m.name]))

		past := openPast(n, n.dir(m))
		for _, old := range lapsed {
			if _, found, _ := past.Search(n.item(old), said.Killed); !found {
				t.Errorf("%s has forgotten %v", m.name, old)
			}
		}
	}
}

func openPast(n *network, dir string) *remember.Store {
	past := remember.New(filepath.Join(home.DataDir(dir), "remembered"), remember.DefaultBudgetBytes)
	n.Cleanup(past.Close)
	n.must(past.Load())
	return past
}

func (n *network) item(m message) evidence.Item {
	scheme, err := evidence.ParseScheme(m.Scheme)
	n.must(err)
	item, err := evidence.NewItem(scheme, m.key())
	n.must(err)
	return item
}

func TestAnAuthorityKeepsItsVotes(t *testing.T) {
	eachRelease(t, anAuthorityKeepsItsVotes)
}

func anAuthorityKeepsItsVotes(t *testing.T, release string) {
	n, _ := unpack(t, release)
	m, path := authorities[0], filepath.Join(n.dir(authorities[0]), "votes.json")
	var before, after struct {
		Version uint64
		Votes   json.RawMessage
	}
	saved := n.read(path)
	n.must(json.Unmarshal(saved, &before))

	n.start(m, "authority", "run")
	var status service.Status
	n.within(patience, func() (err error) {
		status, err = service.Ask(t.Context(), n.dir(m))
		return errors.Join(err, same("it has saved its votes again", !slices.Equal(n.read(path), saved), true))
	})
	n.must(json.Unmarshal(n.read(path), &after))
	n.must(errors.Join(
		same("its votes", fmt.Sprintf("%d %s", after.Version, after.Votes), fmt.Sprintf("3 %s", before.Votes)),
		same("the latest version", status.Version, 2),
		same("its peers", status.Peers, len(peers)),
		same("its operator's votes", len(status.Motions), 2),
		same("it lacks records", status.LacksRecords, false),
		same("those admitted on its invitations", status.Authorities[0].Admitted, 1),
	))
}
