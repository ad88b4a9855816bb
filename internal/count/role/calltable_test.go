package role

import "testing"

func TestACallTableIsAMap(t *testing.T) {
	const calls, scatter = 3*maxRecentCalls + 7, 0x9e3779b97f4a7c15
	var table callTable
	for round := range Ticket(2) {
		for i := range uint64(calls) {
			table.put(i*scatter, call{Ticket(i), round})
		}
	}
	for i := range uint64(2 * calls) {
		if c, found := table.get(i * scatter); found != (i < calls) || found && c != (call{Ticket(i), 1}) {
			t.Fatalf("call %d: got %v, %v", i, c, found)
		}
	}
}
