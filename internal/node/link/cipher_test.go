package link

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"slices"
	"testing"
)

func directionOf(t testing.TB, suite uint16, secretBytes int) (d direction) {
	if err := d.start(suite, bytes.Repeat([]byte{7}, secretBytes)); err != nil {
		t.Fatal(err)
	}
	return d
}

// The other tests have crypto/tls at the far end, which picks one suite for a machine. These records were made with Python's cryptography.
func TestEverySuiteSealsAsTLSDoes(t *testing.T) {
	for _, c := range []struct {
		suite       uint16
		secretBytes int
		second      string
	}{
		{tls.TLS_AES_128_GCM_SHA256, 32, "17030300170f92abd95ff8505e1ee535877d65b2a1dfdad62899682b"},
		{tls.TLS_AES_256_GCM_SHA384, 48, "17030300172621e87bfc52c1657f7e78e30ca33714237fa1bc70bab3"},
		{tls.TLS_CHACHA20_POLY1305_SHA256, 32, "170303001744349d37a7a05b88e64ed780f532e494342f1ca06abf30"},
	} {
		d := directionOf(t, c.suite, c.secretBytes)
		d.seal(nil, nil, []byte("first"))
		if got := hex.EncodeToString(d.seal(nil, []byte("sec"), []byte("ond"))); got != c.second {
			t.Errorf("%s gives %s", tls.CipherSuiteName(c.suite), got)
		}
		if d.start(c.suite, nil) == nil {
			t.Errorf("%s starts without a secret", tls.CipherSuiteName(c.suite))
		}
	}
}

// FuzzRecords changes one byte of a stream, and cuts it up. Only the records before that byte may be read.
func FuzzRecords(f *testing.F) {
	for at := range 3 * 30 {
		f.Add(uint8(at), uint8(at%3), uint8(at%40))
	}
	f.Fuzz(func(t *testing.T, at, change, cut uint8) {
		out := directionOf(t, tls.TLS_AES_128_GCM_SHA256, 32)
		c, b := conn{in: out}, new(buffers)
		var stream, want, got []byte
		for _, data := range []string{"one", "and two", "three\x00"} {
			if stream = out.seal(stream, nil, []byte(data)); len(stream) <= int(at) || change == 0 {
				want = append(want, data...)
			}
		}
		if int(at) < len(stream) {
			stream[at] ^= change
		}
		for piece := range slices.Chunk(stream, int(cut)+1) {
			data, err := c.open(b, append(c.begun, piece...))
			if got = append(got, data...); err != nil {
				break
			}
		}
		if !bytes.Equal(got, want) {
			t.Errorf("it read %q, want %q", got, want)
		}
	})
}

func TestARecordIsReadOnlyOnceAndInItsPlace(t *testing.T) {
	out := directionOf(t, tls.TLS_AES_128_GCM_SHA256, 32)
	in := out
	one, two := out.seal(nil, nil, []byte("1")), out.seal(nil, nil, []byte("2"))
	for want, stream := range map[string][]byte{"1": slices.Concat(one, one), "": slices.Concat(two, one)} {
		c := conn{in: in}
		if got, err := c.open(new(buffers), stream); string(got) != want || err != errMalformed {
			t.Errorf("it read %q, want %q; %v", got, want, err)
		}
	}
}
