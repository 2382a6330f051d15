package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/progress"
	"github.com/harborline/slipway/internal/operate/backup"
	"github.com/harborline/slipway/internal/protocol/control"
)

func init() { register(newBackupCommand) }

func newBackupCommand() *cobra.Command {
	var repair bool
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Bring a backup of the running origin up to date",
		Long: `Copy into DIR whatever it lacks of the origin's retained versions, audit
log, grants, takedowns and recent ids, and print the newest version. It needs
admin.key or an auditor's, and writes no key. It may be killed and run again.

No file in DIR changes once it is written, except backup.json, which is written
last. Check it with "slipway verify --data DIR", and start an origin from it
with "slipway recover --backup DIR".`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return runBackup(cmd, args[0], repair) },
	}
	cmd.Flags().BoolVar(&repair, "repair", false, "hash the whole backup first, and fetch again what is damaged")
	return cmd
}

func runBackup(cmd *cobra.Command, dir string, repair bool) error {
	repoFile, repoErr := repoPath()
	keyFile, keyErr := keyPath()
	if err := errors.Join(repoErr, keyErr); err != nil {
		return err
	}
	repo, err := config.LoadRepo(repoFile)
	if err != nil {
		return err
	}
	origin, err := control.Open(repo, keyFile, timeout())
	if err != nil {
		return err
	}
	defer origin.Close()
	var done backup.Progress
	stop := progress.Show(cmd.ErrOrStderr(), done.String)
	version, err := backup.Update(cmd.Context(), dir, backup.Options{
		Repo: repo, Origin: origin, Timeout: timeout(), Repair: repair, Logger: newLogger(), Progress: &done,
	})
	stop()
	if err != nil {
		return err
	}
	return printResult(cmd, map[string]uint64{"version": version}, fmt.Sprint(version))
}
