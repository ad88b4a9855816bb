package warm

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestNoTaskWaitsForAnotherAndAllAreAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		done := make(chan struct{})
		p := NewPool(done)
		p.Go(func() {})
		synctest.Wait()
		var begun, ended atomic.Int32
		for range 3 {
			p.Go(func() {
				begun.Add(1)
				<-done
				p.Go(func() { ended.Add(1) })
			})
		}
		if synctest.Wait(); begun.Load() != 3 {
			t.Errorf("%d of 3 tasks have begun", begun.Load())
		}
		close(done)
		if p.Wait(); ended.Load() != 3 {
			t.Errorf("%d of 3 late tasks have ended", ended.Load())
		}
	})
}
