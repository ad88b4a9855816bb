package milter

// This file answers `tallyfold doctor`, which tries the whole path through a mail server and delivers nothing.

import (
	"net"

	protocol "github.com/d--j/go-milter"
)

// Mail from ProbeSender is refused with one of the two answers, if it comes from the mail server's own machine.
const (
	ProbeSender  = "probe@tallyfold.invalid"
	ProbeReached = "Tallyfold: the milter has reached its node"
	ProbeLost    = "Tallyfold: the milter has no answer from its node"
)

// isProbe is false for a stranger, who is not to learn when mail passes unchecked.
func (s *session) isProbe(sender string, m protocol.Modifier) bool {
	if sender != ProbeSender {
		return false
	}
	client := net.ParseIP(s.client)
	return client.IsLoopback() || client != nil && client.Equal(net.ParseIP(m.Get(protocol.MacroDaemonAddr)))
}

func (s *session) answerProbe() (*protocol.Response, error) {
	if err := s.config.Scanner.Reach(); err != nil {
		s.config.Log.Warn("no answer from the node; try `tallyfold doctor`", "error", err)
		return protocol.RejectWithCodeAndReason(550, "5.7.1 "+ProbeLost)
	}
	return protocol.RejectWithCodeAndReason(550, "5.7.1 "+ProbeReached)
}
