package interfaces

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/lab/cores"
	"tallyfold.org/tallyfold/internal/node/datagram"
)

// roofline measures what no node can do without.
func (b bench) roofline(ctx context.Context) error {
	server := b.command(ctx, "tallylab", "interfaces", "--serve-nothing")
	out, err := server.StdoutPipe()
	if err != nil {
		return err
	}
	var address string
	end, err := b.serveOnItsCore(server, func() (err error) {
		address, err = bufio.NewReader(out).ReadString('\n')
		return err
	})
	if err != nil {
		return err
	}
	defer end()
	cores.Pin(b.cores.Load, os.Getpid())
	address, pids := strings.TrimSpace(address), []int{server.Process.Pid}
	file, err := os.CreateTemp("", "interfaces")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	key, block := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make([]byte, 4096)
	return errors.Join(
		b.run(ctx, load{name: "a UDP echo", dial: datagrams(address, dnsList, fresh), clients: 1, open: mostOpen, pause: 2 * ms, samples: 1000, pids: pids}),
		b.run(ctx, load{name: "net/http, with a fixed answer", dial: getItems(address, fresh), clients: 16, pause: 2 * ms, samples: 1000, pids: pids}),
		b.repeat("an Ed25519 signature", 10_000, func() error {
			ed25519.Sign(key, block[:64])
			return nil
		}),
		b.repeat("4 kB overwritten, and fdatasync", 500, func() error {
			_, err := file.WriteAt(block, 0)
			return errors.Join(err, unix.Fdatasync(int(file.Fd())))
		}),
	)
}

func (b bench) repeat(name string, runs int, do func() error) error {
	if !b.Only.MatchString(name) {
		return nil
	}
	row, began := Row{Name: name}, time.Now()
	for range runs {
		at := time.Now()
		if err := do(); err != nil {
			return err
		}
		row.Waits = append(row.Waits, time.Since(at))
	}
	slices.Sort(row.Waits)
	row.PerSecond = float64(runs) / time.Since(began).Seconds()
	b.tell(row)
	return nil
}

// ServeNothing is the roofline's server. It prints an address on loopback, at which it echoes UDP and gives HTTP a fixed answer.
func ServeNothing(ctx context.Context, out io.Writer) error {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer l.Close()
	port, err := datagram.Listen(l.Addr().String())
	if err != nil {
		return err
	}
	answer := []byte(`{"status":"not_popular"}`)
	go http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(answer) }))
	fmt.Fprintln(out, l.Addr())
	return port.Serve(ctx, func(datagram.Later) datagram.Handler {
		return func(reply, question []byte, _ netip.Addr, _ time.Time) []byte { return append(reply, question...) }
	})
}
