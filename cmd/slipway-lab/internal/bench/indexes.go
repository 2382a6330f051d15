package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/units"
)

// IndexOptions describes fixes that rewrite a list for each architecture. Of Options
// it uses Binary, Rows (the formats), Repeat, Scratch and Out.
type IndexOptions struct {
	Options
	Packages       string // an uncompressed Packages file
	Lists, Stanzas int
	Fix            units.Bytes // of new content, beside the lists
	Rates          []units.Rate
	MirrorCores    int // or 0 for all
	Seed           uint64
	Cache          string // a folder for the compressed lists, or ""
}

// seedRate is the least at which a mirror makes its first copy.
const seedRate = units.Rate(100e6 / 8)

type indexFormat struct {
	name, suffix string
	compressor   []string
}

// indexFormats have the settings of dak, createrepo_c and apt-ftparchive.
var indexFormats = []indexFormat{
	{"gzip", ".gz", []string{"gzip", "-9n"}},
	{"zstd", ".zst", []string{"zstd", "-10", "-c"}},
	{"xz", ".xz", []string{"xz", "-6", "-T1"}},
}

// IndexFormats returns the names of the compressors, and that of Debian's layout, which has two forms side by side.
func IndexFormats() (names []string) {
	for _, f := range indexFormats {
		names = append(names, f.name)
	}
	return append(names, "gzip+xz")
}

// RunIndexes prints a line for each format and link. It checks every file that the mirror serves.
func RunIndexes(ctx context.Context, hub *network.Hub, o IndexOptions) error {
	origin, err := hub.AddHost(ctx, 0)
	if err != nil {
		return err
	}
	host, err := hub.AddHost(ctx, 1)
	if err != nil {
		return err
	}
	b := &bench{Options: o.Options, hub: hub, origin: origin, dir: o.Scratch}
	for _, row := range o.Rows {
		editions := make([]folder, o.Repeat+1)
		for i := range editions {
			editions[i] = folder{}
		}
		for _, format := range indexFormats {
			if !slices.Contains(strings.Split(row, "+"), format.name) {
				continue
			}
			if err := o.compress(ctx, format, editions); err != nil {
				return fmt.Errorf("%s: %w", format.name, err)
			}
		}
		for _, rate := range o.Rates {
			name := fmt.Sprintf("%s-%gMbit", row, float64(rate)*8/1e6)
			fixes := indexFixes{o, name, host, rate, editions}
			if err := b.withRepository(ctx, name, time.Hour, func(s *slipway, ctx context.Context) error { return fixes.run(ctx, s) }); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

// compress adds the lists before the fixes and after each, and prints the compressor's time for those that weren't kept.
func (o IndexOptions) compress(ctx context.Context, format indexFormat, editions []folder) error {
	original, err := os.ReadFile(o.Packages)
	if err != nil {
		return err
	}
	cache := cmp.Or(o.Cache, o.Scratch)
	if err := os.MkdirAll(cache, 0o755); err != nil {
		return err
	}
	lists := make([][]byte, (o.Repeat+1)*o.Lists)
	times := make([]time.Duration, len(lists))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range lists {
		group.Go(func() error {
			const stanzasInAChange = 3
			changes := i / o.Lists * max(o.Stanzas/stanzasInAChange, 1)
			state := standin.State{Seed: o.Seed, Files: 1000, Bytes: 1e7, IndexSize: 1e5, Small: changes} // only its edits are used
			text, err := state.Tree().EditPackages(original)
			if err != nil {
				return err
			}
			text = bytes.ReplaceAll(text, []byte("amd64"), fmt.Appendf(nil, "ar%03d", i%o.Lists))
			kept := filepath.Join(cache, fmt.Sprintf("%x%s", sha256.Sum256(text), format.suffix))
			if lists[i], err = os.ReadFile(kept); err == nil {
				return nil
			}
			c := command(format.compressor[0], format.compressor[1:]...)
			c.Stdin = bytes.NewReader(text)
			var list bytes.Buffer
			used, err := c.Meter(ctx, &list)
			if err != nil {
				return err
			}
			lists[i], times[i] = list.Bytes(), used.CPU
			return durable.WriteFile(kept, lists[i], 0o644)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if times = slices.DeleteFunc(times, func(d time.Duration) bool { return d == 0 }); len(times) > 0 {
		_, err = fmt.Fprintf(o.Out, "%-14s a list is %s, and takes the compressor %s\n", format.name, humanize.Bytes(uint64(len(lists[0]))), spread(times, formatTime))
	}
	for i, list := range lists {
		editions[i/o.Lists][fmt.Sprintf("dists/binary-%d/Packages%s", i%o.Lists, format.suffix)] = list
	}
	return err
}

// indexFixes is one format on one link.
type indexFixes struct {
	IndexOptions
	name     string
	host     *network.Host
	rate     units.Rate
	editions []folder
}

func (x indexFixes) run(ctx context.Context, s *slipway) error {
	s.placeMirror(x.host)
	if two, others := cores(); x.MirrorCores > 0 {
		all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(two, others))))
		s.mirror.Command = onCores(all[max(len(all)-x.MirrorCores, 0):], s.mirror.Command)
	}
	if err := x.host.Shape(ctx, max(x.rate, seedRate), max(x.rate, seedRate)/2); err != nil {
		return err
	}
	dir := filepath.Join(s.home, "folder")
	noise := newNoise(x.Seed)
	var received []uint64
	var acks, lags, mirrorCPU, originCPU []time.Duration
	for i, lists := range x.editions {
		fix := folder{}
		if i > 0 && x.Fix > 0 {
			content := make([]byte, x.Fix)
			_, _ = noise.Read(content) // it can't fail
			fix[fmt.Sprintf("fixes/%c.deb", 'a'+i)] = content
		}
		if err := errors.Join(lists.write(dir), fix.write(dir)); err != nil {
			return err
		}
		mirror, origin := s.mirror.Usage().CPU, s.cluster.Origins[0].Usage().CPU
		bytes, times, err := s.countPublish(ctx, x.host, dir)
		if err != nil {
			return err
		}
		if i > 0 {
			received = append(received, bytes)
			acks = append(acks, times[0])
			lags = append(lags, times[0]+times[1])
			mirrorCPU = append(mirrorCPU, s.mirror.Usage().CPU-mirror)
			originCPU = append(originCPU, s.cluster.Origins[0].Usage().CPU-origin)
		}
		if err := errors.Join(s.checkServed(ctx, lists), s.checkServed(ctx, fix)); err != nil {
			return err
		}
		if i == 0 && x.rate < seedRate { // a restart has it forget the faster link
			s.mirror.Stop(stopGrace)
			if err := errors.Join(x.host.Shape(ctx, x.rate, x.rate/2), s.await(ctx, s.mirror)); err != nil {
				return err
			}
		}
	}
	_, err := fmt.Fprintf(s.Out, "%-14s served after %s, acknowledged after %s; received %s; CPU at the mirror %s, at the origin %s\n", x.name,
		spread(lags, formatTime), spread(acks, formatTime), spread(received, humanize.Bytes), spread(mirrorCPU, formatTime), spread(originCPU, formatTime))
	return err
}

// spread spells the median of some values, and their range.
func spread[T cmp.Ordered](values []T, format func(T) string) string {
	slices.Sort(values)
	return fmt.Sprintf("%s (%s to %s)", format(values[len(values)/2]), format(values[0]), format(values[len(values)-1]))
}
