package remote

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/plaintext"
)

const contactDomain sig.Domain = "contact"

const directoryFile = "authorities.json"

// Contact says where an authority's service is. One from a founder's card has no date or signature, and nobody takes it from another.
type Contact struct {
	Key       sig.PublicKey `json:"key"`
	Address   string        `json:"address"`
	Date      int64         `json:"date,omitempty"` // in seconds since 1970; the latest holds
	Signature sig.Signature `json:"signature,omitzero"`
	// GoneIn is the first roster version that the holder of this contact saw without the authority, or 0. It is taken from nobody else.
	GoneIn uint64 `json:"gone_in,omitempty"`
}

// NewContact returns an authority's signed word of its address.
func NewContact(net *sig.Network, key *sig.PrivateKey, address string, now time.Time) Contact {
	c := Contact{Key: key.Public(), Address: address, Date: now.Unix()}
	c.Signature = sig.Signature(net.Sign(key, contactDomain, c.body()))
	return c
}

// rank says which of an authority's contacts holds: the latest. But one from a clock that was far ahead
// gives way to any other signed one, or the authority could not move until that date.
func (c Contact) rank(now time.Time) int64 {
	if c.Date > now.Add(24*time.Hour).Unix() {
		return 1
	}
	return c.Date
}

// Former says that this is no longer an authority, so that nothing counts on its word alone.
func (c Contact) Former() bool { return c.GoneIn != 0 }

func (c Contact) body() []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(c.Date)), c.Address...)
}

// Directory is a folder's authorities.json, which has a contact for each authority
// that is known to run a service. It is safe for concurrent use.
//
// It also keeps former authorities for a while. When one version replaces them all, they alone can tell where their successors are.
type Directory struct {
	dir     string
	genesis *genesis.Genesis
	// inMemory says that it has no file.
	inMemory bool

	mu       sync.Mutex
	contacts []Contact // replaced, never changed
}

// OpenDirectory reads the directory in dir, which is empty if there is none, or one that is damaged or that the disk cannot give: others can tell all that it had.
func OpenDirectory(dir string, g *genesis.Genesis) (*Directory, error) {
	d := &Directory{dir: dir, genesis: g}
	data, err := disk.Read(filepath.Join(dir, directoryFile), MaxMessage)
	if errors.Is(err, fs.ErrPermission) { // The file is sound, and the user is the wrong one.
		return nil, err
	}
	if contacts, err := ReadContacts(bytes.NewReader(plaintext.Decode(data))); err == nil {
		d.contacts = contacts
	}
	return d, nil
}

// NewInbox returns a directory with no file, for the contacts that strangers offer. So none of them can make a node write.
func NewInbox(g *genesis.Genesis) *Directory { return &Directory{genesis: g, inMemory: true} }

// ReadContacts reads them as authorities.json has them. It leaves out any whose address is not one, and checks no signature.
func ReadContacts(from io.Reader) (contacts []Contact, err error) {
	err = json.NewDecoder(io.LimitReader(from, MaxMessage)).Decode(&contacts)
	contacts = slices.DeleteFunc(contacts, func(c Contact) bool { return card.CheckAddress(c.Address) != nil })
	return contacts[:min(len(contacts), genesis.MaxAuthorities)], err
}

// WriteDirectory gives dir these contacts, unchecked.
func WriteDirectory(dir string, contacts []Contact) error {
	data, _ := json.Marshal(contacts) // Strings and numbers always encode.
	return disk.Write(filepath.Join(dir, directoryFile), append(data, '\n'), disk.Public)
}

// Contacts returns those of the present authorities.
func (d *Directory) Contacts() []Contact {
	return slices.DeleteFunc(slices.Clone(d.all()), Contact.Former)
}

func (d *Directory) all() []Contact {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.contacts
}

// Addresses returns those of all the contacts.
func (d *Directory) Addresses() (addresses []string) {
	for _, c := range d.Contacts() {
		addresses = append(addresses, c.Address)
	}
	return addresses
}

// Learn takes those of the offered contacts that are true and news. It takes only the authorities of the latest roster,
// which is nil before the first. It forgets former ones once there is a later version, and it knows a quorum of the present ones.
func (d *Directory) Learn(latest *roster.Roster, offered ...Contact) error {
	policy, version, net := &d.genesis.Policy, uint64(1), sig.NewNetwork(d.genesis.ID())
	if latest != nil {
		policy, version = latest.PolicyUnder(d.genesis), latest.Version
	}
	now := time.Now()
	retired := func(c Contact) bool { return !slices.Contains(policy.Authorities, c.Key) }
	d.mu.Lock()
	defer d.mu.Unlock()
	var contacts, former []Contact
	for _, c := range d.contacts {
		if retired(c) {
			c.GoneIn = cmp.Or(c.GoneIn, version)
			former = append(former, c)
		} else {
			c.GoneIn = 0
			contacts = append(contacts, c)
		}
	}
	for _, c := range offered {
		at := slices.IndexFunc(contacts, func(held Contact) bool { return held.Key == c.Key })
		if retired(c) || at >= 0 && contacts[at].rank(now) >= c.rank(now) {
			continue
		}
		if card.CheckAddress(c.Address) != nil || !net.Verify(c.Key, contactDomain, c.body(), c.Signature[:]) {
			continue
		}
		if c.GoneIn = 0; at < 0 {
			contacts = append(contacts, c)
		} else {
			contacts[at] = c
		}
	}
	if len(contacts) >= change.Quorum(policy) {
		former = slices.DeleteFunc(former, func(c Contact) bool { return c.GoneIn < version })
	}
	contacts = append(contacts, former[:min(len(former), genesis.MaxAuthorities-len(contacts))]...)
	if slices.Equal(contacts, d.contacts) {
		return nil
	}
	if d.contacts = contacts; d.inMemory {
		return nil
	}
	return WriteDirectory(d.dir, contacts)
}

// Each runs visit for each authority, present or former, at once, so that a slow one holds up no other. A visit
// lasts until its authority retires or moves, which Each looks for once in a period, or until ctx is done.
func (d *Directory) Each(ctx context.Context, period time.Duration, visit func(context.Context, Contact)) {
	var visits sync.WaitGroup
	defer visits.Wait()
	running := map[Contact]context.CancelFunc{}
	for {
		wanted := map[Contact]bool{}
		for _, c := range d.all() {
			place := Contact{Key: c.Key, Address: c.Address, GoneIn: c.GoneIn}
			if wanted[place] = true; running[place] == nil {
				visiting, stop := context.WithCancel(ctx)
				running[place] = stop
				visits.Go(func() { visit(visiting, place) })
			}
		}
		for place, stop := range running {
			if !wanted[place] {
				stop()
				delete(running, place)
			}
		}
		if !Sleep(ctx, period) {
			return
		}
	}
}

// Sleep says whether ctx outlasted it.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
