package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// library is a source that holds trees in memory and records what it is asked.
type library struct {
	*testing.T
	mu       sync.Mutex
	objects  map[object.ID]object.Object
	requests [][]object.ID
	allowed  int // objects that it will still send, if not negative
	head     object.ID
	files    map[string][]byte
}

func newLibrary(t *testing.T) *library {
	return &library{T: t, objects: map[object.ID]object.Object{}, allowed: -1, files: map[string][]byte{}}
}

func (l *library) String() string { return "library" }

func (l *library) Get(_ context.Context, id object.ID) (object.Object, error) {
	return l.objects[id], nil
}

func (l *library) Objects(_ context.Context, ids []object.ID, _ time.Duration, each func(object.Record) error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.requests = append(l.requests, ids)
	for _, id := range ids {
		if l.allowed == 0 {
			return errors.New("connection reset")
		}
		l.allowed--
		if err := each(l.objects[id].Record); err != nil {
			return err
		}
	}
	return nil
}

// Parts is refused, as by a server of release 0.3.0.
func (l *library) Parts(context.Context, object.ID, object.Span, func(object.Part) error) error {
	return fail.ErrNotFound
}

// asked returns the ids requested since the last call.
func (l *library) asked() []object.ID {
	defer func() { l.requests = nil }()
	return slices.Concat(l.requests...)
}

func (l *library) put(o object.Object) error {
	l.objects[o.ID] = o
	return nil
}

func (l *library) publish(stamp int64, files map[string][]byte) object.ID {
	changes := func(yield func(manifest.Change, error) bool) {
		for _, path := range slices.SortedFunc(maps.Keys(files), manifest.ComparePaths) {
			entry, err := manifest.BuildFile(bytes.NewReader(files[path]), l.put)
			if !yield(manifest.Change{Path: path, New: entry}, err) {
				return
			}
		}
	}
	tree := manifest.Tree{Nodes: manifest.NewCache(l, 1<<20), Root: l.head}
	result, err := tree.Apply(l.Context(), changes, manifest.ApplyOptions{Stamp: stamp, Overwrite: true, Put: l.put})
	check(l.T, err)
	maps.Copy(l.files, files)
	l.head = result.Root.Tree
	return l.head
}

func (l *library) pool() *fetch.Pool { return poolOf(l) }

func poolOf(source fetch.Source) *fetch.Pool {
	p := fetch.NewPool(fetch.PoolOptions{IdleTimeout: time.Hour})
	p.SetSources([]fetch.Source{source})
	return p
}

// checkCopy reads every file of the head from s.
func (l *library) checkCopy(s *store.Store) {
	l.Helper()
	if whole, err := s.Whole(l.head); !whole {
		l.Fatalf("the tree is not sealed: %v", err)
	}
	for path, want := range l.files {
		entry, err := manifest.Tree{Nodes: s.Nodes(), Root: l.head}.Lookup(l.Context(), path)
		check(l.T, err)
		var got []byte
		for chunk, err := range manifest.Chunks(l.Context(), s.Nodes(), entry, 0) {
			check(l.T, err)
			data, err := manifest.ReadChunk(l.Context(), s, chunk)
			check(l.T, err)
			got = append(got, data...)
		}
		if !bytes.Equal(got, want) {
			l.Fatalf("%s differs", path)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t *testing.T, dir string) *store.Store {
	s, err := store.Open(dir, store.Options{})
	check(t, err)
	t.Cleanup(func() { s.Close() })
	check(t, s.Lease("test"))
	return s
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// sample has deep and wide folders, repeated files and folders, and a chunked file.
func sample() map[string][]byte {
	files := map[string][]byte{"big": noise(1, 6<<20), "empty": {}}
	for i := range 1500 {
		files[fmt.Sprintf("deep/%d/%d/%d/recipe", i%7, i%31, i)] = fmt.Appendf(nil, "recipe %d", i)
		files[fmt.Sprintf("wide/%d", i)] = fmt.Appendf(nil, "recipe %d", 1000+i)
	}
	for i := range 20 {
		files[fmt.Sprintf("copies/%d/a/licence", i)] = []byte("the same")
	}
	return files
}

// On a real clock, a slow machine's writers would store nodes a few at a time, and the walker ask as often.
func TestColdCopyAsksForEachObjectOnceInFewRequests(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		l, s := newLibrary(t), openStore(t, t.TempDir())
		check(t, Sync(t.Context(), s, l.pool(), l.publish(1, sample()), SyncOptions{}))
		l.checkCopy(s)
		requests := len(l.requests)
		if asked := l.asked(); len(asked) != len(l.objects) || requests > len(l.objects)/20 {
			t.Errorf("%d objects took %d ids in %d requests", len(l.objects), len(asked), requests)
		}
	})
}

func TestCopyThatReadsAheadAsksForEachObjectOnce(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		l, s := newLibrary(t), openStore(t, t.TempDir())
		tree := l.publish(1, sample())
		from := fetcher{store: s, pool: l.pool()}
		check(t, from.withPrefetch(t.Context(), tree, func(ctx context.Context, nodes *nodeLoader) error {
			w := &walker{fetcher: from, nodes: nodes, ahead: newLookahead(from.pool.Window, SyncOptions{}), fetched: new(atomic.Uint64), cutoff: 1, parallel: true}
			return w.run(ctx, tree)
		}))
		if l.checkCopy(s); len(l.asked()) != len(l.objects) {
			t.Error("some object was asked for twice")
		}
	})
}

