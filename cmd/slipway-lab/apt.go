package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/fleet"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
)

func init() { register(newAptCommand) }

func newAptCommand() *cobra.Command {
	var apt fleet.Apt
	options := fleet.Options{Internet: &fleet.Internet{Loss: 1, Congestion: "cubic"}}
	cmd := &cobra.Command{
		Use:   "apt",
		Short: "Time stock apt on the Internet fleet, beside nginx on a plain copy (as root)",
		Args:  cobra.NoArgs,
	}
	addBinaryFlag(cmd, &apt.Binary)
	cmd.Flags().IntVar(&options.Mirrors, "mirrors", 40, "mirrors in the fleet")
	cmd.Flags().IntVar(&apt.Count, "count", 20, "installs in each region, for each set-up")
	cmd.Flags().Uint64Var(&options.Tree.Seed, "seed", 1, "what all data follows from")
	cmd.Flags().Float64Var(&apt.Frozen, "frozen", 0, "the share of the hosts that freeze before the installs")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if options.Mirrors < 20 || apt.Count < 1 || apt.Frozen < 0 || apt.Frozen >= 1 {
			return errors.New("give at least 20 --mirrors, a --count of 1 or more, and a --frozen from 0 to below 1")
		}
		const memory = 4e9
		return network.Isolate(cmd.Context(), memory, func(hub *network.Hub, scratch string) error {
			options.Scratch = scratch
			options.Out = scratch
			options.Progress = os.Stderr
			site, err := fleet.NewSite(cmd.Context(), hub, options)
			if err != nil {
				return err
			}
			return apt.Run(cmd.Context(), site, cmd.OutOrStdout())
		})
	}
	return cmd
}
