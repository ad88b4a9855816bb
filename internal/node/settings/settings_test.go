package settings

import (
	"errors"
	"fmt"
	"testing"
)

type sample struct {
	Listen string   `toml:"listen"`
	From   []string `toml:"allow_from"`
	DNS    struct {
		Zone string `toml:"zone"`
		TTL  int    `toml:"ttl"`
	} `toml:"dns"`
}

func (s sample) check() error {
	if s.DNS.TTL > 0 && s.DNS.Zone == "" {
		return Blame("dns.zone", errors.New("name one"))
	}
	return Blame("listen", nil)
}

var mistakes = []struct{ file, want string }{
	{"listen = 'x'\n[dns]\nttl = 0", "<nil>"},
	{"# Hello\nlisen = 'x'", "line 2: there is no setting \"lisen\"; did you mean listen?\n  2 | lisen = 'x'"},
	{"[dns]\n\nzome = 'x'", "line 3: there is no setting \"dns.zome\"; did you mean zone?\n  3 | zome = 'x'"},
	{"[dnss]\nzone = 'x'", "line 1: there is no setting \"dnss\"; did you mean dns?\n  1 | [dnss]"},
	{"colour = 1", "line 1: there is no setting \"colour\"; remove it, or use one of: listen, allow_from, dns\n  1 | colour = 1"},
	{"[dns]\nlisten = 'x'", "line 2: listen does not belong to [dns]; move it above the first line in square brackets\n  2 | listen = 'x'"},
	{"zone = 'x'", "line 1: zone belongs under the line [dns]; move it there\n  1 | zone = 'x'"},
	{"\nlisten = 7400", "line 2: listen takes text in quotes\n  2 | listen = 7400"},
	{"allow_from = 'x'", "line 1: allow_from takes a list, like ['one', 'two']\n  1 | allow_from = 'x'"},
	{"[dns]\nttl = '5'", "line 2: dns.ttl takes a number, without quotes\n  2 | ttl = '5'"},
	{"listen = 'x'\nlisten = 'y'", "line 2: key listen is already defined; write each setting once, as name = 'text', name = 12 or name = ['one', 'two']\n  2 | listen = 'y'"},
	{"[dns]\nttl = 5\nzone = ''", "line 3: dns.zone: name one\n  3 | zone = ''"},
	{"dns.ttl = 5\ndns.zone = ''", "line 2: dns.zone: name one\n  2 | dns.zone = ''"},
	{"\nlisten = ‘x’", "line 2: U+2018 '‘' is no plain space, quote or letter; type it again\n  2 | listen = ‘x’"},
	{"[dns]\nttl = 5", "dns.zone: name one"},
}

func TestErrorsNameTheLineAndTheFix(t *testing.T) {
	for _, tc := range mistakes {
		if got := fmt.Sprint(Decode([]byte(tc.file), new(sample), sample.check)); got != tc.want {
			t.Errorf("%q gave\n%s\nwant\n%s", tc.file, got, tc.want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, tc := range mistakes {
		f.Add([]byte(tc.file))
	}
	f.Fuzz(func(t *testing.T, data []byte) { _ = Decode(data, new(sample), sample.check) })
}
