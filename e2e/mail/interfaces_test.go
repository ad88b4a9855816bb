//go:build mail

package mail

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/node/home"
)

// timeEach reports the median time of the calls that prepare returns, one after another.
func timeEach(b *testing.B, name string, calls int, prepare func() (call func())) {
	b.Run(name, func(b *testing.B) {
		var times []time.Duration
		for range calls {
			call := prepare()
			began := time.Now()
			call()
			times = append(times, time.Since(began))
		}
		slices.Sort(times)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(1000*times[calls/2].Seconds(), "ms")
	})
}

func fetch(b *testing.B, method, url string, body []byte) []byte {
	request, err := http.NewRequest(method, url, bytes.NewReader(body))
	must(b, err)
	answer, err := http.DefaultClient.Do(request)
	must(b, err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if err != nil || answer.StatusCode != http.StatusOK || bytes.Contains(text, []byte(`"error"`)) {
		b.Fatalf("%s: %.300s (%v)", url, text, err)
	}
	return text
}

func randomKeys(count int) (keys []string) {
	for range count {
		keys = append(keys, hex.EncodeToString([]byte(rand.Text()[:20])))
	}
	return keys
}

// BenchmarkInterfaces times one client of one node, which lists 20,000 items. Give it -benchtime 1x.
func BenchmarkInterfaces(b *testing.B) {
	n := startWith(b, cluster.Options{Header: header("claim", "stamp"), Configure: func(c *home.Config) {
		c.Pyzor.Listen, c.DNS.Listen = freeAddress(b), freeAddress(b)
	}})
	listed := randomKeys(20_000)
	for keys := range slices.Chunk(listed, 1000) {
		n.list(keys...)
	}
	n.timeReads(b, listed)
	n.timePorts(b)
	for i := 1; i < peers; i++ { // Their work on these sightings would take the same cores.
		must(b, n.Kill(i))
	}
	n.timeSightings(b)
}

func (n network) timeReads(b *testing.B, listed []string) {
	ask := func(name string, calls int, method, path string, body []byte) {
		timeEach(b, name, calls, func() func() { return func() { fetch(b, method, n.API(0)+path, body) } })
	}
	for i, keys := range [][]string{listed, randomKeys(client.MaxBatch)} {
		name := []string{"listed", "unlisted"}[i]
		body, _ := json.Marshal(client.Lookups{Fingerprints: keys[:client.MaxBatch]})
		ask("lookup/1/"+name, 1001, "GET", "/v1/items/"+keys[0], nil)
		ask("lookup/10000/"+name, 11, "POST", "/v1/lookups", body)
	}
	for _, path := range []string{"v1/search", "v1/status", "metrics"} {
		ask(path, 101, "GET", "/"+path, nil)
	}
	ask("certificate", 101, "GET", "/v1/items/"+listed[0]+"/certificate", nil)
	ask("tally", 11, "GET", "/v1/items/"+listed[0]+"/tally", nil)
	for _, limit := range []int{100, 5000} {
		timeEach(b, fmt.Sprint("list/pages-of-", limit), 11, func() func() {
			return func() {
				for after, more := []byte{}, true; more; after, _, _ = bytes.Cut(after, []byte(`"`)) {
					_, after, more = bytes.Cut(fetch(b, "GET", fmt.Sprintf("%s/v1/popular?limit=%d&after=%s", n.API(0), limit, after), nil), []byte(`"next":"`))
				}
			}
		})
	}
	for _, command := range [][]string{{"popular"}, {"export", "--format", "rbldnsd"}, {"check", listed[0]}} {
		timeEach(b, "command/"+command[0], 5, func() func() {
			return func() { awaitOutput(b, listed[0], "", "tallyfold", append(command, "--dir", n.nodeDir(0))...) }
		})
	}
}

func (n network) timePorts(b *testing.B) {
	exchange := func(name, address string, request []byte) {
		port, err := net.Dial("udp", address)
		must(b, err)
		defer port.Close()
		port.SetDeadline(time.Now().Add(patience))
		timeEach(b, name, 1001, func() func() {
			return func() {
				port.Write(request)
				_, err := port.Read(make([]byte, 512))
				must(b, err)
			}
		})
	}
	key := randomKeys(1)[0]
	question := dnsmessage.Question{Name: dnsmessage.MustNewName(key + "." + home.DefaultZone + "."), Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}
	query, err := (&dnsmessage.Message{Questions: []dnsmessage.Question{question}}).Pack()
	must(b, err)
	exchange("dns", n.settings(0).DNS.Listen, query)
	exchange("pyzor", n.settings(0).Pyzor.Listen, []byte("Op: check\nOp-Digest: "+key+"\nThread: 1024\nPV: 2.1\n\n"))

	scanPort := freeAddress(b)
	startDaemon(b, "tallyfold", "milter", "--dir", n.nodeDir(0), "--listen", freeAddress(b), "--scan", scanPort)
	awaitListening(b, scanPort)
	for _, size := range []int{2 << 10, 8 << 20} {
		message := []byte("Message-ID: <1@sender.example>\n" + letter("watches.example", 0, strings.Repeat(pitch, size/len(pitch))))
		timeEach(b, fmt.Sprint("scan/", size), 21, func() func() { return func() { fetch(b, "POST", "http://"+scanPort+"/scan", message) } })
	}
}

func (n network) timeSightings(b *testing.B) {
	stamper, _, err := cluster.OpenStamper(n.Dir())
	must(b, err)
	for _, scheme := range []string{"claim", "stamp"} {
		for _, size := range []struct{ batch, calls int }{{1, 201}, {1000, 7}} {
			timeEach(b, fmt.Sprint("observe/", size.batch, "/", scheme), size.calls, func() func() {
				time.Sleep(time.Duration(size.batch) * time.Second / params.MailPerSecond)
				var batch client.Observations
				for _, key := range randomKeys(size.batch) {
					o := client.Observation{Fingerprint: key, Scheme: scheme}
					if raw, _ := hex.DecodeString(key); scheme == "stamp" {
						o.Evidence = stamper.Stamp(0, raw, time.Now())
					}
					batch.Observations = append(batch.Observations, o)
				}
				body, _ := json.Marshal(batch)
				return func() { fetch(b, "POST", n.API(0)+"/v1/observations?wait=none", body) }
			})
		}
	}
}
