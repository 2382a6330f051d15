package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
)

// cost is what one piece of work took. Zero means not measured.
type cost struct {
	took   time.Duration
	memory uint64 // peak RSS of the command
}

func command(path string, args ...string) process.Command {
	return process.Command{Path: path, Args: args}
}

// cores lists those that the lab may use: the first two, and the others if there are any.
func cores() (two, others []string) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // fails only past 1,024 cores, and taskset then refuses the empty list
	for core := 0; len(others) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			others = append(others, fmt.Sprint(core))
		}
	}
	if len(others) <= 2 {
		return others, others
	}
	return others[:2], others[2:]
}

func onCores(list []string, c process.Command) process.Command {
	c.Path, c.Args = "taskset", append([]string{"--cpu-list", strings.Join(list, ","), c.Path}, c.Args...)
	return c
}

func onTwoCores(c process.Command) process.Command {
	two, _ := cores()
	return onCores(two, c)
}

func measure(ctx context.Context, c process.Command, stdout io.Writer) (cost, error) {
	start := time.Now()
	used, err := c.Meter(ctx, stdout)
	return cost{time.Since(start), used.PeakRSS}, err
}

func timed(do func() error) (cost, error) {
	start := time.Now()
	err := do()
	return cost{took: time.Since(start)}, err
}

// repeat collects the costs of n runs.
func repeat(n int, run func() (cost, error)) (costs []cost, err error) {
	for range n {
		c, err := run()
		if err != nil {
			return nil, err
		}
		costs = append(costs, c)
	}
	return costs, nil
}

// report prints a line: the median time and the worst, the peak memory, and notes.
func (b *bench) report(name string, costs []cost, notes ...string) {
	var times []time.Duration
	var memory uint64
	for _, c := range costs {
		times = append(times, c.took)
		memory = max(memory, c.memory)
	}
	slices.Sort(times)
	var parts []string
	if n := len(times); n > 0 {
		parts = append(parts, formatTime(times[n/2]))
		if n >= 100 {
			parts = append(parts, "p99 "+formatTime(times[(n*99+99)/100-1]))
		}
		if n > 1 {
			parts = append(parts, "worst "+formatTime(times[n-1]))
		}
	}
	if memory > 0 {
		parts = append(parts, mebibytes(memory))
	}
	fmt.Fprintf(b.Out, "%s: %s\n", name, strings.Join(append(parts, notes...), ", "))
}

func formatTime(d time.Duration) string {
	if d.Round(time.Millisecond) < time.Second {
		return fmt.Sprintf("%.3g ms", d.Seconds()*1000)
	}
	return fmt.Sprintf("%.3g s", d.Seconds())
}

func mebibytes(n uint64) string { return fmt.Sprintf("%d MiB", n>>20) }
