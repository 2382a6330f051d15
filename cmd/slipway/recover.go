package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/admin"
	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/session"
)

func init() { register(newRecoverCommand) }

func newRecoverCommand() *cobra.Command {
	var recovery admin.Recovery
	cmd := &cobra.Command{
		Use:   "recover --config FILE --data DIR [--root-key FILE]",
		Short: "Start the origin again on one node, after losing a majority",
		Long: `Start the origin again on one node, after losing a majority of its nodes.
Stop this node, and leave any other survivors running.

This compares the survivors' logs and fetches every later version that a survivor
or a mirror has. It then retires the online keys, publishes the newest content in a
fresh range of version numbers, and rewrites FILE as a cluster of one. Start the
node, run "slipway grant resume --all", and grow it with "slipway member add".

If a server that may hold more doesn't answer, or something can't be had whole, it
changes nothing and names the flag that gives that up.

Rehearse only with --dry-run. Without it, even a recovery on copies stops the real
origin for good, as soon as word of it gets there.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			recovery.RootKeyFile = rootKeyBeside(recovery.ConfigFile, recovery.RootKeyFile)
			recovery.RepoFile, _ = repoPath() // both are optional
			recovery.AdminKeyFile, _ = keyPath()
			recovery.ReadState = savedNotes
			recovery.Logger = newLogger()
			done, err := recovery.Run(cmd.Context())
			if err != nil {
				return err
			}
			return printResult(cmd, done, recoveryReport(done))
		},
	}
	addNodeFlags(cmd, &recovery.ConfigFile, &recovery.DataDir)
	cmd.Flags().StringVar(&recovery.RootKeyFile, "root-key", "", "the offline key's `file` (default: root.key beside --config)")
	cmd.Flags().StringArrayVar(&recovery.Mirrors, "mirror", nil, "also take versions from this `URL`, and the mirrors that it lists (repeatable)")
	cmd.Flags().Uint64Var(&recovery.UpTo, "up-to", 0, "give up every version above `N`, as when a stolen key signed them")
	cmd.Flags().StringArrayVar(&recovery.Without, "without", nil, "give up `WHAT` an earlier run named: a server, or something that none had whole (repeatable)")
	cmd.Flags().StringArrayVar(&recovery.KeepOrders, "keep-takedown", nil, "keep a doubtful takedown of the file with this `SHA256`, or all the \"others\" (repeatable)")
	cmd.Flags().StringArrayVar(&recovery.DropOrders, "drop-takedown", nil, "drop a doubtful takedown of the file with this `SHA256`, or all the \"others\" (repeatable)")
	cmd.Flags().BoolVar(&recovery.DryRun, "dry-run", false, "rehearse: fetch and check what would be kept, and sign nothing")
	addAbandonFlag(cmd, &recovery.AbandonList)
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

func recoveryReport(done admin.Recovered) string {
	var text strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	dryRun := done.Version == 0
	if dryRun {
		line("This was a dry run. A recovery would keep the content of version %d, and say:", done.From)
	} else {
		line("Version %d holds the content of version %d.", done.Version, done.From)
	}
	if len(done.Compared) > 0 {
		line("This node's log was compared with that of %s.", strings.Join(done.Compared, " and "))
	}
	if len(done.Unheard) > 0 {
		line("No log came from %s.", strings.Join(done.Unheard, " or "))
	}
	if done.Adopted > 0 {
		line("Versions that the log lacked, and that were taken from servers: %d.", done.Adopted)
	}
	if len(done.Unreadable) > 0 {
		line("These earlier versions could not be kept, so they have expired: %v.", done.Unreadable)
	}
	if done.Renumbered > 0 {
		line("Nothing showed that the versions from %d on were committed: their changes are kept, but their numbers have expired.", done.Renumbered)
	}
	for _, order := range done.Takedowns {
		standing := "stands"
		if order.Lifted {
			standing = "was lifted"
		}
		line("Takedown %d, of SHA-256 %s, was not in the log, and %s: %q.", order.ID, order.File, standing, order.Reason)
	}
	if done.Forked > 0 {
		line("Version %d was published twice, with different contents, and only one of the two histories is in the new head: "+
			"publish the other's changes again.", done.Forked)
	}
	if done.Parted > 0 {
		line("The two may have parted as early as version %d: check that the head has this node's changes from there on.", done.Parted)
	}
	switch {
	case done.Seen > done.From:
		line("The versions up to %d were given up: publish the changes since %d again, if they are wanted.", done.Seen, done.From)
	case done.Answered == 0:
		line("No other server answered, so it is not known whether later versions were lost.")
	}
	if dryRun {
		return text.String() + "Nothing was signed, and the node's log and config are as they were."
	}
	if len(done.Untold) > 0 {
		line("The news of this recovery didn't reach %s. Stop each such node and keep it stopped: until it hears, it may acknowledge publishes that are lost.", strings.Join(done.Untold, " or "))
	}
	if done.Suspended > 0 {
		line(`Keys suspended, in case a revocation was missed: %d. Once the node runs, restore them with "slipway grant resume --all".`, done.Suspended)
	}
	text.WriteString(`Start this node, repeat any grant that it may have missed, and add members with "slipway member add".`)
	return text.String()
}
