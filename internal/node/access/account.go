package access

// This file tells this machine's accounts apart. Loopback alone shows only that a client is on the machine.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"os/user"
	"slices"
	"strings"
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

// directoryPatience bounds how long a directory of users can hold a connection up.
const directoryPatience = time.Second

// firstLentID is where those begin that users may give to their own containers.
const firstLentID = 100_000

type rank int

const (
	// An operator is root, the program's own user, a member of the group, or a client that the operator has let in.
	operator rank = iota
	mailSoftware
	// A mailStore is an id with no account. Nobody can log in as that, and Dovecot keeps virtual users under one.
	mailStore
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
	byUID     map[uint32]func() Account
	addresses []net.Addr
}

var machine machineCache

// lock also forgets what is old.
func (c *machineCache) lock() {
	c.mu.Lock()
	if time.Since(c.since) > cacheLife {
		c.since, c.byUID, c.addresses = time.Now(), map[uint32]func() Account{}, nil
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
	find, known := c.byUID[uid]
	if !known {
		find = sync.OnceValue(func() Account { return lookUp(uid) })
		c.byUID[uid] = find
	}
	c.mu.Unlock()
	return find()
}

func lookUp(uid uint32) Account {
	u, err := user.LookupId(fmt.Sprint(uid))
	if err != nil {
		return askDirectory(uid)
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

// askDirectory is for an id that /etc/passwd lacks. A static program cannot ask LDAP and the like by itself.
func askDirectory(uid uint32) Account {
	const noSuchKey = 2 // See getent(1).
	ctx, cancel := context.WithTimeout(context.Background(), directoryPatience)
	defer cancel()
	line, err := exec.CommandContext(ctx, "/usr/bin/getent", "passwd", fmt.Sprint(uid)).Output()
	if exit, ended := errors.AsType[*exec.ExitError](err); ended && exit.ExitCode() == noSuchKey && uid < firstLentID {
		return Account{mailStore, fmt.Sprint("#", uid)}
	}
	name, _, _ := strings.Cut(string(line), ":")
	return Account{ordinary, cmp.Or(name, fmt.Sprint("#", uid))}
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
	if a.rank != ordinary && a.rank != mailStore {
		return nil
	}
	return a.MayOperate()
}

// Vouch returns in whose name it may report spam, or take a report back. An ordinary user has one voice, and no name but the account's.
func (a Account) Vouch(claimed client.Reporter) (client.Reporter, error) {
	asUser := claimed.By == client.ByUser || claimed.By == ""
	login, _, _ := strings.Cut(claimed.User, "@")
	switch {
	case a.rank == mailSoftware && claimed.By != client.ByOperator, a.rank == mailStore && asUser:
		return claimed, nil
	case a.rank == ordinary && asUser && (login == "" || strings.EqualFold(login, a.name)):
		return client.Reporter{By: client.ByUser, User: a.name}, nil
	}
	return claimed, a.MayOperate()
}