func TestUpdateFetchesOnlyWhatIsNew(t *testing.T) {
	l, s := newLibrary(t), openStore(t, t.TempDir())
	check(t, Sync(t.Context(), s, l.pool(), l.publish(1, sample()), SyncOptions{}))
	before := len(l.objects)
	l.asked()
	edited := slices.Concat(l.files["big"][:1<<20], []byte("edit"), l.files["big"][1<<20:])
	tree := l.publish(2, map[string][]byte{"big": edited, "wide/7": []byte("new")})

	var missing uint64
	check(t, ScanMissing(t.Context(), s, l.pool(), trust.Root{Tree: tree}, func(blob manifest.Ref) { missing += blob.Size }))
	var fetched atomic.Uint64
	check(t, Sync(t.Context(), s, l.pool(), tree, SyncOptions{Fetched: &fetched}))
	l.checkCopy(s)
	if asked := len(l.asked()); asked != len(l.objects)-before || missing != fetched.Load() || missing > 1<<20 {
		t.Errorf("asked for %d of %d new objects; surveyed %d bytes and fetched %d", asked, len(l.objects)-before, missing, fetched.Load())
	}
}

func TestInterruptedCopyKeepsItsProgressThroughRestartsAndCleanUp(t *testing.T) {
	l, dir := newLibrary(t), t.TempDir()
	l.publish(1, sample())
	const perRun = 700
	for run := 1; ; run++ {
		s := openStore(t, dir)
		check(t, s.Collect(t.Context()))
		l.allowed = perRun
		err := Sync(t.Context(), s, l.pool(), l.publish(int64(run+1), map[string][]byte{"news": {byte(run)}}), SyncOptions{})
		if err == nil {
			l.checkCopy(s)
			return
		}
		if whole, _ := s.Whole(l.head); whole || !errors.Is(err, fail.ErrUnavailable) || run > len(l.objects)/perRun {
			t.Fatalf("run %d of %d objects each, of %d: whole %v, %v", run, perRun, len(l.objects), whole, err)
		}
		check(t, s.Close())
	}
}

func TestHeldNodesDoNotPassForWholeSubtrees(t *testing.T) {
	l, s := newLibrary(t), openStore(t, t.TempDir())
	inner := l.publish(1, map[string][]byte{"file": []byte("content")})
	// The first file's bytes are the node of the folder that follows it.
	l.head, l.files = object.ID{}, map[string][]byte{}
	tree := l.publish(1, map[string][]byte{"a": l.objects[inner].Plain, "b/file": []byte("content")})
	check(t, s.Put(l.objects[tree]))
	check(t, Sync(t.Context(), s, l.pool(), tree, SyncOptions{}))
	l.checkCopy(s)
}

func TestPassesFetchTheOldestFilesFirst(t *testing.T) {
	l, s := newLibrary(t), openStore(t, t.TempDir())
	l.publish(10, map[string][]byte{"z/old": noise(1, 1<<20)})
	l.publish(20, map[string][]byte{"m/middle": noise(2, 1<<20)})
	tree := l.publish(30, map[string][]byte{"a/new": noise(3, 1<<20), "z/newer": []byte("x")})
	stamps := map[object.ID]int64{}
	check(t, ScanMissing(t.Context(), s, l.pool(), trust.Root{Tree: tree}, func(blob manifest.Ref) { stamps[blob.ID] = blob.Stamp }))
	l.asked()
	check(t, Sync(t.Context(), s, l.pool(), tree, SyncOptions{Cutoffs: []int64{10, 25}}))
	l.checkCopy(s)
	var order []int64
	for _, id := range l.asked() {
		order = append(order, stamps[id])
	}
	if !slices.Equal(slices.Compact(order), []int64{10, 20, 30}) {
		t.Errorf("fetched in the order %v", slices.Compact(order))
	}
}

