package api

// This file has the calls about the site's own evidence.

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func siteRoutes() []route {
	describe := onThisMachine((*server).localEvidence)
	return []route{{
		method: http.MethodPost, path: "/v1/mail/withdrawals", handle: (*server).withdraw, alone: (*server).withdraw, beforeEpoch: true,
		id: "withdraw", summary: "Take back reports of spam",
		description: "Answers once that is on the node's disk. The operator takes back everybody's reports, and anybody else their own. " +
			"A network keeps what it was told.",
		request: client.Withdrawal{}, answer: client.Withdrawn{},
		refusals: map[int]string{http.StatusInsufficientStorage: "The node's disk has failed."},
	}, {
		method: http.MethodGet, path: "/v1/mail/local", handle: (*server).localSpam, alone: (*server).localSpam,
		id: "localSpam", summary: "List what this site's own reports make spam",
		params: followParams()[:1], answer: client.LocalSpam{},
	}, {
		method: http.MethodGet, path: "/v1/mail/local/{fingerprint}", handle: describe, alone: describe,
		id: "localEvidence", summary: "Read this site's own evidence on a key",
		params: []param{fingerprintParam}, answer: client.LocalEvidence{},
		refusals: map[int]string{http.StatusForbidden: "The client is not on the node's own machine, or its user is not an operator."},
	}}
}

func checkReporter(r client.Reporter) error {
	if !slices.Contains([]string{"", client.ByOperator, client.ByTrap, client.ByFilter, client.ByUser}, r.By) {
		return malformed("a reporter is the operator, a trap, a filter or a user, and not %.30q", r.By)
	}
	return nil
}

func (s *server) withdraw(r *http.Request) (any, error) {
	var w client.Withdrawal
	if err := readJSON(r, &w); err != nil {
		return nil, err
	}
	key, err := checkWithdrawal(w)
	if err := cmp.Or(err, vouch(r, &w.Reporter)); err != nil {
		return nil, err
	}
	done := client.Withdrawn{Standing: s.standing()}
	if done.Reports, err = s.local.Mail.Withdraw(w.Reporter, w.Message, key, s.dateIn(done.Epoch)); err != nil {
		return nil, refusal{http.StatusInsufficientStorage, err}
	}
	return done, needsEpoch(done.Standing, "it has taken the withdrawal")
}

// needsEpoch is for a call whose work at the site is done, since a mail program will not make it again. Only its answer must wait.
func needsEpoch(standing client.Standing, done string) error {
	if standing.Epoch == 0 {
		return fmt.Errorf("%w; %s", peer.ErrNoEpoch, done)
	}
	return nil
}

// checkWithdrawal returns its key, if it has one in place of a message.
func checkWithdrawal(w client.Withdrawal) ([]byte, error) {
	switch err := checkReporter(w.Reporter); {
	case err != nil:
		return nil, err
	case (w.Message == nil) == (w.Fingerprint == ""):
		return nil, malformed(`give either a "message" or a "fingerprint"`)
	case w.Message != nil:
		return nil, checkMessage(*w.Message)
	}
	return parseKey(w.Fingerprint)
}

func parseKey(fingerprint string) ([]byte, error) {
	item, err := parseItem(evidence.Claim, fingerprint)
	if err != nil {
		return nil, err
	}
	return item.Fingerprint(), nil
}

func (s *server) localEvidence(r *http.Request) (any, error) {
	key, err := parseKey(r.PathValue("fingerprint"))
	if err != nil {
		return nil, err
	}
	standing := s.standing()
	found := s.local.Mail.Site.Describe(key, s.dateIn(standing.Epoch))
	found.Standing = standing
	return found, nil
}

func (s *server) localSpam(r *http.Request) (any, error) {
	standing, allowed := s.standing(), s.local.Mail.Allowed.List()
	if s.local.Mail.Site == nil {
		return client.LocalSpam{Standing: standing, Keys: []string{}, Digests: []string{}, Withdrawn: []string{}}, nil
	}
	spared := func(key []byte) bool { return allowed.Fingerprint(key) || !s.alone() && s.local.Clearings.Cleared(key) }
	found := s.local.Mail.Site.Reports.Spam(r.URL.Query().Get("cursor"), spared, s.dateIn(standing.Epoch))
	found.Standing = standing
	return found, nil
}
