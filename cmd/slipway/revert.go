package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/publish"
)

func init() { register(newRevertCommand) }

func newRevertCommand() *cobra.Command {
	var o requestOptions
	cmd := &cobra.Command{
		Use:   "revert N",
		Short: "Undo a version's changes in a new version",
		Long: `Revert publishes a new, higher version in which the paths that version N
changed hold what they did before it. Paths changed since are conflicts.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			version, err := parseVersion("N", args[0])
			if err != nil {
				return err
			} else if version == 0 {
				return fail.As(fail.ErrNotFound, "there is no version 0")
			}
			return o.publish(cmd, func(ctx context.Context, p *publish.Publisher) error { return p.Revert(ctx, version) })
		},
	}
	o.addFlags(cmd)
	return cmd
}
