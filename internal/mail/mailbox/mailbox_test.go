package mailbox

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestWalk(t *testing.T) {
	const separator = "From ada@one.example Mon Jan  4 21:00:00 2027\n"
	long := strings.Repeat("x", 4096) + separator
	dir := t.TempDir()
	for name, contents := range map[string]string{
		"box":             separator + "Subject: 1\n\nFrom here on\n>From there\n\n" + separator + "Subject: 2\n\n" + long,
		"maildir/cur/a":   "Subject: 3\n\n" + separator,
		"maildir/tmp/b":   "Subject: half written",
		"maildir/uidlist": "3 V1275660208 N25022\n",
	} {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(contents), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	var got []string
	err := Walk(dir, func(m Message) error {
		got = append(got, filepath.Base(m.Name), string(m.Raw))
		return nil
	})
	want := []string{"box", "Subject: 1\n\nFrom here on\nFrom there\n\n", "box#2", "Subject: 2\n\n" + long, "a", "Subject: 3\n\n" + separator}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestThunderbirdsSeparatorsDivideAnMbox(t *testing.T) {
	for _, separator := range []string{"From - Mon Jan 04 21:00:00 2027", "From - Mon Jan 04 2027 21:00:00", "From - ", "From "} {
		const message = "Subject: Hello\r\n\r\nFrom - or so it says - Ada.\r\n\r\n"
		var got []string
		err := Split(strings.NewReader(strings.Repeat(separator+"\r\n"+message, 2)), "", func(m Message) error {
			got = append(got, string(m.Raw))
			return nil
		})
		if err != nil || !slices.Equal(got, []string{message, message}) {
			t.Errorf("%q: got %q, %v", separator, got, err)
		}
	}
}

func TestASenderCannotPlantOrHideMessagesInAnMbox(t *testing.T) {
	const separator = "From ada@one.example Mon Jan  4 21:00:00 2027\n"
	planted := "Hello.\n\n" + separator + "Subject: planted\n\nHello.\n"
	message := func(length int, body string) string {
		return fmt.Sprintf("%sSubject: true\nContent-Length: %d  \n\n%s\n", separator, length, body)
	}
	for name, box := range map[string]string{
		"as Dovecot writes": strings.Repeat(message(len(planted), planted), 3),
		"a folded space":    strings.Repeat(strings.Replace(message(len(planted), planted), "Content-Length", "X-Note: a\n \nContent-Length", 1), 3),
		"false lengths":     message(1<<30, "Hello.\n") + message(30, "Hello.\n") + message(2, "Hello.\n"),
	} {
		path := filepath.Join(t.TempDir(), "box")
		if err := os.WriteFile(path, []byte(box), 0o644); err != nil {
			t.Fatal(err)
		}
		var got []string
		err := Walk(path, func(m Message) error {
			got = append(got, Describe(m.Raw).Subject)
			return nil
		})
		if err != nil || !slices.Equal(got, []string{"true", "true", "true"}) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestAlignment(t *testing.T) {
	const header = "Authentication-Results: "
	for results, aligned := range map[string]bool{
		"mx.example; dkim=pass header.d=shop.example":                                           true,
		"mx.example;\r\n dkim=pass header.i=@mail.shop.example header.s=a":                      true,
		"spf=none; dkim=pass (signature was verified)\r\n header.d=Shop.example;dmarc=pass":     true,
		"mx.example; dkim=pass header.d=service.example; dkim=pass header.d=shop.example":       true,
		"mx.example; dkim=pass header.d=service.example; dkim=fail header.d=shop.example":       false,
		"mx.example; dkim=pass header.d=example":                                                false,
		"mx.example; dkim=pass header.d=myshop.example":                                         false,
		"mx.example; spf=pass; dmarc=pass header.from=news.shop.example":                        false,
		"mx.example; spf=pass (x; dkim=pass header.d=shop.example )":                            false,
		"mx.example; dkim=none\r\n" + header + "mx.example; dkim=pass header.d=shop.example":    false,
		"mx.example; dkim=pass header.d=shop.example\r\nFrom: <another@elsewhere.shop.example>": false,
	} {
		e := Describe([]byte(header + results + "\r\nFrom: Shop <Sale@news.shop.example>\r\n\r\n"))
		if (e.Aligned != "") != aligned || aligned && e.Aligned != "news.shop.example" {
			t.Errorf("%q: got %q", results, e.Aligned)
		}
	}
}

func TestArrivalIsByTheReceiversClock(t *testing.T) {
	e := Describe([]byte("Received: by mx.example;\r\n Mon, 4 Jan 2027 21:00:00 +0000 (UTC)\r\nDate: 1 Jan 2001 00:00:00 +0000\r\n" +
		"Subject: =?iso-8859-15?q?caf=E9?=\r\n\r\n"))
	if e.Arrived.Year() != 2027 || e.Subject != "café" {
		t.Errorf("got %+v", e)
	}
}

func FuzzSplit(f *testing.F) {
	f.Add("From a Mon Jan  4 21:00:00 2027\nFrom: a@b.example\nAuthentication-Results: x; dkim=pass header.d=b.example\n\n>From\n")
	f.Add("\xff\xfe\xff\xff\x01")
	f.Add("\x1f\x8b")
	f.Fuzz(func(t *testing.T, box string) {
		size, most := 0, len(box)
		if strings.HasPrefix(box, "\xff\xfe") || strings.HasPrefix(box, "\xfe\xff") { // Two bytes of UTF-16 make up to three.
			most = len(box) * 3 / 2
		}
		err := Split(strings.NewReader(box), "", func(m Message) error {
			Describe(m.Raw)
			size += len(m.Raw)
			return nil
		})
		// Such a file may be refused, or hold more than its size.
		packed := strings.HasPrefix(box, "\x1f\x8b") || strings.HasPrefix(box, "BZh")
		for magic := range unreadForms {
			packed = packed || strings.HasPrefix(box, magic)
		}
		if !packed && (err != nil || size > most) {
			t.Errorf("read %d bytes of %d: %v", size, len(box), err)
		}
	})
}

func TestArrivalIsByAReceiversClockIfThatIsOnRecord(t *testing.T) {
	const (
		date     = "Date: 1 Jan 2020 00:00:00 +0000\n"
		seal     = "ARC-Seal: i=1; a=rsa-sha256; t=1773878863; cv=none\n"
		received = "Received: by mx.example; 4 Jan 2027 21:00:00 +0000\n"
	)
	for header, year := range map[string]int{date: 2020, date + seal: 2026, date + seal + received: 2027} {
		if got := Describe([]byte(header + "\n")).Arrived; got.Year() != year {
			t.Errorf("%q: arrived %v, want %d", header, got, year)
		}
	}
}
