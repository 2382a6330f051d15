package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/admin"
)

func init() { register(newRecoverCommand) }

func newRecoverCommand() *cobra.Command {
	var recovery admin.Recovery
	cmd := &cobra.Command{
		Use:   "recover --config FILE --data DIR [--root-key FILE]",
		Short: "Start the origin again from one disk, after losing a majority",
		Long: `Start the origin again from one surviving disk, after losing a majority of its
nodes. Stop every node first, and choose the disk with the highest version.

This retires the online keys, publishes the disk's newest content in a fresh range
of version numbers, and rewrites FILE as a cluster of one. Publishes that the disk
missed are lost. Then start the node, and grow it with "slipway member add".`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			recovery.RootKeyFile, recovery.Logger = rootKeyBeside(recovery.ConfigFile, recovery.RootKeyFile), newLogger()
			done, err := recovery.Run(cmd.Context())
			if err != nil {
				return err
			}
			text := fmt.Sprintf("Version %d holds the content of version %d.\n", done.Version, done.From)
			switch {
			case done.Seen > done.From:
				text += fmt.Sprintf("Other servers have seen version %d: publish the changes since %d again.\n", done.Seen, done.From)
			case done.Answered == 0:
				text += "No other server answered, so it is not known whether later versions were lost.\n"
			}
			text += `Start this node, repeat any grant or revocation that it may have missed, and add members with "slipway member add".`
			return printResult(cmd, done, text)
		},
	}
	addNodeFlags(cmd, &recovery.ConfigFile, &recovery.DataDir)
	cmd.Flags().StringVar(&recovery.RootKeyFile, "root-key", "", "the offline key's `file` (default: root.key beside --config)")
	cmd.Flags().StringArrayVar(&recovery.Mirrors, "mirror", nil, "also ask this `URL` what it has seen (repeatable)")
	return cmd
}
