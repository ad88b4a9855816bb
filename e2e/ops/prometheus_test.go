//go:build mail

package ops

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestAlertsFireOnlyForASickNode(t *testing.T) {
	t.Parallel()
	run(t, "", "promtool", "check", "config", contrib+"prometheus/prometheus.yml")
	run(t, "", "promtool", "test", "rules", "testdata/alerts_test.yml", "testdata/mail_and_authority_test.yml")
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
	s, cards := site{t, t.TempDir(), "127.252.251.1"}, "source/card.json"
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
	config := strings.NewReplacer("127.0.0.1", s.host, "15s", "1s").Replace(read(t, contrib+"prometheus/prometheus.yml"))
	must(t, os.WriteFile(s.dir+"/prometheus.yml", []byte(config), 0o644))
	must(t, os.WriteFile(s.dir+"/alerts.yml", regexp.MustCompile(` +for: .*\n`).ReplaceAll([]byte(alerts), nil), 0o644))
	s.start("prometheus --config.file prometheus.yml --storage.tsdb.path tsdb --web.listen-address HOST:9090")
	s.await("=> 3 ", "promtool query instant http://HOST:9090 sum(up)")
	s.awaitAlerts()

	s.await(".", "tallyfold authority vote --dir a1 quorum 4")
	s.await(".", "tallyfold authority vote --dir a2 quorum 4")
	t.Log(s.await(`(?s).*"set quorum 4" +2 of 3 needed +no .*`, "tallyfold authority status --dir a0"))

	answer, err := http.Post("http://"+s.host+":7403/scan", "message/rfc822",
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
