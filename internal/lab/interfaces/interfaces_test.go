package interfaces

import (
	"bufio"
	"io"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestAServerThatNeverFlagsIsFoundOut(t *testing.T) {
	printed, out := io.Pipe()
	go func() { out.CloseWithError(ServeNothing(t.Context(), out)) }()
	address, err := bufio.NewReader(printed).ReadString('\n')
	if err != nil {
		t.Fatal(err)
	}
	address = strings.TrimSpace(address)
	for name, over := range map[string]func(mix) dialler{
		"HTTP": func(m mix) dialler { return getItems(address, m) },
		"DNS":  func(m mix) dialler { return datagrams(address, dnsList, m) },
	} {
		for _, hit := range []bool{false, true} {
			b := bench{Options: Options{Only: regexp.MustCompile(""), Length: time.Millisecond}, tell: func(r Row) {
				if hit && (r.Wrong < 5 || r.PerSecond > 0) || !hit && r.Wrong > 0 {
					t.Errorf("%s, where a hit is due: %v: %v", name, hit, r)
				}
			}}
			if err := b.run(t.Context(), load{dial: over(oneOf(newDigests(1), hit)), clients: 1, open: 4, samples: 5}); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestEachVerdictOfABatchIsJudged(t *testing.T) {
	const hit, miss, past = `{"status":"popular"},`, `{"status":"not_popular"},`, `{"status":"not_popular","remembered":{}},`
	for body, want := range map[string]error{
		hit + miss: nil, past + miss: nil, miss + hit: errWrong, hit: errWrong, hit + `{"status":"stale"}`: errRefused,
	} {
		if got := judge([]byte(body), []bool{true, false}); got != want {
			t.Errorf("%s: %v, want %v", body, got, want)
		}
	}
}
