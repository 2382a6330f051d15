package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
)

func init() {
	register(newUnlistCommand)
	register(newRelistCommand)
}

func newUnlistCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "unlist NAME...",
		Short: "Stop sending readers and followers to a mirror or a cache",
		Long: `Take mirrors or caches off the signed lists, and out of other mirrors' plans.
Their keys stay valid: they go on syncing, checking in and obeying takedowns,
and downloads under way finish. "slipway relist" undoes it.

This needs the admin's key, or a registrar's.`,
		Args: cobra.MinimumNArgs(1),
		RunE: setListing("unlisted", true),
	}
}

func newRelistCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "relist NAME...",
		Short: "Undo unlist",
		Long:  `Let mirrors or caches be listed again, if they are running and pass the origin's check.`,
		Args:  cobra.MinimumNArgs(1),
		RunE:  setListing("relisted", false),
	}
}

func setListing(done string, unlisted bool) func(*cobra.Command, []string) error {
	return permitted(control.MayGrantMirrors, func(cmd *cobra.Command, a *admin.Admin, names []string) error {
		if err := a.SetListing(cmd.Context(), control.Listing{Names: names, Unlisted: unlisted}); err != nil {
			return err
		}
		return printResult(cmd, map[string][]string{done: names}, done+" "+strings.Join(names, " "))
	})
}
