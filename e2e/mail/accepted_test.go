//go:build mail

package mail

// This file tests what the relay's other filters do to counting and learning.

import (
	"fmt"
	"strings"
	"testing"
)

// strictRules stand for a site's own: they refuse by score, refuse outright, and call a message spam.
const strictRules = `
local function has(name) return function(task) return task:has_header(name) end end
rspamd_config:register_symbol({ name = "REFUSE", score = 200, priority = 10, callback = has("X-Refuse") })
rspamd_config:register_symbol({ name = "DOUBT", score = 8, callback = has("X-Doubt") })
rspamd_config:register_symbol({ name = "BLOCK", type = "prefilter", callback = function(task)
  if task:has_header("X-Block") then task:set_pre_result("reject", "blocked") end
end })
`

// testLearning has a signed message sent under each of the fields that make it unwanted, and then under none.
// All must be scanned, and only the last learnt from. The relay's milter is started with the flags.
func testLearning(t *testing.T, unwanted []string, relay func(n network, scanPort string, flags []string) (send func(string))) {
	t.Parallel()
	n, spammer, choir, port := start(t, "claim"), newOpendkim(t, "spam.example"), newOpendkim(t, "choir.example"), freeAddress(t)
	n.awaitStatus(0, "claim", strings.Repeat("ab", 20), "not_popular")
	send := relay(n, port, []string{"--resolver", serveKeys(t, spammer, choir), "--scan", port})
	learnt := func() string {
		answer, err := n.client(0).Senders(t.Context())
		must(t, err)
		return fmt.Sprint(answer.Senders)
	}
	teach := func() {
		n.senders(0, "forget", choir.domain)
		eventually(t, func() error {
			if send(choir.signSimply(letter(choir.domain, 0, news))); !strings.Contains(learnt(), choir.domain) {
				return fmt.Errorf("the node has learnt only %s", learnt())
			}
			return nil
		})
	}
	teach() // From now on the node has no other reason not to learn.
	for _, field := range unwanted {
		before := n.checked(0)
		if send(spammer.sign(field + ": yes\n" + letter(spammer.domain, 0, pitch))); n.checked(0) != before+1 {
			t.Errorf("with %s it was scanned %d times", field, n.checked(0)-before)
		}
	}
	if teach(); strings.Contains(learnt(), spammer.domain) {
		t.Errorf("the node has learnt %s", learnt())
	}
}

// checked returns how many messages node i has judged.
func (n network) checked(i int) uint64 {
	status, err := n.client(i).Status(n.t.Context())
	must(n.t, err)
	return status.Counters["mail_checked"]
}

func (n network) startScanPort(port string, flags []string) {
	startDaemon(n.t, "tallyfold", append([]string{"milter", "--dir", n.nodeDir(0), "--listen", freeAddress(n.t)}, flags...)...)
	awaitListening(n.t, port)
}

func TestBehindPostfixOnlyMailThatEveryMilterAcceptsTeaches(t *testing.T) {
	testLearning(t, []string{"X-Refuse", "X-Block", "X-Doubt"}, behindPostfixAndRspamd(t, "add_header"))
}

// behindPostfixAndRspamd takes Rspamd's action on spam that it does not refuse.
func behindPostfixAndRspamd(t *testing.T, action string) func(network, string, []string) func(string) {
	return func(n network, port string, flags []string) func(string) {
		site := strings.NewReplacer(`worker "normal" {`, rspamdAsMilter, "add_header", action).Replace(rspamdKeysSite)
		rspamd := rspamdBefore(t, port, site, "local RULES =", strictRules+"local RULES =", "local MILTER_AHEAD = false", "local MILTER_AHEAD = true")
		o := byTheGuide(t, flags...)
		o.settings = strings.Replace(o.settings, "$tallyfold,", "$tallyfold, inet:"+rspamd+",", 1)
		r := n.relay(0, o)
		return func(message string) { r.send("reader", message) }
	}
}

func TestRspamdCountsTheSpamThatItRefusesAndTeachesOnlyByTheRest(t *testing.T) {
	testLearning(t, []string{"X-Refuse", "X-Block", "X-Doubt"}, func(n network, port string, flags []string) func(string) {
		n.startScanPort(port, flags)
		rspamd := rspamdBefore(t, port, rspamdKeysSite, "local RULES =", strictRules+"local RULES =")
		return func(message string) {
			awaitOutput(t, "Action: ", message, "rspamc", "--connect", rspamd, "--timeout", "60")
		}
	})
}

func TestSpamAssassinTeachesOnlyByMailThatIsNotSpam(t *testing.T) {
	testLearning(t, []string{"X-Doubt"}, func(n network, port string, flags []string) func(string) {
		n.startScanPort(port, flags)
		scan := spamAssassinBefore(t, port, "header DOUBT exists:X-Doubt\nscore DOUBT 8\n")
		return func(message string) { scan(message) }
	})
}

func TestEximTeachesOnlyByMailThatItAccepts(t *testing.T) {
	testLearning(t, []string{"X-Refuse"}, func(n network, port string, flags []string) func(string) {
		n.startScanPort(port, flags)
		r := eximBefore(t, port)
		return func(message string) { r.send("reader", message) }
	})
}

func TestSpamAssassinIgnoresAnyProxyInItsEnvironment(t *testing.T) {
	n, port := start(t, "claim"), freeAddress(t)
	n.startScanPort(port, []string{"--scan", port})
	for _, name := range []string{"http_proxy", "https_proxy", "all_proxy", "HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY"} {
		t.Setenv(name, freeAddress(t))
	}
	scan := spamAssassinBefore(t, port, "")
	eventually(t, func() error {
		if got, _ := scan(letter("watches.example", 0, pitch)); !strings.HasPrefix(got, "not_popular;") {
			return fmt.Errorf("the header is %q", got)
		}
		return nil
	})
}

func TestMailWhoseSubjectRspamdTagsTeachesNothing(t *testing.T) {
	testLearning(t, []string{"X-Doubt"}, behindPostfixAndRspamd(t, "rewrite_subject"))
}
