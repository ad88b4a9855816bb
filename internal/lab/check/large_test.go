package check

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

var (
	largeNodes    = flag.Int("nodes", 1000, "the size of BenchmarkLarge's network")
	largeWorkload = flag.String("workload", "hostile", "its workload")
	largeScheme   = flag.String("scheme", "stamp", "its evidence")
	largeDir      = flag.String("dir", "", "a folder in which to leave its histories")
)

// BenchmarkLarge reads and checks made-up histories of two epochs of a workload, with 40 peers to a machine.
// They have the bulk of real ones. What their peers say is only roughly right, so there are violations.
func BenchmarkLarge(b *testing.B) {
	dir := *largeDir
	if dir == "" {
		dir = b.TempDir()
	}
	updates := listEverything(b)
	paths := each(*largeNodes/40, func(machine int) string {
		path := filepath.Join(dir, fmt.Sprint("history-", machine))
		file, err := os.Create(path)
		if err == nil {
			defer file.Close()
			err = makeUp(b, trace.Share{Machine: machine, Of: *largeNodes / 40}, updates).Flush(file)
		}
		if err != nil {
			b.Error(err)
		}
		return path
	})
	for b.Loop() {
		h, err := history.ReadRun(paths...)
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(Run(h).Summary.Checked.Listed), "items")
	}
}

const (
	largeWatch = 4 * workload.DefaultEpoch
	largeStep  = 200 * time.Millisecond // between posts, and between updates
)

func large(b *testing.B, share trace.Share) *workload.Workload {
	w, err := workload.New(*largeWorkload, workload.Options{Nodes: *largeNodes, Epochs: 2, Seed: 1, Scheme: *largeScheme, Share: share})
	if err != nil {
		b.Fatal(err)
	}
	return w
}

// listEverything returns each step's changes: an item is listed at the threshold, and recounted when it has grown by a fifth.
func listEverything(b *testing.B) [][]history.Listed {
	w, updates := large(b, trace.Share{}), make([][]history.Listed, largeWatch/largeStep)
	threshold, holders, listed := w.Header.Sizes().Threshold(), map[string]int{}, map[string]int{}
	_ = w.Generate(func(line trace.Line) error { // Its only errors are ours.
		holders[line.Deliver] += len(line.To)
		if count := holders[line.Deliver]; count >= threshold && 5*count >= 6*listed[line.Deliver] {
			step, epoch := line.At()/largeStep+5, uint64(line.At()/workload.DefaultEpoch)+1
			updates[step] = append(updates[step], history.Listed{Fingerprint: line.Deliver, Scheme: *largeScheme, Count: count, CountedIn: epoch})
			listed[line.Deliver] = count
		}
		return nil
	})
	return updates
}

func makeUp(b *testing.B, share trace.Share, updates [][]history.Listed) *history.Recorder {
	w, rng := large(b, share), rand.New(rand.NewPCG(1, uint64(share.Machine)))
	t := w.Header
	r := history.NewRecorder(history.Header{
		Nodes: t.Nodes, Liars: t.Liars, Keys: make([][32]byte, t.Nodes), Epochs: t.Epochs, Popular: t.Popular, Scheme: *largeScheme,
		Epoch: t.EpochLength(), Hold: 2, Retain: 3, Links: 64, PlannedListings: t.Sizes().PlannedListings, Machine: share.Machine, Machines: share.Of,
	})
	jitter := func(at Time) Time { return at + Time(rng.Int64N(int64(largeStep/2))) }
	mail := make([]map[int][]history.ItemID, len(updates))
	for step := range mail {
		mail[step] = map[int][]history.ItemID{}
	}
	_ = w.Generate(func(line trace.Line) error { // Its only errors are ours.
		switch at := line.At(); {
		case line.Deliver != "":
			item := r.Item(*largeScheme, line.Deliver)
			r.Offer(history.Offer{At: at, Item: item, To: line.To})
			for _, p := range line.To {
				mail[at/largeStep+1][p] = append(mail[at/largeStep+1][p], item)
			}
		case line.Attack != "":
			item := history.Item{Scheme: *largeScheme, Fingerprint: line.Item}
			r.Attack(history.Attack{At: at, Kind: line.Attack, Item: item, By: line.By, Victims: line.Victims, Shared: line.Shared})
		default:
			own, _ := share.Part(trace.Line{Deliver: "peers", To: line.Peers})
			if len(own.To) > 0 || line.Peers == nil {
				r.Fault(history.Fault{Began: jitter(at), Done: jitter(at + largeStep), Kind: line.Fault, Peers: own.To, Sides: line.Sides})
			}
		}
		return nil
	})
	lying := map[int]bool{}
	for _, p := range t.Liars {
		lying[p] = true
	}
	for step, update := range updates {
		entries := r.Entries(update)
		for p := share.Machine; p < t.Nodes; p += share.Of {
			sent := jitter(Time(step) * largeStep)
			a := history.Answer{Peer: p, Sent: sent, Received: sent + time.Millisecond, Code: 200, Epoch: uint64(sent/t.EpochLength()) + 1}
			if len(mail[step][p]) > 0 {
				r.Post(history.Post{Answer: a, Accepted: mail[step][p]})
			}
			if !lying[p] {
				r.List(history.List{Answer: a, Entries: entries})
			}
			if !lying[p] && step%25 == 0 {
				r.Status(history.Status{Answer: a, Neighbours: peers(p/100*100, p/100*100+100)})
			}
		}
	}
	r.Watched(largeWatch)
	return r
}
