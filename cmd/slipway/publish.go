package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish"
	"github.com/harborline/slipway/internal/publish/workcopy"
	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newPublishCommand) }

type publishOptions struct {
	requestOptions
	listOptions
	prefix, pathsFrom, tar string
	nul, prune             bool
	base                   uint64
	delete, exclude        []string
	depends                []string
	checkCommand           string
	fromStage              string
	whenSpread             float64
}

func newPublishCommand() *cobra.Command {
	var o publishOptions
	cmd := &cobra.Command{
		Use:   "publish [TREE | --tar FILE]",
		Short: "Publish changes as a new version",
		Long: `Publish sends what changed in TREE since it was last published or checked out,
and prints the version's number once that is saved. A path that someone else has
changed meanwhile is a conflict, and then nothing is published. So is a file that
is missing from TREE, unless --prune or --paths-from says to delete it.

With nothing to change it makes no version, and prints the head's number, which
may be someone else's change. With --json, "made" is then false.

A tar, or TREE with --base, is a change with no working copy. It may overwrite
and delete only paths unchanged since version --base, and otherwise only adds.
With --sync it also deletes whatever the source lacks. An index that was made
from a folder of that version should name the folder with --depends.

A large change holds up every later version until mirrors have fetched it. With
--when-spread they fetch it first. See also "slipway stage".

A file named .slipwayignore lists paths to leave out, as .gitignore does.`,
		Example: `  slipway publish tree -m "curl 8.9"
  git diff -z --name-only --no-renames HEAD~ | slipway publish . --paths-from - -0
  slipway publish --tar build.tar --base "$(slipway pin --origin)" --delete old.deb`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return o.run(cmd, args) },
	}
	o.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&o.prefix, "prefix", "", "the repository's `folder` that paths are relative to (default: a working copy's own, or the root)")
	flags.StringVar(&o.pathsFrom, "paths-from", "", "look only at the paths in this `file`, deleted ones too (- is standard input)")
	flags.BoolVarP(&o.nul, "null", "0", false, "the lists are NUL-separated")
	flags.StringVar(&o.tar, "tar", "", "publish this tar `file` (- is standard input)")
	flags.Uint64Var(&o.base, "base", 0, "the `version` that the change was made against")
	flags.StringArrayVar(&o.delete, "delete", nil, "delete this `path`, in a change with no working copy (repeatable)")
	flags.BoolVar(&o.prune, "prune", false, "delete what is missing from the working copy (or $SLIPWAY_PRUNE=1)")
	flags.StringArrayVar(&o.depends, "depends", nil, "make it a conflict if anything that --base has at or beneath this `path` has changed or gone; /PATH is from the root (repeatable)")
	flags.BoolVar(&o.request.Sync, "sync", false, "make the prefix equal to the source, with no working copy (needs --base)")
	flags.StringArrayVar(&o.exclude, "exclude", nil, "leave out the paths that match this gitignore `pattern` (repeatable)")
	flags.BoolVar(&o.request.KeepTimes, "keep-times", false, "keep the source's modification times, in folders that are new to the repository")
	flags.StringVar(&o.checkCommand, "check", "", "publish only if this shell `command` passes; it runs in TREE")
	flags.StringVar(&o.request.Stage, "stage", "", "add the change to the stage with this `name`, not to the head, and print its revision")
	flags.StringVar(&o.fromStage, "from-stage", "", "land the changes of this `stage`, given as NAME or NAME@REVISION, in the same version")
	flags.Float64Var(&o.whenSpread, "when-spread", 0, "publish only once this `share` of the mirrors has the content, such as 0.9")
	refuseRepeats(cmd, "paths-from", "tar", "check", "stage", "from-stage")
	cmd.MarkFlagsMutuallyExclusive("from-stage", "when-spread")
	for _, other := range []string{"from-stage", "when-spread", "depends", "keep-times"} {
		cmd.MarkFlagsMutuallyExclusive("stage", other)
	}
	cmd.MarkFlagsMutuallyExclusive("tar", "paths-from")
	cmd.MarkFlagsMutuallyExclusive("sync", "paths-from")
	cmd.MarkFlagsMutuallyExclusive("sync", "delete")
	o.addListFlags(cmd)
	return cmd
}

