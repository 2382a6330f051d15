package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/simulate"
	"github.com/harborline/slipway/internal/units"
)

func init() { register(newSimulateCommand) }

func newSimulateCommand() *cobra.Command {
	const maxMirrors, maxTree = 20_000, units.Bytes(100e9)
	var o simulate.Options
	var cold simulate.Cold
	var mirrors, uneven int
	cmd := &cobra.Command{
		Use:   "simulate",
		Short: "Run the real planner against a simulated fleet",
		Example: `  slipway-lab simulate --mirrors 2000
  slipway-lab simulate --mirrors 2000 --nearest 10ms --farthest 150ms
  slipway-lab simulate --mirrors 183 --cold 2.5GB --uneven 66`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			switch {
			case mirrors < 1 || mirrors > maxMirrors || o.Count < 1:
				return fmt.Errorf("--mirrors must be from 1 to %d, and --count at least 1", maxMirrors)
			case o.Nearest < 0 || o.Farthest < o.Nearest:
				return errors.New("--nearest must be from 0 to --farthest")
			case cold.Tree > maxTree || uneven < 0 || cold.SendCost <= 0:
				return fmt.Errorf("--cold must be at most %v, and --uneven and --send-cost positive", maxTree)
			case uneven > 0 && cold.Tree == 0:
				return errors.New("--uneven needs --cold")
			}
			if o.Roster = roster.Uneven(mirrors, uneven, o.Seed); uneven == 0 {
				o.Roster, cold.SendCost = roster.Standard(mirrors, o.Seed), 0
			}
			var report fmt.Stringer
			if cold.Tree > 0 {
				report, err = simulate.Seed(cmd.Context(), o, cold)
			} else {
				report, err = simulate.Run(cmd.Context(), o)
			}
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
	flags.Var(&cold.Tree, "cold", "instead of publishing, have every mirror make a first copy of this `size`")
	flags.DurationVar(&cold.Stagger, "stagger", 0, "with --cold, spread the mirrors' starts over this time")
	flags.IntVar(&uneven, "uneven", 0, "with --cold, give each mirror one rate for both directions together, from `MBIT` to 2.4 times that")
	flags.Float64Var(&cold.SendCost, "send-cost", 1, "with --uneven, what a byte sent takes of that rate, against a byte received")
	flags.Uint64Var(&o.Seed, "seed", 1, "what the links, the changes and the timing follow from")
	return cmd
}
