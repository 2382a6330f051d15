package main

import (
	"errors"
	"math/rand/v2"
	"os"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/landing"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
)

func init() { register(newLandingCommand) }

func newLandingCommand() *cobra.Command {
	o := landing.Options{Size: 400e9, StagedSize: 250e9}
	cmd := &cobra.Command{
		Use:   "landing",
		Short: "Time the landing of a large stage on a full-sized, old origin (as root)",
		Args:  cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Binary, "binary", "slipway", "the slipway `program` to measure")
	flags.IntVar(&o.Nodes, "nodes", 3, "how many nodes the origin has")
	flags.IntVar(&o.Files, "files", 2_000_000, "how many files the tree has")
	flags.Var(&o.Size, "size", "their size, most of which is one run of bytes that they share")
	flags.IntVar(&o.Versions, "versions", 100_000, "how many versions come before the stage")
	flags.IntVar(&o.Staged, "staged", 200_000, "how many of the files the stage replaces")
	flags.Var(&o.StagedSize, "staged-size", "the size of those, before and after")
	flags.IntVar(&o.Jobs, "jobs", 5000, "how many jobs add to the stage")
	flags.BoolVar(&o.Real, "real", false, "let the staged files share no bytes, so that each server needs --staged-size")
	flags.BoolVar(&o.Index, "index", false, "list the replaced files in a Packages, and land a new one with them")
	flags.StringVar(&o.Disk, "disk", os.TempDir(), "keep the data in this `folder`")
	flags.StringVar(&o.Out, "out", "", "keep the servers' logs in this `folder`")
	flags.Uint64Var(&o.Seed, "seed", 0, "the seed of all content (default: a random one)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.Nodes != 1 && o.Nodes != 3 && o.Nodes != 5 {
			return errors.New("--nodes must be 1, 3 or 5")
		}
		if o.Jobs < 1 || o.Staged < o.Jobs || o.Files < o.Staged || o.Versions < 0 || o.Size < o.StagedSize {
			return errors.New("there must be a job, a staged file for each, and a tree that has at least the stage's files and size")
		}
		if o.Binary, err = findProgram(o.Binary); err != nil {
			return err
		}
		if o.Seed == 0 {
			o.Seed = rand.Uint64()
		}
		return network.Isolate(cmd.Context(), 1<<30, func(*network.Hub, string) error { return landing.Run(cmd.Context(), o, cmd.OutOrStdout()) })
	}
	return cmd
}