func (o *publishOptions) check(given func(flag string) bool, hasTree bool) error {
	for _, flag := range []struct{ name, value string }{{"tar", o.tar}, {"paths-from", o.pathsFrom}, {"copy-from", o.copyFrom}, {"delete-from", o.deleteFrom}, {"stage", o.request.Stage}} {
		if given(flag.name) && flag.value == "" {
			return fail.As(fail.ErrUsage, "--%s is empty", flag.name)
		}
	}
	deletes := len(o.delete) > 0 || given("delete-from")
	switch {
	case hasTree && given("tar"), !hasTree && !given("tar") && !deletes && !o.copies() && !given("from-stage"):
		return fail.As(fail.ErrUsage, "give either TREE or --tar FILE")
	case given("when-spread") && !validFraction(o.whenSpread):
		return fail.As(fail.ErrUsage, "--when-spread must be above 0 and at most 1, such as 0.9")
	case given("paths-from") && !hasTree:
		return fail.As(fail.ErrUsage, "--paths-from needs TREE")
	case o.request.Sync && !given("base"):
		return fail.As(fail.ErrUsage, "--sync needs --base N, the version that the source is to replace")
	case given("depends") && !given("base"):
		return fail.As(fail.ErrUsage, "--depends needs --base N, the version in which you read the path")
	case deletes && hasTree && !given("base"):
		return fail.As(fail.ErrUsage, "--delete is for a change with no working copy: remove the path from TREE, or leave TREE out and give --prefix and --base N")
	case deletes && !given("base") && given("stage"):
		return fail.As(fail.ErrUsage, `--delete needs --base N to stage a deletion; to take a path out of the stage, run "slipway stage remove %s PATH"`, o.request.Stage)
	case deletes && !given("base") && !o.request.Overwrite:
		return fail.As(fail.ErrUsage, "--delete needs --base N, the version in which you saw the path")
	}
	return o.checkLists(given, hasTree)
}

func (o *publishOptions) run(cmd *cobra.Command, args []string) error {
	if err := o.check(cmd.Flags().Changed, len(args) == 1); err != nil {
		return err
	}
	if err := o.parseStages(cmd.Flags().Changed); err != nil {
		return err
	}
	if err := o.readPruneVariable(cmd.Flags().Changed); err != nil {
		return err
	}
	prefix, err := prefixFlag(cmd, o.prefix)
	if err != nil {
		return err
	}
	copies, err := o.readCopies(cmd, prefix)
	if err != nil {
		return err
	}
	deletions, err := o.readDeletions(cmd)
	if err != nil {
		return err
	}
	if slices.Contains(deletions, "") && (prefix == nil || *prefix == "") {
		return fail.As(fail.ErrUsage, "--delete cannot name the root; to replace all of it, give --sync")
	}
	depends, err := parseDependencies(o.depends)
	if err != nil {
		return err
	}
	exclude, err := pathlist.NewRules(o.exclude)
	if err != nil {
		return err
	}
	check, err := commandFlag(cmd, "check", o.checkCommand)
	if err != nil {
		return err
	}
	for _, tree := range args {
		if err := checkStateOutside(tree); err != nil {
			return err
		}
		for _, pattern := range o.exclude {
			if err := pathlist.CheckPattern(tree, pattern); err != nil {
				return err
			}
		}
	}
	var paths iter.Seq2[string, error]
	if o.pathsFrom != "" {
		paths = pathlist.Read(cmd.Context(), o.pathsFrom, cmd.InOrStdin(), o.nul)
	}
	input := cmd.InOrStdin()
	if o.tar != "" && o.tar != "-" {
		file, err := pathlist.Open(cmd.Context(), o.tar)
		if err != nil {
			return err
		}
		defer file.Close()
		input = file
	}
	if o.tar != "" && o.request.Sync && !isRegularFile(input) {
		return fail.As(fail.ErrUsage, "--sync takes no tar from a pipe, since it would delete whatever a failing writer left out; write the tar to a file first")
	}
	o.request.Base = o.base
	err = o.publish(cmd, o.spreadFirst(func(ctx context.Context, p *publish.Publisher) error {
		p.Prefix = prefix
		p.Delete = deletions
		p.Prune = o.prune
		p.Copies = copies
		p.Depends = depends
		p.Exclude = exclude
		p.Check = check
		switch {
		case o.tar != "":
			return p.Tar(ctx, input)
		case len(args) == 0:
			return p.DeleteOnly(ctx)
		case cmd.Flags().Changed("base"):
			return p.Overlay(ctx, args[0], paths)
		}
		return p.Tree(ctx, args[0], paths)
	}))
	if _, conflicted := errors.AsType[*manifest.ConflictError](err); conflicted {
		return fmt.Errorf("%w\n%s", err, o.conflictAdvice(len(args) == 1 && !cmd.Flags().Changed("base")))
	}
	return err
}

