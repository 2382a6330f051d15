package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/fleet"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/load"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/units"
)

func addScheduleFlags(cmd *cobra.Command) *lag.Schedule {
	s := &lag.Schedule{Kind: standin.Routine}
	flags := cmd.Flags()
	flags.Var(&s.Kind, "change", "small, routine, or large with a small one right behind it")
	flags.IntVar(&s.Count, "count", 100, "publishes to count")
	flags.DurationVar(&s.Interval, "interval", lag.StandardInterval, "time from one publish being due to the next")
	flags.IntVar(&s.Warmup, "warm-up", 3, "routine publishes that go first and aren't counted")
	flags.DurationVar(&s.Settle, "settle", 0, "a pause before the first publish")
	flags.DurationVar(&s.Drain, "drain", 3*time.Minute, "how long to wait for mirrors after the last publish")
	flags.BoolVar(&s.AwaitSlow, "await-slow", false, "wait for mirrors under 100 Mbit/s too")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if s.Count < 1 || s.Warmup < 0 || s.Interval < 0 {
			return errors.New("--count must be at least 1, and --warm-up and --interval can't be negative")
		}
		return nil
	}
	return s
}

func addStormFlags(cmd *cobra.Command, s *lag.Storm) {
	cmd.Flags().IntVar(&s.Publishers, "storm", 0, "in place of the counted publishes, have this `many` publishers each add 20 kB files without pause")
	cmd.Flags().DurationVar(&s.For, "storm-for", 30*time.Second, "how long they do so")
}

func addBinaryFlag(cmd *cobra.Command, binary *string) {
	cmd.Flags().StringVar(binary, "binary", "slipway", "the slipway `program` to measure")
}

func addPackagesFlags(cmd *cobra.Command, o *lag.Packages) {
	cmd.Flags().StringVar(&o.File, "packages", "", "a plain Debian Packages `file`: every publish also changes three stanzas of it, as Packages.gz")
	cmd.Flags().StringVar(&o.Compress, "compress", "gzip -9n", "the `command` that compresses it")
}

func addLoadFlags(cmd *cobra.Command, o *load.Options) {
	cmd.Flags().IntVar(&o.PerHour, "sessions", load.StandardRate, "client sessions an hour")
	cmd.Flags().BoolVar(&o.OwnChoice, "own-choice", false, "let clients choose from the signed list of mirrors")
}

func addRepoFlag(cmd *cobra.Command, repo *string) {
	cmd.Flags().StringVar(repo, "repo", os.Getenv("SLIPWAY_REPO"), "the repository's repo.toml `file`")
}

func addMirrorsFlag(cmd *cobra.Command, mirrors *string) {
	cmd.Flags().StringVar(mirrors, "mirrors", "mirrors.txt", "a `file` with a line for each mirror, as the roster command prints")
}

func addOutFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("out", "", "the `folder` for the report, raw samples and logs (default: a new temporary one)")
}

// reporting runs a measurement, then prints and saves whatever it measured.
func reporting(cmd *cobra.Command, out string, measure func(out string, report *fleet.Report) error) (err error) {
	if out == "" {
		out, err = os.MkdirTemp("", "slipway-"+cmd.Name()+"-")
	}
	if err = cmp.Or(err, os.MkdirAll(out, 0o755)); err != nil {
		return err
	}
	report := fleet.Report{Command: os.Args}
	err = measure(out, &report)
	fmt.Fprint(cmd.OutOrStdout(), report)
	fmt.Fprintln(cmd.ErrOrStderr(), "results are in", out)
	return errors.Join(err, report.Save(out), report.Err())
}

// siteFlags are what every fleet on this machine takes.
type siteFlags struct {
	tree       func() standin.State
	out        *string
	mirrors    int
	conditions fleet.Internet
	memory     units.Bytes
}

func addSiteFlags(cmd *cobra.Command, mirrors int) *siteFlags {
	f := &siteFlags{tree: addScaleFlags(cmd, 500, 1e6), out: addOutFlag(cmd), memory: 60e9}
	cmd.Flags().IntVar(&f.mirrors, "mirrors", mirrors, "mirrors in the fleet")
	cmd.Flags().Float64Var(&f.conditions.Loss, "loss", 1, "on the Internet fleet, multiply every loss rate by this")
	cmd.Flags().StringVar(&f.conditions.Congestion, "congestion", "cubic", "on the Internet fleet, every host's congestion control; reno stands in for cubic where that isn't allowed")
	cmd.Flags().Var(&f.memory, "memory", "the size of the tmpfs that holds all data")
	return f
}

// A siteSystem runs on a fleet, and fills in the report.
type siteSystem func(context.Context, *fleet.Site, *fleet.Report) error

// run completes the options, builds that fleet and runs a system on it.
func (f *siteFlags) run(cmd *cobra.Command, o fleet.Options, system siteSystem) error {
	if f.mirrors < 1 || f.conditions.Loss < 0 {
		return errors.New("--mirrors must be at least 1, and --loss can't be negative")
	}
	ctx := cmd.Context()
	return network.Isolate(ctx, f.memory, func(hub *network.Hub, scratch string) error {
		return reporting(cmd, *f.out, func(out string, report *fleet.Report) error {
			o.Mirrors = f.mirrors
			o.Tree = f.tree()
			o.Scratch = scratch
			o.Out = out
			o.Progress = cmd.ErrOrStderr()
			report.Seed = o.Tree.Seed
			site, err := fleet.NewSite(ctx, hub, o)
			if err != nil {
				return err
			}
			report.Congestion = site.Congestion
			report.RoundTrips = site.RoundTrips
			return system(ctx, site, report)
		})
	})
}

// runOnSite makes cmd build the standard fleet and run a system on it.
func runOnSite(cmd *cobra.Command, system siteSystem) {
	var o fleet.Options
	schedule := addScheduleFlags(cmd)
	site := addSiteFlags(cmd, 600)
	cmd.Flags().BoolVar(&o.Distant, "distant", false, "put round trips of 10 to 150 ms between fast mirrors, and up to 300 ms to slow ones")
	cmd.Flags().IntVar(&o.Uneven, "uneven", 0, "give each mirror one rate for both directions together, from `MBIT` to 2.4 times that")
	internet := cmd.Flags().Bool("internet", false, "build the Internet fleet: regions, with delay and loss between them")
	cmd.Flags().BoolVar(&o.Busy, "busy", false, "drop each mirror's uplink to a tenth in one 10 s spell out of ten")
	cmd.MarkFlagsMutuallyExclusive("internet", "distant", "uneven")
	cmd.MarkFlagsMutuallyExclusive("busy", "uneven")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.Schedule = *schedule
		if *internet {
			o.Internet = &site.conditions
		}
		return site.run(cmd, o, system)
	}
}
