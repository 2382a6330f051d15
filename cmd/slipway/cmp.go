package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newCmpCommand) }

func newCmpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cmp PATH COPY",
		Short: "Check what curl, wget or rclone copied against a version",
		Long: `Check that the local file or folder COPY has exactly the names and bytes that PATH
gives over HTTP, where a symlink is what it leads to. It prints nothing if so.
Otherwise it names the first difference, and exits 7.`,
		Args: cobra.ExactArgs(2),
	}
	flags := addReadFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		paths, err := cleanArgs("PATH", args[:1])
		if err != nil {
			return err
		}
		restoreDefaultSignals()
		return flags.withSession(cmd, func(ctx context.Context, s *session.Session) error { return s.Compare(ctx, paths[0], args[1]) })
	}
	return cmd
}
