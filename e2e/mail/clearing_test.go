//go:build mail

package mail

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/mail/inlet"
	"tallyfold.org/tallyfold/internal/mail/keyset"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

var parishNews = letter("parish.example", 0, `The spring fair will be held on the green this year, as the hall is being painted.
Please bring cakes, books and plants to the vestry by the evening before.
The choir needs two more tenors, and meets on the usual night at the usual time.
Our thanks go to all who helped to clear the churchyard after the storm.
The next issue will have the accounts, and a report on the state of the roof.
`)

// Members 5 and 6 lie, which is as many as may.
func TestANewsletterIsClearedEverywhereDespiteLiarsAndFaults(t *testing.T) {
	withEitherWindow(t, 15, testClearingUnderFaults)
}

func testClearingUnderFaults(t *testing.T, h trace.Header) {
	t.Parallel()
	n, spam := startWithPortsAnd(t, h), letter("watches.example", 0, pitch)
	key, spamKey, digest := keysOf(t, parishNews, "")[0], keysOf(t, spam, "")[0], pyzorDigest(t, parishNews)
	file := putFile(t, t.TempDir(), "news.eml", parishNews)
	rawSpamKey, _ := hex.DecodeString(spamKey)
	liar, follower, r := n.lieAboutPleas(6, rawSpamKey), n.follower(), n.relay(4, relayOptions{})
	all := append(n.apis(5), follower)
	n.clear(5, spamKey)
	n.awaitCleared(key, false, all...)
	for i := range threshold {
		n.claim(i, append(keysOfKind(t, parishNews, "", "", "passage", "subject"), digest, spamKey))
	}
	r.await("reader", parishNews, "delivered [popular; score=3")
	n.pyzor(4, "(200, 'OK')\t5\t0", parishNews, "check")

	n.clear(0, file, "--reason", "the parish newsletter")
	n.clear(1, file)
	awaitOutput(t, key+`  2 of 3   0 of 2       no    no       "the parish newsletter"`, "", "tallyfold", "clear", "--list", "--dir", n.nodeDir(4))
	r.expect("reader", parishNews, `delivered \[popular`)
	eventually(t, func() error {
		_, err := n.client(2).Clear(t.Context(), client.ClearRequest{Message: []byte(parishNews)})
		return err
	})
	t.Log("cleared at all nodes in", n.awaitCleared(key, true, all...))
	r.expect("reader", parishNews, `delivered \[cleared; epoch=\d+; fingerprint=`+key)
	n.pyzor(4, "(200, 'OK')\t0\t1", parishNews, "check")
	n.dig(4, "status: NXDOMAIN", key, "A")
	n.dig(4, "status: NXDOMAIN", digest, "A")
	for i := range threshold {
		n.claim(i, []string{key})
	}
	awaitOutput(t, "holders by claim, counted in epoch", "", "tallyfold", "check", key, "--api", follower)
	awaitOutput(t, `"cleared":true`, "", "tallyfold", "popular", "--json", "--api", follower)
	n.explainAndVerify(follower, key, spamKey)

	stop := n.holdTo(key, true, all...)
	must(t, errors.Join(n.Wipe(0), n.Pause(3)))
	time.Sleep(4 * time.Second) // Longer than its links last.
	must(t, errors.Join(n.Resume(3), n.Wipe(4)))
	n.awaitCleared(key, true, all...)
	n.awaitStatus(4, "claim", key, client.NotPopular) // It would now be remembered.
	r.expect("reader", parishNews, `delivered \[cleared;`)
	n.dig(4, "status: NXDOMAIN", key, "A")
	if h.Window > 0 { // That copy has it listed again. Until the lease ends, lookups are stale, and the next watch would judge none.
		for i := range 5 {
			n.awaitStatus(i, "claim", key, client.Popular)
		}
	}
	stop()

	old, err := os.ReadFile(filepath.Join(n.nodeDir(0), "plea.v1"))
	must(t, errors.Join(err, n.Kill(4)))
	liar.replayed.Store(&old)
	n.clear(0, key, "--undo")
	t.Log("undone at all running nodes in", n.awaitCleared(key, false, append(n.apis(4), follower)...))
	stop = n.holdTo(key, false, all...)
	must(t, n.Restart(4)) // Its disk says that the newsletter is cleared.
	n.awaitCleared(key, false, all...)
	if _, err := n.client(1).AddPlea(t.Context(), old); err == nil || !strings.Contains(err.Error(), "later plea") {
		t.Errorf("a replay over HTTP: %v", err)
	}
	mark := "delivered [remembered; score=2"
	if h.Window > 0 { // Further copies have them listed again.
		mark = "delivered [popular; score=3"
	}
	r.await("reader", parishNews, mark)
	r.await("reader", spam, mark)
	stop()
	if got, err := n.client(3).Clearing(t.Context(), spamKey); err != nil || got.Members != 2 || liar.given.Load() == 0 {
		t.Errorf("the liars have %+v, and gave %d pleas (%v)", got.Clearing, liar.given.Load(), err)
	}
	awaitOutput(t, "ask at a member", "", "tallyfold", "clear", key, "--api", follower)
}

