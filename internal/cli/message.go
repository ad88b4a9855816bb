package cli

// This file lets a saved message stand for its fingerprints.

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/samber/lo"
	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/keyset"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
)

// fingerprintsIn returns the arguments, with the keys of each message in place of its file.
func fingerprintsIn(arguments []string) (fingerprints []string, err error) {
	for _, name := range arguments {
		keys := []string{name}
		if namesFile(name) {
			if keys, err = keysInFile(name); err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
		}
		fingerprints = append(fingerprints, keys...)
	}
	return asListed(fingerprints), nil
}

func namesFile(argument string) bool {
	_, err := hex.DecodeString(argument)
	return err != nil && isFile(argument)
}

// keysInFile returns every key that may score a message. The one that did, by its header, comes first.
func keysInFile(name string) (keys []string, err error) {
	raw, err := firstMessage(nil, []string{name})
	switch {
	case errors.Is(err, errMoreMessages):
		return nil, errors.New("this is a mailbox; save the one message that is meant")
	case err != nil:
		return nil, err
	case !mailbox.IsMessage(raw):
		return nil, fmt.Errorf("this is not mail; give a whole message, with its header, or for a list of fingerprints $(cat %s)", name)
	}
	if keys = keyset.Scoring(raw); len(keys) == 0 {
		return nil, errors.New("this message has no keys, so it is never scored")
	}
	return keys, nil
}

// telling returns the key that says most about a message, and the first of those that say as much.
func telling(cmd *cobra.Command, a *asker, keys []string, scheme string) (string, error) {
	node, err := a.connect()
	if err != nil {
		return "", err
	}
	found, err := lookUp(cmd.Context(), node, keys, scheme)
	if err != nil {
		return "", advise(err, a.api.address)
	}
	best := lo.MaxBy(found.Results, func(r, best client.Result) bool { return weight(r) > weight(best) })
	return best.Fingerprint, nil
}
