package main

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/distro/indexcheck"
	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newCheckIndexesCommand) }

func newCheckIndexesCommand() *cobra.Command {
	var exclude, skip []string
	cmd := &cobra.Command{
		Use:   "check-indexes [TREE]",
		Short: "Check that a tree has each package that its apt, rpm, pacman or conda indexes name",
		Long: `Find the apt, rpm, pacman and conda indexes in TREE, the current folder by
default, and check that each file they name is there with its size and hash.
It exits 7 if one isn't, and 4 if there is no index. It checks no signature.

The state folder remembers the files that have passed, so a later check reads
only the indexes and the files that have changed.`,
		Example: `  slipway publish tree --check 'slipway check-indexes'`,
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return checkIndexes(cmd, append(args, ".")[0], exclude, skip)
		},
	}
	cmd.Flags().StringArrayVar(&exclude, "exclude", nil, "count the paths that match this `pattern` as missing; give it what you give publish (repeatable)")
	cmd.Flags().StringArrayVar(&skip, "skip", nil, "don't check the paths that match this gitignore `pattern`, such as an architecture that you don't carry (repeatable)")
	return cmd
}

func checkIndexes(cmd *cobra.Command, tree string, exclude, skip []string) error {
	var o indexcheck.Options
	var excludeErr, skipErr error
	o.Exclude, excludeErr = pathlist.NewRules(exclude)
	o.Skip, skipErr = pathlist.NewRules(skip)
	if err := cmp.Or(excludeErr, skipErr); err != nil {
		return err
	}
	// A relative state folder would be in the tree, where --check runs this.
	if state, err := session.StateDir(stateDir()); err == nil && checkStateOutside(tree) == nil {
		o.CacheDir = filepath.Join(state, "checked")
	}
	report, err := indexcheck.Check(cmd.Context(), tree, o)
	if report.Indexes == 0 {
		return err
	}
	lines := append(report.Problems, fmt.Sprintf("indexes: %d; files named: %d; read now: %d; formats: %s",
		report.Indexes, report.Files, report.Hashed, strings.Join(report.Formats, ", ")))
	return errors.Join(err, printResult(cmd, report, strings.Join(lines, "\n")))
}
