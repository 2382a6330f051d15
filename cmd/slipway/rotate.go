package main

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/operate/admin"
)

func init() { register(newRotateCommand) }

func newRotateCommand() *cobra.Command {
	var rootKey string
	var abandon uint64
	cmd := &cobra.Command{
		Use:   "rotate [--root-key FILE]",
		Short: "Replace the online signing key",
		Long: `Replace the key that signs versions. The old key stays good for the versions up
to the head, and for nothing after it. Clients and mirrors follow by themselves.

It refuses if the origin has halted, or lacks a version that the state folder has
seen. Use "slipway recover" then, which replaces the key too.`,
		Args: cobra.NoArgs,
		RunE: asAdmin(func(cmd *cobra.Command, a *admin.Admin, _ []string) error {
			key, _ := keyPath() // asAdmin has read it
			a.ReadState = savedNotes
			list, err := a.RotateAbandoning(cmd.Context(), rootKeyBeside(key, rootKey), abandon)
			if err != nil {
				return err
			}
			first := list.Current().First
			return printResult(cmd, map[string]uint64{"key_list": list.Seq, "first_version": first},
				fmt.Sprintf("key list %d is in force: the new key signs from version %d", list.Seq, first))
		}),
	}
	cmd.Flags().StringVar(&rootKey, "root-key", "", "the offline key's `file` (default: root.key beside --key)")
	addAbandonFlag(cmd, &abandon)
	return cmd
}

func addAbandonFlag(cmd *cobra.Command, list *uint64) {
	cmd.Flags().Uint64Var(list, "abandon-list", 0, "forget key list `N`, of a recovery whose node was never started")
}

func rootKeyBeside(file, chosen string) string {
	return cmp.Or(chosen, filepath.Join(filepath.Dir(file), admin.RootKeyFile))
}
