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

	"github.com/samber/lo"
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
	Folder    string `json:"mailbox"`
	FolderID  string `json:"mailbox-guid"`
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

// rows runs a command that prints a table.
func rows[Row any](ctx context.Context, d Dovecot, args ...string) (table []Row, err error) {
	printed, err := d.run(ctx, append([]string{"-f", "json"}, args...)...)
	if unread := json.NewDecoder(bytes.NewReader(printed)).Decode(&table); unread != nil && unread != io.EOF && err == nil {
		err = fmt.Errorf("doveadm printed %.100q, which is not a table: %w", printed, unread)
	}
	return table, err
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
		some, failed := rows[stored](ctx, d, slices.Concat([]string{"fetch"}, who, []string{"user mailbox mailbox-guid uid guid hdr.message-id hdr.received"}, query)...)
		found, err = append(found, some...), errors.Join(err, failed)
	}
	return found, err
}

// isMissing says whether doveadm has failed for want of a folder. Its list of them will not tell, since that has mere parents too.
func isMissing(err error) bool {
	const notFound = 68
	exit, exited := errors.AsType[*exec.ExitError](err)
	return exited && exit.ExitCode() == notFound
}

// ensure makes a folder that a user does not have yet.
func (d Dovecot) ensure(ctx context.Context, user, folder string) error {
	status := func() error {
		_, err := d.run(ctx, "mailbox", "status", "-u", user, "uidnext", folder)
		return err
	}
	if err := status(); !isMissing(err) {
		return err
	}
	_, err := d.run(ctx, "mailbox", "create", "-s", "-u", user, folder)
	if err != nil && status() == nil { // The user's mail program may have been quicker.
		return nil
	}
	return err
}

// distinct leaves one of each message that was found twice: two patterns may name one user, and two users share an inbox.
// A folder's id will not tell, since an account that began as a copy of another has the same.
func (d Dovecot) distinct(ctx context.Context, found []stored) (each []stored) {
	for _, sameID := range lo.PartitionBy(found, func(m stored) string { return m.FolderID }) {
		ofUsers := lo.PartitionBy(sameID, func(m stored) string { return m.User })
		if len(ofUsers) > 1 {
			ofUsers = lo.UniqBy(ofUsers, func(of []stored) string {
				path, err := d.run(ctx, "mailbox", "path", "-u", of[0].User, of[0].Folder)
				return lo.Ternary(err == nil, string(path), of[0].User) // At worst, a move is told twice.
			})
		}
		for _, ofOne := range ofUsers {
			each = append(each, lo.UniqBy(ofOne, func(m stored) string { return m.UID })...)
		}
	}
	return each
}

// only is the query for some messages of one folder. No one name is enough: a * in a user's is a wildcard to doveadm,
// a copied account has the folder's id, and a folder that is made anew uses its UIDs again.
func only(messages []stored) []string {
	uids := lo.Map(messages, func(m stored, _ int) string { return m.UID })
	return append([]string{"mailbox", messages[0].Folder, "mailbox-guid", messages[0].FolderID, "uid", strings.Join(uids, ",")}, byGUID(messages)...)
}

// byGUID is a query that still finds them after a move.
func byGUID(messages []stored) []string {
	query := []string{"("}
	for _, m := range messages {
		query = append(query, "guid", m.GUID, "or")
	}
	query[len(query)-1] = ")"
	return query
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
