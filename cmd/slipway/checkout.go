package main

import (
	"context"
	"fmt"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/progress"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newCheckoutCommand) }

func newCheckoutCommand() *cobra.Command {
	var prefix string
	var discard []string
	cmd := &cobra.Command{
		Use:   "checkout DIR",
		Short: "Make or update a working copy",
		Long: `Checkout brings DIR to a version and prints its number. It fetches only what
differs, resumes if interrupted, and leaves a record from which publish continues.

Local edits are kept. If one is in the way, nothing is changed and it is named.
In a DIR with no record, so is any path that the version lacks.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addReadFlags(cmd)
	cmd.Flags().StringVar(&prefix, "prefix", "", "the repository's `folder` that DIR stands for (default: the one it was used with, or the root)")
	cmd.Flags().StringArrayVar(&discard, "discard", nil, "throw away the local edits and additions at and beneath this `path` in DIR (repeatable)")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		o := workcopy.Options{Tree: args[0], Patience: timeout()}
		if o.Prefix, err = prefixFlag(cmd, prefix); err != nil {
			return err
		}
		if discard, err = cleanArgs("--discard", discard); err != nil {
			return err
		}
		if o.Repo, o.StateDir, err = repoAndState(); err != nil {
			return err
		}
		return flags.withReader(func(r *session.Reader) error {
			o.Reader = r
			return checkout(cmd, flags, o, discard)
		})
	}
	return cmd
}

func checkout(cmd *cobra.Command, flags *readFlags, o workcopy.Options, discard []string) (err error) {
	if os.Mkdir(o.Tree, 0o777) == nil {
		defer func() {
			if err != nil {
				_ = os.Remove(o.Tree) // only if it is still empty
			}
		}()
	} else if err := os.MkdirAll(o.Tree, 0o777); err != nil {
		return err
	}
	wc, err := workcopy.Open(cmd.Context(), o)
	if err != nil {
		return err
	}
	defer wc.Close()
	// This comes before the version is chosen, since it may raise the floor.
	if err := wc.Resume(cmd.Context(), settleInterrupted); err != nil {
		return err
	}
	return flags.withSession(cmd, func(ctx context.Context, s *session.Session) error {
		var tally workcopy.Tally
		stop := progress.Show(cmd.ErrOrStderr(), tally.String)
		err := wc.Checkout(ctx, s, discard, &tally)
		stop()
		if err != nil {
			return err
		}
		version := s.Root().Version
		return printResult(cmd, versionResult{Version: version}, strconv.FormatUint(version, 10))
	})
}

// settleInterrupted asks the origin whether an interrupted publish landed. It is the one case
// in which a checkout needs a credential.
func settleInterrupted(ctx context.Context, request, publisher string) (control.Outcome, bool, error) {
	p, closePublisher, err := openPublisher(control.Request{})
	if err != nil {
		return control.Outcome{}, false, fmt.Errorf("an interrupted publish of this working copy must be settled first: %w", err)
	}
	defer closePublisher()
	return p.Settle(ctx, request, publisher)
}
