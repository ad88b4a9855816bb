package judge

// This file scores a message by which of its keys are listed.

import (
	"encoding/hex"
	"slices"

	"tallyfold.org/tallyfold/client"
)

// The scores are below the 5 at which SpamAssassin calls a message spam, and the 4 at which Rspamd
// first acts. A memory scores less, since it also prolongs a listing that liars made.
const (
	popularScore    = 3
	rememberedScore = 2
	similarScore    = 2
	relatedScore    = 1
	reportedScore   = 1
)

// Scores has each status that a network of honest relays can give a score for, the gravest first.
var Scores = []client.Finding{
	{Status: client.Spam, Score: spamScore}, {Status: client.Popular, Score: popularScore}, {Status: client.Remembered, Score: rememberedScore},
	{Status: client.Suspect, Score: suspectScore}, {Status: client.Similar, Score: similarScore}, {Status: client.Related, Score: relatedScore},
}

// Why a message is uncounted.
const (
	reasonEmpty    = "empty"
	reasonNoScheme = "no_scheme" // The network accepts neither stamps nor claims.
)

// lookUp finds a mark or else a hint. A stranger that signs and names itself gets only the weaker hint,
// since its newsletter cannot be told from one more copy of a clone.
func (p Plan) lookUp(n Network, named bool) client.Finding {
	own := gravestOf(n, p.Marks)
	if isFirm(own) || own.Status == client.Stale {
		return own
	}
	header, body := gravestOf(n, p.Header), gravestOf(n, p.Body)
	// A link never scores by itself: spam links to the same sites as wanted mail.
	if isFirm(header) && !named && (isFirm(body) || isFirm(gravestOf(n, p.Links))) {
		header.Status, header.Score = client.Similar, similarScore
		return header
	}
	hint := graver(body, header)
	switch {
	case own.Score == 0 && hint.Score > 0:
		hint.Status, hint.Score = client.Related, relatedScore
		return hint
	case len(p.Marks) == 0:
		return body
	}
	return own
}

// isFirm says that a key is or was listed, and on more than one party's word.
func isFirm(f client.Finding) bool { return f.Score > reportedScore }

// A Sifter is a [Network] that can look many keys up at less cost than one by one.
type Sifter interface {
	// Sift leaves out some of the keys that are surely neither listed nor remembered. It is given at least one.
	Sift(scheme string, keys [][]byte) [][]byte
}

// leastSifted keys are worth that.
const leastSifted = 4

// gravestOf returns the gravest finding of any key. Among equals, a stamp comes before a claim.
func gravestOf(n Network, keys [][]byte) client.Finding {
	if len(keys) == 0 {
		return client.Finding{Status: client.Uncounted, Reason: reasonEmpty}
	}
	gravest := client.Finding{Status: client.Uncounted, Reason: reasonNoScheme}
	for _, scheme := range []string{stamp, claim} {
		if !slices.Contains(n.Schemes(), scheme) {
			continue
		}
		sifter, _ := n.(Sifter)
		for rest := keys; len(rest) > 0; {
			key := rest[0]
			if rest = rest[1:]; sifter != nil && gravest.Status == client.NotPopular && len(rest) >= leastSifted {
				rest, sifter = sifter.Sift(scheme, rest), nil
			}
			v := n.LookUp(scheme, key)
			if unlisted := v.Status == client.NotPopular && v.Remembered == nil && !v.MemoryUnread; unlisted && gravest.Status == client.NotPopular {
				continue // So it is for nearly all of a message's 200 keys.
			}
			f := findingOf(withKey(v, key))
			if f.Status == client.Remembered {
				n.Keep(scheme, key)
			}
			gravest = graver(gravest, f)
		}
	}
	return gravest
}

func withKey(v client.Verdict, key []byte) client.Verdict {
	if v.Fingerprint == "" {
		v.Fingerprint = hex.EncodeToString(key)
	}
	return v
}

func findingOf(v client.Verdict) client.Finding {
	f := client.Finding{Status: v.Status, Scheme: v.Scheme, Fingerprint: v.Fingerprint, Count: v.Count}
	switch {
	case v.Cleared:
		f.Status = client.Cleared
	case v.Status == client.Popular:
		f.Score = popularScore
	case v.Certified() && !v.Remembered.Reported: // With no count, it refuses nothing.
		f.Status, f.Score = client.Popular, popularScore
	case v.Remembered != nil && !v.Remembered.Reported:
		f.Status, f.Score, f.AgeSeconds = client.Remembered, rememberedScore, v.Remembered.AgeSeconds
		f.Count = 0 // It may be only reported now, and a count would pass for that of a firm listing.
	case v.Status == client.Reported:
		f.Score = reportedScore
	case v.Remembered != nil:
		f.Status, f.Score, f.AgeSeconds = client.Reported, reportedScore, v.Remembered.AgeSeconds
	case v.MemoryUnread: // It may be remembered, and then its sender must not be learnt.
		f.Status = client.Stale
	}
	return f
}

var mildestFirst = []string{client.Uncounted, client.Cleared, client.NotPopular, client.Stale, client.Reported, client.Remembered, client.Popular}

// graver returns the first, if they are equal. A listing comes before a certificate, which could not refuse the message.
func graver(first, second client.Finding) client.Finding {
	by := slices.Index(mildestFirst, second.Status) - slices.Index(mildestFirst, first.Status)
	if by > 0 || by == 0 && first.Count == 0 && second.Count > 0 {
		return second
	}
	return first
}
