package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/chaos"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/judge"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/rig"
)

func init() {
	register(newFaultsCommand)
	register(newRigCommand)
}

type faultsOptions struct {
	chaos.Options
	runs, parallel int
	drills         []string
	keep, child    bool
}

func newFaultsCommand() *cobra.Command {
	var o faultsOptions
	cmd := &cobra.Command{
		Use:   "faults",
		Short: "Break a cluster under load, and check every promise (as root)",
		Example: `  slipway-lab rig -o slipway-rigged
  slipway-lab faults --binary ./slipway-rigged --seed 1 --runs 200 --parallel 12
  slipway-lab faults --binary ./slipway --far --farm 24
  slipway-lab faults --binary ./slipway --drill all --runs 4 --parallel 6`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Binary, "binary", "slipway", "the slipway `program` to run; clocks jump only in one from rig")
	flags.Uint64Var(&o.Seed, "seed", 1, "the first run's seed")
	flags.IntVar(&o.runs, "runs", 1, "how many seeds to run")
	flags.IntVar(&o.parallel, "parallel", 1, "how many runs at a time")
	flags.DurationVar(&o.Length, "for", 20*time.Second, "how long each run starts new faults")
	flags.StringVar(&o.Out, "out", "", "the `folder` for histories and logs (default: a new temporary one)")
	flags.StringSliceVar(&o.drills, "drill", nil, "run each seed on these `disasters`, not on random faults: all, "+strings.Join(chaos.Drills(), ", "))
	flags.StringVar(&o.UpgradeFrom, "upgrade-from", "", "start on this earlier `program`, and upgrade under load before the random faults")
	flags.BoolVar(&o.Far, "far", false, "put the origin nodes in three regions, 80 to 150 ms apart")
	flags.BoolVar(&o.Afar, "afar", false, "with --far, run the commands in one of those regions")
	flags.IntVar(&o.Farm, "farm", 0, "add this many `builders` that publish at the same moments, and strike leaders while they commit")
	flags.BoolVar(&o.Stages, "stages", false, "add users of stages, tags, cp and mv, and strike leaders while a stage lands")
	flags.BoolVar(&o.Archive, "archive", false, "add an apt repository with write-once packages, jobs' keys and three redirectors")
	flags.BoolVar(&o.Uploads, "uploads", false, "kill or freeze the leader or a follower during large publishes")
	flags.BoolVar(&o.keep, "keep", false, "keep those of runs that pass, too")
	flags.BoolVar(&o.child, "child", false, "record one run")
	flags.Lookup("child").Hidden = true
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.runs < 1 || o.parallel < 1 || o.Length <= 0 {
			return errors.New("--runs, --parallel and --for must be above 0")
		}
		if slices.Equal(o.drills, []string{"all"}) {
			o.drills = chaos.Drills()
		}
		for _, name := range o.drills {
			if !slices.Contains(chaos.Drills(), name) {
				return fmt.Errorf("%q is not a drill: use all, or some of %s", name, strings.Join(chaos.Drills(), ", "))
			}
		}
		if len(o.drills) == 0 {
			o.drills = []string{""}
		}
		if (o.Stages || o.Archive) && o.UpgradeFrom != "" {
			return errors.New("--stages and --archive can't be used with --upgrade-from")
		}
		if o.Afar && !o.Far {
			return errors.New("--afar needs --far")
		}
		if (o.Farm > 0 || o.Uploads || o.Archive) && o.drills[0] != "" {
			return errors.New("--farm, --uploads and --archive can't be used with --drill")
		}
		if o.Binary, err = findProgram(o.Binary); err != nil {
			return err
		}
		if o.UpgradeFrom != "" {
			if o.drills[0] != "" {
				return errors.New("--upgrade-from can't be used with --drill")
			}
			if o.UpgradeFrom, err = findProgram(o.UpgradeFrom); err != nil {
				return err
			}
		}
		if o.child {
			return network.Isolate(cmd.Context(), 2<<30, func(hub *network.Hub, scratch string) error {
				o.Scratch = scratch
				o.Drill = o.drills[0]
				return chaos.Run(cmd.Context(), hub, o.Options)
			})
		}
		if o.Out == "" {
			if o.Out, err = os.MkdirTemp("", "slipway-faults-"); err != nil {
				return err
			}
			defer os.Remove(o.Out) // if it is empty
		}
		return o.runAll(cmd)
	}
	return cmd
}

// findProgram returns an absolute path, which a symlink can lead to.
func findProgram(name string) (string, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

func (o faultsOptions) runAll(cmd *cobra.Command) error {
	var mu sync.Mutex
	var total judge.Verdict
	var failed []string
	group, ctx := errgroup.WithContext(cmd.Context())
	group.SetLimit(o.parallel)
	runs := o.runs * len(o.drills)
	for i := range runs {
		run := o.Options
		run.Seed += uint64(i / len(o.drills))
		run.Drill = o.drills[i%len(o.drills)]
		name := fmt.Sprint(cmp.Or(run.Drill, "seed"), "-", run.Seed)
		run.Out = filepath.Join(o.Out, name)
		group.Go(func() error {
			h, err := runOne(ctx, run)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			verdict := judge.Judge(h)
			text := verdict.String()
			mu.Lock()
			defer mu.Unlock()
			total.Add(verdict)
			if len(verdict.Violations) > 0 {
				failed = append(failed, name)
				text += excerpt(h, run.Out, verdict.Violations[0].At)
			} else if len(verdict.Excused) == 0 && !o.keep {
				fmt.Fprintf(cmd.OutOrStdout(), "%s: ok\n", name)
				return os.RemoveAll(run.Out)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s, in %s:\n  %s\n", name, run.Out, strings.ReplaceAll(strings.TrimSpace(text), "\n", "\n  "))
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "in all %d runs:\n%s", runs, total.Summary())
	if failed != nil {
		return fmt.Errorf("%w in %s", errBroken, strings.Join(failed, ", "))
	}
	return nil
}

// runOne records a run in a process of its own.
func runOne(ctx context.Context, o chaos.Options) (*history.History, error) {
	self, err := os.Executable()
	if err = cmp.Or(err, ctx.Err(), os.RemoveAll(o.Out)); err != nil {
		return nil, err
	}
	child := process.Command{Path: self, Env: []string{"GOMAXPROCS=4", "TMPDIR=" + os.TempDir()},
		Args: []string{"faults", "--child", "--binary", o.Binary, "--seed", fmt.Sprint(o.Seed), "--for", o.Length.String(), "--drill", o.Drill,
			"--upgrade-from", o.UpgradeFrom, "--out", o.Out, fmt.Sprint("--far=", o.Far), fmt.Sprint("--afar=", o.Afar), "--farm", fmt.Sprint(o.Farm), fmt.Sprint("--stages=", o.Stages),
			fmt.Sprint("--uploads=", o.Uploads), fmt.Sprint("--archive=", o.Archive)}}
	if _, err := child.Output(ctx); err != nil {
		return nil, err
	}
	return history.Load(filepath.Join(o.Out, chaos.HistoryFile))
}

func newRigCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rig [CHECKOUT]",
		Short: "Build a slipway whose clock faults can set, perhaps with a planted bug",
		Args:  cobra.MaximumNArgs(1),
	}
	output := cmd.Flags().StringP("output", "o", "slipway-rigged", "the `program` to write")
	bug := cmd.Flags().String("plant", "", "the `bug` to plant: "+strings.Join(rig.Bugs(), ", "))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return rig.Build(cmd.Context(), append(args, ".")[0], *bug, *output)
	}
	return cmd
}
