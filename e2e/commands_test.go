package e2e

import (
	"encoding/base64"
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"tallyfold.org/tallyfold/client"
)

func TestClientCommands(t *testing.T) {
	t.Parallel()
	n := start(t, usualEpoch)
	spam, letter := newMessage("spam"), newMessage("letter")
	n.deliver(spam, client.WaitDisk, 1, 2, 3, 4)
	n.awaitListed(0, spam, threshold)
	stamped := n.stamped(0, letter)
	body, err := json.Marshal(client.Observations{Observations: stamped})
	n.must(err)
	expand := strings.NewReplacer(
		"SPAM", spam.fingerprint, "LETTER", letter.fingerprint, "DIR", n.node(0).Dir, "API", n.API(0),
		"STAMP", base64.StdEncoding.EncodeToString(stamped[0].Evidence),
	)
	for _, tc := range []struct {
		command, stdin, want string
		fails                bool
	}{
		{command: "observe --dir DIR --evidence STAMP LETTER", want: `^LETTER +accepted for epoch \d+; not popular by stamp\nEpoch \d+`},
		{command: "observe --dir DIR --wait saved", stdin: string(body), want: `^LETTER +saved for epoch`},
		{command: "observe --dir DIR --scheme claim --json LETTER", want: `"scheme":"claim","status":"not_popular"`},
		{command: "observe --dir DIR SPAM", want: `refused: .*evidence(?s:.*)refused 1 of 1`, fails: true},
		{command: "observe --dir DIR", stdin: "SPAM", want: `give fingerprints as arguments`, fails: true},
		{command: "check --api API SPAM LETTER", want: `^SPAM +popular: 4 holders by stamp, counted in epoch \d+\nLETTER +not popular by stamp\n`},
		{command: "check --api API abcd", want: `16 to 64 bytes`, fails: true},
		{command: "popular --dir DIR", want: `HOLDERS +COUNTED IN +STATUS\nSPAM +stamp +4 +\d+ +popular`},
		{command: "popular --dir DIR --json --top 1", want: `"items":\[{"fingerprint":"SPAM","scheme":"stamp","count":4,`},
		{command: "status --dir DIR", want: `State: +current in epoch(?s:.*)6, with 6 linked`},
		{command: "status --dir DIR --json", want: `"threshold":4`},
		{command: "status --api 127.0.0.1:1", want: "no node answers.*`tallyfold run`", fails: true},
	} {
		args := strings.Fields(tc.command)
		for i := range args {
			args[i] = expand.Replace(args[i])
		}
		output, err := n.tallyfold(tc.stdin, args...)
		if (err != nil) != tc.fails || !regexp.MustCompile(expand.Replace(tc.want)).MatchString(output) {
			t.Errorf("tallyfold %s: %v\n%swant %s", tc.command, err, output, tc.want)
		}
	}
}

func TestALoneNodeHasNoEpochAndStopsCleanly(t *testing.T) {
	t.Parallel()
	n := start(t, usualEpoch)
	n.each(n.Kill, 0, 1, 2, 3, 4, 5, 6)
	command := n.node(0).Command
	var log strings.Builder
	lone := exec.CommandContext(t.Context(), command[0], command[1:]...)
	lone.Stderr = &log
	n.must(lone.Start())

	n.eventually(func() error {
		_, err := n.client(0).Popular(t.Context(), "")
		if codeOf(err) == 503 {
			return nil
		}
		if err == nil {
			t.Fatal("it gave an epoch from its disk alone")
		}
		return err
	})
	if output, err := n.tallyfold("", "status", "--api", n.API(0)); err != nil || !strings.Contains(output, "no epoch yet") {
		t.Errorf("tallyfold status: %v\n%s", err, output)
	}
	n.must(lone.Process.Signal(syscall.SIGHUP))
	n.must(lone.Process.Signal(os.Interrupt))
	if err := lone.Wait(); err != nil || !strings.Contains(log.String(), "stopped") {
		t.Errorf("it ended with %v:\n%s", err, &log)
	}
}
