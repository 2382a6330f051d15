// Package serving times one mirror's downloads beside those of nginx from a plain copy of the same files.
//
// The servers get two cores and the clients the others, over loopback. The data is new for each
// run, and the clients compare every byte with the source while they are timed.
package serving

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/units"
)

// Description names the loads.
const Description = `It needs nginx, taskset and four cores. The loads are:
  small      10,000 small files, by Zipf popularity
  packages   files of 100 kB to 10 MB, by Zipf popularity
  iso        four downloads of one large file
  ranges     4 KiB ranges of that
  indexes    four text files of 32 MB
  slow       400 readers of the ISO at 1 MB/s
  slowtext   --crowd readers of one index at 100 kB/s
  crowd      --crowd slow readers of packages, while 10 MB changes are published
With /tls each server speaks HTTPS itself. With /proxy the mirror is behind nginx's HTTPS, and both count.`

var usualRows = strings.Fields("small packages iso ranges indexes slow packages/tls packages/proxy crowd")

// Options says what to measure.
type Options struct {
	Binary    string
	Dir       string
	Size      units.Bytes
	Memory    string
	Crowd     int
	CrowdRate units.Rate
	For       time.Duration
	Runs      int
}

// Run prints the figures of each row. It fails at the first wrong byte.
func Run(ctx context.Context, o Options, rows []string, out io.Writer) (err error) {
	if o.Runs < 1 || o.Crowd < 1 || o.Size < 20e6 {
		return errors.New("give at least one run, one reader and 20MB")
	}
	if o.Dir, err = os.MkdirTemp(o.Dir, "slipway-lab-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.Dir)
	t, err := makeTree(o)
	if err != nil {
		return err
	}
	s := &servers{Options: o}
	defer s.close()
	if err := s.start(ctx, t); err != nil {
		return err
	}
	if len(rows) == 0 {
		rows = usualRows
	}
	fmt.Fprintf(out, "%-24s%8s%8s%10s%16s%9s%8s\n", "", "req/s", "MB/s", "CPU s/GB", "(range)", "µs/req", "failed")
	for _, row := range rows {
		if err := s.compare(ctx, t, row, out); err != nil {
			return fmt.Errorf("%s: %w", row, err)
		}
	}
	return nil
}

func (s *servers) compare(ctx context.Context, t *tree, row string, out io.Writer) error {
	name, front, _ := strings.Cut(row, "/")
	l, err := t.load(name, s.Options)
	if err != nil {
		return err
	}
	nginx, mirror, err := s.targets(ctx, front)
	if err != nil {
		return err
	}
	wait := func(ctx context.Context) error { delay.For(ctx, s.For); return nil }
	meanwhile := wait
	var idleLags, lags []time.Duration
	if name == "crowd" {
		if err := s.timePublishes(ctx, &idleLags); err != nil {
			return err
		}
		meanwhile = func(ctx context.Context) error { return s.timePublishes(ctx, &lags) }
	}
	theirs, ours := make([]result, s.Runs), make([]result, s.Runs)
	for i := range s.Runs {
		if theirs[i], err = l.run(ctx, nginx, wait); err != nil {
			return err
		}
		if ours[i], err = l.run(ctx, mirror, meanwhile); err != nil {
			return err
		}
	}
	base := printMedian(out, row, "nginx", theirs)
	fmt.Fprintf(out, "%16s%.2f times the CPU; peak memory %d MiB\n", "", printMedian(out, row, "slipway", ours)/base, s.mirror.Usage().PeakRSS>>20)
	if len(lags) > 0 {
		fmt.Fprintf(out, "%16slag, idle: %s; under load: %s\n", "", describeLags(idleLags), describeLags(lags))
	}
	return nil
}

// printMedian prints the run whose cost is the median, with the failures of all, and returns that cost.
func printMedian(out io.Writer, row, server string, runs []result) float64 {
	slices.SortFunc(runs, func(a, b result) int { return cmp.Compare(a.cost(), b.cost()) })
	r := runs[len(runs)/2]
	var failed int64
	for _, r := range runs {
		failed += r.failed
	}
	spread := fmt.Sprintf("(%.2f-%.2f)", runs[0].cost(), runs[len(runs)-1].cost())
	fmt.Fprintf(out, "%-16s%-8s%8.0f%8.0f%10.3f%16s%9d%8d\n", row, server, float64(r.requests)/r.took.Seconds(),
		float64(r.bytes)/1e6/r.took.Seconds(), r.cost(), spread, r.cpu.Microseconds()/max(r.requests, 1), failed)
	return r.cost()
}

func describeLags(lags []time.Duration) string {
	slices.Sort(lags)
	return fmt.Sprintf("median %.2f s, worst %.2f s of %d", lags[len(lags)/2].Seconds(), slices.Max(lags).Seconds(), len(lags))
}
