package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/mount"
)

func init() { register(newMountCommand) }

func newMountCommand() *cobra.Command {
	var o mount.Options
	cmd := &cobra.Command{
		Use:   "mount DIR",
		Short: "Show every version as a read-only file system",
		Long: `Mount the repository on DIR, read-only, until interrupted. DIR/v/N is version N,
and DIR/latest is a symlink to the newest on offer. An rsync daemon whose module
is DIR/latest gives each connection one whole version.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addReadFlags(cmd)
	cmd.Flags().Lookup("version").Usage = "keep latest at version `N` (or $SLIPWAY_VERSION)"
	cmd.Flags().BoolVar(&o.AllowOther, "allow-other", os.Geteuid() == 0, "let other users, such as an rsync daemon's, read it")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if o.Latest, _, err = flags.chosen(cmd); err != nil {
			return err
		}
		if o.Session, err = flags.options(); err != nil {
			return err
		}
		o.Session.Logger = newLogger()
		relaxTimers()
		return mount.Run(cmd.Context(), args[0], o)
	}
	return cmd
}