func (n network) explainAndVerify(api, key, otherKey string) {
	n.t.Helper()
	path := filepath.Join(n.t.TempDir(), "clearing.json")
	awaitOutput(n.t, `UTC: "the parish newsletter"`, "", "tallyfold", "explain", key, "--api", api, "--out", path)
	awaitOutput(n.t, "Valid: "+key+" is cleared until", "", "tallyfold", "verify", path, "--dir", n.nodeDir(3))
	text, err := os.ReadFile(path)
	must(n.t, err)
	for was, is := range map[string]string{key: otherKey, `"until": "20`: `"until": "21`} {
		forged := putFile(n.t, n.t.TempDir(), "forged.json", strings.Replace(string(text), was, is, 1))
		awaitOutput(n.t, "is not valid: 0 members", "", "tallyfold", "verify", forged, "--dir", n.nodeDir(3))
	}
}

// authorityDir makes the folder of one that signs offline.
func (n network) authorityDir(key *sig.PrivateKey) string {
	dir := n.t.TempDir()
	must(n.t, errors.Join(home.WriteKey(dir, key), home.WriteGenesis(dir, n.Genesis())))
	return dir
}

func TestClearingsOutlastRostersKeysAndTheLossOfEveryDisk(t *testing.T) {
	t.Parallel()
	h := header("claim")
	h.Epoch = 4
	n := startWith(t, cluster.Options{Header: h, Vacancies: 1})
	byMembers, byAuthorities, brief := strings.Repeat("a", 40), strings.Repeat("b", 40), strings.Repeat("c", 40)
	first, third := n.authorityDir(n.Founded().Authorities[0]), n.authorityDir(n.Founded().Authorities[2])
	for i := range 3 {
		n.clear(i, byMembers)
	}
	must(t, n.Restart(2)) // As soon as it has acknowledged.
	n.clear(3, byAuthorities, brief, "--authority", first)
	n.clear(4, byAuthorities, "--authority", third)
	must(t, os.Remove(filepath.Join(third, "plea.v1"))) // As in an old backup.
	n.awaitCleared(byAuthorities, true, n.apis(peers)...)
	if got := n.clear(5, brief, "--authority", third, "--for", "15s"); !strings.Contains(got, "Cleared:      until") {
		t.Errorf("the second authority is told:\n%s", got)
	}
	n.awaitCleared(byMembers, true, n.apis(peers)...)

	// The next version changes a member's key, replaces an authority and admits a newcomer. Eight more push it out of every chain.
	net, all := sig.NewNetwork(n.Genesis().ID()), n.apis(peers+1)
	fresh, successor, newcomer := sig.FromSeed([32]byte{1}), sig.FromSeed([32]byte{2}), sig.FromSeed([32]byte{3})
	stops := []func(){n.holdTo(byMembers, true, all...), n.holdTo(byAuthorities, true, all...)}
	must(t, home.WriteKey(n.nodeDir(1), fresh))
	rosters := n.amend([]*roster.Roster{n.Roster()}, func(d *roster.Draft) {
		must(t, d.Rekey(1, fresh.Public(), net.VoteKey(fresh)))
		d.Join(newcomer.Public(), net.VoteKey(newcomer), n.Address(peers))
		d.ChangePolicy(n.Genesis()).Authorities[2] = successor.Public()
	})
	heir := n.authorityDir(successor)
	must(t, os.Rename(filepath.Join(third, "plea.v1"), filepath.Join(heir, "plea.v1")))
	n.clear(0, "--authority", heir)
	must(t, n.Join(peers, newcomer, rosters))
	for range roster.Kept {
		rosters = n.amend(rosters, func(*roster.Draft) {})
	}
	n.awaitCleared(brief, false, all...)
	for _, stop := range stops {
		stop()
	}

	must(t, os.Remove(home.KeyPath(n.nodeDir(1), n.Founded().Keys[1].Public())))
	for _, fault := range []func(int) error{n.Kill, n.Wipe} {
		for i := range all {
			must(t, fault(i))
		}
	}
	n.awaitCleared(byMembers, true, all...)
	n.clear(0, "--authority", first)
	n.clear(0, "--authority", heir)
	n.awaitCleared(byAuthorities, true, all...)
	awaitOutput(t, "has no voice", "", "tallyfold", "clear", brief, "--authority", third, "--dir", n.nodeDir(0))
}

