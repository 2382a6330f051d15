package main

import (
	"errors"
	"iter"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newDiffCommand) }

func newDiffCommand() *cobra.Command {
	var nul bool
	cmd := &cobra.Command{
		Use:   "diff N M",
		Short: "List the paths that differ between two versions",
		Long:  "List what turns version N into version M: A for an added path, D for a deleted one and M for a modified one.\nAn N of 0 is the empty tree.",
		Args:  cobra.ExactArgs(2),
	}
	flags := addReadFlags(cmd)
	cmd.Flags().Lookup("version").Hidden = true // both versions are arguments
	cmd.Flags().BoolVarP(&nul, "null", "0", false, "end each entry with NUL, and quote nothing")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		n, errN := flags.resolve(cmd.Context(), "N", args[0])
		m, errM := flags.resolve(cmd.Context(), "M", args[1])
		if err := errors.Join(errN, errM); err != nil {
			return err
		}
		return flags.withReader(func(r *session.Reader) error {
			newer, err := r.At(cmd.Context(), m)
			if err != nil {
				return err
			}
			defer newer.Close()
			if n == 0 {
				return list(cmd, nul, func(l *lister) error {
					return printChanges(l, newer.DiffTrees(cmd.Context(), object.ID{}, newer.Root().Tree))
				})
			}
			older, err := r.At(cmd.Context(), n)
			if err != nil {
				return err
			}
			defer older.Close()
			// The lower version expires first, so it is the one to hold.
			holding := older
			if m < n {
				holding = newer
			}
			return list(cmd, nul, func(l *lister) error {
				return printChanges(l, holding.DiffTrees(cmd.Context(), older.Root().Tree, newer.Root().Tree))
			})
		})
	}
	return cmd
}

type changeRow struct {
	Change string `json:"change"`
	pathJSON
	Old *entryJSON `json:"old,omitempty"`
	New *entryJSON `json:"new,omitempty"`
}

func printChanges(l *lister, changes iter.Seq2[manifest.Change, error]) error {
	for change, err := range changes {
		if err == nil {
			err = printChange(l, change)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func printChange(l *lister, c manifest.Change) error {
	kind := "modified"
	if c.New.Kind == manifest.Absent {
		kind = "deleted"
	} else if c.Old.Kind == manifest.Absent {
		kind = "added"
	} else if c.Old.Same(c.New) { // only in a stage
		kind = "kept"
	}
	return l.row(
		func() any {
			return changeRow{kind, pathJSON{c.Path, exactBytes(c.Path)}, describe(c.Old), describe(c.New)}
		},
		func() string { return strings.ToUpper(kind[:1]) + " " + l.quote(c.Path) })
}
