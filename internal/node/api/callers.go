package api

// This file keeps some calls from some of the clients that the gate has let in.

import (
	"net"
	"net/http"
	"net/netip"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/access"
)

// onThisMachine keeps senders and subjects from its other users, and from the clients elsewhere that may use the rest, such as Prometheus.
func onThisMachine(handle handler) handler {
	return func(s *server, r *http.Request) (any, error) {
		if err := checkOperator(r, "senders and subjects are shown only on the node's own machine"); err != nil {
			return nil, err
		}
		return handle(s, r)
	}
}

func checkOperator(r *http.Request, elsewhere string) error {
	if !fromThisMachine(r) {
		return refuse(http.StatusForbidden, "%s; reach it on loopback, through ssh if need be", elsewhere)
	}
	return forbidden(access.AccountOf(r).MayOperate())
}

func fromThisMachine(r *http.Request) bool {
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	to, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr) // An API on one other address has no loopback.
	return from.Addr().Unmap().IsLoopback() || to != nil && to.AddrPort().Addr().Unmap() == from.Addr().Unmap()
}

// counting is for a call that speaks of mail in the relay's name.
func counting(handle handler) handler {
	return func(s *server, r *http.Request) (any, error) {
		if err := forbidden(access.AccountOf(r).MayCount()); err != nil {
			return nil, err
		}
		return handle(s, r)
	}
}

// vouch replaces a reporter by the one for whom the client may speak.
func vouch(r *http.Request, reporter *client.Reporter) (err error) {
	*reporter, err = access.AccountOf(r).Vouch(*reporter)
	return forbidden(err)
}

func forbidden(err error) error {
	if err == nil {
		return nil
	}
	return refusal{http.StatusForbidden, err}
}
