//go:build mail

package ops

import (
	"io"
	"net/http"
	"regexp"
	"testing"
)

func TestAlertsFireOnlyForASickNode(t *testing.T) {
	t.Parallel()
	run(t, "", "promtool", "check", "config", contrib+"prometheus/prometheus.yml")
	run(t, "", "promtool", "test", "rules", "testdata/alerts_test.yml")
}

func TestARealNodeHasTheMetricsThatAlertsUse(t *testing.T) {
	t.Parallel()
	c := start(t)
	scrape := func() string {
		answer, err := http.Get(c.API(0) + "/metrics")
		must(t, err)
		defer answer.Body.Close()
		text, err := io.ReadAll(answer.Body)
		must(t, err)
		return string(text)
	}
	// Before any mail, since Prometheus misses the first rise of a series that comes late.
	idle := scrape()
	for _, name := range regexp.MustCompile(`(tallyfold|process)_\w+`).FindAllString(read(t, contrib+"prometheus/alerts.yml"), -1) {
		if !regexp.MustCompile(`\n` + name + `[ {]`).MatchString(idle) {
			t.Errorf("an alert uses %s, which the node lacks", name)
		}
	}
	listSomething(t, c)
	run(t, scrape(), "promtool", "check", "metrics")
}
