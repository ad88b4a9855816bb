package remote

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
)

type callerKey struct{}

// WithCaller notes where a request comes from, for any Probe that is made on its behalf.
func WithCaller(ctx context.Context, address string) context.Context {
	return context.WithValue(ctx, callerKey{}, address)
}

var errInward = errors.New("an applicant on the Internet named a private address")

// proberFor keeps a caller on the Internet from having the authority dial into its own network,
// where the time that a probe takes tells which ports are open. It judges names by what they resolve to.
func proberFor(ctx context.Context) *net.Dialer {
	if caller, _ := ctx.Value(callerKey{}).(string); !isPublic(caller) {
		return new(net.Dialer)
	}
	return &net.Dialer{Control: func(_, address string, _ syscall.RawConn) error {
		if !isPublic(address) {
			return errInward
		}
		return nil
	}}
}

func isPublic(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	ip := parsed.Addr().Unmap()
	return err == nil && ip.IsGlobalUnicast() && !ip.IsPrivate()
}
