package indexguard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testindex"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// setAll overwrites many paths.
func (m *memory) setAll(t *testing.T, root object.ID, entries map[string]manifest.Entry) object.ID {
	changes := func(yield func(manifest.Change, error) bool) {
		for _, name := range slices.SortedFunc(maps.Keys(entries), manifest.ComparePaths) {
			if !yield(manifest.Change{Path: name, New: entries[name]}, nil) {
				return
			}
		}
	}
	return testrepo.Must(manifest.Tree{Nodes: m, Root: root}.Apply(t.Context(), changes, manifest.ApplyOptions{Stamp: 1, Overwrite: true, Put: m.put})).Root.Tree
}

// wantCheap judges a step in full, which must pass and read little.
func (m *memory) wantCheap(t *testing.T, g *Guard, what string, before, after object.ID, gets, loads int) {
	t.Helper()
	m.gets, m.loads = 0, 0
	step := testrepo.Must(g.Compare(t.Context(), m.source(), before, after))
	suitesOf(t, step)
	if err := errors.Join(step.CheckNames(t.Context()), step.CheckReplacements(t.Context())); err != nil || m.gets > gets || m.loads > loads {
		t.Errorf("%s gave %v, and read %d chunks and %d nodes", what, err, m.gets, m.loads)
	}
}

func TestWorkDoesNotFollowTheNumberOfRepositories(t *testing.T) {
	t.Parallel()
	m, dir := newMemory(), t.TempDir()
	guard := New(dir)
	repositories := func(count, build int) map[string]manifest.Entry {
		entries := map[string]manifest.Entry{"news": m.file(fmt.Sprint(build))}
		for i := range count {
			list := m.file(fmt.Sprintf("Filename: a.deb\nSize: %d\n", build))
			entries[fmt.Sprintf("%d/a.deb", i)] = m.file(strings.Repeat("x", build))
			entries[fmt.Sprintf("%d/list", i)] = list
			entries[fmt.Sprintf("%d/Packages", i)] = manifest.Entry{Kind: manifest.Symlink, Target: "list"}
			entries[fmt.Sprintf("%d/Release", i)] = m.file(fmt.Sprintf("SHA256:\n %s %d Packages\n", list.Sum, list.Size))
		}
		return entries
	}
	root := m.setAll(t, object.ID{}, repositories(2000, 1))
	testrepo.Must(root, guard.Warm(t.Context(), m.source(), root))
	m.wantCheap(t, guard, "an update", root, m.setAll(t, root, repositories(1, 2)), 10, 400)
	m.wantCheap(t, New(dir), "an update after a restart", root, m.setAll(t, root, repositories(1, 2)), 10, 400)
}

func TestAFixReadsNoListEvenAfterARestart(t *testing.T) {
	t.Parallel()
	m, dir := newMemory(), t.TempDir()
	entries := map[string]manifest.Entry{"news": m.file("1"), "pool/main/other.deb": m.file("1")}
	for i := range 3000 {
		entries[fmt.Sprintf("pool/%d/a", i)] = m.file("")
	}
	for i := range 10 {
		entries[fmt.Sprintf("dists/%d/source/Packages", i)] = m.file(string(testindex.Text(uint64(i), 2000)))
	}
	root := m.setAll(t, object.ID{}, entries)
	testrepo.Must(root, New(dir).Warm(t.Context(), m.source(), root))
	for _, name := range []string{"news", "pool/main/other.deb"} {
		m.wantCheap(t, New(dir), name, root, m.set(t, root, name, m.file("2")), 0, 100)
	}
	testrepo.Must(dir, os.RemoveAll(dir))
	m.wantCheap(t, New(dir), "with the folder gone", root, m.set(t, root, "news", m.file("2")), 1000, 4000)
}

