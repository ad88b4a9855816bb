// This trial compares the shelves with Pebble. See ../../shelves.md.
//
//	trial shelves|pebble fill DIR REPORTS    adds so many kept reports over 4,000 epochs, and ends without closing
//	trial shelves|pebble open DIR 0          opens that, and looks up 100,000 items
//	trial shelves|pebble peer DIR SECONDS    is one loaded peer among 1,000; run many at once
package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// cacheMiB gives Pebble about the memory that the shelves' index takes for 10 million reports. It is used only as it is needed.
const cacheMiB = 128

var random = rand.NewChaCha8([32]byte{})

// report is mostly of an item that no other has. A tenth are copies of a few, some far commoner than others.
func report(kept bool) shelf.Entry {
	r := rand.New(random)
	n := r.Uint64()
	if r.IntN(10) == 0 {
		n = uint64(1 / (1e-5 + r.Float64()*r.Float64()) * 100)
	}
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], n)
	fingerprint, proof := make([]byte, 32), make([]byte, evidence.Bytes)
	rand.NewChaCha8(seed).Read(fingerprint)
	random.Read(proof[1:])
	return shelf.Entry{Report: evidence.Report{Item: must(evidence.NewItem(evidence.Claim, fingerprint)), Holder: roster.ID(r.IntN(1000)), Evidence: proof}, Kept: kept}
}

func main() {
	began := time.Now()
	k, n := map[string]func(string) keeper{"shelves": openShelves, "pebble": openPebble}[os.Args[1]](os.Args[3]), must(strconv.Atoi(os.Args[4]))
	switch os.Args[2] {
	case "fill":
		for i := range n {
			if k.add(uint64(i*4000/n), report(true)); i%20000 == 0 {
				k.sync()
			}
		}
		k.sync()
	case "open":
		opened, found := time.Now(), 0
		for range 100000 {
			found += min(1, k.count(report(true).Item))
		}
		fmt.Printf("open_s %.2f found %d lookup_us %.1f ", opened.Sub(began).Seconds(), found, time.Since(opened).Seconds()*10)
	case "peer":
		runPeer(k, n)
	}
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	threads := regexp.MustCompile(`Threads:\s+(\d+)`).FindSubmatch(must(os.ReadFile("/proc/self/status")))[1]
	fmt.Printf("cpu_s %.3f peak_MiB %d written_MB %.1f threads %s\n", float64(usage.Utime.Nano()+usage.Stime.Nano())/1e9, usage.Maxrss>>10, float64(usage.Oublock)*512/1e6, threads)
}

// runPeer adds 590 entries a second, half of them kept, and syncs five times a second.
func runPeer(k keeper, seconds int) {
	time.Sleep(rand.N(time.Second))
	var syncs []time.Duration
	ticks := time.Tick(200 * time.Millisecond)
	for tick := range 5 * seconds {
		for i := range 118 {
			k.add(uint64(tick/50), report(i%2 == 0))
		}
		began := time.Now()
		k.sync()
		syncs = append(syncs, time.Since(began))
		<-ticks
	}
	slices.Sort(syncs)
	fmt.Printf("sync_p50_ms %.2f sync_p99_ms %.2f ", syncs[len(syncs)/2].Seconds()*1e3, syncs[len(syncs)*99/100].Seconds()*1e3)
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
