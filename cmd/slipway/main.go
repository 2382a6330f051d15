// Command slipway publishes a file tree to mirrors in whole versions, runs the
// servers that carry it, and reads it back.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
)

const overview = `Slipway publishes one large file tree to many mirrors, in whole versions.
Try it with "slipway up".

Exit codes: 0 done, 1 other failure, 2 usage, 3 conflict, 4 no such path or
version, 5 version expired, 6 no server can give it now, 7 failed verification,
8 a publish whose outcome is unknown (running it again is safe),
9 taken down, 10 an --id that has landed with other content.`

// commands holds a constructor for each command; each command's file adds its own.
var commands []func() *cobra.Command

func register(command func() *cobra.Command) { commands = append(commands, command) }

// servers are the commands that outlive a closed terminal, the reader of their log, and
// the SIGHUP that log rotation sends out of habit.
var servers = []string{"origin", "mirror", "mount", "cache", "redirector"}

func main() { os.Exit(run(os.Args[1:])) }

func run(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	// A copy that lost its owner's executable bits to the umask would publish that as an edit.
	syscall.Umask(syscall.Umask(0o077) &^ 0o100)

	if err := guardSecrets(args); err != nil {
		fmt.Fprintln(stderr, "slipway:", err)
		return exitCode(err)
	}

	argsValid := false
	root := newRoot()
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		var err error
		if slices.Contains(servers, cmd.Name()) && cmd.Name() != "mount" {
			err = takeEnvironment(cmd)
		}
		err = errors.Join(err, checkFlagValues(cmd), cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		if slices.Contains(servers, cmd.Name()) {
			signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
		} else {
			err = errors.Join(err, checkSharedFlags(cmd))
			discardStaleToken()
		}
		argsValid = err == nil
		return err
	}
	root.SetArgs(args)

	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(stderr, "slipway:", err)
	if !argsValid {
		fmt.Fprintf(stderr, "Run \"%s --help\" for usage.\n", cmd.CommandPath())
		err = fail.ErrUsage
	}
	return exitCode(err)
}

// newRoot returns the program's command, with all of its subcommands.
func newRoot() *cobra.Command {
	root := &cobra.Command{Use: "slipway", Long: overview, Version: thisBuild().Version, SilenceErrors: true, SilenceUsage: true}
	addSharedFlags(root)
	for _, command := range commands {
		root.AddCommand(checkSettings(command()))
	}
	return root
}

// exitCode maps an error to an exit code. If the error has several kinds, the first in this
// list wins.
func exitCode(err error) int {
	for _, kind := range []struct {
		err  error
		code int
	}{
		{fail.ErrUnknownOutcome, 8},
		{control.ErrRebuilt, 10},
		{fail.ErrUsage, 2},
		{fail.ErrTakenDown, 9},
		{fail.ErrConflict, 3},
		{fail.ErrExpired, 5},
		{fail.ErrCorrupt, 7},
		{fail.ErrUnavailable, 6},
		{fail.ErrNotFound, 4},
	} {
		if errors.Is(err, kind.err) {
			return kind.code
		}
	}
	return 1
}
