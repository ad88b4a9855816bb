package doctor

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

// nowhere refuses connections. Unlike a port that was just closed, no other test can take it.
const nowhere = "127.0.0.1:1"

// ward is peer 0 of seven, with stand-ins for its process and its neighbours.
type ward struct {
	*testing.T
	patient
	network  *founding.Network
	settings home.Config
	answer   client.Status
}

// newWard gives the peers that are down an address at which nothing listens.
func newWard(t *testing.T, down []int) *ward {
	w := &ward{T: t, patient: patient{dir: t.TempDir(), machine: thisMachine()}}
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, _ *http.Request) { json.NewEncoder(out).Encode(w.answer) }))
	t.Cleanup(server.Close)
	addresses := make([]string, 7)
	for i := range addresses {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		w.must(err)
		t.Cleanup(func() { l.Close() })
		addresses[i] = l.Addr().String()
	}
	for _, i := range down {
		addresses[i] = nowhere
	}
	params := genesis.Defaults()
	params.Start = time.Now()
	var err error
	w.network, err = founding.New(rand.NewChaCha8([32]byte{}), params, roster.DefaultSizes(len(addresses), 0, 0), len(addresses), func(i int) string { return addresses[i] })
	w.must(err)
	w.settings = home.Config{Listen: addresses[0], API: server.Listener.Addr().String()}
	w.must(home.FoundNode(w.dir, w.network, 0, w.settings))

	id := w.network.Genesis.ID()
	w.answer = client.Status{Standing: client.Standing{Epoch: 1}, Network: id[:], Neighbours: make([]uint32, 6), Heard: 6, UpdateLagMS: 200}
	w.answer.Ports = w.settings.PortNames()
	w.clockKept = func() bool { return true }
	w.freeBytes = func(string) (uint64, error) { return 5 << 30, nil }
	w.timeSync = func(string) (time.Duration, error) { return time.Millisecond, nil }
	return w
}

func (w *ward) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *ward) write(name, text string) {
	w.must(os.WriteFile(filepath.Join(w.dir, name), []byte(text), 0o600))
}
func (w *ward) remove(name string) { w.must(os.RemoveAll(filepath.Join(w.dir, name))) }
func (w *ward) configure()         { w.must(home.WriteConfig(w.dir, w.settings)) }

func stopped(w *ward) {
	w.settings.Listen, w.settings.API = "127.0.0.1:0", "127.0.0.1:0"
	w.configure()
}

func stale(w *ward) { w.answer.Stale, w.answer.Why = true, "the list is old" }

func daysPass(days time.Duration) func(*ward) {
	return func(w *ward) { w.now = func() time.Time { return time.Now().Add(days * day) } }
}

func reseed(w *ward) {
	next, err := w.network.Next(w.network.Roster, w.network.Genesis.EpochAt(w.now()))
	w.must(err)
	w.must(home.WriteRoster(w.dir, next))
}

// newcomer makes the node peer 7, which joins in epoch 9.
func newcomer(w *ward) {
	key, draft := sig.FromSeed([32]byte{7}), w.network.Roster.Next(9)
	draft.Join(key.Public(), key.VoteKey(), nowhere)
	next, err := draft.Roster()
	w.must(err)
	next, err = w.network.Sign(next)
	w.must(err)
	w.remove("keys")
	w.must(errors.Join(home.WriteRoster(w.dir, next), home.WriteKey(w.dir, key)))
	w.answer.Follower = true
}

func applicant(w *ward) {
	w.remove("keys")
	w.must(home.WriteKey(w.dir, sig.FromSeed([32]byte{1})))
	w.answer.Follower = true
}

func knowsAuthority(w *ward, address string) {
	w.must(remote.WriteDirectory(w.dir, []remote.Contact{{Key: w.network.Authorities[0].Public(), Address: address}}))
}

func pyzorWithStamps(w *ward) {
	params := genesis.Defaults()
	params.Start, params.Schemes = time.Now(), []string{"stamp"}
	stamps, err := founding.New(rand.NewChaCha8([32]byte{}), params, w.network.Roster.Sizes, 7, func(int) string { return nowhere })
	w.must(err)
	w.dir, w.settings.Pyzor.Listen = w.TempDir(), "127.0.0.1:0"
	w.must(home.FoundNode(w.dir, stamps, 0, w.settings))
}

func walledOff(w *ward) { knowsAuthority(w, nowhere) }

