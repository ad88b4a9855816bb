package milter

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyWhatIsReadSoonAfterAPauseIsDatedBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		awake := keepVigil(t.Context())
		if time.Sleep(time.Hour); time.Since(awake.earliest()) != 0 {
			t.Error("an idle hour is taken for a pause")
		}
		v, dozed := &vigil{seen: time.Now()}, time.Now()
		for pause := range 2 {
			if time.Sleep(time.Hour); !v.earliest().Equal(dozed) {
				t.Errorf("after pause %d it gives %v, want %v", pause, v.earliest(), dozed)
			}
		}
		for range catchUp/watchEvery + 1 {
			time.Sleep(watchEvery)
			v.earliest()
		}
		if early := time.Since(v.earliest()); early != 0 {
			t.Errorf("long after the pause, mail is dated %v early", early)
		}
	})
}
