package main

import (
	"context"
	"os/exec"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/publish"
)

// commandFlag returns the shell command that a flag gave, or nil if the flag
// was not given.
func commandFlag(cmd *cobra.Command, flag, script string) (publish.Command, error) {
	if !cmd.Flags().Changed(flag) {
		return nil, nil
	}
	if strings.TrimSpace(script) == "" { // an unset variable, which the shell would pass
		return nil, fail.As(fail.ErrUsage, "--%s is empty", flag)
	}
	return func(ctx context.Context, dir string) error {
		shell := newShell(ctx, cmd, script)
		shell.Dir = dir
		return shell.Run()
	}, nil
}

// newShell returns a command whose output goes to standard error, clear of the result.
func newShell(ctx context.Context, cmd *cobra.Command, script string) *exec.Cmd {
	shell := exec.CommandContext(ctx, "sh", "-c", script)
	shell.Stdout = cmd.ErrOrStderr()
	shell.Stderr = cmd.ErrOrStderr()
	return shell
}
