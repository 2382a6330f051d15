package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newWatchCommand) }

type watcher struct {
	cmd    *cobra.Command
	share  float64
	script string
	last   uint64 // the version that was reported last

	repoFile string
	repo     config.Repo
	log      *slog.Logger
}

func newWatchCommand() *cobra.Command {
	var w watcher
	cmd := &cobra.Command{
		Use:   "watch [--reached SHARE] [--after N] [--exec COMMAND]",
		Short: "Print each new version, or run a command for it, once the fleet has it",
		Long: `Print each new version, in order, once a share of all mirrors has it or a later
one. It needs no key, waits out any outage, and runs until it is stopped.

With --exec, a version is printed once the command has passed for it. The command
has the version in $SLIPWAY_VERSION, and the one before in $SLIPWAY_PREVIOUS,
which is 0 if there is none or it has expired. If the command fails, watch exits
1, and says how to go on from there. It exits 5 in the same way if a version has
expired before its turn.`,
		Example: `  slipway watch --exec 'slipway diff "$SLIPWAY_PREVIOUS" "$SLIPWAY_VERSION" >changes && ./announce <changes'`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			w.cmd = cmd
			if err := w.run(cmd.Context()); cmd.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
	cmd.Flags().Float64Var(&w.share, "reached", 0.9, "the `share` of all mirrors, silent ones included, to wait for; 0 waits only for the origin")
	cmd.Flags().Uint64Var(&w.last, "after", 0, "begin with the version after `N` (default: the head)")
	cmd.Flags().StringVar(&w.script, "exec", "", "run this shell `command` for each version")
	refuseRepeats(cmd, "exec")
	return cmd
}

func (w *watcher) run(ctx context.Context) (err error) {
	if w.share != 0 && !validFraction(w.share) {
		return fail.As(fail.ErrUsage, "--reached must be from 0 to 1, such as 0.9")
	}
	if _, err := commandFlag(w.cmd, "exec", w.script); err != nil {
		return err
	}
	if w.repoFile, err = repoPath(); err != nil {
		return err
	}
	if w.repo, err = config.LoadRepo(w.repoFile); err != nil {
		return err
	}
	w.log = newCommandLogger()
	if err := w.findStart(ctx); err != nil {
		return err
	}
	return new(readFlags).withReader(func(r *session.Reader) error {
		for {
			if err := w.reportNext(ctx, r); err != nil {
				return err
			}
		}
	})
}

func (w *watcher) findStart(ctx context.Context) error {
	if w.cmd.Flags().Changed("after") {
		return nil
	}
	for {
		head, err := admin.ReadHead(ctx, w.repo, timeout())
		if !errors.Is(err, fail.ErrUnavailable) {
			w.last = head
			return err
		}
		w.log.Warn("still waiting", "because", err)
	}
}

// reportNext waits for some versions, and reports them.
func (w *watcher) reportNext(ctx context.Context, r *session.Reader) error {
	reached, err := admin.AwaitReached(ctx, w.repo, w.share, w.last, timeout(), w.log)
	if err != nil {
		return err
	}
	roots, err := w.rootsThrough(ctx, r, reached)
	if err != nil {
		w.log.Warn("still waiting", "because", err)
		delay.For(ctx, time.Second)
		return ctx.Err()
	}
	for _, root := range roots {
		if before := r.Chain().Latest().Before(root.Version); before > w.last {
			return fail.As(fail.ErrExpired, "the versions after %d and up to %d have expired unreported; to go on without them, run this again with --after %[2]d", w.last, before)
		}
		if err := w.report(ctx, r, root); err != nil {
			return err
		}
		w.last = root.Version
	}
	return nil
}

// rootsThrough returns those after the last, oldest first. The fleet's status isn't signed, and these are.
func (w *watcher) rootsThrough(ctx context.Context, r *session.Reader, newest uint64) (roots []trust.SignedRoot, _ error) {
	s, err := r.At(ctx, newest)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	for root, err := range s.History(ctx) {
		if err != nil {
			return nil, err
		}
		if root.Version > w.last {
			roots = append(roots, root)
		}
		if root.Version <= w.last+1 {
			break
		}
	}
	slices.Reverse(roots)
	return roots, nil
}

// previous returns the version that was reported last, or 0 if that can never be read again.
func (w *watcher) previous(ctx context.Context, r *session.Reader) uint64 {
	s, err := r.At(ctx, w.last)
	if errors.Is(err, fail.ErrExpired) || errors.Is(err, fail.ErrNotFound) {
		return 0
	}
	if err == nil {
		_ = s.Close() // never fails
	}
	return w.last
}

func (w *watcher) report(ctx context.Context, r *session.Reader, root trust.SignedRoot) error {
	if w.script != "" {
		shell := newShell(ctx, w.cmd, w.script)
		shell.Env = append(shell.Environ(), "SLIPWAY_REPO="+w.repoFile, fmt.Sprint("SLIPWAY_VERSION=", root.Version), fmt.Sprint("SLIPWAY_PREVIOUS=", w.previous(ctx, r)))
		if err := shell.Run(); err != nil {
			return fmt.Errorf("the command failed for version %d: %w; to go on with that version, run this again with --after %d", root.Version, err, w.last)
		}
	}
	event := struct {
		Version   uint64 `json:"version"`
		Previous  uint64 `json:"previous"`
		Publisher string `json:"publisher"`
		Message   string `json:"message,omitempty"`
	}{root.Version, w.last, root.Publisher, root.Message}
	return printResult(w.cmd, event, fmt.Sprint(root.Version))
}
