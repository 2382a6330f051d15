package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/oneurl"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/testutil/testdistro"
)

func init() { register(newOneURLCommand) }

func newOneURLCommand() *cobra.Command {
	var o oneurl.Options
	cmd := &cobra.Command{
		Use:     "one-url",
		Short:   "Install with stock apt, dnf, pacman and micromamba through three redirectors, while servers fail",
		Example: `  sudo slipway-lab one-url --binary ./slipway --duration 5m --two-entries`,
		Args:    cobra.NoArgs,
	}
	addBinaryFlag(cmd, &o.Binary)
	out, flags := addOutFlag(cmd), cmd.Flags()
	tools := flags.StringSlice("tools", []string{"apt", "dnf", "pacman", "conda"}, "the clients")
	awkward := flags.Bool("awkward", true, "add those tools' awkward forms, such as parallel pacman, and dnf 5 and zypper if they are installed")
	flags.IntVar(&o.Mirrors, "mirrors", 20, "mirrors in the fleet")
	flags.IntVar(&o.Stale, "stale", 4, "how many of them can't keep up")
	flags.BoolVar(&o.Rsync, "rsync", false, "run the peer instead: two-pass rsync, and nginx on every mirror")
	flags.DurationVar(&o.Duration, "duration", 4*time.Minute, "how long installs begin")
	flags.DurationVar(&o.Interval, "interval", 4*time.Second, "the time between versions")
	flags.DurationVar(&o.MirrorStrikes, "mirror-strikes", 10*time.Second, "how often a mirror is killed or frozen; 0 for never")
	flags.DurationVar(&o.DoorStrikes, "redirector-strikes", 45*time.Second, "how often a redirector is; 0 for never")
	flags.DurationVar(&o.Wait, "wait", 150*time.Second, "how long some clients wait between the update and the install")
	flags.BoolVar(&o.TwoEntries, "two-entries", false, "give clients a second name for the same servers")
	flags.BoolVar(&o.SplitNames, "split-names", false, "with --two-entries, give the second name one server, and the first name the others; apt can hang on that")
	flags.Uint64Var(&o.Seed, "seed", 1, "for the strikes, and the clients' rests")
	far := flags.Duration("far", 0, "instead, time 100 packages by apt at this round trip, beside nginx and setup apt")
	size := units.Bytes(100_000)
	flags.Var(&size, "far-size", "the size of each of those packages")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.Tools = slices.DeleteFunc(slices.Clone(testdistro.Tools), func(t testdistro.Tool) bool { return !slices.Contains(*tools, t.Name) })
		if len(o.Tools) != len(*tools) || o.Stale < 0 || o.Stale >= o.Mirrors || o.Interval <= 0 {
			return errors.New("--tools takes apt, dnf, pacman and conda; --stale must be below --mirrors, and --interval above 0")
		}
		for _, tool := range testdistro.Awkward {
			if _, err := exec.LookPath(tool.Programs[0]); *awkward && slices.Contains(*tools, tool.Name) && err == nil {
				o.Awkward = append(o.Awkward, tool)
			}
		}
		return network.Isolate(cmd.Context(), 4e9, func(hub *network.Hub, scratch string) (err error) {
			if o.Scratch, o.Out = scratch, *out; o.Out == "" {
				o.Out, err = os.MkdirTemp("", "slipway-one-url-")
			}
			if err = cmp.Or(err, os.MkdirAll(o.Out, 0o755)); err != nil {
				return err
			}
			defer fmt.Fprintln(cmd.ErrOrStderr(), "results are in", o.Out)
			if *far > 0 {
				return oneurl.Far(cmd.Context(), hub, o, *far, int(size), cmd.OutOrStdout())
			}
			report, err := oneurl.Run(cmd.Context(), hub, o)
			fmt.Fprint(cmd.OutOrStdout(), report)
			if !o.Rsync {
				err = errors.Join(err, report.Err())
			}
			return errors.Join(err, sample.WriteJSON(filepath.Join(o.Out, "report.json"), report))
		})
	}
	return cmd
}
