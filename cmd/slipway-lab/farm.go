package main

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/farm"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
)

func init() { register(newFarmCommand) }

func newFarmCommand() *cobra.Command {
	var o farm.Options
	cmd := &cobra.Command{
		Use:       "farm [ROW...]",
		Short:     "Time a build farm's publishes to an origin in three regions (as root)",
		Long:      "Time a build farm's publishes to an origin in three regions (as root).\n\nThe rows, of which the default is all:\n" + farm.Describe(),
		ValidArgs: farm.Rows(),
		Args:      cobra.OnlyValidArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Binary, "binary", "slipway", "the slipway `program` to measure")
	flags.IntVar(&o.Steady, "steady", 50, "how many publishers work without pause")
	flags.DurationVar(&o.For, "for", 15*time.Second, "how long they do so")
	flags.IntVar(&o.Burst, "burst", 400, "how many publishers start at one moment")
	flags.IntVar(&o.Count, "count", 10, "how many lone publishes, or strikes, to time")
	flags.IntVar(&o.Paths, "paths", 1_000_000, "how many paths the large publish has")
	flags.IntVar(&o.Promoted, "promoted", 100_000, "how many files the promotion copies")
	flags.IntVar(&o.Behind, "behind", 100, "how many publishes a follower misses before the failover")
	flags.BoolVar(&o.SideBySide, "side-by-side", false, "put no delay between the nodes, in any row")
	flags.BoolVar(&o.Afar, "afar", false, "put the publishers 150 ms from the leader, not beside it")
	flags.Float64Var(&o.LossPercent, "loss-percent", 0, "lose this `share` of the packets between regions, each way")
	flags.Var(&o.Uplink, "uplink", "limit what the publishers send, such as to 1Mbit")
	flags.Var(&o.Link, "link", "limit what each node sends, and receives, such as to 1Gbit")
	flags.StringVar(&o.Congestion, "congestion", "", "every host's congestion control (default: the machine's)")
	flags.StringVar(&o.Packages, "packages", "", "a `folder` of real packages, without which the import row is left out")
	flags.StringVar(&o.Disk, "disk", "", "keep the data in this `folder`, not in memory")
	flags.StringVar(&o.Out, "out", "", "keep the nodes' logs in this `folder`")
	flags.Uint64Var(&o.Seed, "seed", 0, "the seed of all content (default: a random one)")
	cmd.RunE = func(cmd *cobra.Command, rows []string) (err error) {
		if min(o.Steady, o.Burst, o.Count, o.Paths, o.Promoted, o.Behind) < 1 || o.For <= 0 {
			return errors.New("every count, and --for, must be above 0")
		}
		if o.LossPercent < 0 || o.LossPercent >= 100 {
			return errors.New("--loss-percent must be at least 0, and below 100")
		}
		if o.Binary, err = findProgram(o.Binary); err != nil {
			return err
		}
		if o.Seed == 0 {
			o.Seed = rand.Uint64()
		}
		return network.Isolate(cmd.Context(), 16<<30, func(hub *network.Hub, scratch string) error {
			if o.Disk == "" {
				o.Disk = scratch
			}
			return farm.Run(cmd.Context(), hub, o, rows, cmd.OutOrStdout())
		})
	}
	return cmd
}
