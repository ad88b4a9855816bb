package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

func TestExportedFilesAreVerifiedOffline(t *testing.T) {
	t.Parallel()
	n := start(t, usualEpoch)
	spam, files := newMessage("spam"), t.TempDir()
	epoch := n.deliver(spam, client.WaitSaved, 1, 2, 3, 4)
	n.awaitListed(0, spam, threshold)

	expect := func(want string, fails bool, args ...string) {
		t.Helper()
		output, err := n.tallyfold("", append(args, "--dir", n.node(0).Dir)...)
		if (err != nil) != fails || !regexp.MustCompile(want).MatchString(output) {
			t.Errorf("tallyfold %v: %v\n%swant %s", args, err, output, want)
		}
	}
	path := filepath.Join(files, "certificate.json")
	expect(`Scheme: +stamp(?s:.*)4 holders, counted in epoch(?s:.*)[4-7] of the 7 members drawn to sign in epoch`, false, "explain", spam.fingerprint, "--out", path)
	expect(`not on this node's list`, true, "explain", newMessage("letter").fingerprint)
	certificate, err := os.ReadFile(path)
	n.must(err)
	report := n.download(fmt.Sprintf("%s/v1/reports/%s?epoch=%d", n.API(1), spam.fingerprint, epoch))
	var denial client.Item
	n.must(json.Unmarshal(n.download(n.API(2)+"/v1/items/"+newMessage("letter").fingerprint), &denial))
	head := n.download(fmt.Sprintf("%s/v1/head?digest=%x", n.API(2), denial.Head.Digest))
	n.must(n.Kill(0))
	n.awaitLapse(1, spam)
	n.must(n.Wipe(0))
	n.awaitLapse(0, spam)
	expect(`4 holders, counted in epoch(?s:.*)Remembered(?s:.*)[4-7] members, under roster`, false, "explain", spam.fingerprint, "--out", path)
	memory, err := os.ReadFile(path)
	n.must(err)
	n.each(n.Kill, 0, 1, 2, 3, 4, 5, 6)

	for _, tc := range []struct {
		file           []byte
		old, new, want string
	}{
		{certificate, "", "", `^Valid: stamp:` + spam.fingerprint + ` was listed with 4 holders`},
		{certificate, `"count": 4`, `"count": 40`, `not valid: the update does not list`},
		{certificate, `"proposal": "`, `"proposal": "AAAA`, `not valid: the update's proposal`},
		{certificate, `"signature": "`, `"signature": "00`, `not valid: the update's signature is false`},
		{memory, "", "", `^Valid: stamp:` + spam.fingerprint + ` was listed with 4 holders \(popular\).* in the past of a head`},
		{memory, `"count": 4`, `"count": 40`, `not valid: its last summary has no note`},
		{memory, `"popular"`, `"reported"`, `not valid: its last summary has no note`},
		{memory, `"fingerprint": "`, `"fingerprint": "00`, `not valid: its last summary has no note`},
		{memory, `"listed_ms": `, `"listed_ms": 1`, `not valid: the time that it gives`},
		{memory, `"summaries": [`, `"summaries": ["AAAA",`, `not valid: the head does not lead to summary 1`},
		{memory, `"signature": "`, `"signature": "00`, `not valid: the update's signature is false`},
		{head, "", "", fmt.Sprintf(`^Valid: %x is a firm head.* of the 7 witnesses`, denial.Head.Digest)},
		{head, `"votes":`, `"votes":1`, `not valid: the head that it names is not`},
		{report, "", "", `^Valid: peer 1 held stamp:` + spam.fingerprint},
		{report, `"holder":1`, `"holder":2`, `not valid: the evidence is not signed`},
		{report, `"root":"`, `"root":"00`, `not valid: the Merkle path`},
	} {
		n.must(os.WriteFile(path, []byte(strings.Replace(string(tc.file), tc.old, tc.new, 1)), 0o600))
		expect(tc.want, tc.old != "", "verify", path)
	}
}

// awaitLapse waits until a node has only a memory of a listing.
func (n network) awaitLapse(i int, m message) {
	n.t.Helper()
	n.eventually(func() error {
		got, err := n.client(i).Lookup(n.t.Context(), m.fingerprint, "")
		if err == nil && (got.Status != client.NotPopular || got.Remembered == nil) {
			err = fmt.Errorf("node %d says %+v, want a memory", i, got)
		}
		return err
	})
}

func (n network) download(url string) []byte {
	n.t.Helper()
	response, err := http.Get(url)
	n.must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	n.must(err)
	return body
}
