package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/fleet"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/config"
)

func init() { register(newLagCommand) }

func newLagCommand() *cobra.Command {
	var system lag.Slipway
	var repoFile string
	cmd := &cobra.Command{
		Use:   "lag",
		Short: "Publish on a schedule to a running repository that holds a stand-in tree, and read the lag from each host's watcher",
		Args:  cobra.NoArgs,
	}
	addBinaryFlag(cmd, &system.Publisher.Binary)
	addPackagesFlags(cmd, &system.Packages)
	addRepoFlag(cmd, &repoFile)
	cmd.Flags().StringVar(&system.Publisher.Key, "key", os.Getenv("SLIPWAY_KEY"), "a publisher's credential `file`")
	watchOrigin := cmd.Flags().Bool("watch-origin", true, "read the watchers of the origin's nodes too")
	run := addWatchedFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		repo, err := config.LoadRepo(repoFile)
		if err != nil {
			return err
		}
		mirrors, err := roster.Read(run.mirrorsFile)
		if err != nil {
			return err
		}
		if system.Dir, err = os.MkdirTemp("", "slipway-lab-"); err != nil {
			return err
		}
		defer os.RemoveAll(system.Dir)
		system.Publisher.Repo = repoFile
		system.Publisher.State = system.Dir
		head, tree, err := system.Publisher.Head(cmd.Context())
		if err != nil {
			return fmt.Errorf("find the stand-in tree: %w", err)
		}
		system.Head = head
		var origins []string
		if *watchOrigin {
			origins = repo.OriginURLs()
		}
		return run.measure(cmd, &system, tree, mirrors, origins)
	}
	return cmd
}

// watchedRun is a measurement on real machines, each of which runs a watcher.
type watchedRun struct {
	mirrorsFile string
	schedule    *lag.Schedule
	out         *string
	survivors   bool
}

func addWatchedFlags(cmd *cobra.Command) *watchedRun {
	run := &watchedRun{schedule: addScheduleFlags(cmd), out: addOutFlag(cmd)}
	addMirrorsFlag(cmd, &run.mirrorsFile)
	cmd.Flags().BoolVar(&run.survivors, "survivors", false, "report a mirror apart for as long as it is dead or frozen")
	return run
}

func (run *watchedRun) measure(cmd *cobra.Command, publisher lag.Publisher, tree standin.State, mirrors []roster.Mirror, origins []string) error {
	system, err := lag.Connect(cmd.Context(), publisher, mirrors, origins, cmd.ErrOrStderr())
	if err != nil {
		return err
	}
	return reporting(cmd, *run.out, func(_ string, report *fleet.Report) error {
		record := lag.NewRecord(*run.schedule, tree, mirrors)
		err := record.Run(cmd.Context(), system, cmd.ErrOrStderr())
		// An interrupted run still reports what it measured.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(cmd.Context()), time.Minute)
		defer cancel()
		report.Seed = tree.Seed
		report.Hosts = system.Collect(ctx, record, run.survivors)
		report.Lag = new(record.Report())
		return err
	})
}
