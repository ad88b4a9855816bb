package cluster

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyALargeAndCrowdedMachineSetsCoresApart(t *testing.T) {
	for _, c := range []struct{ cores, nodes, forLab int }{{32, 1000, 3}, {32, 512, 3}, {32, 511, 0}, {9, 1000, 0}, {0, 1000, 0}} {
		var all unix.CPUSet
		for i := range c.cores {
			all.Set(5 + 2*i)
		}
		lab, rest := divide(all, c.nodes)
		if lab.Count() != c.forLab {
			t.Errorf("%+v: the lab has %d cores", c, lab.Count())
		}
		for cpu := range 100 {
			if all.IsSet(cpu) != (lab.IsSet(cpu) || rest.IsSet(cpu)) || lab.IsSet(cpu) && rest.IsSet(cpu) {
				t.Errorf("%+v: core %d is the lab's: %t, and the nodes': %t", c, cpu, lab.IsSet(cpu), rest.IsSet(cpu))
			}
		}
	}
}
