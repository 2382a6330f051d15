package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/capacity"
)

func init() { register(newCapacityCommand) }

func newCapacityCommand() *cobra.Command {
	var o capacity.Options
	cmd := &cobra.Command{
		Use:   "capacity --mirror URL --pid PID [KIND...]",
		Short: "Find how many whole client sessions a second a mirror of a stand-in tree serves",
		Long:  "Find how many whole client sessions a second a mirror of a stand-in tree serves.\n\nThe kinds of session are:\n" + capacity.Describe(),
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Repo, "repo", os.Getenv("SLIPWAY_REPO"), "the repository's repo.toml `file`")
	flags.StringVar(&o.Mirror, "mirror", "", "the mirror's `URL`")
	flags.IntSliceVar(&o.PIDs, "pid", nil, "the server's processes, whose CPU time is reported")
	flags.DurationVar(&o.For, "for", 10*time.Second, "how long to time each kind")
	flags.IntVar(&o.Sessions, "distinct", 20_000, "how many different sessions to draw from")
	_ = cmd.MarkFlagRequired("mirror")
	cmd.RunE = func(cmd *cobra.Command, kinds []string) error {
		for _, kind := range kinds {
			result, err := capacity.Measure(cmd.Context(), o, kind)
			if err != nil {
				return fmt.Errorf("%s: %w", kind, err)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%-10s %v\n", kind, result)
		}
		return nil
	}
	return cmd
}
