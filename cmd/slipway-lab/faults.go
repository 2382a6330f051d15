package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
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
	keep, child    bool
}

func newFaultsCommand() *cobra.Command {
	var o faultsOptions
	cmd := &cobra.Command{
		Use:   "faults",
		Short: "Break a cluster under load, and check every promise (as root)",
		Example: `  slipway-lab rig -o slipway-rigged
  slipway-lab faults --binary ./slipway-rigged --seed 1 --runs 200 --parallel 12`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Binary, "binary", "slipway", "the slipway `program` to run; clocks jump only in one from rig")
	flags.Uint64Var(&o.Seed, "seed", 1, "the first run's seed")
	flags.IntVar(&o.runs, "runs", 1, "how many seeds to run")
	flags.IntVar(&o.parallel, "parallel", 1, "how many runs at a time")
	flags.DurationVar(&o.Length, "for", 20*time.Second, "how long each run starts new faults")
	flags.StringVar(&o.Out, "out", "", "the `folder` for histories and logs (default: a new temporary one)")
	flags.BoolVar(&o.keep, "keep", false, "keep those of runs that pass, too")
	flags.BoolVar(&o.child, "child", false, "record one run")
	flags.Lookup("child").Hidden = true
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.runs < 1 || o.parallel < 1 || o.Length <= 0 {
			return errors.New("--runs, --parallel and --for must be above 0")
		}
		if o.Binary, err = exec.LookPath(o.Binary); err != nil {
			return err
		}
		if o.child {
			return network.Isolate(cmd.Context(), 2<<30, func(hub *network.Hub, scratch string) error {
				o.Scratch = scratch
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

func (o faultsOptions) runAll(cmd *cobra.Command) error {
	var mu sync.Mutex
	var total judge.Verdict
	var failed []uint64
	group, ctx := errgroup.WithContext(cmd.Context())
	group.SetLimit(o.parallel)
	for seed := o.Seed; seed < o.Seed+uint64(o.runs); seed++ {
		group.Go(func() error {
			dir := filepath.Join(o.Out, fmt.Sprint("seed-", seed))
			verdict, err := o.runOne(ctx, seed, dir)
			if err != nil {
				return fmt.Errorf("seed %d: %w", seed, err)
			}
			mu.Lock()
			defer mu.Unlock()
			if total.Add(verdict); len(verdict.Violations) > 0 {
				failed = append(failed, seed)
			} else if len(verdict.Excused) == 0 && !o.keep {
				fmt.Fprintf(cmd.OutOrStdout(), "seed %d: ok\n", seed)
				return os.RemoveAll(dir)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "seed %d, in %s:\n  %s\n", seed, dir, strings.ReplaceAll(strings.TrimSpace(verdict.String()), "\n", "\n  "))
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if fmt.Fprintf(cmd.OutOrStdout(), "in all %d runs:\n%s", o.runs, total.Summary()); failed != nil {
		return fmt.Errorf("%w with seeds %v", errBroken, failed)
	}
	return nil
}

// runOne records a seed in a process of its own, and judges the record.
func (o faultsOptions) runOne(ctx context.Context, seed uint64, dir string) (judge.Verdict, error) {
	self, err := os.Executable()
	if err = cmp.Or(err, ctx.Err(), os.RemoveAll(dir)); err != nil {
		return judge.Verdict{}, err
	}
	child := process.Command{Path: self, Env: []string{"GOMAXPROCS=4", "TMPDIR=" + os.TempDir()},
		Args: []string{"faults", "--child", "--binary", o.Binary, "--seed", fmt.Sprint(seed), "--for", o.Length.String(), "--out", dir}}
	if _, err := child.Output(ctx); err != nil {
		return judge.Verdict{}, err
	}
	h, err := history.Load(filepath.Join(dir, chaos.HistoryFile))
	if err != nil {
		return judge.Verdict{}, err
	}
	return judge.Judge(h), nil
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
