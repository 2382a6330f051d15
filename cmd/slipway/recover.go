package main

import (
	"errors"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/backup"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newRecoverCommand) }

func newRecoverCommand() *cobra.Command {
	var o recovery.Options
	var backups []string
	cmd := &cobra.Command{
		Use:   "recover --config FILE --data DIR [--root-key FILE] [--mirror URL] [--backup DIR]",
		Short: "Start the origin again on one node, after losing a majority",
		Long: `Start the origin again on one node, after losing a majority of its disks.
Stop this node, and leave any other survivors running. DIR may be empty.

This takes the best log, and every later version, takedown, key and id that a
survivor or a mirror has. It then retires the online keys, publishes the newest
content in a fresh range of version numbers, and rewrites FILE as a cluster of one.
Start the node, and grow it with "slipway member add". Publishers wait for
"slipway grant resume".

Where the evidence leaves a choice, it changes nothing and names the flags that
make that choice. Before it gives up a majority, it watches the mirrors, and
refuses if they still hear from one.

Rehearse only with --dry-run. Without it, even a recovery on copies stops the real
origin for good, as soon as word of it gets there.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.RootKeyFile = rootKeyBeside(o.ConfigFile, o.RootKeyFile)
			o.RepoFile, _ = repoPath() // both are optional
			o.AdminKeyFile, _ = keyPath()
			o.ReadState = savedNotes
			o.Logger = newLogger()
			for _, dir := range backups {
				source, err := backup.Open(dir, o.Logger)
				if err != nil {
					return err
				}
				defer source.Close()
				o.Sources = append(o.Sources, source)
			}
			report, err := o.Run(cmd.Context())
			if err != nil {
				return err
			}
			return printResult(cmd, report, report.Text())
		},
	}
	addNodeFlags(cmd, &o.ConfigFile, &o.DataDir)
	flags := cmd.Flags()
	flags.StringVar(&o.RootKeyFile, "root-key", "", "the offline key's `file` (default: root.key beside --config)")
	flags.StringArrayVar(&o.Mirrors, "mirror", nil, "also ask this `URL`, and the mirrors that it lists (repeatable)")
	flags.StringArrayVar(&backups, "backup", nil, "also use what \"slipway backup\" wrote in this `folder` (repeatable)")
	flags.StringArrayVar(&o.Without, "without", nil, "give up `WHAT` an earlier run named: a server, or something that none had (repeatable)")
	flags.Uint64Var(&o.UpTo, "up-to", 0, "give up every version above `N`")
	flags.StringVar(&o.Adopt, "adopt", "", "keep the history that leads to version `N`, though the log speaks against it")
	flags.BoolVar(&o.Stolen, "stolen", false, "the online key was stolen: believe nothing on its word alone")
	flags.BoolVar(&o.TrustCheckpoints, "trust-checkpoints", false, "keep the revocations and tags that an earlier run doubted")
	cmd.MarkFlagsMutuallyExclusive("stolen", "trust-checkpoints")
	flags.StringArrayVar(&o.KeepOrders, "keep-takedown", nil, "keep a doubtful takedown of the file with this `SHA256`, or all the \"others\" (repeatable)")
	flags.StringArrayVar(&o.DropOrders, "drop-takedown", nil, "drop a doubtful takedown of the file with this `SHA256`, or all the \"others\" (repeatable)")
	flags.DurationVar(&o.Watch, "watch", recovery.DefaultWatch, "how long to watch for a majority that was given up; shorten it only if those machines are gone for good")
	flags.BoolVar(&o.DryRun, "dry-run", false, "rehearse: fetch and check what would be kept, and sign nothing")
	addAbandonFlag(cmd, &o.AbandonList)
	return cmd
}

// savedNotes returns what the state folder holds, if there is one.
func savedNotes(repo config.Repo) (saved admin.Saved, _ error) {
	dir, err := session.StateDir(stateDir())
	if err != nil {
		return saved, nil // a user with no home has no such folder
	}
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	}
	reader, err := session.Open(session.Options{Repo: repo, StateDir: dir})
	if err != nil {
		return saved, err
	}
	defer reader.Close()
	floor, err := reader.Floor()
	chain := reader.Chain()
	return admin.Saved{Root: floor.Note, KeyList: chain.Note(chain.Seq()), Takedowns: reader.SavedTakedowns()}, err
}
