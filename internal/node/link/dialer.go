package link

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"syscall"

	"tallyfold.org/tallyfold/internal/network/wires"
)

// portTries is how many ports one dial tries. A port is refused only while an earlier connection to the same place has it.
const portTries = 4

// A dialer opens the connections of outgoing links.
type dialer struct {
	from  net.TCPAddr // the address that the mesh listens on, with no port; or none
	ports []uint16    // as Config.DialPorts
}

// connect dials from our address, unless the other end has none of that family.
func (d dialer) connect(ctx context.Context, address string) (net.Conn, error) {
	tcp, err := d.dialFromRange(ctx, address)
	if _, mismatch := errors.AsType[*net.AddrError](err); mismatch {
		return dialer{ports: d.ports}.dialFromRange(ctx, address)
	}
	return tcp, err
}

func (d dialer) dialFromRange(ctx context.Context, address string) (tcp net.Conn, err error) {
	via := net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	if d.from.IP != nil || len(d.ports) > 0 {
		via.LocalAddr = &d.from
	}
	if len(d.ports) == 0 {
		return wires.Dial(ctx, &via, address)
	}
	via.Control = sharePort
	first, count := int(d.ports[0]), int(d.ports[1]-d.ports[0])+1
	start := rand.IntN(count)
	for try := range portTries {
		d.from.Port = first + (start+try)%count
		tcp, err = via.DialContext(ctx, "tcp", address)
		if !errors.Is(err, syscall.EADDRNOTAVAIL) && !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return tcp, err
}

// sharePort lets connections to different places come from one port.
func sharePort(_, _ string, raw syscall.RawConn) error {
	var refusal error
	err := raw.Control(func(fd uintptr) {
		refusal = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	})
	return errors.Join(err, refusal)
}
