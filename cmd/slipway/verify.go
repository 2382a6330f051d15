package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/mirror"
	"github.com/harborline/slipway/internal/operate/backup"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/store"
)

func init() { register(newVerifyCommand) }

func newVerifyCommand() *cobra.Command {
	var data string
	var giveUp bool
	cmd := &cobra.Command{
		Use:   "verify --data DIR",
		Short: "Check a stopped node's data folder, or a backup",
		Long: `Verify hashes every object in a stopped mirror's or origin node's store, and
checks that each retained version has all that it needs. For an origin node it
also checks the audit log, the log, and that the store isn't older than
the log. It prints a line for each problem and then exits with 7. The node
fetches what is wrong from others when it next runs. A damaged index is rebuilt
on the spot.

A takedown can't be erased from a pack while that has an object which the disk
won't read and no other server has. --give-up-unreadable deletes such packs,
after copying out all that can be read. The objects are then listed as problems.

It checks a folder that "slipway backup" wrote in the same way, and leaves it as it is.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if backup.Exists(data) {
				if giveUp {
					return fail.As(fail.ErrUsage, "--give-up-unreadable is for a node's folder, and %q is a backup: run `slipway backup --repair`, or start a new one", data)
				}
				return verifyBackup(cmd, data)
			}
			return verifyNode(cmd, data, giveUp)
		},
	}
	cmd.Flags().StringVar(&data, "data", "", "the node's data `folder`")
	cmd.Flags().BoolVar(&giveUp, "give-up-unreadable", false, "delete a node's unreadable objects that hold up a takedown, even if they are the only copy")
	cobra.CheckErr(cmd.MarkFlagRequired("data"))
	return cmd
}

func verifyBackup(cmd *cobra.Command, dir string) (err error) {
	b, err := backup.Open(dir, newLogger())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.Close()) }()
	return printVerdict(cmd, b.Stats, func(report func(store.Problem)) error { return b.Verify(cmd.Context(), report) })
}

func verifyNode(cmd *cobra.Command, data string, giveUp bool) (err error) {
	dir := filepath.Join(data, store.DirName)
	if !store.Exists(dir) {
		return fail.As(fail.ErrUsage, "%q is not a node's data folder: it has no store. Nor is it a finished backup", data)
	}
	options := store.Options{Logger: newLogger(), MemoryBudget: 128 << 20}
	if errors.Is(unix.Access(dir, unix.W_OK), unix.EROFS) { // as a snapshot is
		if giveUp {
			return fail.As(fail.ErrUsage, "--give-up-unreadable can't delete anything from %q, which is on a read-only file system", data)
		}
		shadow, err := os.MkdirTemp("", "slipway-verify-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(shadow)
		if options.FS, err = store.Shadow(dir, shadow); err != nil {
			return err
		}
		dir = shadow
	}
	s, err := store.Open(dir, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if giveUp {
		if err := s.GiveUpUnreadable(cmd.Context()); err != nil {
			return err
		}
	}
	return printVerdict(cmd, s.Stats, func(report func(store.Problem)) error {
		err := s.Verify(cmd.Context(), report)
		if err != nil && !errors.Is(err, fail.ErrCorrupt) {
			return err
		}
		return errors.Join(err, verifyLog(data, s, report))
	})
}

// printVerdict prints each problem that verify finds, or else what the store holds.
func printVerdict(cmd *cobra.Command, describe func() store.Stats, verify func(report func(store.Problem)) error) error {
	var printErr error
	err := verify(func(p store.Problem) { printErr = errors.Join(printErr, printResult(cmd, p, p.String())) })
	if err = errors.Join(err, printErr); err != nil {
		return err
	}
	stats := describe()
	return printResult(cmd,
		map[string]int64{"versions": int64(stats.Versions), "objects": stats.Objects, "bytes": stats.LiveBytes},
		fmt.Sprintf("all whole: %d versions, %d objects, %v", stats.Versions, stats.Objects, units.Bytes(stats.LiveBytes)))
}

// verifyLog checks the log that must be beside any store that is in use and not a mirror's.
func verifyLog(data string, s *store.Store, report func(store.Problem)) error {
	isMirror, err := mirror.Owns(s)
	if err != nil {
		return err
	}
	if isMirror {
		return nil
	}
	problem := store.Problem{File: origin.LogPath, Fault: "damaged"}
	lacked, err := origin.VerifyLog(data, s)
	for _, p := range lacked {
		report(p)
	}
	switch {
	case len(lacked) > 0:
		return fail.As(fail.ErrCorrupt, "the store lacks versions or other trees that the origin node's log has: copy the whole folder again")
	case errors.Is(err, fs.ErrNotExist) && s.Stats().Versions > 0:
		problem.Fault = "missing"
	case err == nil, errors.Is(err, fs.ErrNotExist):
		return nil
	case !errors.Is(err, consensus.ErrLogDamaged):
		return fmt.Errorf("read the log: %w", err)
	}
	report(problem)
	return fail.As(fail.ErrCorrupt, "the origin node's log is %s", problem.Fault)
}
