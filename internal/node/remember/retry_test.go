package remember

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPollIsSoonRepeatedIfMembersHaveOnlyJustComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, walked := time.Now(), make(chan struct{})
		close(walked)
		member := func(context.Context, []byte) ([]byte, error) {
			if time.Since(began) < pollEvery {
				return nil, errIncomplete
			}
			return append([]byte{loosePage}, make([]byte, 8)...), nil
		}
		net := Network{Draw: func() ([]Ask, int) { return []Ask{member, member, member}, 4 }}
		_, ended := New(t.TempDir(), DefaultBudgetBytes).poll(t.Context(), net, began, walked)
		if took := time.Since(began); !ended || took > pollEvery*3/2 {
			t.Errorf("the members refused for %v, and the poll took %v (ended: %v)", pollEvery, took, ended)
		}
	})
}
