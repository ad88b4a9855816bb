// Package home reads and writes a node's folder:
//
//	node.toml         where it listens, and for whom
//	keys/             its private key; two while it changes keys, and none for a follower
//	genesis.json      what the network never changes
//	rosters/          the latest versions, such as 9.roster, the seal of each that changed the policy, and what rebuilds past ones
//	begun.v1          the head which proves that its roster version has begun
//	authorities.json  where the authorities' services are; see package remote
//	data/             its log, which it can do without
//	plea.v1           what its operator asks to clear; see package pleas
//	reports.v1        what its site has called spam; see package onsite
//	formats.json      the version of each kind of file
//	lock              held by the running node
//	unused            there from the making of its key until a member first runs
//
// An authority has keys/, genesis.json and rosters/ too, and signed/, its record of
// what it has signed. A source of stamps has ticket.secret beside its keys/. Every
// write is whole and durable, or does not happen.
package home

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/disk"
)

// Home is an open folder, which no other node is using.
type Home struct {
	Dir     string
	Config  Config
	Gate    access.Gate
	Genesis *genesis.Genesis
	Rosters []*roster.Roster // as they were at Open; unchecked
	Changes []roster.Seal
	Keys    []*sig.PrivateKey

	lock *os.File
}

// Open locks and reads the folder dir, and makes its data folder if need be.
func Open(dir string) (*Home, error) {
	h := &Home{Dir: dir}
	var err error
	if h.Genesis, err = ReadGenesis(dir); err != nil {
		return nil, err
	}
	if h.lock, err = Lock(dir); err != nil {
		return nil, err
	}
	if err := h.read(); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

func (h *Home) read() (err error) {
	if err := ClaimFormats(h.Dir); err != nil {
		return err
	}
	if h.Changes, h.Rosters, err = readRosters(h.Dir, roster.Shelf(h.Dir)); err != nil {
		return err
	}
	if err := h.readSettings(); err != nil {
		return err
	}
	if !h.Config.Follower {
		if h.Keys, err = ReadKeys(h.Dir); err != nil {
			return err
		}
	}
	return h.claimData()
}

// networkMark begins the name of the file that says whose data a folder has. It holds the key and the id of the member that last wrote there, if any.
const networkMark = "network-"

// claimData refuses another network's data. What is in it is believed without a check, since the node wrote it.
func (h *Home) claimData() error {
	if err := disk.MakeDir(h.DataDir()); err != nil {
		return err
	}
	if marked, err := h.checkNetwork(); err != nil || marked {
		return err
	}
	return disk.Write(h.markPath(), nil, disk.Public)
}

func (h *Home) checkNetwork() (marked bool, err error) {
	dir, own := filepath.Split(h.markPath())
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if id, ok := strings.CutPrefix(entry.Name(), networkMark); ok && !strings.HasPrefix(entry.Name(), own) {
			return false, fmt.Errorf("%s is of network %.16s, and this node's is %.8x; move it away, and the node will catch up by itself", h.DataDir(), id, h.Genesis.ID())
		}
		marked = marked || entry.Name() == own
	}
	return marked, err
}

// CheckData says why the node in dir would refuse its data, and changes nothing. A follower's self is zero,
// and a node that is alone has no g.
func CheckData(dir string, g *genesis.Genesis, self roster.Member, latest *roster.Roster) error {
	if _, err := readFormats(dir); err != nil || g == nil {
		return err
	}
	h := &Home{Dir: dir, Genesis: g}
	if _, err := h.checkNetwork(); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	_, err := h.checkWriter(self, latest)
	return err
}

func (h *Home) markPath() string {
	return filepath.Join(h.DataDir(), fmt.Sprintf("%s%x", networkMark, h.Genesis.ID()))
}

// ClaimDataAs refuses the data of another member, as on a cloned machine: its reports and receipts would pass for this one's.
// A mark that is empty or damaged, or whose member has left the roster, names nobody. A follower's self is zero.
func (h *Home) ClaimDataAs(self roster.Member, latest *roster.Roster) error {
	if marked, err := h.checkWriter(self, latest); err != nil || marked || self.Key == (sig.PublicKey{}) {
		return err
	}
	_ = disk.Write(h.markPath(), writerMark(self), disk.Public) // A node with a full disk still starts, and says so.
	return nil
}

