package sweep

// This file calls doveadm.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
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
	// Lock is held by each doveadm too, since that outlives a sweep which is killed.
	Lock *os.File
}

// stored is a message in somebody's folder.
type stored struct {
	User      string `json:"user"`
	Folder    string `json:"mailbox-guid"`
	UID       string `json:"uid"`
	GUID      string `json:"guid"`
	MessageID string `json:"hdr.message-id"`
	Received  string `json:"hdr.received"`
}

// run returns what was printed even if it fails, since one user's broken mailbox does not stop it.
func (d Dovecot) run(ctx context.Context, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, d.Command[0], slices.Concat(d.Command[1:], args)...)
	var said bytes.Buffer
	cmd.Stderr, cmd.ExtraFiles = &said, []*os.File{d.Lock}
	printed, err := cmd.Output()
	if err != nil {
		cause, _, _ := bytes.Cut(said.Bytes(), []byte("\nPanic: ")) // A backtrace follows, if Dovecot is not running.
		err = fmt.Errorf("%s %s: %w: %.500s", strings.Join(d.Command, " "), strings.Join(args[:min(4, len(args))], " "), err, bytes.TrimSpace(cause))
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
		printed, failed := d.run(ctx, slices.Concat([]string{"-f", "json", "fetch"}, who, []string{"user mailbox-guid uid guid hdr.message-id hdr.received"}, query)...)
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

// flag adds or removes keywords, which are parted by spaces.
func (d Dovecot) flag(ctx context.Context, verb, user, keywords string, query []string) error {
	_, err := d.run(ctx, append([]string{"flags", verb, "-u", user, keywords}, query...)...)
	return err
}

func (d Dovecot) move(ctx context.Context, user, to string, query []string) error {
	_, err := d.run(ctx, append([]string{"move", "-u", user, to}, query...)...)
	return err
}
