package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newCatCommand) }

func newCatCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cat PATH...",
		Short: "Print files from one version",
		Long:  "Print files from one version. Every byte is verified before it is printed.",
		Args:  cobra.MinimumNArgs(1),
	}
	flags := addReadFlags(cmd).orStage(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		paths, err := cleanArgs("PATH", args)
		if err != nil {
			return err
		}
		flags.expected = paths
		restoreDefaultSignals()
		return flags.withSession(cmd, func(ctx context.Context, s *session.Session) error {
			if len(paths) > 1 {
				if err := s.Prefetch(ctx, paths); err != nil {
					return err
				}
			}
			for i, path := range paths {
				item, err := s.ResolveToRead(ctx, path)
				if err != nil {
					return err
				}
				item.Path = path
				if item.Kind != manifest.File {
					return fmt.Errorf("%q is a folder", args[i])
				}
				file := s.Open(ctx, item)
				_, err = file.CopyTo(cmd.OutOrStdout(), 0)
				_ = file.Close()
				if err != nil {
					return fmt.Errorf("%q: %w", path, err)
				}
			}
			return nil
		})
	}
	return cmd
}
