package interfaces

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// A size is one of message. Its light load has so many samples, and its targets are rates.
type size struct {
	name                     string
	bytes, samples           int
	scanTarget, milterTarget float64
}

var sizes = []size{{"5 kB", 5000, 300, 700, 600}, {"100 kB", 100_000, 100, 200, 170}, {"10 MB", 10_000_000, 10, 80, 50}}

var vocabulary = sync.OnceValue(func() (words []string) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		word := make([]byte, 2+random.IntN(8))
		for i := range word {
			word[i] = "eeeettaaooiinnsshhrrdlcumwfgypbvk"[random.IntN(33)]
		}
		words = append(words, string(word))
	}
	return words
})

func word() string { return vocabulary()[rand.IntN(len(vocabulary()))] }

func prose(b []byte, size int, lineEnd string) []byte {
	for end := len(b) + size; len(b) < end; b = append(b, lineEnd...) {
		for range 10 {
			b = append(append(b, word()...), ' ')
		}
	}
	return b
}

// letters returns a maker of unsigned messages of about some size, each with its own sender, subject, link and first words.
// The smallest is plain text, the next has HTML too, and the largest is a short letter with a file.
func letters(size int) func() []byte {
	kind, first := "multipart/alternative; boundary=b", "--b\r\nContent-Type: text/plain\r\n\r\n"
	var rest []byte
	switch {
	case size <= 10_000:
		kind, first = "text/plain", ""
	case size <= 1_000_000:
		rest = append(prose(nil, size/4, "\r\n"), "--b\r\nContent-Type: text/html\r\n\r\n<html><body><table><tr><td>"...)
		rest = append(prose(rest, size*3/4-4500, "</td></tr>\r\n<tr><td style=\"font-family:Arial;color:#333333;padding:4px\">"), "</td></tr></table></body></html>\r\n--b--\r\n"...)
	default:
		kind, rest = "multipart/mixed; boundary=b", []byte("--b\r\nContent-Type: application/pdf; name=a.pdf\r\nContent-Transfer-Encoding: base64\r\n\r\n")
		for line := make([]byte, 57); len(rest) < size-4500; {
			for i := range line {
				line[i] = byte(rand.Uint32())
			}
			rest = append(base64.StdEncoding.AppendEncode(rest, line), "\r\n"...)
		}
		rest = append(rest, "--b--\r\n"...)
	}
	var b []byte
	return func() []byte {
		domain := word() + word() + ".example"
		b = fmt.Appendf(b[:0], "From: %s <%s@%s>\r\nTo: ada@example.org\r\nSubject: %s %s %s %s %s\r\nDate: %s\r\nMessage-ID: <%x@%s>\r\nMIME-Version: 1.0\r\nContent-Type: %s\r\n\r\n%s",
			word(), word(), domain, word(), word(), word(), word(), word(), time.Now().Format(time.RFC1123Z), rand.Uint64(), domain, kind, first)
		b = append(fmt.Appendf(prose(b, 4500, "\r\n"), "https://%s/%s\r\n", domain, word()), rest...)
		return b
	}
}