func TestAChainOfSymlinksIsFollowedNoFartherThanAReaderWould(t *testing.T) {
	t.Parallel()
	m, guard := newMemory(), New("")
	chain := map[string]manifest.Entry{"contrib/0": {Kind: manifest.Symlink, Target: "InRelease"}}
	for i := range 2000 {
		chain[fmt.Sprint("contrib/", i+1)] = manifest.Entry{Kind: manifest.Symlink, Target: fmt.Sprint(i)}
	}
	root := m.setAll(t, object.ID{}, chain)
	testrepo.Must(root, guard.Warm(t.Context(), m.source(), root))
	m.wantCheap(t, guard, "a namesake", root, m.set(t, root, "other/InRelease", m.file("1")), 10, 100)
	m.wantCheap(t, guard, "its end", root, m.set(t, root, "contrib/InRelease", m.file("1")), 10, 10_000)
}

func TestDeepNamesTakeLittleMemory(t *testing.T) {
	m := newMemory()
	f := testrepo.Must(New("").view(t.Context(), m.source(), m.set(t, object.ID{}, "pool/a", m.file("")))).finder(t.Context())
	for i := range 5000 {
		testrepo.Must(f.follow(fmt.Sprintf("pool/%d/%sp.deb", i, strings.Repeat("a/", 2000))))
		if len(f.folders) > min(i+2, finderBytes/folderBytes) {
			t.Fatalf("it keeps %d folders for %d names", len(f.folders), i+1)
		}
	}
}

func TestListsThatUnpackToTooMuchAreRefusedOneAtATime(t *testing.T) {
	m, guard := newMemory(), New("")
	bombs := map[string]manifest.Entry{"pool/a": m.file("")}
	for i := range 4 {
		stanzas := testindex.Zstd([]byte(strings.Repeat(fmt.Sprintf("Filename: pool/%d%s\n\n", i, strings.Repeat("x", 4000)), 250)))
		bombs[fmt.Sprintf("dists/%d/source/Sources.zst", i)] = m.file(strings.Repeat(string(stanzas), 300))
	}
	err := m.check(t, guard, object.ID{}, m.setAll(t, object.ID{}, bombs))
	if !isFault(t, err) || !strings.Contains(err.Error(), "256 MiB") || guard.budget.large.free != largeBytes {
		t.Errorf("got %v, and %d bytes are free", err, guard.budget.large.free)
	}
}

func TestOneKeyCannotTakeWhatAnotherNeeds(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		b, release := newBudget(), make(chan struct{})
		var mu sync.Mutex
		var tasks sync.WaitGroup
		held, done := map[string]int{}, 0
		start := func(ctx context.Context, key string, expected, bytes int) {
			tasks.Go(func() {
				_ = b.run(ctx, key, expected, func(meter *indexfile.Meter) error {
					if err := meter.Take(bytes); err != nil {
						return err
					}
					mu.Lock()
					held[key] += bytes
					mu.Unlock()
					<-release
					mu.Lock()
					defer mu.Unlock()
					done++
					return nil
				})
			})
			synctest.Wait()
		}
		gone, leave := context.WithCancel(t.Context())
		for range 10 {
			start(t.Context(), "wild", 0, 100<<20) // which find out as they go
			start(gone, "wild", 200<<20, 200<<20)
		}
		start(t.Context(), "wild", 0, 1000)
		start(t.Context(), "other", 100<<20, 100<<20)
		start(t.Context(), "third", 100<<20, 100<<20)
		start(t.Context(), "fourth", 0, 1000)
		if want := map[string]int{"wild": 200<<20 + 1000, "other": 100 << 20, "fourth": 1000}; !maps.Equal(held, want) {
			t.Errorf("the keys hold %v", held)
		}
		leave()
		synctest.Wait()
		close(release)
		if tasks.Wait(); done != 14 || b.large.free != largeBytes || b.small.free != smallBytes {
			t.Errorf("%d tasks are done, and %d and %d bytes are free", done, b.large.free, b.small.free)
		}
	})
}

