package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/admin"
	"github.com/harborline/slipway/internal/control"
)

func init() { register(newRevokeCommand) }

// mirroredWait is far longer than a checkpoint takes to cross the fleet.
const mirroredWait = 5 * time.Second

func newRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke NAME",
		Short: "Withdraw a key",
		Long: `Withdraw a key. Once this returns, nothing that the publisher sends can land,
even if it is already on its way; a mirror is taken off the signed list. What it
has staged can't land either, even if the key had expired. A registrar may revoke
only mirrors, and those that it has granted stay when it is revoked itself.

It then waits a few seconds for a mirror to have the revocation, since a recovery
would look for it there, and says so if none does.`,
		Args: cobra.ExactArgs(1),
		RunE: permitted(control.MayGrantMirrors, func(cmd *cobra.Command, a *admin.Admin, args []string) error {
			if err := a.Revoke(cmd.Context(), args[0]); err != nil {
				return err
			}
			mirror := a.AwaitMirrored(cmd.Context(), mirroredWait)
			if mirror == "" {
				cmd.PrintErrln("no mirror has this revocation yet: if the origin's disks are lost before a mirror or a backup has it, revoke the key again after the recovery")
			}
			return printResult(cmd, map[string]string{"revoked": args[0], "on_mirror": mirror}, "revoked "+args[0])
		}),
	}
}