// amend gives the network its next roster version, once the last but one is in force.
func (n network) amend(rosters []*roster.Roster, change func(*roster.Draft)) []*roster.Roster {
	n.t.Helper()
	last := rosters[len(rosters)-1]
	eventually(n.t, func() error {
		status, err := n.client(0).Status(n.t.Context())
		if err == nil && status.RosterVersion+1 < last.Version {
			err = fmt.Errorf("roster %d is in force", status.RosterVersion)
		}
		return err
	})
	next, err := n.Founded().Next(last, max(last.FromEpoch+2, n.Genesis().EpochAt(time.Now())+roster.Notice+1), change)
	must(n.t, err)
	_, err = n.client(0).AddRoster(n.t.Context(), next.Encode())
	must(n.t, err)
	return append(rosters, next)
}

// Each miss is a message that must be cleared on the Pyzor port by what `pyzor digest` prints.
func TestTheDigestThatIsClearedIsPyzors(t *testing.T) {
	t.Parallel()
	files, _ := filepath.Glob(filepath.Join(os.Getenv(corpusEnv), "*-[0-9]", "*.txt"))
	printed, err := run(t, strings.Join(files, "\n"), "/usr/bin/python3", "-c", `
import email, sys, pyzor.digest
for path in sys.stdin.read().split("\n"):
    try:
        print(pyzor.digest.DataDigester(email.message_from_bytes(open(path, "rb").read())).value)
    except Exception:
        print("none")`)
	must(t, err)
	all, missed := map[bool]int{}, map[bool]int{}
	for i, want := range strings.Fields(printed)[:len(files)] {
		raw, err := os.ReadFile(files[i])
		must(t, err)
		wanted := strings.Contains(filepath.Base(filepath.Dir(files[i])), "ham")
		keys, _ := keyset.Named(client.ClearRequest{Message: raw}) // One that has none must be empty to Pyzor too.
		if all[wanted]++; want != "none" && !strings.Contains(fmt.Sprintf("%x %x", keys, inlet.EmptyMail.Fingerprint()), want) {
			missed[wanted]++
			t.Log("another digest:", files[i])
		}
	}
	t.Logf("it differs for %d of %d wanted messages, and %d of %d spams", missed[true], all[true], missed[false], all[false])
	if all[true] == 0 || missed[true] > 0 {
		t.Errorf("want a corpus in $%s, and no miss among wanted messages", corpusEnv)
	}
}
