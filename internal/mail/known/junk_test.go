package known

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"time"
)

func TestSeedingLeavesOutJunkAndDeletedMail(t *testing.T) {
	const message = "Authentication-Results: mx.example; dkim=pass header.d=shop.example\n" +
		"From: news@shop.example\nDate: 4 Jan 2027 21:00:00 +0000\n\nHello.\n"
	for _, tc := range []struct {
		named, file, field string
		learnt             bool
	}{
		{"Maildir", "Maildir/cur/1:2,S", "", true},
		{"spam/Maildir", "spam/Maildir/.Junkers/cur/1", "", true},
		{"Maildir", "Maildir/.Not Spam/cur/1", "", true},
		{"Maildir", "Maildir/cur/1.M2P3.spam-filter:2,S", "", true},
		{"Mail", "Mail/All mail Including Spam and Trash.mbox", "X-Gmail-Labels: Inbox,Category Promotions\n", true},
		{"box", "box", "X-Mozilla-Keys: nonjunk\n", true},
		{"box", "box", "X-Keywords: $NotJunk\n", true},
		{"Maildir", "Maildir/.Junk/cur/1", "", false},
		{"Maildir/.Junk", "Maildir/.Junk/cur/1", "", false},
		{"Maildir/.Junk/cur/1", "Maildir/.Junk/cur/1", "", false},
		{"Maildir", "Maildir/.INBOX.Spam.2026/new/1", "", false},
		{"Maildir", "Maildir/[Gmail]/Trash/cur/1", "", false},
		{"Maildir", "Maildir/.Courrier ind&AOk-sirable/cur/1", "", false},
		{"Maildir", "Maildir/cur/1:2,ST", "", false},
		{"mail", "mail/Junk E-mail", "", false},
		{"mail", "mail/Deleted Messages.mbox/mbox", "", false},
		{"box", "box", "X-Gmail-Labels: Spam,Unread\n", false},
		{"box", "box", "X-Gmail-Labels: Opened,\n Trash\n", false},
		{"box", "box", "X-Gmail-Labels: =?UTF-8?B?0KHQv9Cw0Lw=?=\n", false},
		{"box", "box", "X-Keywords: $Forwarded $Junk\n", false},
		{"box", "box", "X-Status: D\n", false},
	} {
		dir := t.TempDir()
		if err := os.CopyFS(dir, fstest.MapFS{tc.file: {Data: []byte(tc.field + message)}}); err != nil {
			t.Fatal(err)
		}
		edits, read, err := Seed([]string{filepath.Join(dir, tc.named)}, time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC))
		if err != nil || read != 1 || (len(edits) == 1) != tc.learnt {
			t.Errorf("%+v: read %d, and learnt %v (%v)", tc, read, edits, err)
		}
	}
}

func TestNoMarkOfOursIsWantedMail(t *testing.T) {
	for name, value := range map[string]string{
		"X-Tallyfold": " spam; score=4", "X-Spam-Tallyfold": " reported; score=1", "X-Spam-Status": " No, tests=TALLYFOLD_SPAM", "X-Spamd-Result": " TALLYFOLD_REPORTED(1)",
	} {
		if !SaysJunk(name, value) {
			t.Errorf("%s:%s", name, value)
		}
	}
}
