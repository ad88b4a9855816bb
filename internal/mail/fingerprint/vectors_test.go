package fingerprint

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

var update = flag.Bool("update", false, "write the test vectors' keys anew, under a new Version")

// Relays count together only if they all get these keys.
func TestVectors(t *testing.T) {
	files, _ := filepath.Glob("testdata/vectors/*.eml")
	got, digest := fmt.Appendln(nil, Version), sha256.New()
	for _, file := range files {
		raw, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		s, signed := Read(raw), describe(raw, "shop.example")
		fmt.Fprintf(digest, "%x %x\n", s.copies, s.outline)
		spam, familiarSpam := OutlineKeys(signed)
		got = fmt.Appendf(got, "%s spam %x %x\n", filepath.Base(file), spam, familiarSpam)
		got = fmt.Appendf(got, "%s unsigned %x\n", filepath.Base(file), unsigned(raw))
		got = fmt.Appendf(got, "%s signed %x\n", filepath.Base(file), fingerprints(signed.Keys))
		got = fmt.Appendf(got, "%s familiar %x\n", filepath.Base(file), fingerprints(signed.FamiliarKeys))
		for _, trait := range s.traits {
			fmt.Fprintf(digest, "%s %x\n", trait.Kind, trait.Members)
			got = fmt.Appendf(got, "%s %s %x\n", filepath.Base(file), trait.Kind, ScopeOf(describe(raw, "")).Reported(trait))
			if trait.Kind == client.Link {
				got = fmt.Appendf(got, "%s spam links %x\n", filepath.Base(file), SpamKeyOfLinks(trait))
			}
		}
	}
	if want := fmt.Sprintf(".%.4x", digest.Sum(nil)); !strings.HasSuffix(Version, want) {
		t.Fatalf("the recipe has changed; if that was meant, end Version in %q, run with -update, and give the step in CHANGELOG.md", want)
	}
	const file = "testdata/vectors/keys.txt"
	want, err := os.ReadFile(file)
	if *update && !bytes.HasPrefix(want, fmt.Appendln(nil, Version)) {
		want, err = got, os.WriteFile(file, got, 0o644)
	}
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("%v\ngot\n%swant\n%s", err, got, want)
	}
}

func TestOnlyAnotherRecipesKeyIsOutdated(t *testing.T) {
	if key := unsigned([]byte("\r\n" + sentence))[0]; Outdated(key) || Outdated(make([]byte, 32)) || !Outdated(make([]byte, Size)) {
		t.Errorf("%x is outdated, or a longer digest is, or another of its length is not", key)
	}
}
