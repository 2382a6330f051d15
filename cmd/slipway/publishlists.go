package main

import (
	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish"
)

// listOptions are publish's flags for changes that the origin makes by itself.
type listOptions struct {
	copy                 []string
	copyFrom, deleteFrom string
}

func (o *listOptions) addListFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringArrayVar(&o.copy, "copy", nil, "copy `SOURCE=DEST` inside the repository, as cp does; /PATH is from the root (repeatable)")
	flags.StringVar(&o.copyFrom, "copy-from", "", "take a --copy from each line of this `file` (- is standard input)")
	flags.StringVar(&o.deleteFrom, "delete-from", "", "take a --delete from each line of this `file` (- is standard input)")
	refuseRepeats(cmd, "copy-from", "delete-from")
	for _, flag := range []string{"copy", "copy-from"} {
		cmd.MarkFlagsMutuallyExclusive(flag, "sync")
		cmd.MarkFlagsMutuallyExclusive(flag, "keep-times")
	}
	cmd.MarkFlagsMutuallyExclusive("delete-from", "sync")
}

func (o *listOptions) copies() bool { return len(o.copy) > 0 || o.copyFrom != "" }

func (o *publishOptions) checkLists(given func(flag string) bool, hasTree bool) error {
	fromStdin := 0
	for _, file := range []string{o.tar, o.pathsFrom, o.copyFrom, o.deleteFrom} {
		if file == "-" {
			fromStdin++
		}
	}
	switch {
	case fromStdin > 1:
		return fail.As(fail.ErrUsage, "only one flag can read standard input")
	case o.nul && o.pathsFrom+o.copyFrom+o.deleteFrom == "":
		return fail.As(fail.ErrUsage, "-0 needs --paths-from, --copy-from or --delete-from")
	case o.copies() && hasTree && !given("base"):
		return fail.As(fail.ErrUsage, "a copy is for a change with no working copy: give --base N, the version that TREE was made against")
	}
	return nil
}

// readCopies returns nil if there are none.
func (o *publishOptions) readCopies(cmd *cobra.Command, prefix *string) (_ *control.Copies, err error) {
	if !o.copies() {
		return nil, nil
	}
	if prefix == nil {
		prefix = new(string)
	}
	parse := func(text string) (control.Copy, error) { return publish.ParseCopy(*prefix, text) }
	list := control.NewCopyWriter()
	add := func(c control.Copy, err error) error {
		if err != nil {
			return err
		}
		return list.Add(c)
	}
	for _, text := range o.copy {
		if err := add(parse(text)); err != nil {
			return nil, err
		}
	}
	if o.copyFrom != "" {
		for c, err := range pathlist.ReadAs(cmd.Context(), o.copyFrom, cmd.InOrStdin(), o.nul, parse) {
			if err := add(c, err); err != nil {
				return nil, err
			}
		}
	}
	copies := new(control.Copies)
	copies.Folders = list.Folders()
	copies.List, err = list.Finish()
	return copies, err
}

func (o *publishOptions) readDeletions(cmd *cobra.Command) ([]string, error) {
	deletions, err := cleanArgs("--delete", o.delete)
	if err != nil {
		return deletions, err
	}
	if o.deleteFrom == "" {
		return deletions, nil
	}
	size := 0
	for path, err := range pathlist.Read(cmd.Context(), o.deleteFrom, cmd.InOrStdin(), o.nul) {
		if err != nil {
			return nil, err
		}
		if size += len(path) + 1; size > control.MaxIntent {
			return nil, fail.As(fail.ErrUsage, "--delete-from has over 8 MiB of paths; name their folders instead")
		}
		deletions = append(deletions, path)
	}
	return deletions, nil
}
