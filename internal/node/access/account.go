package access

// This file tells this machine's accounts apart. Loopback alone shows only that a client is on the machine.

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/user"
	"slices"
	"strconv"
	"sync"
	"time"

	"tallyfold.org/tallyfold/client"
)

// OperatorsGroup is the package's. Its members cannot read the node's keys.
const OperatorsGroup = "tallyfold"

// mailAccounts are those as which mail software runs. Postfix gives an alias's command, such as a trap's, to nobody.
var mailAccounts = []string{"postfix", "Debian-exim", "exim", "stalwart", "_rspamd", "rspamd", "debian-spamd", "spamd", "amavis", "dovecot", "vmail", "mail", "nobody"}

// cacheLife is how long a change to the machine's users, groups or addresses may take to be noticed.
const cacheLife = time.Second

type rank int

const (
	// An operator is root, the program's own user, a member of the group, or a client that the operator has let in.
	operator rank = iota
	mailSoftware
	ordinary
	// unknown has closed its connection, and the kernel then forgets whose that was.
	unknown
)

// Account is whoever is behind a connection. The zero value is the operator.
type Account struct {
	rank rank
	name string
}

// accountAt is for a client that is admitted. To list loopback is to trust all of the machine's users.
func (n Networks) accountAt(conn net.Conn) Account {
	from, to := addressOf(conn.RemoteAddr()), addressOf(conn.LocalAddr())
	if !from.IsValid() || n.names(netip.IPv6Loopback()) || n.names(netip.AddrFrom4([4]byte{127, 0, 0, 1})) {
		return Account{}
	}
	switch uid, err := socketOwner(from, to); {
	case err == nil:
		return machine.account(uid)
	case from.Addr().IsLoopback() || machine.has(from.Addr()):
		return Account{unknown, err.Error()}
	}
	return Account{} // It is on another machine.
}

func addressOf(a net.Addr) netip.AddrPort {
	tcp, _ := a.(*net.TCPAddr)
	return netip.AddrPortFrom(tcp.AddrPort().Addr().Unmap().WithZone(""), tcp.AddrPort().Port())
}

var errClosed = errors.New("it has closed its connection")

// machineCache spares each connection the reading of the machine's lists.
type machineCache struct {
	mu        sync.Mutex
	since     time.Time
	byUID     map[uint32]Account
	addresses []net.Addr
}

var machine machineCache

// lock also forgets what is old.
func (c *machineCache) lock() {
	c.mu.Lock()
	if time.Since(c.since) > cacheLife {
		c.since, c.byUID, c.addresses = time.Now(), map[uint32]Account{}, nil
	}
}

func (c *machineCache) has(address netip.Addr) bool {
	c.lock()
	defer c.mu.Unlock()
	if c.addresses == nil {
		c.addresses, _ = net.InterfaceAddrs() // Without netlink, other machines must still be served.
	}
	return slices.ContainsFunc(c.addresses, func(own net.Addr) bool { return own.(*net.IPNet).IP.Equal(address.AsSlice()) })
}

func (c *machineCache) account(uid uint32) Account {
	if uid == 0 || int(uid) == os.Geteuid() {
		return Account{}
	}
	c.lock()
	defer c.mu.Unlock()
	if _, known := c.byUID[uid]; !known {
		c.byUID[uid] = lookUp(strconv.FormatUint(uint64(uid), 10))
	}
	return c.byUID[uid]
}

func lookUp(uid string) Account {
	u, err := user.LookupId(uid)
	if err != nil {
		return Account{ordinary, "#" + uid}
	}
	groups, _ := u.GroupIds() // What cannot be read grants nothing.
	if ours, err := user.LookupGroup(OperatorsGroup); err == nil && slices.Contains(groups, ours.Gid) {
		return Account{}
	}
	if slices.Contains(mailAccounts, u.Username) {
		return Account{mailSoftware, u.Username}
	}
	return Account{ordinary, u.Username}
}

// MayOperate returns nil if it may read who wrote to whom, and change what is allowed.
func (a Account) MayOperate() error {
	switch a.rank {
	case operator:
		return nil
	case unknown:
		return fmt.Errorf("cannot tell which of this machine's users is calling: %s", a.name)
	}
	return fmt.Errorf("the user %s may not do this; give it with sudo, or add that user to the group %s", a.name, OperatorsGroup)
}

// MayCount returns nil if its mail may count. That of a client which gave up during a pause must, though it is unknown by then.
func (a Account) MayCount() error {
	if a.rank != ordinary {
		return nil
	}
	return a.MayOperate()
}

// Vouch returns in whose name it may report spam, or take a report back. An ordinary user has one voice, whatever name it gives.
func (a Account) Vouch(claimed client.Reporter) (client.Reporter, error) {
	switch {
	case a.rank == mailSoftware && claimed.By != client.ByOperator:
		return claimed, nil
	case a.rank == ordinary && (claimed.By == client.ByUser || claimed.By == ""):
		return client.Reporter{By: client.ByUser, User: a.name}, nil
	}
	return claimed, a.MayOperate()
}
