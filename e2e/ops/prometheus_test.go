//go:build mail

package ops

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"tallyfold.org/tallyfold/internal/authority/service"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
)

func TestAlertsFireOnlyForASickNode(t *testing.T) {
	t.Parallel()
	run(t, "", "promtool", "check", "config", contrib+"prometheus/prometheus.yml")
	run(t, "", "promtool", "test", "rules", "testdata/alerts_test.yml", "testdata/mail_and_authority_test.yml")
}

// siteHost is a loopback address that the lab's clusters keep away from.
const siteHost = "127.252.251.1"

// site runs commands in a folder. In their lines, HOST is siteHost.
type site struct {
	t   *testing.T
	dir string
}

func (s site) command(line string, args ...any) *exec.Cmd {
	words := strings.Fields(strings.ReplaceAll(fmt.Sprintf(line, args...), "HOST", siteHost))
	if words[0] == "tallyfold" {
		words[0] = filepath.Join(clustertest.Bin(s.t), words[0])
	}
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(), service.MemoDirVariable+"="+s.dir)
	return cmd
}

// await gives a command until it prints what matches a pattern, and returns the match.
func (s site) await(pattern, line string, args ...any) (found string) {
	s.t.Helper()
	eventually(s.t, func() error {
		output, err := s.command(line, args...).CombinedOutput()
		if found = string(regexp.MustCompile(pattern).Find(output)); err != nil || found == "" {
			return fmt.Errorf("%s printed no %q (%v):\n%s", line, pattern, err, output)
		}
		return nil
	})
	return found
}

func (s site) start(line string, args ...any) (kill func()) {
	cmd, log := s.command(line, args...), new(strings.Builder)
	cmd.Stderr = log
	must(s.t, cmd.Start())
	kill = sync.OnceFunc(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	s.t.Cleanup(func() {
		if kill(); s.t.Failed() {
			s.t.Logf("%v printed:\n%.3000s", cmd, log)
		}
	})
	return kill
}

func (s site) get(portAndPath string) (text string) {
	eventually(s.t, func() error {
		answer, err := http.Get("http://" + siteHost + portAndPath)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		body, err := io.ReadAll(answer.Body)
		text = string(body)
		return err
	})
	return text
}

// awaitAlerts waits until just these fire, of those about mail and authorities.
func (s site) awaitAlerts(want ...string) {
	s.t.Helper()
	eventually(s.t, func() error {
		var got []string
		for _, found := range regexp.MustCompile(`"alertname":"Tallyfold(Milter\w+|MailNot\w+|Quorum\w+|AuthorityDown)"`).FindAllStringSubmatch(s.get(":9090/api/v1/alerts"), -1) {
			got = append(got, found[1])
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			return fmt.Errorf("the alerts are %v, want %v", got, want)
		}
		return nil
	})
}

// Four operators found a network that counts only stamps, and one runs a milter with no source. Prometheus has
// the shipped files, but scrapes each second, and does not wait before it fires.
func TestPrometheusNoticesWhatFailsAtASite(t *testing.T) {
	t.Parallel()
	s, cards := site{t, t.TempDir()}, "source/card.json"
	s.await(".", "tallyfold keygen --dir source --role source")
	for i := range 4 {
		s.await(".", "tallyfold keygen --dir n%d --address HOST:741%[1]d --authority-dir a%[1]d --authority HOST:751%[1]d", i)
		cards += fmt.Sprintf(" n%d/founder.json", i)
	}
	link := s.await(`tallyfold:\S+`, "tallyfold init --out network --epoch 4s --schemes stamp --trust one-source %s", cards)
	var killAuthority []func()
	for i := range 4 {
		killAuthority = append(killAuthority, s.start("tallyfold authority run --dir a%d --network network --metrics HOST:%d", i, 7405+i))
	}
	s.await("Roster 1", "tallyfold authority status --dir a0")
	for i := range 4 {
		s.start("tallyfold join --dir n%d --api HOST:%d %s", i, 7401+1000*i, link)
	}
	s.await(".", "tallyfold status --wait 1m --api HOST:7401")
	killMilter := s.start("tallyfold milter --dir n0 --listen HOST:7402 --scan HOST:7403 --metrics HOST:7404")

	alerts := read(t, contrib+"prometheus/alerts.yml")
	var idle string // Before any mail, since Prometheus misses the first rise of a series that comes late.
	for _, port := range []string{":7401", ":7404", ":7405"} {
		text := s.get(port + "/metrics")
		run(t, text, "promtool", "check", "metrics")
		idle += text
	}
	for _, name := range regexp.MustCompile(`(tallyfold|process)_\w+`).FindAllString(alerts, -1) {
		if !regexp.MustCompile(`\n` + name + `[ {]`).MatchString(idle) {
			t.Errorf("an alert uses %s, which no program has", name)
		}
	}
	config := strings.NewReplacer("127.0.0.1", siteHost, "15s", "1s").Replace(read(t, contrib+"prometheus/prometheus.yml"))
	must(t, os.WriteFile(s.dir+"/prometheus.yml", []byte(config), 0o644))
	must(t, os.WriteFile(s.dir+"/alerts.yml", regexp.MustCompile(` +for: .*\n`).ReplaceAll([]byte(alerts), nil), 0o644))
	s.start("prometheus --config.file prometheus.yml --storage.tsdb.path tsdb --web.listen-address HOST:9090")
	s.await("=> 3 ", "promtool query instant http://HOST:9090 sum(up)")
	s.awaitAlerts()

	s.await(".", "tallyfold authority vote --dir a1 quorum 4")
	s.await(".", "tallyfold authority vote --dir a2 quorum 4")
	t.Log(s.await(`(?s).*"set quorum 4" +2 of 3 needed +no .*`, "tallyfold authority status --dir a0"))

	answer, err := http.Post("http://"+siteHost+":7403/scan", "message/rfc822",
		strings.NewReader("Subject: Sale\n\nEvery watch in our warehouse is yours for a tenth of its price, with free delivery until Friday.\n"))
	must(t, err)
	answer.Body.Close()
	s.await("=> 1 ", "promtool query instant http://HOST:9090 sum(tallyfold_milter_messages_total)")
	s.awaitAlerts("MailNotCounted")
	killMilter()
	killAuthority[3]()
	s.await("=> 3 ", "promtool query instant http://HOST:9090 tallyfold_authority_voters")
	s.awaitAlerts("MailNotCounted", "MilterDown")
	killAuthority[2]()
	s.awaitAlerts("MailNotCounted", "MilterDown", "QuorumLost")
	s.await("NO QUORUM", "tallyfold authority status --dir a0")
	killAuthority[0]()
	s.awaitAlerts("AuthorityDown", "MailNotCounted", "MilterDown")
}

func TestABusyNodesMetricsAreWellFormed(t *testing.T) {
	t.Parallel()
	c := start(t)
	listSomething(t, c)
	answer, err := http.Get(c.API(0) + "/metrics")
	must(t, err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	must(t, err)
	run(t, string(text), "promtool", "check", "metrics")
}
