package main

import (
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/distro/setup"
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
	}, newDnf4HookCommand())
	libalpm := &cobra.Command{Use: "libalpm SOURCES", Short: "Serve pacman's sources on the socket that systemd passes", Args: cobra.ExactArgs(1)}
	config := libalpm.Flags().String("config", setup.PacmanConfigFile, "pacman's config `file`")
	listen := libalpm.Flags().Bool("listen", false, "open the port itself and keep running, under another init than systemd")
	libalpm.RunE = func(cmd *cobra.Command, args []string) error {
		listener, err := libalpmListener(*listen)
		if err != nil {
			return err
		}
		return newRun(cmd).Libalpm(cmd.Context(), args[0], *config, listener, !*listen)
	}
	cmd.AddCommand(libalpm)
	return cmd
}

func libalpmListener(own bool) (net.Listener, error) {
	if own {
		return net.Listen("tcp", setup.PacmanServiceAddr)
	}
	const firstSocket = 3
	listener, err := net.FileListener(os.NewFile(firstSocket, "systemd's socket"))
	if err != nil {
		return nil, fmt.Errorf("without slipway-pacman.socket, give --listen: %w", err)
	}
	return listener, nil
}
