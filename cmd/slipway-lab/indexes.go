package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/bench"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/internal/base/units"
)

func init() { register(newIndexesCommand) }

func newIndexesCommand() *cobra.Command {
	var o bench.IndexOptions
	var rates []string
	cmd := &cobra.Command{
		Use:   "indexes FORMAT...",
		Short: "Time a fix that rewrites a real index for each architecture (as root)",
		Long: "Indexes publishes lists in gzip, zstd, xz or gzip+xz, by the stock compressors, and then fixes to them. For each link it prints\n" +
			"the time from the start of a publish until one mirror serves it, what crossed that link, and the servers' CPU time.",
		Example:   "  slipway-lab indexes gzip zstd xz --packages Packages\n  slipway-lab indexes xz --rates 1Mbit --mirror-cores 1 --fix 10MB",
		ValidArgs: bench.IndexFormats(),
		Args:      cobra.MatchAll(cobra.MinimumNArgs(1), cobra.OnlyValidArgs),
	}
	addBinaryFlag(cmd, &o.Binary)
	flags := cmd.Flags()
	flags.StringVar(&o.Packages, "packages", "Packages", "an apt repository's index, as an uncompressed `file`")
	flags.IntVar(&o.Lists, "lists", 10, "how many architectures")
	flags.IntVar(&o.Stanzas, "stanzas", 3, "about how many packages each fix rebuilds")
	flags.Var(&o.Fix, "fix", "the `size` of the new package that comes with each fix")
	flags.StringSliceVar(&rates, "rates", []string{"1Gbit", "100Mbit", "1Mbit"}, "the mirror's `links`, each in a run of its own")
	flags.IntVar(&o.MirrorCores, "mirror-cores", 0, "keep the mirror to so many cores; 0 for no limit")
	flags.IntVar(&o.Repeat, "repeat", 3, "how many fixes to time")
	flags.Uint64Var(&o.Seed, "seed", 1, "chooses the edits")
	flags.StringVar(&o.Cache, "cache", "", "a `folder` that keeps the compressed lists for later runs")
	cmd.RunE = func(cmd *cobra.Command, formats []string) error {
		if min(o.Repeat, o.Lists, o.Stanzas) < 1 {
			return errors.New("--repeat, --lists and --stanzas must be at least 1")
		}
		o.Rates = make([]units.Rate, len(rates))
		for i, rate := range rates {
			if err := o.Rates[i].Set(rate); err != nil {
				return fmt.Errorf("--rates: %w", err)
			}
		}
		o.Rows = formats
		o.Out = cmd.OutOrStdout()
		return network.Isolate(cmd.Context(), 8<<30, func(hub *network.Hub, scratch string) error {
			o.Scratch = scratch
			return bench.RunIndexes(cmd.Context(), hub, o)
		})
	}
	return cmd
}
