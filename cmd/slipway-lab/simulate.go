package main

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/testutil/fleetsim"
)

func init() { register(newSimulateCommand) }

// fewestSimulated is the smallest fleet that has every class of link.
const fewestSimulated = 20

func newSimulateCommand() *cobra.Command {
	var sizes []int
	o := fleetsim.Options{Large: 1e9, ObjectSize: 160e3} // the mean chunk of incompressible bytes
	var publishes int
	cmd := &cobra.Command{
		Use:     "simulate [SCENARIO...]",
		Short:   "Run the real scheduler and register on a simulated Internet fleet",
		Example: "  slipway-lab simulate\n  slipway-lab simulate --mirrors 60,600,2000 routine frozen",
		Args:    cobra.OnlyValidArgs,
	}
	cmd.Long = cmd.Short + ".\nLags count from the acknowledgement, on links of 100 Mbit/s or more. The scenarios, all by default:\n"
	for _, s := range fleetsim.Scenarios {
		cmd.ValidArgs = append(cmd.ValidArgs, s.Name)
		cmd.Long += fmt.Sprintf("\n  %-13s%s", s.Name, s.Shows)
	}
	cmd.Flags().IntSliceVar(&sizes, "mirrors", []int{60}, "the `sizes` of the fleets")
	cmd.Flags().IntVar(&publishes, "publishes", 5, "how many routine changes to measure")
	cmd.Flags().Float64Var(&o.Loss, "loss", 1, "a `factor` for the paths' random loss")
	cmd.Flags().Float64Var(&o.Stalls, "stalls", 0, "the `share` of all bursts of packets that are held up for 0.2 to 1.6 s")
	cmd.Flags().Var(&o.Large, "large", "the `size` of a large change")
	cmd.Flags().Uint64Var(&o.Seed, "seed", 1, "the seed of everything random")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		if slices.Min(sizes) < fewestSimulated || publishes < 1 || o.Loss < 0 || o.Large == 0 {
			return errors.New("it takes at least 20 mirrors, one publish, one byte and a loss of 0")
		}
		var rows []*string
		var running sync.WaitGroup
		for _, s := range fleetsim.Scenarios {
			if len(names) > 0 && !slices.Contains(names, s.Name) {
				continue
			}
			for _, size := range sizes {
				row := new(string)
				rows = append(rows, row)
				running.Go(func() { *row = simulate(s, size, publishes, o) })
			}
		}
		running.Wait()
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "scenario\tmirrors\tmedian\tp99\tworst\torigin's copies\treceived\trequests\topened\tat the origin\tat a mirror\tregister")
		for _, row := range rows {
			fmt.Fprintln(table, *row)
		}
		return table.Flush()
	}
	return cmd
}

// simulate runs one scenario, and returns its row of the table.
func simulate(s fleetsim.Scenario, size, publishes int, o fleetsim.Options) string {
	o.Mirrors = fleetsim.Internet(size)
	f := fleetsim.New(o)
	r := s.Run(f, publishes)
	atOrigin, atMirror := f.Connections()
	lag := func(quantile float64) string {
		if r.Lag(quantile) == fleetsim.Never {
			return "never"
		}
		return r.Lag(quantile).Round(10 * time.Millisecond).String()
	}
	return fmt.Sprintf("%s\t%d\t%s\t%s\t%s\t%.2f\t%.2f\t%.0f\t%.0f\t%d\t%d\t%.1f%% of a core",
		s.Name, size, lag(0.5), lag(0.99), lag(1), r.Copies, r.Received, r.Requests, r.Opened, atOrigin, atMirror, 100*f.RegisterLoad())
}
