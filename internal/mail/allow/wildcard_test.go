package allow

import (
	"regexp"
	"strings"
	"testing"
)

// Each was compiled, so that a long list took over a second to come into force.
func TestAWildcardCostsLittleMoreThanAPlainEntry(t *testing.T) {
	cost := func(line string) float64 { return testing.AllocsPerRun(100, func() { Parse([]byte(line)) }) }
	if plain, wild := cost("sender a@shop.example"), cost("sender *@shop.example"); wild > 2*plain {
		t.Errorf("%v allocations, and %v with no wildcard", wild, plain)
	}
}

func TestAWildcardStandsForAnyRun(t *testing.T) {
	words := []string{""}
	for i := 0; len(words[i]) < 5; i++ {
		words = append(words, words[i]+"a", words[i]+"b", words[i]+wildcard)
	}
	for _, pattern := range words {
		if !strings.Contains(pattern, wildcard) {
			continue
		}
		list, _ := Parse([]byte("signer " + pattern))
		want := regexp.MustCompile("^" + strings.ReplaceAll(pattern, wildcard, ".*") + "$")
		for _, value := range words[1:] {
			if got := list.has(KindSigner, value); got != want.MatchString(value) {
				t.Fatalf("%q matches %q: %v", pattern, value, got)
			}
		}
	}
}
