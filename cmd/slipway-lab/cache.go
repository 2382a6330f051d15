package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/serving"
)

func init() { register(newCacheCommand) }

func newCacheCommand() *cobra.Command {
	o := serving.CacheOptions{Size: 1e9}
	cmd := &cobra.Command{
		Use:   "cache",
		Short: "Count the bytes that a cache sends for each that it fetches, checking every byte",
		Long: `Read files by Zipf popularity through a cache that has a tenth of the tree's size, while
20 publishes replace 2% of them. "best fixed" is what a cache would reach that knew
the ranks and always held the top files.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	addBinaryFlag(cmd, &o.Binary)
	flags.StringVar(&o.Dir, "dir", os.TempDir(), "a `folder` with room for three times --size")
	flags.Var(&o.Size, "size", "of the tree")
	flags.IntVar(&o.Files, "files", 10_000, "about how many files the tree has")
	flags.Float64SliceVar(&o.Skews, "skew", []float64{0.8, 1, 1.2}, "Zipf `exponents`")
	flags.Float64Var(&o.Traffic, "traffic", 5, "how many `times` the tree's size each run reads")
	flags.IntVar(&o.Runs, "runs", 3, "how many runs each skew gets")
	flags.BoolVar(&o.Listed, "listed", false, "list the cache beside two mirrors, and install through a redirector")
	flags.IntVar(&o.Kills, "kills", 0, "with --listed, count the installs that break when the cache or a mirror is killed, so many `times` each")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return serving.RunCache(cmd.Context(), o, cmd.OutOrStdout())
	}
	return cmd
}
