package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/internal/base/units"
)

func init() { register(newBusyCommand) }

func newBusyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "busy",
		Short: "Drop this host's uplink to a tenth in one 10 s spell out of ten, until interrupted (as root)",
		Long: `Drop this host's uplink to a tenth in one 10 s spell out of ten, until interrupted.
It replaces the device's root qdisc with a tbf, which stays at the full rate afterwards.`,
		Example: `  slipway-lab busy --device eth0 --uplink 50Mbit`,
		Args:    cobra.NoArgs,
	}
	var uplink units.Rate
	flags := cmd.Flags()
	device := flags.String("device", "", "the `name` of the device to shape")
	flags.Var(&uplink, "uplink", "the full rate")
	seed := flags.Uint64("seed", 0, "what the spells follow from; give each host its own (default: random)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *device == "" || uplink == 0 {
			return errors.New("give --device and --uplink")
		}
		random := rand.New(rand.NewPCG(cmp.Or(*seed, rand.Uint64()), 'b'))
		return network.Busy(cmd.Context(), random, uplink, func(ctx context.Context, rate units.Rate) error {
			fmt.Fprintln(cmd.OutOrStdout(), time.Now().Format(time.RFC3339Nano), rate)
			return network.LimitDevice(ctx, nil, *device, rate)
		})
	}
	return cmd
}
