package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newLogCommand) }

type logRow struct {
	Version      uint64    `json:"version"`
	Published    string    `json:"published_at"`
	Publisher    string    `json:"publisher"`
	Message      string    `json:"message"`
	ExactMessage []byte    `json:"message_base64,omitempty"`
	Entries      uint64    `json:"entries"`
	Size         uint64    `json:"size"`
	Tree         object.ID `json:"tree"`
}

func newLogCommand() *cobra.Command {
	var limit uint
	cmd := &cobra.Command{
		Use:   "log",
		Short: "List the retained versions, or with --all the audit log, newest first",
		Args:  cobra.NoArgs,
	}
	flags := addReadFlags(cmd)
	cmd.Flags().UintVarP(&limit, "limit", "n", 0, "show at most `N` lines")
	record := addRecordFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("all", "version")
	cmd.MarkFlagsMutuallyExclusive("all", "mirror")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if record.all {
			return permitted(control.MayAudit, func(cmd *cobra.Command, a *admin.Admin, _ []string) error { return record.show(cmd, a, limit) })(cmd, args)
		}
		if record.path != "" || record.publisher != "" {
			return fail.As(fail.ErrUsage, "--path and --publisher search the audit log: add --all")
		}
		return flags.withSession(cmd, func(ctx context.Context, s *session.Session) error {
			return list(cmd, false, func(l *lister) error {
				shown := uint(0)
				for root, err := range s.History(ctx) {
					if err != nil {
						return err
					}
					row := logRow{root.Version, stampText(root.Stamp), root.Publisher, root.Message, exactBytes(root.Message), root.Count, root.Size, root.Tree}
					err = l.row(func() any { return row }, func() string {
						return strings.TrimSpace(fmt.Sprintf("%d  %s  %s  %s", row.Version, row.Published, l.quote(row.Publisher), l.quote(row.Message)))
					})
					shown++
					if err != nil {
						return err
					}
					if shown == limit {
						return nil
					}
				}
				return nil
			})
		})
	}
	return cmd
}