func TestSealFetchesWhatHasGoneMissing(t *testing.T) {
	l, s := newLibrary(t), openStore(t, t.TempDir())
	tree := l.publish(1, map[string][]byte{"a/b/c": []byte("deep")})
	check(t, fetcher{store: s, pool: l.pool()}.seal(t.Context(), tree))
	l.checkCopy(s)
}

func TestAdoptTakesWhatMatchesAndLeavesTheRest(t *testing.T) {
	l, s, seed := newLibrary(t), openStore(t, t.TempDir()), t.TempDir()
	big := noise(1, 4<<20)
	tree := l.publish(1, map[string][]byte{
		"same\xff": []byte("same"), "edited": big, "stale": []byte("new"), "absent": []byte("absent"),
		"pipe": []byte("pipe"), "folder": []byte("folder"), "escapes": []byte("secret"),
	})
	outside := filepath.Join(t.TempDir(), "secret")
	check(t, errors.Join(
		os.WriteFile(filepath.Join(seed, "same\xff"), []byte("same"), 0o444),
		os.WriteFile(filepath.Join(seed, "edited"), slices.Concat(big[:2<<20], []byte("cut"), big[2<<20:]), 0o444),
		os.WriteFile(filepath.Join(seed, "stale"), []byte("old"), 0o444),
		syscall.Mkfifo(filepath.Join(seed, "pipe"), 0o644),
		os.Mkdir(filepath.Join(seed, "folder"), 0o755),
		os.WriteFile(outside, []byte("secret"), 0o444),
		os.Symlink(outside, filepath.Join(seed, "escapes")),
	))
	var adopted, fetched atomic.Uint64
	check(t, ScanMissing(t.Context(), s, l.pool(), trust.Root{Tree: tree}, func(manifest.Ref) {}))
	check(t, Adopt(t.Context(), s, tree, seed, &adopted))
	for content, want := range map[string]bool{"same": true, "old": false, "secret": false} {
		if held, _ := s.Has(object.Sum([]byte(content))); held != want {
			t.Errorf("holds %q: %v", content, held)
		}
	}
	check(t, Sync(t.Context(), s, l.pool(), tree, SyncOptions{Fetched: &fetched}))
	l.checkCopy(s)
	if fetched.Load() > 1<<20 || adopted.Load() < 3<<20 {
		t.Errorf("adopted %d bytes and fetched %d", adopted.Load(), fetched.Load())
	}
}

// damage flips a bit of an object in its pack, and has the store notice.
func damage(t *testing.T, s *store.Store, dir string, victim []byte) {
	packs, _ := filepath.Glob(filepath.Join(dir, "packs", "*"))
	for _, pack := range packs {
		data, err := os.ReadFile(pack)
		if at := bytes.Index(data, victim); err == nil && at >= 0 {
			data[at] ^= 1
			check(t, os.WriteFile(pack, data, 0o644))
		}
	}
	if _, err := s.Get(t.Context(), object.Sum(victim)); !errors.Is(err, fail.ErrCorrupt) {
		t.Fatalf("reading the damage: %v", err)
	}
}

func TestRepairFetchesJustWhatIsDamaged(t *testing.T) {
	l, dir := newLibrary(t), t.TempDir()
	s, victim := openStore(t, dir), noise(1, 1000)
	check(t, Sync(t.Context(), s, l.pool(), l.publish(1, map[string][]byte{"victim": victim, "other": noise(2, 1000)}), SyncOptions{}))
	check(t, s.AddRefs(refs.Ref{Kind: refs.Entry, Name: "tree", Tree: l.head}))
	damage(t, s, dir, victim)
	l.asked()

	ctx, stop := context.WithCancel(t.Context())
	var repairing sync.WaitGroup
	repairing.Go(func() { Repair(ctx, s, l.pool(), slog.New(slog.DiscardHandler)) })
	check(t, s.Await(ctx, object.Sum(victim)))
	stop()
	repairing.Wait()
	if l.checkCopy(s); len(l.asked()) != 1 {
		t.Error("more than the damaged object was fetched")
	}
}

// withholder never answers for one object, as a peer that has been cut off.
type withholder struct {
	*library
	id    object.ID
	asked chan struct{}
}

