//go:build mail

package mail

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// Postfix completes and requotes the addresses of mail that it takes for local.
func sendOddReplyAddresses(t *testing.T, o relayOptions, filter func(*relay)) {
	r := start(t, "claim").relay(0, o)
	for _, address := range []string{`"peter"@shop.example`, `"woie"q6443@shop.example`} {
		var saved string
		eventually(t, func() error {
			r.send("reader", "Reply-To: "+address+"\n"+letter("watches.example", 0, pitch))
			filter(r)
			if saved = r.collect(1)[0]; !strings.Contains(ourHeader.FindString(saved), "whole=") {
				return fmt.Errorf("it has %q", ourHeader.FindString(saved))
			}
			return nil
		})
		if err := hasItsKeys([]byte(saved)); err != nil || !strings.Contains(saved, address) {
			t.Fatalf("%s was rewritten: %v", address, err)
		}
	}
}

func TestTheGuidesSettingsLeaveAReplyAddressAsItWas(t *testing.T) {
	t.Parallel()
	sendOddReplyAddresses(t, behindALocalProxy(t), func(*relay) {})
}

func TestMailThatComesBackBySendmailKeepsItsKeys(t *testing.T) {
	t.Parallel()
	o := behindALocalProxy(t)
	o.services = append(o.services, []string{"-P", "smtp/inet/content_filter=onward:"},
		[]string{"-M", "onward/unix=onward unix - n n - - pipe user=nobody argv=/usr/bin/tee $DIR/data/inbox/piped"})
	sendOddReplyAddresses(t, o, func(r *relay) {
		r.resubmit(r.dir + "/data/inbox/piped")
		must(t, os.Remove(r.dir+"/data/inbox/piped"))
	})
}

func TestAnAllowedMessageIsNotReportedOnceItIsFolded(t *testing.T) {
	t.Parallel()
	n := start(t, "claim")
	line := fmt.Sprintf("Subject: News\n\n%-995stel", strings.Repeat("the choir sings again in the old church beside the river tomorrow evening ", 12))
	n.allow(0, "fingerprint "+keysOf(t, line+"ephone today\n", "")[0]+"\n")
	for _, rest := range []string{"ephone today\n", "\n ephone today\n"} {
		awaitOutput(t, ": allowed", line+rest, "tallyfold", "report", "--spam", "--dir", n.nodeDir(0))
	}
}
