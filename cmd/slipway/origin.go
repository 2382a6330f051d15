package main

import (
	"cmp"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/mirror"
	"github.com/harborline/slipway/internal/origin"
)

func init() { register(newOriginCommand) }

// originHeapLimit is the Go runtime's soft memory limit, which keeps an origin node within 1
// GiB.
const originHeapLimit = 700 << 20

func newOriginCommand() *cobra.Command {
	var configFile, dir, listen string
	var advertise mirror.URL
	cmd := &cobra.Command{
		Use:   "origin --config FILE --data DIR",
		Short: "Run one origin node",
		Long: `Run one origin node. Public reads are plain HTTP on its PORT. Peers,
publishers, mirrors' check-ins and admins use authenticated TLS on PORT+1.

The same command restarts a node, whether its disk is current, old or empty, while
a majority is sound. Otherwise, and for one node on a backup, use recover first.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			settings, err := origin.LoadConfig(configFile)
			if err != nil {
				return err
			}
			if err := applyServingFlags(cmd.Flags(), &settings.Settings); err != nil {
				return err
			}
			settings.Advertise = cmp.Or(advertise.String(), settings.Advertise)
			listeners, err := origin.Listen(cmp.Or(listen, settings.Address()))
			if err != nil {
				return err
			}
			if os.Getenv("GOMEMLIMIT") == "" {
				debug.SetMemoryLimit(originHeapLimit)
			}
			log := newLogger()
			log.Info("origin node starting", "listen", listeners.Public.Addr().String())
			return origin.Run(cmd.Context(), settings, origin.LocalHost(dir, listeners, log))
		},
	}
	addNodeFlags(cmd, &configFile, &dir)
	addServingFlags(cmd.Flags())
	cmd.Flags().StringVar(&listen, "listen", "", "the `address` to listen on, if not the node's public one")
	cmd.Flags().Var(&advertise, "advertise", "the address that readers use for this node behind a proxy or a CDN, path prefix included")
	return cmd
}

func addNodeFlags(cmd *cobra.Command, configFile, dir *string) {
	cmd.Flags().StringVar(configFile, "config", "", "the node's origin-N.toml `file`")
	cmd.Flags().StringVar(dir, "data", "", "the node's data `folder`")
	_ = cmd.MarkFlagRequired("config")
	_ = cmd.MarkFlagRequired("data")
}
