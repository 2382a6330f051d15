package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/fleet"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
)

func init() { register(newFleetCommand) }

func newFleetCommand() *cobra.Command {
	var o fleet.Slipway
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Measure lag on the standard shaped fleet, on this machine (as root)",
		Example: `  slipway-lab fleet --binary ./slipway --mirrors 60 --count 10
  slipway-lab fleet --binary ./slipway --internet --mirrors 60 --sessions 8000 --count 10
  slipway-lab fleet --binary ./slipway --kill-every 5
  slipway-lab fleet --binary ./slipway --change small --interval 1s --count 120
  slipway-lab fleet --binary ./slipway --mirrors 40 --files 50000 --bytes 500MB --stagger 20s --count 1`,
		Args: cobra.NoArgs,
	}
	addBinaryFlag(cmd, &o.Binary)
	addPackagesFlags(cmd, &o.Packages)
	addLoadFlags(cmd, &o.Clients)
	flags := cmd.Flags()
	flags.DurationVar(&o.Poll, "poll", 40*time.Millisecond, "the reader's pause between looks at a mirror that is behind, without --internet")
	flags.IntVar(&o.Origins, "origins", 3, "origin nodes")
	flags.DurationVar(&o.Retention, "retention", 20*time.Second, "how long superseded versions are kept")
	flags.BoolVar(&o.Seeding.Unshaped, "seed-unshaped", false, "shape the links after seeding, not before")
	flags.DurationVar(&o.Seeding.After, "seed-after", 0, "publish the tree this long after the mirrors have started, not before they start")
	flags.DurationVar(&o.Seeding.Stagger, "stagger", 0, "spread the mirrors' starts over this time")
	flags.IntVar(&o.Strikes.Every, "kill-every", 0, "kill the origin's leader and a tenth of the relays during every `N`th publish")
	flags.DurationVar(&o.Strikes.Within, "kill-within", time.Second, "the span after a publish is due in which they die")
	flags.IntVar(&o.Bad.Tricklers, "tricklers", 0, "put this many gigabit relays behind a proxy that trickles their content")
	flags.IntVar(&o.Bad.Withholders, "withholders", 0, "and this many behind one that starts their replies and never ends them")
	flags.IntVar(&o.Bad.Liars, "liars", 0, "and this many behind one that alters their content")
	flags.BoolVar(&o.Nginx, "nginx", false, "have mirrors reach each other through nginx, with TLS")
	flags.StringVar(&o.OldBinary, "old-binary", "", "the `path` of an earlier release, for some of the mirrors")
	flags.Float64Var(&o.OldShare, "old-share", 0.5, "the share of the mirrors that run --old-binary")
	flags.BoolVar(&o.Strikes.InUpload, "kill-in-upload", false, "make that span as long as the publish before took to be acknowledged")
	flags.BoolVar(&o.Strikes.Follower, "kill-follower", false, "with --kill-every, strike a follower in the leader's place")
	flags.BoolVar(&o.Strikes.SpareLeader, "spare-leader", false, "with --kill-every, strike only the relays")
	flags.BoolVar(&o.Strikes.StallLeader, "stall-leader", false, "with --kill-every, stop the leader, or that follower, with SIGSTOP instead")
	signal := flags.String("kill-signal", "KILL", "KILL, or STOP to make the relays stall instead")
	cores := flags.String("mirror-cores", "2", "each mirror's GOMAXPROCS")
	flags.StringArrayVar(&o.MirrorEnv, "mirror-env", nil, "`NAME=VALUE` for each mirror's environment (repeatable)")
	flags.IntVar(&o.MirrorNice, "mirror-nice", 0, "run the mirrors this much nicer than the clients and the origin, up to 19")
	var storm lag.Storm
	addStormFlags(cmd, &storm)
	runOnSite(cmd, func(ctx context.Context, site *fleet.Site, report *fleet.Report) error {
		site.Schedule.Storm = storm
		if storm.Publishers > 0 && (site.Internet == nil || o.Strikes.Every > 0) {
			return errors.New("--storm needs --internet, and can't go with --kill-every")
		}
		o.Strikes.Stall = *signal == "STOP"
		if !o.Strikes.Stall && *signal != "KILL" {
			return errors.New("--kill-signal must be KILL or STOP")
		}
		if o.Strikes.Follower && o.Origins < 3 {
			return errors.New("--kill-follower needs three or more --origins")
		}
		if min(o.Bad.Tricklers, o.Bad.Withholders, o.Bad.Liars) < 0 {
			return errors.New("a number of bad relays can't be negative")
		}
		o.MirrorEnv = append(o.MirrorEnv, "GOMAXPROCS="+*cores)
		return o.Run(ctx, site, report)
	})
	return cmd
}
