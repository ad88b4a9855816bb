// Package wires listens and dials on TCP, or on what a context puts in its place. So services can run in virtual time.
package wires

import (
	"context"
	"net"
)

// A StandIn takes the place of TCP.
type StandIn interface {
	Listen(address string) (net.Listener, error)
	Dial(address string) (net.Conn, error)
}

type standInKey struct{}

// With has all that is done under the context use a stand-in.
func With(ctx context.Context, s StandIn) context.Context {
	return context.WithValue(ctx, standInKey{}, s)
}

// Listen listens at an address.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	if s, ok := ctx.Value(standInKey{}).(StandIn); ok {
		return s.Listen(address)
	}
	return net.Listen("tcp", address)
}

// Dial connects to an address.
func Dial(ctx context.Context, via *net.Dialer, address string) (net.Conn, error) {
	if s, ok := ctx.Value(standInKey{}).(StandIn); ok {
		return s.Dial(address)
	}
	return via.DialContext(ctx, "tcp", address)
}
