package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/link"
)

const nextProtocol = link.NewestProtocol + 1

// buildNext builds tallyfold as a release that also speaks the next protocol version, in which nothing else differs.
func buildNext(t *testing.T) string {
	n, dir := network{t: t}, t.TempDir()
	path, err := filepath.Abs("../internal/node/link/protocol.go")
	n.must(err)
	source, err := os.ReadFile(path)
	n.must(err)
	changed := strings.Replace(string(source), fmt.Sprint("NewestProtocol = ", link.NewestProtocol), fmt.Sprint("NewestProtocol = ", nextProtocol), 1)
	n.must(os.WriteFile(filepath.Join(dir, "protocol.go"), []byte(changed), 0o644))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: filepath.Join(dir, "protocol.go")}})
	n.must(err)
	n.must(os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o644))
	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", filepath.Join(dir, "overlay.json"), "-o", dir, "../cmd/tallyfold")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return filepath.Join(dir, "tallyfold")
}

func TestARollingUpgrade(t *testing.T) {
	t.Parallel()
	program := buildNext(t)
	n := start(t, 4*time.Second)
	const laggard = peers - 1
	upgrade := func(i int) {
		dir := n.node(i).Dir
		n.each(n.Kill, i)
		n.spawn(program, "run", "--dir", dir)
		n.await(n.client(i), "the new build", func(s client.Status) bool { return !s.Stale && s.Protocol == nextProtocol })
	}
	listEverywhere := func(text string, nodes int) {
		m := newMessage(text)
		n.deliver(m, client.WaitDisk, 0, 2, 3, nodes-1)
		for i := range nodes {
			n.awaitListed(i, m, threshold)
		}
	}
	for i := range laggard {
		upgrade(i)
		listEverywhere(fmt.Sprint("after upgrade ", i), peers)
	}
	n.await(n.client(0), "one old neighbour", func(s client.Status) bool {
		return len(s.Protocols) == 2 && slices.Equal(s.Protocols[0].Neighbours, []uint32{laggard})
	})

	n.submit(func(d *roster.Draft) { d.ChangePolicy(n.Genesis()).Protocol = nextProtocol })
	for _, i := range []int{0, laggard} {
		n.await(n.client(i), "a warning in time", func(s client.Status) bool {
			return !s.Stale && len(s.Warnings) == 1 && s.Warnings[0].Topic == "protocol"
		})
	}
	n.await(n.client(laggard), "the switch", staleBecause("has switched on protocol"))
	if output, err := n.tallyfold("", "doctor", "--dir", n.node(laggard).Dir); err == nil || !strings.Contains(output, "install a newer tallyfold") {
		t.Errorf("doctor: %v\n%s", err, output)
	}
	listEverywhere("without the laggard", laggard)
	upgrade(laggard)
	listEverywhere("with it again", peers)
}
