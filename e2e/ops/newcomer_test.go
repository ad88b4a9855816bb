//go:build mail

package ops

import (
	"regexp"
	"strings"
	"testing"
)

// checkNewcomer gives the README's commands as they are written, in a folder that has the package in dist/.
func checkNewcomer(t *testing.T, dist string) {
	commands := regexp.MustCompile(`(?m)^    sudo apt install .*\n(    .*\n)+`).FindString(read(t, "../../README.md"))
	if count := strings.Count(commands, "\n"); count == 0 || count > 5 {
		t.Fatalf("the README takes %d commands:\n%s", count, commands)
	}
	const afterwards = `
		until grep -s -A 9 '^X-Tallyfold: spam' /var/mail/root; do sleep 0.1; [ $SECONDS -lt 100 ]; done
		sudo tallyfold setup --alone
		tallyfold why /usr/share/doc/tallyfold/contrib/sample/phish.eml && exit 1
		sudo adduser nobody tallyfold; sleep 2
		tallyfold allow spoofable-sender helpdesk@sample.invalid
		tallyfold send /usr/share/doc/tallyfold/contrib/sample/phish.eml && exit 1
		sudo tallyfold connect rspamd --rspamd 127.0.0.1:1 && exit 1
		test ! -e /etc/rspamd/local.d/tallyfold.lua
		sudo SLOW_START=16 tallyfold connect rspamd
		sudo tallyfold doctor
		kill $(cat /run/tallyfold-milter.pid); timeout 30 tail --pid $(cat /run/tallyfold-milter.pid) -s 0.1 -f /dev/null
		sudo tallyfold doctor && exit 1
		sudo tallyfold connect postfix --undo
		sudo tallyfold doctor && exit 1
		sudo tallyfold connect rspamd --undo
		sudo postfix check
		sudo mkdir /var/lib/tallyfold/authority
		sudo dpkg --purge tallyfold`
	script := strings.Replace(commands, "./dist", dist, 1) + strings.ReplaceAll(afterwards, "\t", "")
	output := run(t, "", "unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "testdata/newcomer.sh", t.TempDir(), script)
	for _, want := range []string{
		`Postfix reaches the milter`, `Score: +4, as spam`, `X-Tallyfold: spam; score=4; evidence=local`, `Rspamd has scored a test message`,
		`ok +postfix`, `ok +rspamd`, `FAIL +postfix .*passes unchecked`, `FAIL +rspamd .*does not use the milter`,
		`the user nobody may not`, `keeps none of mail that is allowed`, `Keeping /var/lib/tallyfold/node,`, `Keeping /var/lib/tallyfold/authority,`, `Keeping /var/lib/tallyfold-milter,`,
	} {
		if !regexp.MustCompile(want).MatchString(output) {
			t.Errorf("want %q", want)
		}
	}
	t.Log(output)
}
