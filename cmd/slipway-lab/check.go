package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

func init() { register(newCheckCommand) }

func newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check DIR",
		Short: "Check that a folder holds exactly the stand-in tree that its serial names",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			files, err := standin.CheckDir(cmd.Context(), args[0])
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), files, "files are right")
			}
			return err
		},
	}
}
