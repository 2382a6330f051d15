package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/operate/admin"
)

func init() { register(newMemberCommand) }

func newMemberCommand() *cobra.Command {
	var file string
	add := &cobra.Command{
		Use:   "add HOST:PORT -o FILE",
		Short: "Admit a new origin node, and write its config",
		Args:  cobra.ExactArgs(1),
		RunE: asAdmin(func(cmd *cobra.Command, a *admin.Admin, args []string) error {
			if err := a.AddMember(cmd.Context(), args[0], file); err != nil {
				return err
			}
			return printResult(cmd, map[string]string{"added": args[0], "file": file},
				fmt.Sprintf("added %s: start it with the config in %s and an empty folder; it votes once it has caught up", args[0], file))
		}),
	}
	add.Flags().StringVarP(&file, "output", "o", "", "the new `file` for the node's config")
	_ = add.MarkFlagRequired("output")

	var rootKey string
	var keepKey bool
	remove := &cobra.Command{
		Use:   "remove HOST:PORT [--root-key FILE]",
		Short: "Take an origin node out for good",
		Long: `Take an origin node out for good. Its disk keeps the online key, so this then
replaces that, as "slipway rotate" does, which needs the root key.`,
		Args: cobra.ExactArgs(1),
		RunE: asAdmin(func(cmd *cobra.Command, a *admin.Admin, args []string) (err error) {
			text := fmt.Sprintf(`removed %s: stop it; its disk can sign versions until you run "slipway rotate"`, args[0])
			if keepKey {
				err = a.RemoveMember(cmd.Context(), args[0])
			} else {
				key, _ := keyPath() // asAdmin has read it
				a.ReadState = savedNotes
				_, err = a.RetireMember(cmd.Context(), args[0], rootKeyBeside(key, rootKey))
				text = fmt.Sprintf("removed %s, and replaced the online key: stop that node", args[0])
			}
			if err != nil {
				return err
			}
			return printResult(cmd, map[string]string{"removed": args[0]}, text)
		}),
	}
	remove.Flags().StringVar(&rootKey, "root-key", "", "the offline key's `file` (default: root.key beside --key)")
	remove.Flags().BoolVar(&keepKey, "keep-online-key", false, "don't replace the online key, since that node's disk is destroyed or safe")
	remove.MarkFlagsMutuallyExclusive("root-key", "keep-online-key")

	vouch := &cobra.Command{
		Use:   "vouch HOST:PORT",
		Short: "Let a rebooted node count without a missing member",
		Long: `After a reboot, or a stop of over a minute, a node can't tell its own disk from
an old copy of it. So publishing may wait for a member that is down or, on one
node, for the mirrors. "slipway status" says when.

This gives your word that the node's disk has not been replaced, restored or
rolled back since status last showed the node as leader or follower. Then
nothing is lost. If the disk is old after all, acknowledged publishes may be.

A node that has rebooted or moved takes it 75 s after its start. This waits.`,
		Args: cobra.ExactArgs(1),
		RunE: asAdmin(func(cmd *cobra.Command, a *admin.Admin, args []string) error {
			a.OnWait(func(reason string) { fmt.Fprintln(cmd.ErrOrStderr(), "slipway: waiting:", reason) })
			if err := a.Vouch(cmd.Context(), args[0]); err != nil {
				return err
			}
			return printResult(cmd, map[string]string{"vouched": args[0]},
				fmt.Sprintf("vouched for %s: it counts as soon as it has checked its store", args[0]))
		}),
	}

	cmd := &cobra.Command{
		Use:   "member add|remove|vouch",
		Short: "Change the origin's nodes",
		Long: `Change the origin's nodes, one at a time. Add and remove update repo.toml and the
nodes' configs that lie beside it; copy those to where they are used.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return fail.As(fail.ErrUsage, `say "member add", "member remove" or "member vouch"`)
		},
	}
	cmd.AddCommand(add, remove, vouch)
	return cmd
}
