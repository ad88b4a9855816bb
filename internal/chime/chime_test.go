package chime

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestChoresThatStartApartWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := <-Next(2 * time.Second)
		early := Next(time.Second)
		time.Sleep(600 * time.Millisecond)
		late := Next(time.Second / 2)
		if a, b := <-early, <-late; !a.Equal(b) || a.Sub(first) != time.Second {
			t.Errorf("they woke after %v and %v", a.Sub(first), b.Sub(first))
		}
	})
}
