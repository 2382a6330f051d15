package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/publish"
)

func init() { register(newRevertCommand) }

type revertOptions struct {
	requestOptions
	to, ofID, prefix, command, runIn string
}

func newRevertCommand() *cobra.Command {
	var o revertOptions
	cmd := &cobra.Command{
		Use:   "revert [N | --to N | --of-id TEXT]",
		Short: "Undo a version's changes, or all since one, in a new version",
		Long: `Revert publishes a new, higher version in which the paths that version N
changed hold what they did before it. Paths changed since are conflicts.
With --to, it undoes everything since version N instead.

A script should give --of-id, with the --id and the key of its publish. A publish
that changes nothing prints the head's number, which may be someone else's.

apt ignores an index whose date goes back, so a revert of one needs --run: a
command that signs it again. That runs in a temporary copy of the result, and
what it changes there is part of the new version.`,
		Example: `  slipway revert 812
  slipway revert --to 790 --prefix debian
  slipway revert 812 --run-in debian/dists --run /usr/local/bin/sign-again`,
		Args: cobra.MaximumNArgs(1),
		RunE: o.run,
	}
	o.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&o.to, "to", "", "undo everything since this `version`")
	flags.StringVar(&o.ofID, "of-id", "", "undo what this key published under this `id`, if it changed anything")
	flags.StringVar(&o.prefix, "prefix", "", "undo only what lies in this `folder` of the repository")
	flags.StringVar(&o.command, "run", "", "first run this shell `command` in a copy of the result")
	flags.StringVar(&o.runIn, "run-in", "", "copy only this `folder`, relative to the prefix, and run the command there")
	refuseRepeats(cmd, "of-id", "prefix", "run", "run-in")
	return cmd
}

func (o *revertOptions) run(cmd *cobra.Command, args []string) error {
	r, err := o.reversal(cmd, args)
	if err != nil {
		return err
	}
	prefix, err := prefixFlag(cmd, o.prefix)
	if err != nil {
		return err
	}
	switch {
	case o.ofID != "":
		o.request.Message = cmp.Or(o.request.Message, fmt.Sprintf("revert %q", o.ofID))
	case r.Since:
		o.request.Message = cmp.Or(o.request.Message, fmt.Sprint("revert to ", r.Version))
	default:
		o.request.Message = cmp.Or(o.request.Message, fmt.Sprint("revert ", r.Version))
	}
	return o.publish(cmd, func(ctx context.Context, p *publish.Publisher) error {
		p.Prefix = prefix
		if o.ofID != "" {
			return p.RevertNamed(ctx, o.ofID, r)
		}
		return p.Revert(ctx, r)
	})
}

func (o *revertOptions) reversal(cmd *cobra.Command, args []string) (r publish.Reversal, err error) {
	given := cmd.Flags().Changed
	r.Since = given("to")
	switch {
	case given("of-id") && (o.ofID == "" || r.Since || len(args) == 1):
		return r, fail.As(fail.ErrUsage, "--of-id needs a publish's id, and takes the place of N and --to N")
	case !given("of-id") && r.Since == (len(args) == 1):
		return r, fail.As(fail.ErrUsage, "give either N or --to N")
	case given("run-in") && !given("run"):
		return r, fail.As(fail.ErrUsage, "--run-in needs --run")
	case r.Since:
		r.Version, err = new(readFlags).resolve(cmd.Context(), "--to", o.to)
	case len(args) == 1:
		r.Version, err = parseVersion("N", args[0])
	}
	if err != nil {
		return r, err
	}
	if r.Version == 0 && o.ofID == "" {
		return r, fail.As(fail.ErrNotFound, "there is no version 0")
	}
	if given("run-in") {
		clean, err := cleanArgs("--run-in", []string{o.runIn})
		if err != nil {
			return r, err
		}
		r.AmendIn = clean[0]
	}
	r.AmendText = o.command
	r.Amend, err = commandFlag(cmd, "run", o.command)
	return r, err
}
