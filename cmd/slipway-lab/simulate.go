package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/simulate"
)

func init() { register(newSimulateCommand) }

func newSimulateCommand() *cobra.Command {
	const maxMirrors = 20_000
	var o simulate.Options
	var mirrors int
	cmd := &cobra.Command{
		Use:   "simulate",
		Short: "Run the real planner against a simulated fleet",
		Example: `  slipway-lab simulate --mirrors 2000
  slipway-lab simulate --mirrors 2000 --nearest 10ms --farthest 150ms`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			switch {
			case mirrors < 1 || mirrors > maxMirrors || o.Count < 1:
				return fmt.Errorf("--mirrors must be from 1 to %d, and --count at least 1", maxMirrors)
			case o.Nearest < 0 || o.Farthest < o.Nearest:
				return errors.New("--nearest must be from 0 to --farthest")
			}
			o.Roster = roster.Standard(mirrors, o.Seed)
			report, err := simulate.Run(cmd.Context(), o)
			if err == nil {
				fmt.Fprint(cmd.OutOrStdout(), report)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&mirrors, "mirrors", 2000, "mirrors in the fleet")
	flags.IntVar(&o.Count, "count", 10, "routine publishes")
	flags.DurationVar(&o.Nearest, "nearest", 0, "the shortest round trip between two hosts")
	flags.DurationVar(&o.Farthest, "farthest", 0, "the longest round trip between two hosts")
	flags.IntVar(&o.Regions, "regions", 0, "put the hosts in this many regions along a line, not at random distances")
	flags.BoolVar(&o.JoinUnshaped, "join-unshaped", false, "shape the links only after the mirrors have measured them")
	flags.Uint64Var(&o.Seed, "seed", 1, "what the links, the changes and the timing follow from")
	return cmd
}
