package verify

import (
	"errors"
	"fmt"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// status says in words what a certified entry amounts to. Jurors sign no status, so it is worked out again from the rosters.
func (v Verifier) status(version *rules.Version, e rules.Entry, c client.Certificate) (string, error) {
	status, words := client.Popular, client.Popular
	bars, err := v.barsFor(e)
	if err != nil {
		return "", err
	}
	if bars.Reported(e) {
		status, words = client.Reported, "only reported: liars alone could have made so many claims"
	}
	switch {
	case c.Status != "" && c.Status != status:
		return "", fmt.Errorf("it says %.20q, but a listing with %d holders in epoch %d is %s", c.Status, e.Count, e.CountedIn, status)
	case len(c.Stamps) > 0:
		sources, err := sourcesOf(version, e, c.Stamps)
		return fmt.Sprintf("%s; sources of its stamps: %d", words, sources), err
	case version.LeastSources(e.Item, e.CountedIn) > 1:
		return words + "; the file has no stamps, so only the jurors have checked their sources", nil
	}
	return words, nil
}

// barsFor goes back through the versions until an entry's status is certain.
func (v Verifier) barsFor(e rules.Entry) (rules.Bars, error) {
	for versions := v.rosters.Versions(); ; {
		bars := rules.BarsOf(v.genesis, versions)
		if bars.Known(e) {
			return bars, nil
		}
		before := v.past(versions[0].Version - 1)
		if before == nil {
			return bars, fmt.Errorf("its status cannot be checked without roster %d; name the folder of a node or an authority that ran at that time", versions[0].Version-1)
		}
		versions = append([]*roster.Roster{before}, versions...)
	}
}

// sourcesOf checks stamps as a juror does. They come from a tally, which shows no renewal, so none need be fresh.
func sourcesOf(version *rules.Version, e rules.Entry, stamps []client.HolderReport) (int, error) {
	if e.Item.Scheme() != evidence.Stamp {
		return 0, fmt.Errorf("it has stamps, but lists a %v", e.Item.Scheme())
	}
	proof := rules.Proof{Item: e.Item, CountedIn: e.HeldIn(), HeardIn: e.CountedIn}
	for _, s := range stamps {
		proof.Reports = append(proof.Reports, evidence.Report{Item: e.Item, Holder: roster.ID(s.Holder), Evidence: s.Evidence})
	}
	if err := version.CheckProof(proof); err != nil && !errors.Is(err, rules.ErrNotFresh) {
		return 0, fmt.Errorf("its stamps: %w", err)
	}
	return proof.Sources(), nil
}
