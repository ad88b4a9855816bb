package compare

import (
	"net"
	"testing"
	"time"
)

// serveFuzzy gives every check the same weight, which is a match unless it is 0.
func serveFuzzy(t *testing.T, weight byte) (address string) {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	go func() {
		for b := make([]byte, 512); ; {
			_, from, err := conn.ReadFrom(b)
			if err != nil {
				return
			}
			conn.WriteTo([]byte{weight, 0, 0, 0, fuzzyFlag, 0, 0, 0, b[8], b[9], 0, 0, weight, 0, 0, 0}, from)
		}
	}()
	return conn.LocalAddr().String()
}

func TestAServerThatAlwaysSaysTheSameIsFoundOut(t *testing.T) {
	for _, weight := range []byte{0, fuzzyWeight} {
		l := load{protocol: fuzzy{}, address: serveFuzzy(t, weight), listed: []digest{newDigest()}, length: 20 * time.Millisecond}
		var s score
		for deadline := time.Now().Add(time.Minute); s.right+s.wrong < 100 && time.Now().Before(deadline); l.length *= 2 {
			var err error
			if s, err = l.run(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		if s.right == 0 || s.wrong == 0 {
			t.Errorf("weight %d: %d right, %d wrong, %d failed", weight, s.right, s.wrong, s.failed)
		}
	}
}
