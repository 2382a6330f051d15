// Package cluster runs a built slipway binary as its users would: origin nodes
// and mirrors as processes, and everything else through the command line and HTTP.
package cluster

import (
	"context"
	"errors"
	"io"
	"iter"
	"os/exec"
	"strconv"
	"strings"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// CLI is one user of the command line.
type CLI struct {
	Binary string
	Repo   string // repo.toml
	Key    string
	State  string
	Place  process.Place
	Nice   int
}

// Command returns the slipway command with these arguments.
func (c CLI) Command(args ...string) process.Command {
	return process.Command{Path: c.Binary, Args: args, Nice: c.Nice, Place: c.Place,
		Env: []string{"SLIPWAY_REPO=" + c.Repo, "SLIPWAY_KEY=" + c.Key, "SLIPWAY_STATE=" + c.State, "SLIPWAY_PRUNE=1"}}
}

// Run runs a command and returns its standard output.
func (c CLI) Run(ctx context.Context, args ...string) (string, error) {
	return c.Command(args...).Output(ctx)
}

// Version runs a command that prints a version's number, such as pin or publish.
func (c CLI) Version(ctx context.Context, args ...string) (uint64, error) {
	return ParseNumber(c.Run(ctx, args...))
}

// Insist runs a command, and a few times more while its exit code says to.
func (c CLI) Insist(ctx context.Context, args ...string) (output string, reruns int, err error) {
	const mostReruns, unavailable, unknownOutcome = 3, 6, 8
	for ; ; reruns++ {
		output, err = c.Run(ctx, args...)
		if code := ExitCode(err); reruns == mostReruns || (code != unavailable && code != unknownOutcome) {
			return output, reruns, err
		}
	}
}

// Import publishes files as a tar stream, which only adds.
func (c CLI) Import(ctx context.Context, files iter.Seq[standin.File]) (uint64, error) {
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(standin.WriteTar(ctx, w, files)) }()
	cmd := c.Command("publish", "--tar", "-")
	cmd.Stdin = r
	return ParseNumber(cmd.Output(ctx))
}

// Head returns the origin's newest version, and the stand-in tree that it holds.
func (c CLI) Head(ctx context.Context) (uint64, standin.State, error) {
	version, err := c.Version(ctx, "pin", "--origin")
	if err != nil {
		return 0, standin.State{}, err
	}
	serial, err := c.Run(ctx, "cat", "--version", strconv.FormatUint(version, 10), standin.SerialPath)
	if err != nil {
		return 0, standin.State{}, err
	}
	state, err := standin.ParseState([]byte(serial))
	return version, state, err
}

// ExitCode returns the exit code that a command's error carries: 0 for no
// error, and -1 if the command didn't run to an exit of its own.
func ExitCode(err error) int {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode()
	}
	if err != nil {
		return -1
	}
	return 0
}

// ParseNumber reads the version or revision that a command printed, unless it failed.
func ParseNumber(output string, err error) (uint64, error) {
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(strings.TrimSpace(output), 10, 64)
}
