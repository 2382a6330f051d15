package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

var (
	benchFiles = flag.Int("files", 200_000, "files in the benchmarks' tree")
	benchBytes = flag.Int("file-bytes", 1000, "bytes in each")
)

// bench is a store on the real disk, in $TMPDIR, with a tree of generated files.
type bench struct {
	*Store
	path    string
	setup   setup
	version uint64
	tree    object.ID
}

// content returns the bytes of a file in a given edition, reusing buf.
func content(buf []byte, file, edition int) []byte {
	binary.LittleEndian.PutUint64(buf, uint64(file))
	binary.LittleEndian.PutUint64(buf[8:], uint64(edition))
	return buf
}

func change(file int, o object.Object) manifest.Change {
	name := fmt.Sprint(file % 10)
	return manifest.Change{
		Path: fmt.Sprintf("%03d/%03d/%02d/%s", file/100_000, file/1000%100, file/10%100, name),
		New:  manifest.Entry{Name: name, Kind: manifest.File, Size: uint64(o.Size), Sum: o.ID},
	}
}

func (s *bench) apply(b fataler, changes func(func(manifest.Change, error) bool)) {
	s.version++
	options := manifest.ApplyOptions{Stamp: int64(s.version), Overwrite: true, Put: s.Put}
	result, err := manifest.Tree{Nodes: s.Nodes(), Root: s.tree}.Apply(ctx, changes, options)
	check(b, err)
	s.tree = result.Root.Tree
}

// load imports the tree as an origin node does: files first, then nodes, then the seal.
func load(b *testing.B) (s *bench, put, seal time.Duration) {
	s = &bench{path: b.TempDir()}
	var err error
	s.Store, err = openSized(s.path, s.setup.Options, cmp.Or(s.setup.minPack, minPackSize))
	check(b, err)
	b.Cleanup(func() { check(b, s.Close()) })
	began := time.Now()
	var g errgroup.Group
	var next atomic.Int64
	for range min(8, runtime.GOMAXPROCS(0)) {
		g.Go(func() error {
			buf := make([]byte, *benchBytes)
			for file := int(next.Add(1)) - 1; file < *benchFiles; file = int(next.Add(1)) - 1 {
				o := object.New(content(buf, file, 0))
				if _, err := s.Has(o.ID); err != nil {
					return err
				}
				if err := s.Put(o); err != nil {
					return err
				}
			}
			return nil
		})
	}
	check(b, g.Wait())
	put = time.Since(began)
	s.apply(b, func(yield func(manifest.Change, error) bool) {
		buf := make([]byte, *benchBytes)
		for file := range *benchFiles {
			if !yield(change(file, object.New(content(buf, file, 0))), nil) {
				return
			}
		}
	})
	began = time.Now()
	check(b, s.Commit(rootOf(b, s.version, s.tree)))
	return s, put, time.Since(began)
}

