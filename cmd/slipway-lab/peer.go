package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/fleet"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/peers"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/swarm"
)

func init() { register(newPeerCommand) }

func newPeerCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "peer", Short: "Measure lag for another tool, on a shaped fleet on this machine (as root)"}
	fanOut := cmd.PersistentFlags().Int("fan-out", 4, "mirrors that each node of rsync or ostree feeds; 0 for no tiers")

	rsync := &cobra.Command{Use: "rsync", Short: "Push the changed paths down the tiers", Args: cobra.NoArgs}
	flags := rsync.Flags().StringSlice("flags", []string{"--whole-file"}, "rsync's own `flags` for each push")
	runOnSite(rsync, func(ctx context.Context, site *fleet.Site, report *fleet.Report) error {
		return peers.Run(ctx, site, report, peers.Rsync{Logs: site.Logs, Flags: *flags}, *fanOut)
	})
	ostree := &cobra.Command{Use: "ostree", Short: "Pull each commit down the tiers", Args: cobra.NoArgs}
	runOnSite(ostree, func(ctx context.Context, site *fleet.Site, report *fleet.Report) error {
		return peers.Run(ctx, site, report, peers.OSTree{}, *fanOut)
	})
	torrent := &cobra.Command{Use: "swarm", Short: "Spread each change among the fast mirrors with libtorrent", Args: cobra.NoArgs}
	var python string
	addPythonFlag(torrent, &python)
	runOnSite(torrent, func(ctx context.Context, site *fleet.Site, report *fleet.Report) error {
		return swarm.Run(ctx, site, report, python)
	})
	cmd.AddCommand(rsync, ostree, torrent)
	return cmd
}
