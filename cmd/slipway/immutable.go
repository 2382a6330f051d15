package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newImmutableCommand) }

func newImmutableCommand() *cobra.Command {
	var flags readFlags
	cmd := &cobra.Command{
		Use:   "immutable [add PATTERN...]",
		Short: "List or declare the paths that never get other bytes",
		Long: `List the patterns of the paths that never get other bytes, even after a deletion.
A redirector lets any tool resume those files, and lets a CDN keep them.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return flags.withReader(func(r *session.Reader) error { return listImmutable(cmd, r) })
		},
	}
	cmd.Flags().StringArrayVar(&flags.mirrors, "mirror", nil, "list the patterns that the server at this `URL` knows, without asking the origin")
	cmd.AddCommand(&cobra.Command{
		Use:   "add PATTERN...",
		Short: "Declare paths that never get other bytes",
		Long: `Declare, in gitignore's syntax, paths that never get other bytes. Such a file may
be deleted, and put back as it was. A symlink may match, and can still change.

A pattern is for good. It is refused if a file that it matches is known to have
had other content.`,
		Example: `  slipway immutable add '*.deb' '/releases/**/*.iso'`,
		Args:    cobra.MinimumNArgs(1),
		RunE: asAdmin(func(cmd *cobra.Command, a *admin.Admin, patterns []string) error {
			if err := a.DeclareImmutable(cmd.Context(), patterns); err != nil {
				return err
			}
			return printResult(cmd, map[string][]string{"immutable": patterns}, "immutable: "+strings.Join(patterns, " "))
		}),
	})
	return cmd
}

func listImmutable(cmd *cobra.Command, r *session.Reader) error {
	signed, err := r.Checkpoint(cmd.Context())
	if err != nil {
		return err
	}
	return list(cmd, false, func(l *lister) error {
		for _, declared := range signed.Immutable() {
			if err := l.row(func() any { return declared }, func() string { return declared.Pattern }); err != nil {
				return err
			}
		}
		return nil
	})
}
