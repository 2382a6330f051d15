package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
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
has staged can't land either, even if the key had expired. The same goes for the
keys that it has granted to jobs. A registrar may revoke only mirrors, and those
that it has granted stay when it is revoked itself.

It then waits a few seconds for a mirror to have the revocation, since a recovery
would look for it there. If mirrors are listed and none does, it exits 6.`,
		Args: cobra.ExactArgs(1),
		RunE: permitted(control.MayGrantMirrors, func(cmd *cobra.Command, a *admin.Admin, args []string) error {
			if err := a.Revoke(cmd.Context(), args[0]); err != nil {
				return err
			}
			if err := checkInTouch(cmd, a, "the revocation"); err != nil {
				return err
			}
			mirror, listed := a.AwaitMirrored(cmd.Context(), mirroredWait)
			const unsafe = "the key has ended, but no mirror has this revocation yet, so losing the origin's disks could undo it"
			if mirror == "" && listed {
				return fail.As(fail.ErrUnavailable, "%s: run this again, or make a backup", unsafe)
			}
			if mirror == "" {
				cmd.PrintErrln(unsafe + ": make a backup")
			}
			return printResult(cmd, map[string]string{"revoked": args[0], "on_mirror": mirror}, "revoked "+args[0])
		}),
	}
}

// checkInTouch fails if an act has reached only nodes that a recovery may have left behind.
func checkInTouch(cmd *cobra.Command, a *admin.Admin, act string) error {
	if err := a.CheckInTouch(cmd.Context()); err != nil {
		return fmt.Errorf("%s is in force on the nodes in reach, but a recovered origin would lack it: %w", act, err)
	}
	return nil
}
