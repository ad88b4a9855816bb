package flow

import (
	"testing"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
)

func TestBatchesLeaveALineInTheOrderOfTheirFirstComing(t *testing.T) {
	var l Line
	first, second, third := lo.RangeFrom[uint64](0, 10), lo.RangeFrom[uint64](10, 10), lo.RangeFrom[uint64](20, 10)
	for _, batch := range [][]uint64{first, second, third, third, second, first} {
		l.Join(0, batch, nil)
	}
	if !l.IsNext(0, first) || l.IsNext(0, second) || l.IsNext(0, []uint64{99}) {
		t.Error("the first is not alone in being next")
	}
	if l.Leave(first); !l.IsNext(0, second) || l.IsNext(0, third) || l.Len() != 20 {
		t.Error("the second does not follow it")
	}
	if !l.IsNext(params.RelayTurn, third) {
		t.Error("a batch that no longer comes holds the others up")
	}
	if l.Join(0, second, second[:1]); !l.Served(second[0]) || l.Served(second[1]) || l.Served(99) {
		t.Error("it does not know what has been served")
	}
}
