package main

import (
	"errors"
	"math/rand/v2"
	"os"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/landing"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
)

func init() { register(newAgeCommand) }

func newAgeCommand() *cobra.Command {
	const days = 5 * 365
	var o landing.Options
	h := landing.History{Link: 10e6 / 8}
	cmd := &cobra.Command{
		Use:   "age",
		Short: "Give an origin years of history, kill every server, and check their work and memory (as root)",
		Args:  cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Binary, "binary", "slipway", "the slipway `program` to check")
	flags.IntVar(&o.Nodes, "nodes", 3, "how many nodes the origin has")
	flags.IntVar(&o.Files, "files", 2_000_000, "how many files the tree has")
	flags.IntVar(&o.Versions, "versions", 300*days, "how many versions there have been")
	flags.IntVar(&h.Tags, "tags", days, "how many of them are tagged")
	flags.IntVar(&h.Deleted, "deleted", 300*days, "how many immutable packages have come and gone")
	flags.IntVar(&h.Suites, "suites", 50*days, "how many apt suites have")
	flags.IntVar(&h.Missed, "missed", 3000, "how many packages are rebuilt while the mirror is off")
	flags.Var(&h.Link, "link", "the mirror's download limit when it comes back")
	flags.StringVar(&o.Disk, "disk", os.TempDir(), "keep the data in this `folder`")
	flags.StringVar(&o.Out, "out", "", "keep the servers' logs in this `folder`")
	flags.Uint64Var(&o.Seed, "seed", 0, "the seed of all content (default: a random one)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.Nodes != 1 && o.Nodes != 3 && o.Nodes != 5 {
			return errors.New("--nodes must be 1, 3 or 5")
		}
		if min(o.Files, h.Missed, h.Tags) < 1 || o.Versions < h.Tags || min(h.Deleted, h.Suites) < 0 {
			return errors.New("there must be a file, a missed package and a tag, and a version for each tag")
		}
		if o.Binary, err = findProgram(o.Binary); err != nil {
			return err
		}
		if o.Seed == 0 {
			o.Seed = rand.Uint64()
		}
		return network.Isolate(cmd.Context(), 1<<30, func(*network.Hub, string) error { return landing.Age(cmd.Context(), o, h, cmd.OutOrStdout()) })
	}
	return cmd
}
