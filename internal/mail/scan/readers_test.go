package scan

import (
	"strings"
	"testing"

	"github.com/samber/lo"
)

func TestOnlyTheSitesReadersOfMailFromOutsideAreCounted(t *testing.T) {
	const stranger, within = "198.51.100.7", "127.0.0.1"
	for name, tc := range map[string]struct{ client, sender, recipients, want string }{
		"a stranger's":                     {stranger, "smtp", "ada@a:virtual bo@a:local", "ada@a bo@a"},
		"with an odd address":              {stranger, "smtp", `ada@a:virtual "x"@a:virtual`, "ada@a"},
		"at a gateway":                     {stranger, "smtp", "ada@a:smtp", "ada@a"},
		"with a forged sender":             {stranger, "virtual", "ada@a:virtual", "ada@a"},
		"through a proxy":                  {within, "smtp", "ada@a:virtual", "ada@a"},
		"from a server that does not say":  {within, "", "ada@a:", "ada@a"},
		"a program's, to people elsewhere": {within, "smtp", "ada@a:virtual bo@far:smtp", "ada@a"},
		"a user's, to colleagues":          {within, "local", "ada@a:local", ""},
		"a user's, from a public address":  {stranger, "local", "bo@far:smtp", ""},
	} {
		s := New(configFor(&fakeNode{}))
		in := s.Receive()
		in.SetClient(tc.client)
		in.SetSenderTransport(tc.sender)
		for recipient := range strings.FieldsSeq(tc.recipients) {
			address, transport, _ := strings.Cut(recipient, ":")
			in.AddRecipientBy(address, transport)
		}
		_, _ = in.Write([]byte(plain))
		m, _ := s.read(in)
		if got := lo.Ternary(m.Outgoing, "", strings.Join(lo.CoalesceSliceOrEmpty(m.Readers, m.Recipients), " ")); got != tc.want {
			t.Errorf("%s: %q are counted, want %q", name, got, tc.want)
		}
	}
}
