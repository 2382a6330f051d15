package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/bench"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
)

func init() { register(newEditsCommand) }

func newEditsCommand() *cobra.Command {
	o := bench.EditOptions{Rate: 12_500_000}
	cmd := &cobra.Command{
		Use:       "edits ROW...",
		Short:     "Count the bytes that one mirror receives for an edit (as root)",
		Long:      "Edits publishes a folder, edits it, and counts what crosses a mirror's link. The rows are:\n\n  " + strings.Join(bench.EditRows(), " "),
		Example:   "  slipway-lab edits gzip rsyncable sqlite rebuilt --packages Packages\n  slipway-lab edits folders --folders before,after --repeat 1",
		ValidArgs: bench.EditRows(),
		Args:      cobra.MatchAll(cobra.MinimumNArgs(1), cobra.OnlyValidArgs),
	}
	addBinaryFlag(cmd, &o.Binary)
	flags := cmd.Flags()
	flags.StringVar(&o.Packages, "packages", "Packages", "an apt repository's index, as an uncompressed `file`")
	flags.StringSliceVar(&o.Folders, "folders", nil, "the `folders` that the row of that name publishes in turn")
	flags.IntVar(&o.Repeat, "repeat", 3, "how many edits to count")
	flags.Uint64Var(&o.Seed, "seed", 1, "chooses the edits")
	flags.Var(&o.Rate, "rate", "the mirror's link; 0 for no limit")
	cmd.RunE = func(cmd *cobra.Command, rows []string) error {
		if o.Repeat < 1 {
			return errors.New("--repeat must be at least 1")
		}
		o.Rows = rows
		o.Out = cmd.OutOrStdout()
		return network.Isolate(cmd.Context(), 8<<30, func(hub *network.Hub, scratch string) error {
			o.Scratch = scratch
			return bench.RunEdits(cmd.Context(), hub, o)
		})
	}
	return cmd
}
