package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/slow"
)

func init() { register(newSlowCommand) }

func newSlowCommand() *cobra.Command {
	var o slow.Options
	cmd := &cobra.Command{
		Use:     "slow [SCENARIO...]",
		Short:   "Check slow mirrors, expiry, clean-up and limits on shaped links (as root)",
		Example: "  slipway-lab slow --binary ./slipway\n  slipway-lab slow --binary ./slipway first-copy disk",
		Args:    cobra.OnlyValidArgs,
	}
	cmd.Long = cmd.Short + ".\nThe scenarios, all by default, run side by side for about three minutes:\n"
	for _, s := range slow.Scenarios {
		cmd.ValidArgs = append(cmd.ValidArgs, s.Name)
		cmd.Long += fmt.Sprintf("\n  %-12s%s", s.Name, s.Shows)
	}
	cmd.Flags().StringVar(&o.Binary, "binary", "slipway", "the slipway `program` to check")
	cmd.Flags().Uint64Var(&o.Seed, "seed", 0, "the seed of the trees (default: random)")
	out := addOutFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		return network.Isolate(cmd.Context(), 8e9, func(hub *network.Hub, scratch string) (err error) {
			o.Out = *out
			if o.Out == "" {
				if o.Out, err = os.MkdirTemp("", "slipway-slow-"); err != nil {
					return err
				}
			}
			o.Hub = hub
			o.Scratch = scratch
			o.Report = cmd.OutOrStdout()
			o.Seed = cmp.Or(o.Seed, rand.Uint64N(1e9))
			fmt.Fprintf(cmd.ErrOrStderr(), "seed %d; logs are in %s\n", o.Seed, o.Out)
			return slow.Run(cmd.Context(), o, names)
		})
	}
	return cmd
}
