package main

import (
	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/admin"
)

func init() { register(newRevokeCommand) }

func newRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke NAME",
		Short: "Withdraw a publisher's or a mirror's key",
		Long: `Withdraw a key. Once this returns, nothing that the publisher sends can land,
even if it is already on its way; a mirror is taken off the signed list.`,
		Args: cobra.ExactArgs(1),
		RunE: asAdmin(func(cmd *cobra.Command, a *admin.Admin, args []string) error {
			if err := a.Revoke(cmd.Context(), args[0]); err != nil {
				return err
			}
			return printResult(cmd, map[string]string{"revoked": args[0]}, "revoked "+args[0])
		}),
	}
}
