package allow

import (
	"fmt"
	"testing"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
)

func TestATraceIsAllowedAsItsMessageIs(t *testing.T) {
	crowd := lo.Times(3*maxTraced, func(i int) string { return fmt.Sprint(i, "@site.example") })
	messages := []client.Message{
		{From: "news@club.example"}, {From: "zoë@xn--bcher-kva.example", Aligned: true}, {From: "@club.example", Aligned: true}, {From: "news@a.club.example"},
		{Recipients: []string{"Abuse@site.example"}}, {Recipients: []string{"abuse@site.example", "ada@site.example"}}, {Recipients: []string{"Postmaster"}}, {Recipients: crowd},
	}
	for _, line := range []string{
		"spoofable-sender News@club.example", "sender news@club.example", "sender ZOË@bücher.example", "sender *@club.example", "spoofable-sender news@*.club.example",
		"recipient abuse@*", "recipient *@site.example", "recipient postmaster@site.example",
	} {
		list, err := Parse([]byte(line))
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range messages {
			trace := List{}.Trace(m)
			surely, maybe := list.ForTrace(trace)
			_, want := list.Match(m)
			_, sure := surely.Match(trace.Message())
			if _, may := maybe.Match(trace.Message()); sure != want || may != want {
				t.Errorf("%s allows %+v: %v; and its trace: %v, %v", line, m, want, sure, may)
			}
		}
	}
}

func TestAVagueEntryLeavesOnlyEarlierMailInDoubt(t *testing.T) {
	list, _ := Parse([]byte("spoofable-sender news-*@club.example"))
	m := client.Message{From: "sales@club.example"}
	for before, trace := range map[bool]Trace{true: List{}.Trace(m), false: list.Trace(m)} {
		surely, maybe := list.ForTrace(trace)
		_, sure := surely.Match(trace.Message())
		if _, may := maybe.Match(trace.Message()); sure || may != before {
			t.Errorf("it came before the entry: %v; it is surely allowed: %v; maybe: %v", before, sure, may)
		}
	}
}
