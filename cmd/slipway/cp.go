package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish"
)

func init() {
	register(newCpCommand)
	register(newMvCommand)
}

const copyRules = `

A folder is merged into the folder DEST. A file becomes DEST, or goes into it if
DEST ends in "/". A path that already holds something else is a conflict, unless
it is unchanged since version --base.`

type copyOptions struct {
	requestOptions
	move    bool
	version string
}

func newCpCommand() *cobra.Command {
	var o copyOptions
	cmd := o.command(&cobra.Command{
		Use:   "cp SOURCE DEST",
		Short: "Copy inside the repository, with no content sent",
		Long:  "Copy a file or folder at the origin, and print the new version." + copyRules,
		Example: `  slipway cp development releases/43
  slipway cp --version 790 pool/curl_8.9.deb pool/`,
	})
	cmd.Flags().StringVar(&o.version, "version", "", "copy from this `version` or tag (default: --base, or the head)")
	return cmd
}

func newMvCommand() *cobra.Command {
	o := copyOptions{move: true}
	return o.command(&cobra.Command{
		Use:     "mv SOURCE DEST",
		Short:   "Move inside the repository, with no content sent",
		Long:    "Move a file or folder at the origin, and print the new version." + copyRules,
		Example: "  slipway mv releases/41 archive/41",
	})
}

func (o *copyOptions) command(cmd *cobra.Command) *cobra.Command {
	cmd.Args = cobra.ExactArgs(2)
	cmd.RunE = o.run
	o.addRequestFlags(cmd)
	cmd.Flags().Uint64Var(&o.request.Base, "base", 0, "the `version` in which you saw SOURCE and DEST")
	return cmd
}

func (o *copyOptions) run(cmd *cobra.Command, args []string) error {
	one, err := publish.NewCopy("", args[0], args[1])
	if err != nil {
		return err
	}
	one.Move = o.move
	list := control.NewCopyWriter()
	if err := list.Add(one); err != nil {
		return err
	}
	copies := new(control.Copies)
	copies.Folders = list.Folders()
	if copies.List, err = list.Finish(); err != nil {
		return err
	}
	o.request.Message = cmp.Or(o.request.Message, fmt.Sprintf("%s %.100q %.100q", cmd.Name(), args[0], args[1]))
	return o.publish(cmd, func(ctx context.Context, p *publish.Publisher) (err error) {
		if cmd.Flags().Changed("version") {
			if copies.Version, err = new(readFlags).resolve(ctx, "--version", o.version); err != nil {
				return err
			}
			if copies.Version == 0 {
				return fail.As(fail.ErrNotFound, "there is no version 0")
			}
		}
		p.Copies = copies
		return p.DeleteOnly(ctx)
	})
}
