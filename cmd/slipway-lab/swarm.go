package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/swarm"
)

func init() { register(newSwarmCommand) }

func newSwarmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "swarm",
		Short: "Measure a BitTorrent swarm on real machines",
		Long: `Measure a BitTorrent swarm on real machines. Run "join" beside a watcher on every mirror's host, and then "seed".
Give all the same --mirrors, --seed and schedule: each works out the torrents from those.`,
	}
	cmd.AddCommand(
		swarmCommand("join", "Be one mirror of the swarm until interrupted, unless it is a slow one", joinSwarm),
		swarmCommand("seed", "Publish to the swarm on a schedule, and read the lag from each host's watcher", seedSwarm))
	return cmd
}

func addPythonFlag(cmd *cobra.Command, python *string) {
	cmd.Flags().StringVar(python, "python", "/usr/bin/python3", "a `program` that can import libtorrent 2.0")
}

// swarmHost is what either kind of node is told.
type swarmHost struct {
	swarm.Node
	self     string
	run      *watchedRun
	schedule *lag.Schedule
	tree     standin.State
	mirrors  []roster.Mirror
}

func swarmCommand(name, summary string, do func(*cobra.Command, swarmHost) error) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	h := swarmHost{run: addWatchedFlags(cmd), schedule: addScheduleFlags(cmd)}
	addPythonFlag(cmd, &h.Python)
	cmd.Flags().StringVar(&h.self, "self", "", "this host's `URL`, which its watcher watches; BitTorrent uses the next port")
	seed := cmd.Flags().Uint64("seed", 1, "what the data and the neighbours follow from")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if h.self == "" {
			return errors.New("give --self, like http://10.0.0.4:8080")
		}
		h.tree = standin.State{Seed: *seed, Files: 500}
		if h.mirrors, err = roster.Read(h.run.mirrorsFile); err != nil {
			return err
		}
		if h.Addr, err = swarm.Address(cmd.Context(), h.self); err != nil {
			return err
		}
		if h.Dir, err = os.MkdirTemp("", "slipway-lab-"); err != nil {
			return err
		}
		defer os.RemoveAll(h.Dir)
		return do(cmd, h)
	}
	return cmd
}

func joinSwarm(cmd *cobra.Command, h swarmHost) error {
	i := slices.IndexFunc(h.mirrors, func(m roster.Mirror) bool { return m.URL == h.self })
	if i < 0 {
		return fmt.Errorf("%s is not in %s", h.self, h.run.mirrorsFile)
	}
	if !h.mirrors[i].Fast() {
		fmt.Fprintln(cmd.ErrOrStderr(), "slow mirrors take no part")
		return nil
	}
	mirror := &swarm.Mirror{Node: h.Node, Neighbours: swarm.Neighbours(swarm.Members(h.mirrors), h.mirrors[i], h.tree.Seed),
		First: h.tree, Publishes: h.schedule.Plan(h.tree), Torrent: swarm.Torrent}
	group, ctx := errgroup.WithContext(cmd.Context())
	group.Go(func() error {
		return mirror.Run(ctx, func() { fmt.Fprintln(cmd.ErrOrStderr(), "waiting for the seed") })
	})
	group.Go(func() error { return serve(ctx, fmt.Sprint(":", h.Addr.Port()-1), mirror.Handler()) })
	return group.Wait()
}

func seedSwarm(cmd *cobra.Command, h swarmHost) error {
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	members := swarm.Members(h.mirrors)
	seed, err := swarm.StartSeed(ctx, h.Node, swarm.FirstHops(members, h.tree.Seed))
	if err != nil {
		return err
	}
	h.schedule.Settle += swarm.ConnectTime
	return h.run.measure(cmd, seed, lag.NewRecord(*h.schedule, h.tree, members), []string{h.self})
}
