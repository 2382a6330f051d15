package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/fleet"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/load"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
)

func init() { register(newLoadCommand) }

func newLoadCommand() *cobra.Command {
	var o load.Options
	var mirrorsFile string
	cmd := &cobra.Command{
		Use:   "load",
		Short: "Run checked client sessions against a running repository that holds a stand-in tree",
		Args:  cobra.NoArgs,
	}
	addRepoFlag(cmd, &o.Repo)
	addMirrorsFlag(cmd, &mirrorsFile)
	cmd.Flags().Var(&o.Region, "region", "run only this region's share of the sessions: eu, us or asia")
	addLoadFlags(cmd, &o)
	cmd.Flags().IPSliceVar(&o.From, "from", nil, "`addresses` of this host, of which each session uses one (repeatable)")
	cmd.Flags().StringArrayVar(&o.Redirectors, "redirector", nil, "act as stock package managers of the redirectors at these `URLs` (repeatable)")
	cmd.Flags().Uint64Var(&o.Seed, "seed", 0, "what the sessions follow from (default: random)")
	cmd.Flags().DurationVar(&o.For, "for", 10*time.Minute, "how long to start sessions; 0 is until interrupted")
	out := addOutFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.Mirrors, err = roster.Read(mirrorsFile); err != nil {
			return err
		}
		if o.Dir, err = os.MkdirTemp("", "slipway-lab-"); err != nil {
			return err
		}
		defer os.RemoveAll(o.Dir)
		o.Seed = cmp.Or(o.Seed, rand.Uint64N(1e9))
		return reporting(cmd, *out, func(out string, report *fleet.Report) error {
			o.Out = out
			fmt.Fprintln(cmd.ErrOrStderr(), "recording sessions in", out)
			sessions, err := load.Run(cmd.Context(), o)
			report.Seed = o.Seed
			report.Loads = []load.Report{sessions}
			return err
		})
	}
	return cmd
}
