package main

import (
	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/admin"
)

func init() { register(newFoundCommand) }

func newFoundCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "found",
		Short: "Start a new origin's history, without init's token",
		Long: `Empty origin nodes wait for the admin's word before they start a history, since
they can't tell their first day from a disk that failed to mount. The admin's
first command gives it, if init's founding.token is under a day old and lies
beside admin.key in a folder that can be written to. Otherwise, run this.

Never run it for an origin that has lost its disks: that needs slipway recover.`,
		Args: cobra.NoArgs,
		RunE: asAdmin(func(cmd *cobra.Command, a *admin.Admin, _ []string) error {
			if err := a.Found(cmd.Context()); err != nil {
				return err
			}
			return printResult(cmd, map[string]bool{"founded": true}, "the origin is founded")
		}),
	}
}
