package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

func init() { register(newGrantsCommand) }

func newGrantsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "grants",
		Short: "List the keys that are in force or suspended",
		Args:  cobra.NoArgs,
		RunE: permitted(control.MayListKeys, func(cmd *cobra.Command, a *admin.Admin, _ []string) error {
			grants, err := a.Grants(cmd.Context())
			if err != nil {
				return err
			}
			suspended, err := a.Suspended(cmd.Context())
			if err != nil {
				return err
			}
			var rows []grantRow
			for _, grant := range grants {
				rows = append(rows, grantRow{grant, false})
			}
			for _, s := range suspended {
				rows = append(rows, grantRow{s.Grant, true})
			}
			return list(cmd, false, func(l *lister) error {
				for _, row := range rows {
					if err := l.row(func() any { return row }, func() string { return describeGrant(l, row) }); err != nil {
						return err
					}
				}
				return nil
			})
		}),
	}
}

type grantRow struct {
	control.Grant
	Suspended bool `json:"suspended,omitempty"`
}

func describeGrant(l *lister, grant grantRow) string {
	text := fmt.Sprintf("%-9s  %s", grant.Role, grant.Name)
	if grant.Suspended {
		text += "  (suspended)"
	}
	if grant.Cache {
		text += "  (used by a cache)"
	}
	if grant.Unlisted {
		text += "  (unlisted)"
	}
	if limits := grant.Limits(); limits != "" {
		text += "  (" + limits + ")"
	}
	if grant.Role == credential.Publisher && len(grant.Prefixes) == 0 {
		return text + "  (the whole tree)"
	}
	for _, prefix := range grant.Prefixes {
		text += "  " + l.quote(string(prefix))
	}
	return text
}
