package cli

import (
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/exposition"
)

// listenFor opens the port that a flag names, to loopback and the networks of --allow-from.
func listenFor(flag, address string, allowFrom []string) (net.Listener, access.Networks, error) {
	if access.Exposed(address) && len(allowFrom) == 0 {
		return nil, nil, fmt.Errorf("%s %q is not a port on loopback; use one like 127.0.0.1:7402, or name its clients with --allow-from", flag, address)
	}
	admitted, err := access.Guard(address, allowFrom)
	if err != nil {
		return nil, nil, err
	}
	l, err := net.Listen("tcp", address)
	if err != nil {
		return nil, nil, fmt.Errorf("%w; free that address, or give another with %s", err, flag)
	}
	return admitted.Listener(l), admitted, nil
}

// metricsFlag lets Prometheus notice that a program has died. It is off because two programs on a machine
// would want one port. The systemd units turn it on. See journal/watching.md.
func metricsFlag(cmd *cobra.Command, address *string, usual string) {
	cmd.Flags().StringVar(address, "metrics", "", "serve /metrics for Prometheus at this `address`, such as "+usual)
}

func openMetrics(address string, allowFrom []string, log *slog.Logger) (exposition.Port, error) {
	if address == "" {
		return exposition.Port{}, nil
	}
	l, admitted, err := listenFor("--metrics", address, allowFrom)
	return exposition.Port{Listener: l, Gate: access.Gate{Allowed: admitted, Address: address, ForPrograms: true, Log: log}}, err
}
