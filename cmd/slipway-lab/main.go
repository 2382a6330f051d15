// Command slipway-lab makes stand-in trees and measures a built slipway binary
// from the outside, checking every answer. None of it is in the product.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
)

// commands holds a constructor for each command; each command's file adds its own.
var commands []func() *cobra.Command

func register(command func() *cobra.Command) { commands = append(commands, command) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{
		Use:           "slipway-lab",
		Short:         "Stand-in trees, loads and benchmarks for Slipway",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	for _, command := range commands {
		root.AddCommand(command())
	}
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		if !errors.Is(err, network.ErrReported) {
			fmt.Fprintln(os.Stderr, "slipway-lab:", err)
		}
		os.Exit(1)
	}
}
