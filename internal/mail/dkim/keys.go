package dkim

// This file fetches a message's keys. No lost packet, no other signer's DNS and no pause of this process may keep one from us.

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"
)

const (
	// Patience is for all of a message's keys together.
	Patience = 3 * time.Second
	// It is counted in turns, so that a pause of the whole process uses up only one.
	turn     = 100 * time.Millisecond
	maxTurns = int(Patience / turn)
	// againTurn is when a key is asked for once more. The resolver would do that only after five seconds.
	againTurn = 10
)

// answer is what the DNS said of a name.
type answer struct {
	records []string
	err     error
}

var errNoAnswer = errors.New("the DNS has not answered")

// fetch looks up all the names at once, and has an answer for each.
func fetch(names map[string]bool, lookupTXT LookupTXT) map[string]answer {
	type reply struct {
		answer
		name    string
		expired bool
		fault   any
	}
	all, cancel := context.WithCancel(context.Background())
	defer cancel()
	replies := make(chan reply)
	ask := func(name string) {
		r := reply{name: name}
		ctx, cancel := context.WithTimeout(all, Patience) // A resolver frees its socket only at a deadline.
		defer cancel()
		defer func() {
			if fault := recover(); fault != nil { // Only the caller can recover from it.
				r.fault = fmt.Sprintf("%v\n%s", fault, debug.Stack())
			}
			select {
			case replies <- r:
			case <-all.Done():
			}
		}()
		began := time.Now()
		// Without the last dot, the resolver would try the name under our own domain too.
		r.records, r.err = lookupTXT(ctx, name+".")
		r.expired = r.err != nil && time.Since(began) >= Patience
	}

	// waiting counts the open queries for each name that has no answer yet.
	answers, waiting := map[string]answer{}, map[string]int{}
	for name := range names {
		answers[name], waiting[name] = answer{err: errNoAnswer}, 1
		go ask(name)
	}
	ticker := time.NewTicker(turn)
	defer ticker.Stop()
	for turns := 0; len(waiting) > 0 && turns < maxTurns; {
		select {
		case <-ticker.C:
			if turns++; turns == againTurn {
				for name := range waiting {
					waiting[name]++
					go ask(name)
				}
			}
		case r := <-replies:
			switch {
			case r.fault != nil:
				panic(r.fault)
			case waiting[r.name] == 0:
			case r.expired && turns < maxTurns-1: // Its time ran out in a pause.
				go ask(r.name)
			case r.err != nil && !notFound(r.err) && waiting[r.name] > 1: // The other query may still bring the key.
				answers[r.name] = r.answer
				waiting[r.name]--
			default:
				answers[r.name] = r.answer
				delete(waiting, r.name)
			}
		}
	}
	return answers
}
