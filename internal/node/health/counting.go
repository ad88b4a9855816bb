package health

import (
	"slices"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const becomeGateway = "give the milter the key of one of the network's sources, with --source, or ask the authorities to accept claims"

// Applicant is among the roles of a node that has a member's keys, and follows until it has a place.
const Applicant = "applicant"

const comeBack = "a peer that was dropped for absence returns by itself, or logs why it cannot; any other must apply to join again"

// NotCounted returns why the node's mail is not being counted, or nil if it is.
func NotCounted(f Facts) *client.Trouble {
	takesClaims := slices.Contains(f.InForce.PolicyUnder(f.Genesis).Schemes, evidence.Claim.String())
	switch {
	case slices.Contains(f.Status.Roles, Applicant):
		return finding("mail", "tallyfold doctor says when it will count, or how to join", "this node is not a member yet")
	case f.Status.Follower:
		return finding("mail", "join with an invitation; if you have, tallyfold doctor says when it will count", "this node only follows the network")
	case !f.enrolled(f.InForce) && f.enrolled(f.Latest):
		return finding("mail", "wait", "this peer counts from %s", f.start(f.Latest))
	case !f.enrolled(f.InForce):
		return finding("mail", comeBack, "this peer is not on roster %d", f.InForce.Version)
	case f.MailRefused != nil && takesClaims:
		return finding("mail", "see to that; this ends with the next message that counts", "the latest message was refused: %v", f.MailRefused)
	case f.MailRefused != nil:
		return finding("mail", becomeGateway, "the latest message was refused: %v", f.MailRefused)
	case !takesClaims && f.Status.Counters["observations_taken"] == 0 && f.Status.Held == 0:
		return finding("mail", becomeGateway, "this network counts only stamped mail, and this node has had none since it started")
	}
	return nil
}
