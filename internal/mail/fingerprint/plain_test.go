package fingerprint

import (
	"reflect"
	"testing"
	"unicode/utf8"
)

// A text that is written a character at a time never takes the short cut.
func FuzzTheShortCutGivesWhatTheLongWayDoes(f *testing.F) {
	for _, seed := range []string{
		"a plain letter, with  Names and KQWZ kQwz CODES\r\n\tstrengths rhythm yyyy bcd bcdf Zebra ",
		"x abcdefghijeeeeeeeeee abcdefghijeeeeeeeeeee aeiouaeiouaeiouaeiouaeiou end",
		"see www.shop.example now 中文 and café ~{ so\x00 on > quoted -- sign ",
		"hi -----BEGIN PGP MESSAGE----- Version one two -----END PGP MESSAGE----- bye now ",
		"go on on on on on on on on on on on on on on on on on on on on on on on on on on and stop ",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, written []byte) {
		var short, long text
		short.write(written)
		for rest := written; len(rest) > 0; {
			_, size := utf8.DecodeRune(rest)
			long.write(rest[:size])
			rest = rest[size:]
		}
		for _, read := range []*text{&short, &long} {
			read.endToken()
			read.phrase, read.token.letters = nil, nil
		}
		if !reflect.DeepEqual(short, long) {
			t.Errorf("%q gives\n%+v, and not\n%+v", written, short, long)
		}
	})
}
