package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/plot"
)

func init() { register(newPlotCommand) }

func newPlotCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "plot NAME=FILE...",
		Short:   "Draw the lag distributions of runs as an SVG on standard output",
		Example: `  slipway-lab plot Slipway=a/lag.csv "rsync in tiers=b/lag.csv" > lag.svg`,
		Args:    cobra.MinimumNArgs(1),
	}
	title := cmd.Flags().String("title", "Publish-to-installable lag on links of 100 Mbit/s or more", "the plot's heading")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var series []plot.Series
		for _, arg := range args {
			name, path, named := strings.Cut(arg, "=")
			if !named {
				path = name
			}
			f, err := os.Open(path)
			if err != nil {
				return err
			}
			lags, err := plot.ReadLags(f)
			f.Close()
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			series = append(series, plot.Series{Name: name, Lags: lags})
		}
		_, err := fmt.Fprint(cmd.OutOrStdout(), plot.Draw(*title, series))
		return err
	}
	return cmd
}