func writerMark(m roster.Member) []byte { return binary.BigEndian.AppendUint32(m.Key[:], uint32(m.ID)) }

// checkWriter goes by the key, which stays when a dropped member returns, or else by the id, which stays when the key is replaced.
func (h *Home) checkWriter(self roster.Member, latest *roster.Roster) (marked bool, err error) {
	var key, none sig.PublicKey
	own := writerMark(self)
	mark, _ := disk.Read(h.markPath(), int64(len(own))) // One that cannot be read names nobody.
	copy(key[:], mark)
	writer, enrolled := latest.Find(key)
	if !enrolled && len(mark) == len(own) {
		writer = roster.ID(binary.BigEndian.Uint32(mark[len(key):]))
		_, enrolled = latest.Key(writer)
	}
	this := fmt.Sprint("peer ", self.ID)
	isOwn := writer == self.ID || key == self.Key
	if self.Key == none {
		this, isOwn = "a follower", HasKey(h.Dir) // A member may follow for a time.
	}
	if enrolled && key != none && !isOwn {
		return false, fmt.Errorf("%s is peer %d's, and this is %s; move it away, and the node will catch up by itself", h.DataDir(), writer, this)
	}
	return bytes.Equal(mark, own), nil
}

// unusedMark names the file that has a key with which no member has yet run. Without it, an empty log may be a lost one.
const unusedMark = "unused"

// WriteFirstKey is WriteKey for a new peer's key, which has just been made.
func WriteFirstKey(dir string, key *sig.PrivateKey) error {
	if err := WriteKey(dir, key); err != nil {
		return err
	}
	return markUnused(dir, key)
}

func markUnused(dir string, key *sig.PrivateKey) error {
	text, _ := unusedText(dir, key) // Without an identity the folder passes for used.
	return disk.Write(filepath.Join(dir, unusedMark), []byte(text), disk.Secret)
}

// unusedText names the key's very file, since a member may have run with it after a backup was made.
func unusedText(dir string, key *sig.PrivateKey) (string, error) {
	identity, err := disk.Identity(KeyPath(dir, key.Public()))
	return key.Public().String() + " " + identity, err
}

// Unused says whether no member has yet run with any of the folder's keys. One that has been put there since the mark may be from a backup.
func (h *Home) Unused() bool {
	marked, err := disk.Read(filepath.Join(h.Dir, unusedMark), maxSmallFile)
	if err != nil || len(h.Keys) != 1 {
		return false
	}
	text, err := unusedText(h.Dir, h.Keys[0])
	return err == nil && text == string(marked)
}

// MayBeUnused is true of a copy of an Unused folder too, but not of one that has been rebuilt from its keys.
func (h *Home) MayBeUnused() bool {
	marked, err := disk.Read(filepath.Join(h.Dir, unusedMark), maxSmallFile)
	return err == nil && len(h.Keys) == 1 && bytes.HasPrefix(marked, []byte(h.Keys[0].Public().String()))
}

// MarkUsed must come before a member signs anything.
func (h *Home) MarkUsed() error {
	path := filepath.Join(h.Dir, unusedMark)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(os.Remove(path), disk.SyncDir(h.Dir))
}

// DataDir returns the folder of the node's log.
func (h *Home) DataDir() string { return DataDir(h.Dir) }

// DataDir returns the folder of the log of the node in dir.
func DataDir(dir string) string { return filepath.Join(dir, "data") }

// Close lets another process open the folder.
func (h *Home) Close() error { return h.lock.Close() }

// Lock takes the lock of a folder, which the kernel drops when its process dies, so that a crash
// leaves nothing to clean up.
func Lock(dir string) (*os.File, error) {
	f, err := disk.OpenOrMake(filepath.Join(dir, "lock"), os.O_RDWR)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = fmt.Errorf("another process is already using %s; stop it, or give this one a folder of its own", dir)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}