// edit puts a small change, of 40 files in three places, and returns the time
// that its Commit took.
func (s *bench) edit(b *testing.B) time.Duration {
	var changes []manifest.Change
	for part := range 3 {
		first := part**benchFiles/3 + rand.IntN(*benchFiles/3-14)
		for file := first; file < first+14; file++ {
			o := object.New(content(make([]byte, *benchBytes), file, int(s.version)))
			check(b, s.Put(o))
			changes = append(changes, change(file, o))
		}
	}
	s.apply(b, sequence(changes))
	root := rootOf(b, s.version, s.tree)
	began := time.Now()
	check(b, s.Commit(root))
	return time.Since(began)
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

// BenchmarkLife times each stage of a store's life on one tree. Run it with
// -benchtime 1x.
func BenchmarkLife(b *testing.B) {
	const edits = 100
	s, put, seal := load(b)
	b.ReportMetric(put.Seconds(), "put-s")
	b.ReportMetric(seal.Seconds(), "seal-s")

	var commit, free time.Duration
	for range edits {
		commit += s.edit(b)
	}
	b.ReportMetric(ms(commit)/edits, "commit-ms")
	for version := range uint64(edits) {
		began := time.Now()
		check(b, s.Expire(version+1))
		check(b, s.Collect(ctx))
		free += time.Since(began)
	}
	b.ReportMetric(ms(free)/edits, "free-ms")

	kill(s.Store)
	b.ReportMetric(ms(s.reopen(b)), "restart-ms")
	b.ReportMetric(s.timeGets(), "get-µs")
	b.ReportMetric(heapMiB(), "heap-MiB")

	began := time.Now()
	order := s.takeDownLastFile(b)
	b.ReportMetric(time.Since(began).Seconds(), "erase-s")
	began = time.Now()
	s.restoreLastFile(b, order)
	b.ReportMetric(time.Since(began).Seconds(), "restore-s")
	began = time.Now()
	s.distrustCounts()
	check(b, s.recount(ctx))
	b.ReportMetric(time.Since(began).Seconds(), "recount-s")

	began = time.Now()
	check(b, s.Verify(ctx, func(Problem) {}))
	b.ReportMetric(time.Since(began).Seconds(), "verify-s")

	check(b, s.Close())
	check(b, os.RemoveAll(s.path+"/index"))
	b.ReportMetric(s.reopen(b).Seconds(), "rebuild-s")
}

func (s *bench) reopen(b *testing.B) time.Duration {
	began := time.Now()
	var err error
	s.Store, err = openSized(s.path, s.setup.Options, cmp.Or(s.setup.minPack, minPackSize))
	check(b, err)
	return time.Since(began)
}

// timeGets returns the microseconds that one goroutine takes to get a random file.
func (s *bench) timeGets() float64 {
	ids := make([]object.ID, 200_000)
	buf := make([]byte, *benchBytes)
	for i := range ids {
		ids[i] = object.Sum(content(buf, rand.IntN(*benchFiles), 0))
	}
	began := time.Now()
	for _, id := range ids {
		_, _ = s.Get(ctx, id) // a few have been replaced
	}
	return 1000 * ms(time.Since(began)) / float64(len(ids))
}

// BenchmarkChurn measures disk use and rewriting with 576 versions retained, of
// 3,000. Run it with -benchtime 1x.
func BenchmarkChurn(b *testing.B) {
	fs := plainFS()
	s := open(b, setup{Options{FS: testfs.Wrap(fs)}, minPackSize})
	defer kill(s)
	worst, put := churn(b, s, func() int64 { return fs.used("/") }, 20_000, 10_000, 40, 3000)
	b.ReportMetric(worst, "disk/distinct")
	b.ReportMetric(float64(fs.written)/float64(put), "written/put")
}

// BenchmarkVersions retains two days of versions, at one a second. Run it with -benchtime 1x.
func BenchmarkVersions(b *testing.B) {
	const versions, group = 170_000, 1000
	s := &bench{path: b.TempDir()}
	s.reopen(b)
	defer func() { check(b, s.Close()) }()
	var last trust.SignedRoot
	commit := func(count int) {
		roots := make([]trust.SignedRoot, count)
		for i := range roots {
			o := object.New(content(make([]byte, 16), 0, int(s.version)))
			check(b, s.Put(o))
			s.apply(b, sequence([]manifest.Change{change(rand.IntN(100), o)}))
			var err error
			last, err = signer().SignRoot(trust.Root{
				Repository: "test", Version: s.version, Tree: s.tree, Parent: last.ID(), Size: rand.Uint64N(1 << 40),
				Stamp: int64(18e8 + s.version), Retention: 48 * time.Hour, Publisher: "builder", Message: fmt.Sprint("Rebuild package ", rand.IntN(1e6)),
			})
			check(b, err)
			roots[i] = last
		}
		check(b, s.CommitAll(roots))
	}
	for range versions / group {
		commit(group)
	}
	timed(b, "expire", func() { check(b, errors.Join(s.Expire(s.VersionNumbers()[:60]...), s.Collect(ctx))) })
	check(b, s.checkpoint())
	commit(1)
	s.timeUpkeep(b)
	timed(b, "first-commit", func() { commit(1) })
	b.ReportMetric(heapMiB(), "heap-MiB")
}

func heapMiB() float64 {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc) / (1 << 20)
}

