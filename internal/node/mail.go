package node

// This file runs what a node knows of its site's mail. That is the same whether it is alone, a follower or a member.

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/copies"
	"tallyfold.org/tallyfold/internal/mail/history"
	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/mail/onsite"
	"tallyfold.org/tallyfold/internal/node/home"
)

// saveSendersEvery bounds what a crash loses of what was learnt. An operator's edits, and reports, are saved at once.
const saveSendersEvery = time.Minute

func openMail(ctx context.Context, h *home.Home, opts *Options) (_ *judge.Judge, err error) {
	if opts.allowed == nil {
		if opts.allowed, err = allow.Open(filepath.Join(h.Dir, allow.FileName), opts.Log); err != nil {
			return nil, err
		}
		_ = opts.allowed.Make()     // Without the file the list is empty, and an addition tries again.
		go opts.allowed.Follow(ctx) // Nothing waits for its end, as the disk may hang.
	}
	senders, badSenders := known.Open(filepath.Join(h.Dir, known.FileName))
	site, badReports := onsite.Open(filepath.Join(h.Dir, onsite.ReportsFile), h.Config.Local)
	mail := &judge.Judge{
		Allowed: opts.allowed, Senders: senders, Site: site,
		Copies: copies.New(filepath.Join(h.DataDir(), "copies.v1")), History: history.New(filepath.Join(h.DataDir(), history.DirName)),
	}
	if err := mail.Stock.Open(h.DataDir()); err != nil {
		opts.Log.Warn("the traits of trusted mail could not be read, and will be learnt anew; give `tallyfold senders seed` again", "error", err)
	}
	return mail, errors.Join(badSenders, badReports)
}

// keepMail reads what can be learnt anew, and keeps all up to date on disk until ctx is done.
func keepMail(ctx context.Context, running *sync.WaitGroup, mail *judge.Judge, h *home.Home, log *slog.Logger) {
	countsFile := filepath.Join(h.DataDir(), onsite.CountsFile)
	if err := mail.Site.Counts.Load(countsFile); err != nil {
		log.Warn("the counts of this site's recipients could not be read, and begin anew", "error", err)
	}
	running.Go(func() { keepSaving(ctx, mail.Senders.Save, log) })
	running.Go(func() { keepSaving(ctx, mail.Stock.Flush, log) })
	running.Go(func() { keepSaving(ctx, func() error { return mail.Site.Counts.Save(countsFile) }, log) })
	running.Go(func() { mail.Copies.Run(ctx, log) })
	running.Go(func() { mail.History.Run(ctx, log) })
}

func keepSaving(ctx context.Context, save func() error, log *slog.Logger) {
	for ctx.Err() == nil {
		select {
		case <-time.After(saveSendersEvery):
		case <-ctx.Done():
		}
		if err := save(); err != nil {
			log.Warn("what was learnt of senders and their mail will be lost at a restart; free some space", "error", err)
		}
	}
}
