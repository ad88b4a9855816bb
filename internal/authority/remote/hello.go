package remote

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// The paths that anyone may call.
const (
	HelloPath   = "/v1/hello"
	GenesisPath = "/v1/genesis"
	// VersionsPath, with a number after it, has version 1 whole and each later one as its difference.
	VersionsPath = "/v1/versions/"
)

// Hello is a check-in, if it comes from a member, and may ask for a change to the caller's own place.
type Hello struct {
	Request *change.Change `json:"request,omitempty"`
	Contact *Contact       `json:"contact,omitempty"` // an authority's own
}

// Answer is the answer to a Hello.
type Answer struct {
	Latest   uint64        `json:"latest"` // the authority's latest roster version
	Contacts []Contact     `json:"contacts"`
	Next     time.Duration `json:"next"`              // when to check in again
	Dropped  bool          `json:"dropped,omitempty"` // the caller was dropped for absence, and may return
	SeenAs   string        `json:"seen_as"`           // the caller's IP address

	// A request gets one of these, in words for a person.
	Refusal  string `json:"refusal,omitempty"`
	Progress string `json:"progress,omitempty"`
}

// Rosters is somebody's chain. It must be safe for concurrent use.
type Rosters interface {
	// Roster returns a version, the latest for 0, or nil.
	Roster(version uint64) *roster.Roster
	// AddRoster checks and keeps the next version, as roster.Chain.Add does.
	AddRoster(*roster.Roster) error
}

// Greet says hello, learns of other authorities from the answer, and gives the roster versions
// that either side has to the other. So one that was signed offline reaches the services too.
func (c *Client) Greet(ctx context.Context, hello Hello, contacts *Directory, rosters Rosters) (Answer, error) {
	var answer Answer
	body, _ := json.Marshal(hello) // Strings, numbers and bytes always encode.
	data, err := c.do(ctx, http.MethodPost, HelloPath, body, MaxMessage)
	if err == nil {
		err = json.Unmarshal(data, &answer)
	}
	if err == nil {
		err = c.fetch(ctx, rosters, answer.Latest)
	}
	if err != nil {
		return answer, err
	}
	latest := rosters.Roster(0)
	if latest != nil && answer.Latest > 0 && answer.Latest < latest.Version {
		difference := rosters.Roster(answer.Latest + 1).Difference(rosters.Roster(answer.Latest))
		_, _ = c.do(ctx, http.MethodPost, VersionsPath, difference, MaxMessage) // Somebody else may have been quicker.
	}
	return answer, contacts.Learn(latest, answer.Contacts...)
}

// fetch brings rosters up to a version.
func (c *Client) fetch(ctx context.Context, rosters Rosters, version uint64) error {
	for version > 0 && rosters.Roster(version) == nil {
		next, err := c.next(ctx, rosters.Roster(0))
		if err != nil {
			return err
		}
		if rosters.Roster(next.Version) != nil {
			continue // Another authority was quicker.
		}
		if err := rosters.AddRoster(next); err != nil && !errors.Is(err, roster.ErrKnown) && !errors.Is(err, roster.ErrOld) {
			return err
		}
	}
	return nil
}

// next returns the version after latest, which is nil before the first.
func (c *Client) next(ctx context.Context, latest *roster.Roster) (*roster.Roster, error) {
	version, limit, decode := uint64(1), roster.MaxSize, roster.Decode
	if latest != nil {
		version, limit, decode = latest.Version+1, roster.MaxDifference, latest.Apply
	}
	data, err := c.Get(ctx, fmt.Sprint(VersionsPath, version), limit)
	if err != nil {
		return nil, err
	}
	r, err := decode(data)
	if err == nil && r.Version != version {
		return nil, fmt.Errorf("%s gave version %d for %d", c.address, r.Version, version)
	}
	return r, err
}
