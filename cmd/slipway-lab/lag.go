package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/fleet"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
)

func init() { register(newLagCommand) }

func newLagCommand() *cobra.Command {
	var system lag.Slipway
	var mirrorsFile string
	cmd := &cobra.Command{
		Use:   "lag",
		Short: "Publish on a schedule to a running repository that holds a stand-in tree, and measure lag",
		Args:  cobra.NoArgs,
	}
	addBinaryFlags(cmd, &system.Publisher.Binary, &system.Poll)
	addRepoFlags(cmd, &system.Publisher.Repo, &mirrorsFile)
	cmd.Flags().StringVar(&system.Publisher.Key, "key", os.Getenv("SLIPWAY_KEY"), "a publisher's credential `file`")
	schedule, out := addScheduleFlags(cmd), addOutFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		mirrors, err := roster.Read(mirrorsFile)
		if err != nil {
			return err
		}
		if system.Dir, err = os.MkdirTemp("", "slipway-lab-"); err != nil {
			return err
		}
		defer os.RemoveAll(system.Dir)
		system.Publisher.State = system.Dir
		head, state, err := system.Publisher.Head(cmd.Context())
		if err != nil {
			return fmt.Errorf("find the stand-in tree: %w", err)
		}
		system.Head = head
		return reporting(cmd, *out, func(_ string, report *fleet.Report) error {
			record := lag.NewRecord(*schedule, state, mirrors)
			err := record.Run(cmd.Context(), &system, cmd.ErrOrStderr())
			report.Seed, report.Lag = state.Seed, new(record.Report())
			return err
		})
	}
	return cmd
}
