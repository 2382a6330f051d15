package main

import (
	"context"
	"os/exec"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/publish"
)

// commandFlag returns the shell command that a flag gave, or nil if the flag
// was not given. Its output goes to standard error, clear of the result.
func commandFlag(cmd *cobra.Command, flag, script string) (publish.Command, error) {
	if !cmd.Flags().Changed(flag) {
		return nil, nil
	}
	if strings.TrimSpace(script) == "" { // an unset variable, which the shell would pass
		return nil, fail.As(fail.ErrUsage, "--%s is empty", flag)
	}
	return func(ctx context.Context, dir string) error {
		shell := exec.CommandContext(ctx, "sh", "-c", script)
		shell.Dir = dir
		shell.Stdout = cmd.ErrOrStderr()
		shell.Stderr = cmd.ErrOrStderr()
		return shell.Run()
	}, nil
}
