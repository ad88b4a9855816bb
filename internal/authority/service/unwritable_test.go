package service

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/node/home"
)

func TestAnApplicantIsToldThatItsOwnFolderCannotKeepTheRoster(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		h, key := newHall(t, 1, 1, 2*time.Second), authoritytest.Key("applicant")
		h.start(0)
		blocked := home.RosterPath(h.outside.Dir, 2)
		check(t, os.Mkdir(blocked, 0o700))
		ctx, cancel := context.WithTimeout(contextOf(t), time.Minute)
		defer cancel()
		said := ""
		err := h.outside.Ask(ctx, remote.Petition{
			Key: key, Request: h.application(key, h.invitation(0, "one")), Granted: has(key),
			Progress: func(progress string) {
				if said = progress; strings.Contains(said, blocked) {
					check(t, os.Remove(blocked))
				}
			},
		})
		if err != nil {
			t.Errorf("it was last told %s, and then: %v", said, err)
		}
	})
}
