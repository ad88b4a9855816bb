//go:build mail

package mail

import (
	"fmt"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/mail/pyzor"
)

// showDigest has Rspamd print its digest of each message.
const showDigest = `rspamd_config:register_symbol({ name = "DIGEST", score = 1, callback = function(task)
  return true, 1, digest_of(task) and digest_of(task):hex() or "none"
end })
`

// Unless they agree, a message that was cleared is still a hit.
func TestClearAndRspamdMakePyzorsDigest(t *testing.T) {
	t.Parallel()
	dir, address := openDir(t), freeAddress(t)
	installContrib(t, "rspamd/digest/rspamd.lua", dir, "-- Rspamd skips the lists", showDigest+"--")
	putFile(t, dir, "tlds", "com\norg\n")
	config := putFile(t, dir, "rspamd.conf", fmt.Sprintf(strings.Replace(rspamdKeysSite, "tallyfold.lua", "rspamd.lua", 1), dir, address))
	startDaemon(t, "rspamd", "--no-fork", "--insecure", "--config", config, "--var", "DBDIR="+dir)
	awaitListening(t, address)

	saying := func(kind, odd string) string {
		return "Content-Type: text/" + kind + "\n\n" + news + "and " + odd + " too, for all of us\n"
	}
	for _, part := range []string{
		saying("plain; charset=utf-8", "お知らせです\u3000皆さまの bonjour\u202fmadame"),
		saying("plain; charset=cp949", "\xbe\xc8\xb3\xe7"),
		saying("plain; charset=utf-7", "caf+AOk-"),
		saying("plain; charset=latin-1", "caf\xe9"),
		saying("plain; charset=ascii", "caf\xe9"),
		saying("plain", "café"),
		saying("plain; format=; charset=utf-8", "café"),
		saying("plain\nContent-Transfer-Encoding: quoted-printable", strings.Repeat("so =41nd ", 600)),
		saying("html; charset=utf-8", `summer&emsp;fairs summer&#8199;fairs it&#146;s &#x1F600; &zwnj;&nbsp;&#847; a&shy;b R&D <img alt="a > b">`),
		"Content-Type: multipart/mixed; boundary=----=_Part_1\n\n------=_Part_1\n" + saying("plain", "tea") + "------=_Part_1--\n",
	} {
		message := bulkHeader + part
		want := pyzorDigest(t, message)
		if got := fmt.Sprintf("%x", pyzor.Digest([]byte(message))); got != want {
			t.Errorf("clear has another digest of %.300q", part)
		}
		if got := awaitOutput(t, "DIGEST", message, "rspamc", "--connect", address, "--timeout", "60"); !strings.Contains(got, want) {
			t.Errorf("Rspamd has another digest of %.300q", part)
		}
	}
}