var ailments = []struct {
	name  string
	down  []int
	given func(*ward)
	// want is the start of a finding, and fix a part of its fix.
	want, fix string
}{
	{"typo", nil, func(w *ward) { w.write("node.toml", "\nlisen = ':1'") }, "FAIL settings", "again"},
	{"no token", nil, func(w *ward) { w.settings.APITokenFile = "api.token"; w.configure() }, "FAIL settings reading the token", "make the token"},
	{"Pyzor without claims", nil, pyzorWithStamps, "FAIL settings", "none will start"},
	{"one port twice", nil, func(w *ward) { w.write("node.toml", "listen = ':7401'") }, "FAIL settings", "again"},
	{"a new port that is taken", nil, func(w *ward) {
		other, err := net.ListenPacket("udp", "127.0.0.1:0")
		w.must(err)
		w.Cleanup(func() { other.Close() })
		w.settings.DNS.Listen = other.LocalAddr().String()
		w.configure()
	}, "FAIL ports", "change dns.listen"},
	{"a node that hangs", nil, func(w *ward) {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		w.must(err)
		w.Cleanup(func() { silent.Close() })
		w.settings.API = silent.Addr().String()
		w.configure()
	}, "FAIL node something listens", "restart"},
	{"bad allow list", nil, func(w *ward) { w.write("allow.txt", "? ? ?") }, "FAIL settings", "none will start"},
	{"damaged formats", nil, func(w *ward) { w.write("formats.json", "{") }, "FAIL disk", "will not start"},
	{"an idle allow entry", nil, func(w *ward) { w.write("allow.txt", "signer d=a.example") }, "FAIL allow allow.txt: line 1", "are in force"},

	{"a newer program's log", nil, func(w *ward) {
		w.must(os.MkdirAll(home.DataDir(w.dir), 0o700))
		w.write("data/00000000000000000007-ABCDEFGHIJKL.v99.log", "")
	}, "FAIL disk", "will not start"},
	{"two logs", nil, func(w *ward) {
		w.must(os.MkdirAll(home.DataDir(w.dir), 0o700))
		w.write("data/00000000000000000007-ABCDEFGHIJKL.v3.log", "")
		w.write("data/00000000000000000007-BCDEFGHIJKLM.v3.log", "")
	}, "FAIL disk 00000000000000000007-BCDEFGHIJKLM.v3.log: its epoch has two files", "will not start"},
	{"another peer's data", nil, func(w *ward) {
		key, _ := w.network.Roster.Key(1)
		w.must(os.MkdirAll(home.DataDir(w.dir), 0o700))
		w.write(fmt.Sprintf("data/network-%x", w.network.Genesis.ID()), string(key[:]))
	}, "FAIL disk", "will not start"},
	{"another network's data", nil, func(w *ward) {
		w.must(os.MkdirAll(home.DataDir(w.dir), 0o700))
		w.write("data/network-0123", "")
	}, "FAIL disk", "will not start"},
	{"no key", nil, func(w *ward) { w.remove("keys") }, "FAIL roster", "restore"},
	{"not installed", nil, func(w *ward) { w.remove("genesis.json") }, "FAIL roster", "tallyfold install"},
	{"damaged roster", nil, func(w *ward) { w.write("rosters/1.roster", "x") }, "FAIL roster", "tallyfold install"},
	{"not enrolled", nil, func(w *ward) { w.remove("keys"); w.must(home.WriteKey(w.dir, sig.FromSeed([32]byte{1}))) }, "FAIL roster no key", "card.json"},
	{"key on show", nil, func(w *ward) { w.must(os.Chmod(home.KeyPath(w.dir, w.network.Keys[0].Public()), 0o644)) }, "FAIL keys every user", "chmod"},
	{"secret on show", nil, func(w *ward) {
		config, err := home.ReadConfig(w.dir)
		w.must(err)
		config.DNS.Secret = "aabbccddeeff001122334455"
		w.must(home.WriteConfig(w.dir, config))
	}, "FAIL keys every user", "node.toml"},
	{"old seed", nil, daysPass(8), "warn seed the seed of version 1 is 8 days old", "new version"},
	{"young seed", nil, daysPass(6), "ok seed", ""},
	{"reseeded", nil, func(w *ward) { daysPass(8)(w); reseed(w) }, "ok seed", ""},

	{"disk full", nil, func(w *ward) { w.freeBytes = func(string) (uint64, error) { return 9 << 20, nil } }, "FAIL disk only 9 MiB", "free some"},
	{"disk filling", nil, func(w *ward) { w.freeBytes = func(string) (uint64, error) { return 500 << 20, nil } }, "warn disk only 500 MiB", "free some"},
	{"disk read-only", nil, func(w *ward) { w.timeSync = func(string) (time.Duration, error) { return 0, fs.ErrPermission } }, "FAIL disk permission", "read-only"},
	{"disk slow", nil, func(w *ward) { w.timeSync = func(string) (time.Duration, error) { return time.Minute, nil } }, "warn disk a sync took 1m", "faster"},
	{"disk failed", nil, func(w *ward) { w.answer.DiskError = "no space" }, "FAIL disk the node cannot write", "restart"},

	{"clock slow", nil, func(w *ward) { w.answer.UpdateLagMS = -4000 }, "FAIL clock it is about 4s behind", "chrony"},
	{"clock fast", nil, func(w *ward) { w.answer.UpdateLagMS = 60000 }, "FAIL clock it is up to 1m0s ahead", "chrony"},
	{"clock in 1970", nil, func(w *ward) { stopped(w); w.now = func() time.Time { return time.Unix(0, 0) } }, "FAIL clock by this clock", "chrony"},
	{"clock adrift", nil, func(w *ward) { w.clockKept = func() bool { return false } }, "warn clock no time service", "chrony"},

	{"link port taken", nil, func(w *ward) { w.settings.API = "127.0.0.1:0"; w.configure() }, "FAIL ports listen tcp", "change listen"},
	{"another node at the API", nil, func(w *ward) { w.answer.Peer, w.settings.Listen = 5, "127.0.0.1:0"; w.configure() }, "FAIL ports listen tcp", "change api"},
	{"wrong port", nil, stopped, "warn ports the node would listen on port 0", "let TCP port"},
	{"firewalled", []int{0}, func(*ward) {}, "warn ports peers dial " + nowhere, "let TCP port 1 "},

	{"two are down", []int{1, 2}, stopped, "ok neighbours 4 of 6", ""},
	{"half are down", []int{1, 2, 3}, stopped, "warn neighbours 3 of 6", "outgoing"},
	{"most are down", []int{1, 2, 3, 4}, stopped, "FAIL neighbours a node needs half, but 2 of 6 can be reached; not " + nowhere, "outgoing"},
	{"an exodus", []int{1, 2, 3, 4}, stale, "FAIL juries only 3 of 7 peers tried are there: unless this machine is cut off, so many are gone that too few are left to sign listings", "--leave"},
	{"a bare majority", []int{1, 2, 3}, stale, "warn juries only 4 of 7", "--leave"},
	{"stale for another reason", []int{1, 2}, stale, "ok juries 5 of 7", ""},
	{"shunned", nil, func(w *ward) { w.answer.Heard = 2 }, "FAIL neighbours 6 of 6 can be reached, but only 2", "rosters"},
	{"shunned for its protocol", nil, func(w *ward) {
		stale(w)
		w.answer.Heard, w.answer.Cause = 0, &client.Trouble{Topic: "protocol", Found: "most neighbours no longer speak protocol 4", Fix: "upgrade"}
	}, "FAIL neighbours 6 of 6 can be reached, but most neighbours no longer speak protocol 4", "upgrade"},

	{"walled off from the authorities", nil, walledOff, "warn authorities only 0 of 1 can be reached", "outgoing"},
	{"dropped behind that wall", nil, func(w *ward) { walledOff(w); applicant(w); stopped(w) }, "warn authorities only 0 of 1", "outgoing"},
	{"within their reach", nil, func(w *ward) { knowsAuthority(w, w.settings.API) }, "ok authorities 1 of 1", ""},

	{"newcomer", nil, newcomer, "ok roster peer 7 joins with version 2", ""},
	{"newcomer, not yet let in", nil, newcomer, "ok neighbours 7 of 7 can be reached", ""},
	{"newcomer, following", nil, newcomer, "ok node waiting", ""},
	{"newcomer, not listening yet", nil, newcomer, "ok ports", ""},
	{"newcomer, stale", nil, func(w *ward) { newcomer(w); stale(w) }, "FAIL node it is stale", ""},
	{"applicant", nil, applicant, "warn roster no key of this node is on version 1, so it only follows", "leave it running"},
	{"applicant, following", nil, applicant, "ok node current", ""},
	{"not running", nil, stopped, "warn node it is not running", "tallyfold run"},
	{"stale", nil, stale, "FAIL node it is stale: the list is old", "other findings"},
}

