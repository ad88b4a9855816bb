package fingerprint

// This file digests a message as its sender's template has it, before each reader's token was put in its links.

import (
	"crypto/sha256"
	"io"
	"slices"
	"strings"
)

// templateOf takes a digest of all but a message's targets, and those, sorted. It returns nil if none may have a token.
func templateOf(rest []byte, targets []string) []byte {
	plain := make([]string, len(targets))
	for i, target := range targets {
		plain[i] = withoutTokens(target)
	}
	if slices.Equal(plain, targets) {
		return nil
	}
	slices.Sort(plain)
	digest := sha256.New()
	digest.Write(append([]byte("template\x00"), rest...))
	for _, target := range slices.Compact(plain) {
		_, _ = io.WriteString(digest, target+"\n") // A hash takes any write.
	}
	return digest.Sum(nil)
}

// withoutTokens drops a link's query and fragment, and each step of its path that has a digit or an address.
func withoutTokens(link string) string {
	scheme, rest, isLink := strings.Cut(link, "://")
	if !isLink {
		return link
	}
	if end := strings.IndexAny(rest, "?#"); end >= 0 {
		rest = rest[:end]
	}
	steps := strings.Split(rest, "/")
	for i := 1; i < len(steps); i++ {
		if strings.ContainsAny(steps[i], "0123456789@") {
			steps[i] = ""
		}
	}
	return scheme + "://" + strings.Join(steps, "/")
}
