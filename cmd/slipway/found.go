package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
)

func init() { register(newFoundCommand) }

func newFoundCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "found",
		Short: "Start a new origin's history, without init's token",
		Long: `Empty origin nodes wait for the admin's word before they start a history, since
they can't tell their first day from a disk that failed to mount. The admin's
first command gives it, if init's founding.token is under a day old and lies
beside admin.key in a folder that can be written to. Otherwise, run this.

Never run it for an origin that has lost its disks: that needs slipway recover.`,
		Args: cobra.NoArgs,
		RunE: asAdmin(func(cmd *cobra.Command, a *admin.Admin, _ []string) error {
			if err := foundOnce(cmd.Context(), a); err != nil {
				return err
			}
			return printResult(cmd, map[string]bool{"founded": true}, "the origin is founded")
		}),
	}
}

func foundOnce(ctx context.Context, a *admin.Admin) error {
	witness := "the state folder"
	if !hasSeenAVersion() {
		witness = a.MirrorWithHistory(ctx)
	}
	if witness == "" {
		return a.Found(ctx)
	}
	if err := a.AwaitLeader(ctx); err != nil {
		return fmt.Errorf("%s has seen a version of this repository, so it must not be founded again: "+
			"start the nodes on their own disks, or run slipway recover: %w", witness, err)
	}
	return nil
}

// discardStaleToken deletes a founding token that is known to be a copy of a spent one.
func discardStaleToken() {
	key, err := keyPath()
	if err != nil {
		return
	}
	token := filepath.Join(filepath.Dir(key), control.FoundingTokenFile)
	if _, err := os.Lstat(token); err == nil && hasSeenAVersion() && isKeyOfRepo(key) {
		_ = os.Remove(token) // one that can't be deleted is never spent
	}
}

// hasSeenAVersion reports whether the state folder has a signed root of the repository.
func hasSeenAVersion() bool {
	path, _ := repoPath()
	repo, err := config.LoadRepo(path)
	if err != nil {
		return false // the command reports that, if it needs one
	}
	saved, _ := savedNotes(repo) // a folder that can't be read shows nothing
	return len(saved.Root) > 0
}

func isKeyOfRepo(key string) bool {
	repo, _ := repoPath()
	a, err := admin.Open(repo, key, timeout())
	if err == nil {
		a.Close()
	}
	return err == nil
}
