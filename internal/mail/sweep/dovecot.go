package sweep

// This file calls doveadm.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
)

// Dovecot is reached through its own program, so that any storage will do, and its indexes and quotas stay right.
type Dovecot struct {
	// Command is doveadm, with any words that go before its own.
	Command []string
	// Users may have wildcards. If there are none, all users are meant.
	Users []string
}

// stored is a message in somebody's folder.
type stored struct {
	User      string `json:"user"`
	UID       string `json:"uid"`
	GUID      string `json:"guid"`
	MessageID string `json:"hdr.message-id"`
	Received  string `json:"hdr.received"`
}

// run returns what was printed even if it fails, since one user's broken mailbox does not stop it.
func (d Dovecot) run(ctx context.Context, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, d.Command[0], slices.Concat(d.Command[1:], args)...)
	var said bytes.Buffer
	cmd.Stderr = &said
	printed, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s %s: %w: %.500s", strings.Join(d.Command, " "), strings.Join(args[:min(4, len(args))], " "), err, bytes.TrimSpace(said.Bytes()))
	}
	return printed, err
}

// search returns the messages that fit a query, of all the users that could be read.
func (d Dovecot) search(ctx context.Context, query ...string) (found []stored, err error) {
	whose := [][]string{{"-A"}}
	if len(d.Users) > 0 {
		whose = nil
	}
	for _, user := range d.Users {
		whose = append(whose, []string{"-u", user})
	}
	for _, who := range whose {
		printed, failed := d.run(ctx, slices.Concat([]string{"-f", "json", "fetch"}, who, []string{"user uid guid hdr.message-id hdr.received"}, query)...)
		var some []stored
		if unread := json.NewDecoder(bytes.NewReader(printed)).Decode(&some); unread != nil && unread != io.EOF && failed == nil {
			failed = fmt.Errorf("doveadm printed %.100q, which is not a list of messages: %w", printed, unread)
		}
		found, err = append(found, some...), errors.Join(err, failed)
	}
	return found, err
}

// ensure makes a folder that a user does not have yet.
func (d Dovecot) ensure(ctx context.Context, user, folder string) error {
	listed, err := d.run(ctx, "mailbox", "list", "-u", user) // Given a name, it lists that whether it exists or not.
	if err == nil && !slices.Contains(strings.Split(string(listed), "\n"), folder) {
		_, err = d.run(ctx, "mailbox", "create", "-s", "-u", user, folder)
	}
	return err
}