func TestEachAilmentIsFoundWithItsFix(t *testing.T) {
	for _, tc := range ailments {
		t.Run(tc.name, func(t *testing.T) {
			w := newWard(t, tc.down)
			tc.given(w)
			findings := w.examine(t.Context())
			for _, f := range findings {
				if strings.HasPrefix(string(f.Verdict)+" "+f.Check+" "+f.Found, tc.want) && strings.Contains(f.Fix, tc.fix) {
					return
				}
			}
			t.Errorf("want %q, fixed by %q, among %q", tc.want, tc.fix, findings)
		})
	}
}

func TestAHealthyNodeHasNoFindings(t *testing.T) {
	findings := newWard(t, nil).examine(t.Context())
	for _, f := range findings {
		if f.Verdict != Good || len(findings) != 10 {
			t.Errorf("%+v, one of %d", f, len(findings))
		}
	}
}

func TestMeasuringTheDiskLeavesNothingOnIt(t *testing.T) {
	dir := t.TempDir()
	free, err := disk.FreeBytes(dir)
	if _, failed := timeSync(dir); err != nil || failed != nil || free == 0 {
		t.Errorf("%d bytes free, %v, %v", free, err, failed)
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}

func TestAMountedDisksOwnFolderIsNoFault(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(os.Mkdir(filepath.Join(dir, "lost+found"), 0o700), os.Chown(dir, 4242, 4242)); err != nil {
		t.Skip("it takes root:", err)
	}
	if path := unreadable(dir); path != "" {
		t.Errorf("it blames %s", path)
	}
}

func TestAFileThatIsKeptFromTheAskerIsNotCalledDamaged(t *testing.T) {
	if f := unusable("remove it", &fs.PathError{Op: "open", Path: "reports.v1", Err: fs.ErrPermission}); !strings.Contains(f.Fix, "sudo") {
		t.Errorf("%+v", f)
	}
}
