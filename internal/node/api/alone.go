package api

// This file has the calls of a node that has no network, where they differ.

import (
	"net/http"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/node/exposition"
	"tallyfold.org/tallyfold/internal/node/link"
	"tallyfold.org/tallyfold/internal/program"
)

// aloneStanding has the first epoch, so that the epoch does not go back when the node joins a network.
var aloneStanding = client.Standing{Epoch: 1}

// NewAlone returns the API of a node that has no network. Of local, it uses only Mail and Ports.
func NewAlone(local Local) http.Handler {
	all := routes()
	for i, r := range all {
		if all[i].handle = r.alone; r.alone == nil {
			all[i].handle = (*server).needsNetwork
		}
	}
	return (&server{local: local}).mount(all)
}

func (s *server) alone() bool { return s.node == nil }

func (*server) needsNetwork(*http.Request) (any, error) {
	return nil, refuse(http.StatusConflict, "this node runs alone, and that takes a network; `tallyfold why` explains its scores, and `tallyfold join` gives it one")
}

func (s *server) judgeAlone(r *http.Request) (any, error) {
	m, err := readMessage(r)
	if err != nil {
		return nil, err
	}
	finding, _ := s.local.Mail.Judge(judge.Alone{}, m, s.dateIn(aloneStanding.Epoch)) // No key is refused.
	return client.Judgement{Standing: aloneStanding, Finding: finding}, nil
}

func (s *server) readyAlone(*http.Request) (any, error) { return aloneStanding, nil }

func (s *server) statusAlone(*http.Request) (any, error) { return s.describeAlone(), nil }

func (s *server) describeAlone() client.Status {
	return client.Status{
		Standing: aloneStanding, Alone: true, Release: program.Version(), Protocol: link.NewestProtocol, Ports: s.local.Ports,
		Counters: s.local.Mail.Counters(), Warnings: s.local.Mail.Allowed.List().Warnings(),
		Schemes: []string{}, Roles: []string{}, Neighbours: []uint32{}, Queues: []client.Queue{},
	}
}

func (s *server) metricsAlone(*http.Request) (any, error) {
	var text exposition.Text
	text.Add("gauge", "alone", "1 if the node has no network.", 1)
	return s.withCounters(text, s.describeAlone()), nil
}
