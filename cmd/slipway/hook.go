package main

import (
	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/distro/setup/hook"
)

func init() { register(newHookCommand) }

// newHookCommand's names and arguments are in the stubs on users' machines, so they must stay.
func newHookCommand() *cobra.Command {
	newRun := func(cmd *cobra.Command) *hook.Run {
		restoreDefaultSignals() // apt ends its methods by SIGINT, and waits for them
		return hook.NewRun(cmd.ErrOrStderr(), newCommandLogger())
	}
	cmd := &cobra.Command{Use: "hook", Short: `What a package manager calls after "slipway setup"`, Hidden: true}
	cmd.AddCommand(&cobra.Command{
		Use:   "apt SOURCES",
		Short: "Be apt's method for slipway:// sources",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return newRun(cmd).Apt(cmd.Context(), args[0], cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}, &cobra.Command{
		Use:   "dnf SOURCES",
		Short: "Give dnf 5 the pinned URLs of its sources",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return newRun(cmd).Dnf(cmd.Context(), args[0], cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}, &cobra.Command{
		Use:                "pacman [ARGUMENT...]",
		Short:              "Pin, and then run pacman",
		DisableFlagParsing: true,
		RunE:               func(cmd *cobra.Command, args []string) error { return newRun(cmd).Pacman(cmd.Context(), args) },
	})
	return cmd
}