func (o *publishOptions) readPruneVariable(given func(flag string) bool) (err error) {
	value := os.Getenv("SLIPWAY_PRUNE")
	if value == "" || given("prune") {
		return nil
	}
	if o.prune, err = strconv.ParseBool(value); err != nil {
		return fail.As(fail.ErrUsage, "SLIPWAY_PRUNE must be 1 or 0")
	}
	return nil
}

func isRegularFile(r io.Reader) bool {
	file, ok := r.(fs.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

// conflictAdvice gives the way on from a conflict. The origin can't: it doesn't know how the change was made.
func (o *publishOptions) conflictAdvice(workingCopy bool) string {
	switch {
	case o.request.Stage != "" && !o.request.Overwrite:
		return fmt.Sprintf(`The stage or the head has something else there: see "slipway stage show %s". To replace it, add --overwrite.`, o.request.Stage)
	case o.fromStage != "" && !o.request.Overwrite:
		return "Make those changes again from the head's files, or land with --overwrite to replace what the head has."
	case workingCopy:
		return `Take the repository's files with "slipway checkout TREE --discard PATH", where PATH is relative to TREE, and redo your edits. Or add --overwrite to replace them.`
	}
	return `Make the change again from the version that "slipway pin --origin" prints, and give that version as --base.`
}

func (o *publishOptions) parseStages(given func(flag string) bool) (err error) {
	if given("stage") {
		return control.CheckStageName(o.request.Stage)
	}
	if given("from-stage") {
		o.request.FromStage, err = control.ParseStageRevision(o.fromStage)
	}
	return err
}

type publishing = func(context.Context, *publish.Publisher) error

// spreadFirst applies --when-spread, if it was given.
func (o *publishOptions) spreadFirst(work publishing) publishing {
	if o.whenSpread == 0 {
		return work
	}
	return func(ctx context.Context, p *publish.Publisher) error {
		return withStages(func(s stages) error {
			spreading := &publish.WhenSpread{Origin: p.Origin, Stages: spreader{s, o.whenSpread, &p.Progress}, Publisher: p}
			p.Origin = spreading
			if err := work(ctx, p); err != nil {
				return err
			}
			if !o.request.DryRun {
				spreading.DropStages(ctx)
			}
			return nil
		})
	}
}

func parseDependencies(values []string) (dependencies []publish.Dependency, _ error) {
	for _, value := range values {
		fromRoot := strings.HasPrefix(value, "/")
		if fromRoot {
			value = "." + value
		}
		clean, err := cleanArgs("--depends", []string{value})
		if err != nil {
			return nil, err
		}
		dependencies = append(dependencies, publish.Dependency{Path: clean[0], FromRoot: fromRoot})
	}
	return dependencies, nil
}

// checkStateOutside refuses a state folder inside the tree. It must run before that folder is
// created.
func checkStateOutside(tree string) error {
	state, err := session.StateDir(stateDir())
	if err != nil {
		return err
	}
	return workcopy.CheckOutside(tree, "the state folder", state)
}

// prefixFlag is nil when --prefix was not given.
func prefixFlag(cmd *cobra.Command, value string) (*string, error) {
	if !cmd.Flags().Changed("prefix") {
		return nil, nil
	}
	clean, err := cleanArgs("--prefix", []string{value})
	if err != nil {
		return nil, err
	}
	return &clean[0], nil
}

// cleanArgs cleans the paths given to a flag or as arguments. It refuses an empty one, which is
// more likely an unset shell variable than a way to name the root.
func cleanArgs(flag string, values []string) (paths []string, _ error) {
	for _, value := range values {
		path, err := pathlist.Clean(value)
		if value == "" {
			err = errors.New(`the path is empty; the root is "."`)
		}
		if err != nil {
			return nil, fail.As(fail.ErrUsage, "%s: %w", flag, err)
		}
		paths = append(paths, path)
	}
	return paths, nil
}
