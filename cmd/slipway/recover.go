package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/admin"
)

func init() { register(newRecoverCommand) }

func newRecoverCommand() *cobra.Command {
	var recovery admin.Recovery
	cmd := &cobra.Command{
		Use:   "recover --config FILE --data DIR [--root-key FILE]",
		Short: "Start the origin again on one node, after losing a majority",
		Long: `Start the origin again on one node, after losing a majority of its nodes.
Stop this node, and leave any other survivors running.

This compares the survivors' logs and fetches every later version that a survivor
or a mirror has. It then retires the online keys, publishes the newest content in a
fresh range of version numbers, and rewrites FILE as a cluster of one. Start the
node, and grow it with "slipway member add".`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			recovery.RootKeyFile = rootKeyBeside(recovery.ConfigFile, recovery.RootKeyFile)
			recovery.Logger = newLogger()
			done, err := recovery.Run(cmd.Context())
			if err != nil {
				return err
			}
			return printResult(cmd, done, recoveryReport(done))
		},
	}
	addNodeFlags(cmd, &recovery.ConfigFile, &recovery.DataDir)
	cmd.Flags().StringVar(&recovery.RootKeyFile, "root-key", "", "the offline key's `file` (default: root.key beside --config)")
	cmd.Flags().StringArrayVar(&recovery.Mirrors, "mirror", nil, "also take versions from this `URL`, and the mirrors that it lists (repeatable)")
	cmd.Flags().Uint64Var(&recovery.UpTo, "up-to", 0, "give up every version above `N`, as when a stolen key signed them")
	return cmd
}

func recoveryReport(done admin.Recovered) string {
	var text strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	line("Version %d holds the content of version %d.", done.Version, done.From)
	if len(done.Compared) > 0 {
		line("This node's log was compared with that of %s.", strings.Join(done.Compared, " and "))
	}
	if len(done.Unheard) > 0 {
		line("No log came from %s.", strings.Join(done.Unheard, " or "))
	}
	if done.Adopted > 0 {
		line("Versions that the log lacked, and that were taken from servers: %d.", done.Adopted)
	}
	if len(done.Unreadable) > 0 {
		line("No server had all of these earlier versions, so they have expired: %v.", done.Unreadable)
	}
	if done.Forked > 0 {
		line("Version %d was published twice, with different contents, and only one of the two histories is in the new head: "+
			"publish the other's changes again.", done.Forked)
	}
	switch {
	case done.Seen > done.From:
		line("The versions up to %d were given up: publish the changes since %d again, if they are wanted.", done.Seen, done.From)
	case done.Answered == 0:
		line("No other server answered, so it is not known whether later versions were lost.")
	}
	text.WriteString(`Start this node, repeat any grant or revocation that it may have missed, and add members with "slipway member add".`)
	return text.String()
}
