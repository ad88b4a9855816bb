// Linkbench measures what links cost, on real processes that do nothing else.
// It starts copies of itself on loopback addresses, links each to its nearest
// in a ring, and prints the CPU that they use, and how soon they recover from a cut.
// journal/transport.md and journal/silent-links.md have results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"

	"tallyfold.org/tallyfold/internal/lab/cut"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/link"
)

var (
	nodes   = flag.Int("nodes", 200, "processes")
	links   = flag.Int("links", 66, "links of each, an even number below -nodes")
	period  = flag.Duration("tick", 100*time.Millisecond, "time between polls")
	rate    = flag.Float64("rate", 132, "frames that each sends a second")
	size    = flag.Int("size", 500, "bytes in a frame")
	warmup  = flag.Duration("warmup", 4*time.Second, "time for the links to come up")
	measure = flag.Duration("measure", 6*time.Second, "time measured")
	cutFor  = flag.Duration("cut", 0, "split the network for so long at the start of -measure, and time the recovery; it takes root")
	port    = flag.Int("port", 7411, "port to listen on; runs side by side need one each")
	index   = flag.Int("index", -1, "set in the copies: which this is")
	begin   = flag.Int64("begin", 0, "set in the copies: when to start measuring, in Unix nanoseconds")
)

// A sample is what one process did while it was measured.
type sample struct {
	cpu, setupCPU                     time.Duration
	ticks, frames, handshakes, rssKiB int64
	links                             int
	comeback                          time.Duration // from the heal until its last link carried a frame
}

func (s *sample) fields() []any {
	return []any{&s.cpu, &s.setupCPU, &s.ticks, &s.frames, &s.handshakes, &s.rssKiB, &s.links, &s.comeback}
}

func main() {
	flag.Parse()
	run := runAll
	if *index >= 0 {
		run = runOne
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func runAll() error {
	results, w, err := os.Pipe()
	if err != nil {
		return err
	}
	begin := time.Now().Add(*warmup)
	start := strconv.FormatInt(begin.UnixNano(), 10)
	for i := range *nodes {
		cmd := exec.Command(os.Args[0], append([]string{"-index", strconv.Itoa(i), "-begin", start}, os.Args[1:]...)...)
		cmd.Stdout, cmd.Stderr = w, os.Stderr
		if err := cmd.Start(); err != nil {
			return err
		}
		defer cmd.Wait()
	}
	w.Close()
	if *cutFor > 0 {
		if err := split(begin); err != nil {
			return err
		}
	}
	var sum sample
	var comebacks []time.Duration
	for range *nodes {
		var s sample
		if _, err := fmt.Fscanln(results, s.fields()...); err != nil {
			return errors.Join(errors.New("a copy gave no result"), err)
		}
		comebacks = append(comebacks, s.comeback)
		sum = sample{sum.cpu + s.cpu, sum.setupCPU + s.setupCPU, sum.ticks + s.ticks, sum.frames + s.frames,
			sum.handshakes + s.handshakes, sum.rssKiB + s.rssKiB, sum.links + s.links, 0}
	}
	n := float64(*nodes)
	nodeSeconds := n * measure.Seconds()
	fmt.Printf("a node: %.2f ms/s CPU, %.1f ticks/s, %.0f frames/s in, %.1f links, %.1f MiB; start: %.0f ms CPU, %.1f handshakes\n",
		sum.cpu.Seconds()*1e3/nodeSeconds, float64(sum.ticks)/nodeSeconds, float64(sum.frames)/nodeSeconds,
		float64(sum.links)/n, float64(sum.rssKiB)/1024/n, sum.setupCPU.Seconds()*1e3/n, float64(sum.handshakes)/n)
	if slices.Sort(comebacks); *cutFor > 0 {
		fmt.Printf("from the heal until a node has had a frame on every link: median %.2f s, longest %.2f s\n",
			comebacks[*nodes/2].Seconds(), comebacks[*nodes-1].Seconds())
	}
	return nil
}

// split parts the even nodes from the odd ones, from begin. It takes root.
func split(begin time.Time) error {
	filter, err := cut.NewFilter()
	if err != nil {
		return err
	}
	sides := make([][]cut.Source, 2)
	for i := range *nodes {
		sides[i%2] = append(sides[i%2], cut.Source{Address: netip.MustParseAddrPort(address(i)).Addr()})
	}
	time.Sleep(time.Until(begin))
	err = filter.Cut(sides)
	time.Sleep(time.Until(begin.Add(*cutFor)))
	return errors.Join(err, filter.Close())
}

func address(i int) string { return fmt.Sprintf("127.201.%d.%d:%d", i/250, 1+i%250, *port) }

func key(i int) *sig.PrivateKey {
	k, _ := sig.Generate(rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)})) // This reader never fails.
	return k
}

func runOne() error {
	mesh, err := link.Listen(link.Config{Address: address(*index)})
	if err != nil {
		return err
	}
	defer mesh.Close()
	var neighbours []link.Neighbour
	for step := 1; step <= *links/2; step++ {
		for _, i := range []int{(*index + step) % *nodes, (*index - step + *nodes) % *nodes} {
			neighbours = append(neighbours, link.Neighbour{ID: roster.ID(i), Keys: []sig.PublicKey{key(i).Public()}, Addresses: []string{address(i)}})
		}
	}
	rand.Shuffle(len(neighbours), func(i, j int) { neighbours[i], neighbours[j] = neighbours[j], neighbours[i] })
	mesh.SetIdentity(roster.ID(*index), key(*index))
	mesh.SetNeighbours(neighbours)

	start := time.Unix(0, *begin)
	heal, heard, comeback := start.Add(*cutFor), map[roster.ID]bool{}, time.Duration(0)
	frame, sent, owed := make([]byte, *size), 0, 0.0
	runUntil := func(end time.Time) (ticks, frames int64) {
		ctx, cancel := context.WithDeadline(context.Background(), end)
		defer cancel()
		ticker := time.NewTicker(*period)
		defer ticker.Stop()
		for ; ctx.Err() == nil; <-ticker.C {
			ticks++
			mesh.Poll(func(e link.Event) {
				if e.Kind == link.Frame {
					frames++
					if since := time.Since(heal); since > 0 && !heard[e.Peer] {
						heard[e.Peer], comeback = true, since
					}
				}
			})
			for owed += *rate * period.Seconds(); owed >= 1; owed-- {
				mesh.Send(neighbours[sent%len(neighbours)].ID, frame)
				sent++
			}
		}
		return ticks, frames
	}
	runUntil(start)
	setup, _ := usage()
	ticks, frames := runUntil(start.Add(*measure))
	total, rss := usage()
	stats := mesh.Stats()
	if len(heard) < len(neighbours) {
		comeback = time.Since(heal)
	}
	fmt.Println(int64(total-setup), int64(setup), ticks, frames, stats.Handshakes, rss, stats.Links, int64(comeback))
	runUntil(time.Now().Add(5 * *period)) // Let the others finish before their links go.
	return nil
}

func usage() (cpu time.Duration, rssKiB int64) {
	var r syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &r); err != nil {
		log.Fatal(err)
	}
	return time.Duration(r.Utime.Nano() + r.Stime.Nano()), r.Maxrss
}