func timed(b *testing.B, name string, work func()) {
	began := time.Now()
	work()
	b.ReportMetric(ms(time.Since(began)), name+"-ms")
}

// timeUpkeep times the work that should not grow with the store.
func (s *bench) timeUpkeep(b *testing.B) {
	timed(b, "checkpoint", func() { check(b, s.checkpoint()) })
	check(b, s.Collect(ctx))
	timed(b, "idle", func() { check(b, s.Collect(ctx)) })
	kill(s.Store)
	timed(b, "restart", func() { s.reopen(b) })
}

// BenchmarkGrowth fills a store as a first copy does, and times each fifth. It ends a pack at each
// thousandth file, so that tiny files give as many packs as terabytes would. Run it with -benchtime 1x.
func BenchmarkGrowth(b *testing.B) {
	const step = 20_000
	s := &bench{path: b.TempDir(), setup: setup{Options{NoReserve: true}, 64 << 10}}
	s.reopen(b)
	defer func() { check(b, s.Close()) }()
	fifth := *benchFiles / 5
	for part := range 5 {
		timed(b, fmt.Sprint("fifth-", part+1), func() {
			for first := part * fifth; first < (part+1)*fifth; first += step {
				s.addFiles(b, first, step)
			}
		})
	}
	s.background.Wait()
	check(b, s.checkpoint())
	before := s.replayReads()
	b.ReportMetric(ms(s.edit(b)), "commit-ms")
	b.ReportMetric(float64(s.replayReads()-before), "commit-reads")
	s.timeUpkeep(b)
	b.ReportMetric(s.timeGets(), "get-µs")
	b.ReportMetric(heapMiB(), "heap-MiB")
	timed(b, "erase", func() { s.takeDownLastFile(b) })
	b.ReportMetric(float64(s.Stats().Objects), "objects")
	b.ReportMetric(float64(len(s.packs.all())), "packs")
	b.ReportMetric(float64(s.index.Size())/1e6, "index-MB")
}

func (s *bench) addFiles(b *testing.B, first, count int) {
	var changes []manifest.Change
	s.lanes.unsynced.Store(2 * bulkBytes)
	w := s.NewWriter()
	for file := first; file < first+count; file++ {
		o := object.New(content(make([]byte, *benchBytes), file, 0))
		_, err := s.Has(o.ID)
		check(b, errors.Join(err, w.Put(o)))
		changes = append(changes, change(file, o))
		if file%1000 == 999 {
			check(b, w.Flush())
			s.mu.Lock()
			if p := s.lanes.content[0].pack; p != nil {
				p.open.Store(false)
				s.lanes.content[0].pack = nil
			}
			s.mu.Unlock()
		}
	}
	s.apply(b, sequence(changes))
	check(b, errors.Join(w.Flush(), s.Commit(rootOf(b, s.version, s.tree))))
}

func (s *bench) takeDownLastFile(b *testing.B) trust.Order {
	banned := object.Sum(content(make([]byte, *benchBytes), *benchFiles-1, 0))
	order := trust.Order{File: banned, Stamp: int64(s.version), Objects: []object.ID{banned}}
	check(b, s.Withdraw([]trust.Order{order}))
	check(b, s.Erase(ctx))
	return order
}

func (s *bench) restoreLastFile(b *testing.B, order trust.Order) {
	order.Lifted = true
	check(b, s.Withdraw([]trust.Order{order.AsRestored()}))
	check(b, s.Put(object.New(content(make([]byte, *benchBytes), *benchFiles-1, 0))))
	check(b, s.Restore(order.File))
}