func (w withholder) Objects(ctx context.Context, ids []object.ID, wait time.Duration, each func(object.Record) error) error {
	rest := slices.DeleteFunc(slices.Clone(ids), func(id object.ID) bool { return id == w.id })
	if err := w.library.Objects(ctx, rest, wait, each); err != nil || len(rest) == len(ids) {
		return err
	}
	select {
	case w.asked <- struct{}{}:
	default:
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestAStuckRepairHoldsUpNoLaterOne(t *testing.T) {
	l, dir := newLibrary(t), t.TempDir()
	s, first, later := openStore(t, dir), noise(1, 1000), noise(2, 1000)
	check(t, Sync(t.Context(), s, l.pool(), l.publish(1, map[string][]byte{"first": first, "later": later}), SyncOptions{}))
	check(t, s.AddRefs(refs.Ref{Kind: refs.Entry, Name: "tree", Tree: l.head}))
	source := withholder{l, object.Sum(first), make(chan struct{}, 1)}

	ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
	var repairing sync.WaitGroup
	defer repairing.Wait()
	defer stop()
	damage(t, s, dir, first)
	repairing.Go(func() { Repair(ctx, s, poolOf(source), slog.New(slog.DiscardHandler)) })
	<-source.asked
	damage(t, s, dir, later)
	check(t, s.Await(ctx, object.Sum(later)))
}

func TestASyncInOrderCanStillPutOffAFileThatIsAFewStepsAhead(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		l, s := newLibrary(t), openStore(t, t.TempDir())
		files := map[string][]byte{"0-early": []byte("replaced at once"), "5-late": []byte("replaced soon")}
		for i := range byte(4) {
			files[fmt.Sprint(1+i)] = noise(i, stepBytes+1)
		}
		tree := l.publish(1, files)
		early := object.Sum(files["0-early"])
		late := object.Sum(files["5-late"])
		var fetched atomic.Uint64
		var fetchedAtLate uint64
		later := func(id object.ID) bool {
			if id == late {
				fetchedAtLate = fetched.Load()
			}
			return id == early
		}
		slow := poolOf(slowLibrary{l})
		check(t, Sync(t.Context(), s, slow, tree, SyncOptions{InOrder: true, Later: later, Fetched: &fetched}))
		l.checkCopy(s)
		if fetchedAtLate < stepBytes {
			t.Errorf("a file four steps on was decided when only %d bytes had arrived", fetchedAtLate)
		}
	})
}

// slowLibrary takes a second over each request.
type slowLibrary struct{ *library }

func (l slowLibrary) Objects(ctx context.Context, ids []object.ID, wait time.Duration, each func(object.Record) error) error {
	time.Sleep(time.Second)
	return l.library.Objects(ctx, ids, wait, each)
}

// timedLibrary is a slowLibrary that records when each request came, by its first object.
type timedLibrary struct {
	slowLibrary
	askedAt map[object.ID]time.Time
}

func (l timedLibrary) Objects(ctx context.Context, ids []object.ID, wait time.Duration, each func(object.Record) error) error {
	l.mu.Lock()
	l.askedAt[ids[0]] = time.Now()
	l.mu.Unlock()
	return l.slowLibrary.Objects(ctx, ids, wait, each)
}

// Requests that are made together reach a source in any order, so this compares their times.
func TestASyncAsksForFilesInTheTreesOrder(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		l, s := newLibrary(t), openStore(t, t.TempDir())
		files := map[string][]byte{}
		const size = 12 << 10
		const filesInStep = stepBytes/size + 1 // the last one fills it
		for i := range 6 * filesInStep {
			files[fmt.Sprintf("%04d", i)] = fmt.Append(noise(1, size), i)
		}
		tree := l.publish(1, files)
		var want []object.ID
		check(t, ScanMissing(t.Context(), s, l.pool(), trust.Root{Tree: tree}, func(blob manifest.Ref) { want = append(want, blob.ID) }))
		source := timedLibrary{slowLibrary{l}, map[object.ID]time.Time{}}
		start := time.Now()
		check(t, Sync(t.Context(), s, poolOf(source), tree, SyncOptions{InOrder: true}))
		l.checkCopy(s)

		if at := source.askedAt[want[0]]; !at.Equal(start) {
			t.Errorf("the first file was asked for after %v", at.Sub(start))
		}
		// The pool lets a step's first request pass those of earlier steps, which may be stuck.
		var firsts, others []time.Duration
		for i, id := range want {
			at, begins := source.askedAt[id]
			if i%filesInStep == 0 {
				firsts = append(firsts, at.Sub(start))
			} else if begins {
				others = append(others, at.Sub(start))
			}
		}
		if !slices.IsSorted(firsts) || !slices.IsSorted(others) || len(others) < len(firsts) {
			t.Errorf("in the tree's order, the steps were begun after %v, and the other requests made after %v", firsts, others)
		}
	})
}