func TestATreeMayHaveOnlySoManyMarks(t *testing.T) {
	m, guard := newMemory(), New("")
	guard.catalogBytes = 200 << 10
	entries := map[string]manifest.Entry{}
	for i := range 100 { // few of either, but each list is in every archive
		entries[fmt.Sprintf("dists/%d/source/Sources", i)] = m.file("")
		entries[fmt.Sprintf("%d/dists", i)] = manifest.Entry{Kind: manifest.Symlink, Target: "../dists"}
	}
	large, admin := m.setAll(t, object.ID{}, entries), m.source()
	if _, err := guard.Compare(t.Context(), m.source(), object.ID{}, large); !errors.Is(err, errTooManyMarks) {
		t.Errorf("got %v", err)
	}
	admin.Unlimited = true
	testrepo.Must(guard.Compare(t.Context(), admin, object.ID{}, large))
	if err := m.check(t, guard, large, m.set(t, large, "dists/0/source/Sources", m.file("\n"))); err != nil {
		t.Errorf("an update gave %v", err)
	}
}

func TestRequestsOfManyMarksTakeTurns(t *testing.T) {
	m, guard := newMemory(), New("")
	guard.catalogBytes = 200 << 10
	var last object.ID
	compare := func(growth *Growth, folder string, links int) error {
		entries, source := map[string]manifest.Entry{}, m.source()
		for i := range links {
			entries[fmt.Sprint(folder, "/", i)] = manifest.Entry{Kind: manifest.Symlink, Target: "../file"}
		}
		source.Growth, last = growth, m.setAll(t, object.ID{}, entries)
		_, err := guard.Compare(t.Context(), source, object.ID{}, last)
		return err
	}
	first, second := guard.NewGrowth(), guard.NewGrowth()
	testrepo.Must(0, compare(first, "a", 500))
	if err := compare(second, "b", 500); !errors.Is(err, ErrCrowded) {
		t.Errorf("a second large one gave %v", err)
	}
	testrepo.Must(0, compare(guard.NewGrowth(), "small", 10))
	go first.Release()
	testrepo.Must(0, second.Wait(t.Context()))
	testrepo.Must(0, compare(second, "b", 500))

	small := m.set(t, object.ID{}, "file", m.file(""))
	step := testrepo.Must(guard.Compare(t.Context(), m.source(), object.ID{}, small))
	if _, err := step.Carry(t.Context(), last, m.set(t, last, "file", m.file("")), false); !errors.Is(err, ErrFar) {
		t.Errorf("carrying a small one over it gave %v", err)
	}
}

// It isn't parallel, since it counts the process's allocations.
func TestSavingACatalogTakesLittleMemory(t *testing.T) {
	c, saved := newCatalog(), &New(t.TempDir()).shelf
	for i := range 50 * savedMarks {
		name := fmt.Sprint("repos/os/x86_64/package-", i)
		c.put(name, &mark{path: name, isLink: true, labels: []label{watches.of(name)}})
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	testrepo.Must(0, saved.putCatalog(c))
	runtime.ReadMemStats(&after)
	if took, back := int(after.TotalAlloc-before.TotalAlloc), saved.catalog(); took > c.bytes/3 || back.bytes != c.bytes {
		t.Errorf("it took %d bytes for a catalog of %d, and gave one of %d", took, c.bytes, back.bytes)
	}
}

func TestNoIndexIsSoughtBehindMoreSymlinksThanAReaderFollows(t *testing.T) {
	m := newMemory()
	entries := map[string]manifest.Entry{"0/Packages": m.file("")}
	for i := range 200 { // each folder is an archive, and leads on to the one before
		link := manifest.Entry{Kind: manifest.Symlink, Target: fmt.Sprint("../", i)}
		entries[fmt.Sprint(i+1, "/next")], entries[fmt.Sprint(i+1, "/dists")] = link, link
	}
	v := testrepo.Must(New("").view(t.Context(), m.source(), m.setAll(t, object.ID{}, entries)))
	if found := len(v.mark("0/Packages").indexes); found != maxLinks {
		t.Errorf("it is in %d archives", found)
	}
}
