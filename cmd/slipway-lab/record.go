package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/judge"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/workload"
	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/delay"
)

func init() {
	register(newRecordCommand)
	register(newJudgeCommand)
}

var errBroken = errors.New("a promise was broken")

func newRecordCommand() *cobra.Command {
	var o workload.Options
	var header history.Header
	cmd := &cobra.Command{
		Use:   "record",
		Short: "Record publishers and clients against servers that you run and break",
		Long: `Run publishers and clients in a new folder of a running repository, and record all
that they send and get. Have every server back by the end: each is then read in full.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&o.CLI.Binary, "binary", "slipway", "the slipway `program` to run")
	flags.StringVar(&o.CLI.Repo, "repo", os.Getenv("SLIPWAY_REPO"), "the repository's repo.toml `file`")
	flags.StringVar(&o.CLI.Key, "key", os.Getenv("SLIPWAY_KEY"), "a credential `file` that may publish anywhere")
	flags.StringSliceVar(&header.Mirrors, "mirror", nil, "a mirror's `URL` (repeatable)")
	flags.Uint64Var(&header.Seed, "seed", 0, "what the choices follow from (default: random)")
	flags.DurationVar(&o.Settle, "settle", time.Minute, "how long publishers, and then servers, get to finish")
	length := flags.Duration("for", time.Minute, "how long to start new work")
	out := flags.StringP("out", "o", "history.jsonl", "the `file` to write")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		repo, err := config.LoadRepo(o.CLI.Repo)
		if err != nil {
			return err
		}
		header.Origins = repo.OriginURLs()
		header.Seed = cmp.Or(header.Seed, rand.Uint64N(1e9))
		header.Folder = fmt.Sprintf("lab-%08x", rand.Uint32())
		for i, url := range header.Mirrors {
			header.Mirrors[i] = strings.TrimSuffix(url, "/")
		}
		if o.CLI.State, err = os.MkdirTemp("", "slipway-lab-"); err != nil {
			return err
		}
		defer os.RemoveAll(o.CLI.State)
		if o.Recorder, err = history.Create(*out, header); err != nil {
			return err
		}
		lasting := context.WithoutCancel(cmd.Context()) // an interrupt only ends the run early
		w, err := workload.Start(lasting, o)
		if err == nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "recording in %s/ for %v\n", header.Folder, *length)
			delay.For(cmd.Context(), *length)
			w.Finish(lasting, slices.Concat(header.Origins, header.Mirrors))
		}
		return errors.Join(err, o.Recorder.Close())
	}
	return cmd
}

func newJudgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "judge FILE",
		Short: "Hold a recorded history against each promise",
		Args:  cobra.ExactArgs(1),
	}
	replaced := cmd.Flags().StringSlice("replaced", nil, "the `URL` of a mirror that was given an old or empty disk (repeatable)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		h, err := history.Load(args[0])
		if err != nil {
			return err
		}
		for _, url := range *replaced {
			url = strings.TrimSuffix(url, "/")
			if !slices.Contains(h.Mirrors, url) {
				return fmt.Errorf("--replaced: %s is none of the recorded mirrors, %q", url, h.Mirrors)
			}
			h.Faults = append(h.Faults, history.Fault{Span: history.Span{End: history.Never}, Kind: history.Wipe, Server: url})
		}
		verdict := judge.Judge(h)
		fmt.Fprint(cmd.OutOrStdout(), verdict)
		if len(verdict.Violations) > 0 {
			return errBroken
		}
		return nil
	}
	return cmd
}
