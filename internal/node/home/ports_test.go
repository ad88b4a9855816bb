package home

import (
	"strings"
	"testing"
)

func TestMistakesInPortsNameTheirLine(t *testing.T) {
	for text, want := range map[string]string{
		"[pyzor]\nlisten = '0.0.0.0:24441'": "allow_from",
		"[pyzor]\nlisten = '24441'":         "not a host and port",
		"[dns]\nallow_from = ['friends']":   "not an address or a network",
		"[dns]\nzone = 'two words'":         "must be a domain name",
	} {
		_, err := decodeConfig([]byte("listen = ':7400'\n" + text))
		if err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "line 3") {
			t.Errorf("%s\ngave %v", text, err)
		}
	}
}
