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
	"github.com/harborline/slipway/internal/base/config"
)

func init() { register(newLagCommand) }

func newLagCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lag",
		Short: "Publish on a schedule to a running repository that holds a stand-in tree, and read the lag from each host's watcher",
		Args:  cobra.NoArgs,
	}
	repository := addRepositoryFlags(cmd)
	addPackagesFlags(cmd, &repository.publisher.Packages)
	schedule := addScheduleFlags(cmd)
	addStormFlags(cmd, &schedule.Storm)
	run := addWatchedFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return repository.use(cmd, run, func(r runningRepository) error {
			return run.measure(cmd, r.publisher, lag.NewRecord(*schedule, r.tree, r.mirrors), r.watchedOrigins)
		})
	}
	return cmd
}

// repositoryFlags name a running repository that holds a stand-in tree.
type repositoryFlags struct {
	publisher   lag.Slipway
	watchOrigin bool
}

// A runningRepository is what those flags lead to.
type runningRepository struct {
	publisher               *lag.Slipway
	tree                    standin.State // of the head
	mirrors                 []roster.Mirror
	origins, watchedOrigins []string // URLs
}

func addRepositoryFlags(cmd *cobra.Command) *repositoryFlags {
	f := new(repositoryFlags)
	cli := &f.publisher.Publisher
	addBinaryFlag(cmd, &cli.Binary)
	addRepoFlag(cmd, &cli.Repo)
	cmd.Flags().StringVar(&cli.Key, "key", os.Getenv("SLIPWAY_KEY"), "a publisher's credential `file`")
	cmd.Flags().BoolVar(&f.watchOrigin, "watch-origin", true, "read the watchers of the origin's nodes too")
	return f
}

// use gives the publisher a temporary folder, for as long as measure runs.
func (f *repositoryFlags) use(cmd *cobra.Command, run *watchedRun, measure func(runningRepository) error) error {
	cli := &f.publisher.Publisher
	repo, err := config.LoadRepo(cli.Repo)
	if err != nil {
		return err
	}
	r := runningRepository{publisher: &f.publisher, origins: repo.OriginURLs()}
	if f.watchOrigin {
		r.watchedOrigins = r.origins
	}
	if r.mirrors, err = roster.Read(run.mirrorsFile); err != nil {
		return err
	}
	if cli.State, err = os.MkdirTemp("", "slipway-lab-"); err != nil {
		return err
	}
	defer os.RemoveAll(cli.State)
	f.publisher.Dir = cli.State
	if f.publisher.Head, r.tree, err = cli.Head(cmd.Context()); err != nil {
		return fmt.Errorf("find the stand-in tree: %w", err)
	}
	return measure(r)
}

// watchedRun is a measurement on real machines, each of which runs a watcher.
type watchedRun struct {
	mirrorsFile string
	out         *string
	survivors   bool
}

func addWatchedFlags(cmd *cobra.Command) *watchedRun {
	run := &watchedRun{out: addOutFlag(cmd)}
	addMirrorsFlag(cmd, &run.mirrorsFile)
	cmd.Flags().BoolVar(&run.survivors, "survivors", false, "report a mirror apart for as long as it is dead or frozen")
	return run
}

// measure runs the record's schedule.
func (run *watchedRun) measure(cmd *cobra.Command, publisher lag.Publisher, record *lag.Record, origins []string) error {
	return run.watch(cmd, publisher, record, origins, func(system lag.System) error {
		return record.Run(cmd.Context(), system, cmd.ErrOrStderr())
	}, func(*fleet.Report) {})
}

// watch connects to the watchers, lets publish fill the record, and reports it with what complete adds.
func (run *watchedRun) watch(cmd *cobra.Command, publisher lag.Publisher, record *lag.Record, origins []string,
	publish func(lag.System) error, complete func(*fleet.Report)) error {
	system, err := lag.Connect(cmd.Context(), publisher, record.Mirrors, origins, cmd.ErrOrStderr())
	if err != nil {
		return err
	}
	return reporting(cmd, *run.out, func(_ string, report *fleet.Report) error {
		err := publish(system)
		// An interrupted run still reports what it measured.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(cmd.Context()), time.Minute)
		defer cancel()
		report.Seed = record.Publishes[0].After.Seed
		report.Hosts = system.Collect(ctx, record, run.survivors)
		report.Lag = new(record.Report())
		complete(report)
		return err
	})
}
