package api

import (
	"net/http"

	"tallyfold.org/tallyfold/client"
)

func acceptedRoute() route {
	return route{
		method: http.MethodPost, path: "/v1/mail/accepted", handle: counting((*server).accepted), alone: counting((*server).accepted),
		id: "accepted", summary: "Say that an aligned message was finally accepted",
		description: "Senders are learnt only by this call. Make it once no filter can refuse the message, or call it spam.",
		request:     client.Acceptance{}, answer: client.Standing{},
	}
}

func (s *server) accepted(r *http.Request) (any, error) {
	var a client.Acceptance
	if err := readJSON(r, &a); err != nil {
		return nil, err
	}
	if a.Own == "" && (a.Signer == "" || a.Status == "") {
		return nil, malformed("give the message's signer, and the status that it was answered with")
	}
	standing := s.standing()
	s.local.Mail.Accepted(a, s.dateIn(standing.Epoch))
	return standing, nil
}
