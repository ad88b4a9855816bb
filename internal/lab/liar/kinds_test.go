package liar

import (
	"testing"

	"tallyfold.org/tallyfold/internal/wire"
)

func TestEveryKindOfMessageHasARule(t *testing.T) {
	for kind := wire.Kind(1); kind < wire.Kinds; kind++ {
		if kind.Known() && rulesByKind[kind] == nil {
			t.Errorf("the liar has no rule for %q", kind)
		}
	}
}

func TestAKindWithoutARuleIsFatal(t *testing.T) {
	kept := rulesByKind[wire.Heartbeat]
	rulesByKind[wire.Heartbeat] = nil
	defer func() { rulesByKind[wire.Heartbeat] = kept }()
	for name, pass := range map[string]func(*Liar, *wire.Message){
		"heard": func(l *Liar, m *wire.Message) { l.incoming(0, m) },
		"said":  func(l *Liar, m *wire.Message) { l.outgoing(0, m) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if said, _ := recover().(string); said == "" {
					t.Error("the liar passed it on")
				}
			}()
			pass(&Liar{}, &wire.Message{Kind: wire.Heartbeat})
		})
	}
}
