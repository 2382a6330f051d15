package main

import (
	"errors"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/fleet"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/release"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
)

func init() { register(newReleaseDayCommand) }

func newReleaseDayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release-day",
		Short: "Stage a release, spread it under fixes, clients and faults, and land it, on this machine (as root)",
		Long: `Stage a release on the Internet fleet, spread it under fixes, clients and faults, and land it.
The default counts follow this machine's cores. With 32, only the number of mirrors is less than a full day's.`,
		Args: cobra.NoArgs,
	}
	const fullCores, fewestMirrors = 32, 8
	scaled := func(full int) int { return full * min(runtime.NumCPU(), fullCores) / fullCores }
	o := fleet.ReleaseDay{Slipway: fleet.Slipway{Origins: len(roster.Regions), MirrorEnv: []string{"GOMAXPROCS=2"}, Retention: time.Hour}}
	o.Clients.OwnChoice = true
	addBinaryFlag(cmd, &o.Binary)
	addDayFlags(cmd, &o.Day, scaled(release.FullBuilders), scaled(release.FullFiles))
	flags := cmd.Flags()
	flags.IntVar(&o.Clients.PerHour, "sessions", scaled(release.FullSessions), "client sessions an hour")
	flags.DurationVar(&o.Outage, "outage", 20*time.Second, "how long the leader, a redirector and a tenth of the relays are dead; 0 kills none")
	freeze := flags.Bool("freeze", false, "stop them with SIGSTOP instead, so that their connections stay open")
	sideBySide := flags.Bool("side-by-side", false, "keep the origin's nodes on one host, not one in each region")
	stock := flags.Bool("stock", true, "run a redirector in each region, and have half of the sessions act as stock clients of them")
	site := addSiteFlags(cmd, max(runtime.NumCPU(), fewestMirrors))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.Strikes = fleet.Strikes{Stall: *freeze, StallLeader: *freeze}
		site.conditions.FarOrigin = !*sideBySide
		site.conditions.Redirectors = *stock
		return site.run(cmd, fleet.Options{Internet: &site.conditions}, o.Run)
	}
	cmd.AddCommand(newReleaseDayPublishCommand())
	return cmd
}

func newReleaseDayPublishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "publish",
		Short: "Play the builders, the fixes and the release on a running repository that holds a stand-in tree, and read each host's watcher",
		Args:  cobra.NoArgs,
	}
	var o release.Options
	addDayFlags(cmd, &o, release.FullBuilders, release.FullFiles)
	repository := addRepositoryFlags(cmd)
	run := addWatchedFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return repository.use(cmd, run, func(r runningRepository) error {
			day := release.NewDay(o, r.publisher, r.tree, r.mirrors, r.origins, cmd.ErrOrStderr())
			return run.watch(cmd, r.publisher, day.Record, r.watchedOrigins, func(system lag.System) error {
				return day.Run(cmd.Context(), system)
			}, func(report *fleet.Report) { report.Release = day.Report(*report.Lag) })
		})
	}
	return cmd
}

func addDayFlags(cmd *cobra.Command, o *release.Options, builders, files int) {
	flags := cmd.Flags()
	flags.IntVar(&o.Builders, "builders", builders, "builders that add to the stage, all at once")
	flags.IntVar(&o.Files, "release-files", files, "files in the release, of about 100 kB on average")
	flags.IntVar(&o.Warmup, "warm-up", 3, "routine publishes that go first and aren't counted")
	flags.DurationVar(&o.Interval, "interval", 10*time.Second, "time from one fix being due to the next")
	flags.DurationVar(&o.Embargo, "embargo", 0, "spread the stage no sooner than this after the builders start")
	flags.DurationVar(&o.Patience, "patience", 10*time.Minute, "fail if nine in ten of the fast mirrors don't hold it this long after that")
	flags.IntVar(&o.After, "fixes-after", 2, "fixes that follow the release")
	flags.DurationVar(&o.Drain, "drain", 3*time.Minute, "how long to wait for the fast mirrors after the last publish")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if o.Builders < 1 || o.Files < max(o.Builders, 100) || o.Interval <= 0 || min(o.Warmup, o.After) < 0 {
			return errors.New("--builders and --interval must be positive, --release-files at least 100 and one for each builder, and no count negative")
		}
		return nil
	}
}
