package dkim

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/emersion/go-message/textproto"
	library "github.com/emersion/go-msgauth/dkim"
)

func TestKeyRecords(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	key := base64.StdEncoding.EncodeToString(public)
	words := strings.NewReplacer(
		"KEY", "v=DKIM1; k=ed25519; p="+key,
		"FOLDED", "k = ed25519;\tp="+key[:9]+"\t"+key[9:20]+" \r\n "+key[20:]+";",
		"OLD", "v=DKIM1; k=ed25519; p="+strings.Repeat("+", 42)+"A=",
	)
	for _, tc := range []struct {
		records, identity string
		valid             bool
	}{
		{"KEY", "", true},
		{"KEY|KEY; n=again", "", true},
		{"OLD|KEY", "", true},
		{"v=spf1 -all|a=1|b=2|c=3|v=DKIM1; p=|KEY", "", true},
		{"FOLDED", "", true},
		{"KEY", "@news.club.example", true},
		{"KEY; t=s", "ada@club.example", true},
		{"KEY; t=s", "@news.club.example", false},
		{"KEY; t=y", "", false},
		{"KEY; t = s : y", "", false},
		{"OLD|v=spf1 -all", "", false},
	} {
		var signed bytes.Buffer
		options := &library.SignOptions{Domain: "club.example", Selector: "mail", Identifier: tc.identity, Signer: private}
		if err := library.Sign(&signed, strings.NewReader("From: ada@club.example\r\n\r\nHello.\r\n"), options); err != nil {
			t.Fatal(err)
		}
		header, _ := textproto.ReadHeader(bufio.NewReader(bytes.NewReader(signed.Bytes())))
		valid, unsure := Verify(signed.Bytes(), header, func(context.Context, string) ([]string, error) {
			return strings.Split(words.Replace(tc.records), "|"), nil
		})
		if (len(valid) == 1) != tc.valid || unsure {
			t.Errorf("%+v: got %v, unsure: %v", tc, valid, unsure)
		}
	}
}
