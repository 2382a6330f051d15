package indexguard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/delta/xz"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testindex"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// A memory is a store that counts what is read from it.
type memory struct {
	mu          sync.Mutex
	objects     map[object.ID]object.Object
	built       map[string]manifest.Entry
	decoded     sync.Map
	takenDown   map[object.ID]bool
	gets, loads int
}

func newMemory() *memory {
	return &memory{objects: map[object.ID]object.Object{}, built: map[string]manifest.Entry{}, takenDown: map[object.ID]bool{}}
}

func (m *memory) source() Source {
	return Source{Nodes: m, Files: m, Withdrawn: func(file manifest.Entry) bool { return m.takenDown[file.Sum] }}
}

func (m *memory) put(o object.Object) error {
	m.objects[o.ID] = o
	return nil
}

func (m *memory) find(id object.ID, count *int) (object.Object, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	*count++
	if o, held := m.objects[id]; held {
		return o, nil
	}
	return object.Object{}, fail.ErrNotFound
}

func (m *memory) Get(_ context.Context, id object.ID) (object.Object, error) {
	return m.find(id, &m.gets)
}

func (m *memory) Load(_ context.Context, id object.ID) (*manifest.Node, error) {
	o, err := m.find(id, &m.loads)
	if err != nil {
		return nil, err
	}
	if node, found := m.decoded.Load(id); found {
		return node.(*manifest.Node), nil
	}
	node, err := manifest.Decode(o.Plain)
	m.decoded.Store(id, node)
	return node, err
}

func (m *memory) file(content string) manifest.Entry {
	if _, known := m.built[content]; !known {
		m.built[content] = testrepo.Must(manifest.BuildFile(strings.NewReader(content), m.put))
	}
	return m.built[content]
}

// set overwrites one path.
func (m *memory) set(t *testing.T, root object.ID, name string, entry manifest.Entry) object.ID {
	change := func(yield func(manifest.Change, error) bool) { yield(manifest.Change{Path: name, New: entry}, nil) }
	return testrepo.Must(manifest.Tree{Nodes: m, Root: root}.Apply(t.Context(), change, manifest.ApplyOptions{Stamp: 1, Overwrite: true, Put: m.put})).Root.Tree
}

func (m *memory) check(t *testing.T, g *Guard, before, after object.ID) error {
	return testrepo.Must(g.Compare(t.Context(), m.source(), before, after)).CheckNames(t.Context())
}

var listPaths = []string{"dists/s/source/Packages", "dists/t/source/Packages"}

type listed struct {
	in   string
	list object.ID
	name string
}

// faultsIn looks every name of every list up. It gives 1 for one that is missing, and 2 for one that has other bytes.
func faultsIn(t *testing.T, m *memory, root object.ID) map[listed]int {
	tree, faults := manifest.Tree{Nodes: m, Root: root}, map[listed]int{}
	for _, name := range listPaths {
		list := testrepo.Must(resolve(t.Context(), tree, name))
		content := m.source().open(t.Context(), list.Entry)
		testrepo.Must(indexfile.Parse(indexfile.AptList, indexfile.Open(content, indexfile.NewMeter(t.Context(), nil)), func(f *indexfile.File) {
			if file := testrepo.Must(resolve(t.Context(), tree, string(f.Name))); file.Kind != manifest.File {
				faults[listed{name, list.Sum, string(f.Name)}] = 1
			} else if int64(file.Size) != f.Size {
				faults[listed{name, list.Sum, string(f.Name)}] = 2
			}
		}))
		content.stop()
	}
	return faults
}

func TestTheGuardAgreesWithLookingEverythingUp(t *testing.T) {
	t.Parallel()
	m, verdicts := newMemory(), map[bool]int{}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(from ...string) string { return from[random.IntN(len(from))] }
		inPool := func() string { return path.Join(pick("", "a", "b", "a/b"), pick("a", "b", "x", "y")) }
		list := func() manifest.Entry {
			return m.file(fmt.Sprintf("Filename: pool/%s\nSize: 1\n\nFilename: pool/%s\nSize: 1\n", inPool(), inPool()))
		}
		guard, root := New(""), m.set(t, object.ID{}, "pool/keep", m.file(""))
		for range 40 {
			next := root
			for range 1 + random.IntN(2) {
				link := manifest.Entry{Kind: manifest.Symlink, Target: pick("", "", "../") + pick(inPool(), "a", "b", "x", ".")}
				switch random.IntN(8) {
				case 0:
					next = m.set(t, next, pick(listPaths...), list())
				case 1:
					next = m.set(t, next, "pool/"+inPool(), manifest.Entry{})
				case 2, 3:
					next = m.set(t, next, "pool/"+inPool(), link)
				default:
					next = m.set(t, next, "pool/"+inPool(), m.file(pick("1", "1", "2", "33")))
				}
			}
			gained, old := faultsIn(t, m, next), faultsIn(t, m, root)
			maps.DeleteFunc(gained, func(name listed, fault int) bool { return old[name] >= fault })
			err := m.check(t, guard, root, next)
			if _, isFault := errors.AsType[Fault](err); isFault != (len(gained) > 0) || isFault != (err != nil) {
				t.Fatalf("seed %d: got %v; the tree has gained %v", seed, err, gained)
			}
			verdicts[err == nil]++
			root = next
		}
	}
	if verdicts[false] < 100 {
		t.Errorf("too few were refused: %v", verdicts)
	}
}

func TestWorkFollowsTheChange(t *testing.T) {
	m, guard := newMemory(), New("")
	root := m.set(t, object.ID{}, "pool/main/other.deb", m.file(""))
	root = m.set(t, root, ".slipwaypartial", m.file("lib*"))
	root = m.set(t, root, "dists/s/source/Packages", m.file(string(testindex.Text(1, 20_000))))
	if err := guard.Warm(t.Context(), m.source(), root); err != nil {
		t.Fatal(err)
	}
	whole := m.gets
	first := m.set(t, root, "dists/s/source/Packages", m.file(string(testindex.Text(1, 20_000, 9))))
	m.wantCheap(t, guard, "the first edit", root, first, 10, 100)
	root = first
	for name, next := range map[string]object.ID{
		"an edit":    m.set(t, root, "dists/s/source/Packages", m.file(string(testindex.Text(1, 20_000, 7, 9, 15_000)))),
		"a deletion": m.set(t, root, "pool/main/other.deb", manifest.Entry{}),
	} {
		m.gets, m.loads = 0, 0
		if err := m.check(t, guard, root, next); err != nil || m.gets > 10 || m.loads > 100 || whole < 100 {
			t.Errorf("%s gave %v, and read %d of %d chunks and %d nodes", name, err, m.gets, whole, m.loads)
		}
	}
}

func TestFormsThatAgreeAreKeptOnceAndOneThatDiffersIsJudged(t *testing.T) {
	t.Parallel()
	m, guard := newMemory(), New("")
	root := m.set(t, m.set(t, object.ID{}, "pool/main/other.deb", m.file("")), ".slipwaypartial", m.file("lib*"))
	withForms := func(root object.ID, text, inXZ []byte) object.ID {
		root = m.set(t, root, "Packages", m.file(string(text)))
		root = m.set(t, root, "Packages.gz", m.file(string(testindex.Gzip(text))))
		return m.set(t, root, "Packages.xz", m.file(string(testindex.XZ(inXZ))))
	}
	text, edited := testindex.Text(1, 500), testindex.Text(1, 500, 7)
	agreeing := withForms(root, text, text)
	if err := m.check(t, guard, root, agreeing); err != nil || guard.lists.values.Len() != 1 {
		t.Errorf("got %v, and %d lists are kept", err, guard.lists.values.Len())
	}
	differing := withForms(agreeing, edited, bytes.Replace(edited, []byte("/lib400."), []byte("/gone."), 1))
	if err := m.check(t, guard, agreeing, differing); !strings.Contains(fmt.Sprint(err), `"Packages.xz" names "pool/main/gone.deb"`) {
		t.Errorf("got %v", err)
	}
}

func TestALargeListInXZIsJudgedWholeOrByItsBlocks(t *testing.T) {
	t.Parallel()
	noise := fmt.Sprintf("Description: %x\n", testindex.Noise(1, 40_000))
	many := testindex.XZ([]byte("Filename: pool/a\n" + noise + "\n"))
	last := testindex.XZ([]byte("Filename: pool/b\n"))
	for inBlocks, file := range map[bool][]byte{
		true:  append(bytes.Repeat(many, 30), last...),
		false: slices.Concat(many, testindex.XZ(append(testindex.Noise(1, xz.MaxBlock), "\n\n"...)), last),
	} {
		m, guard := newMemory(), New("")
		root := m.set(t, object.ID{}, "pool/a", m.file(""))
		err := m.check(t, guard, root, m.set(t, root, "Packages.xz", m.file(string(file))))
		if kept := guard.lists.values.Keys(); !strings.Contains(fmt.Sprint(err), `names "pool/b"`) || (kept[0].way == byBlocks) != inBlocks {
			t.Errorf("got %v, and the lists %v", err, kept)
		}
	}
}

func TestTheFormThatDnfPrefersIsJudged(t *testing.T) {
	m := newMemory()
	root := m.set(t, object.ID{}, "repodata/1", m.file("<m/>"))
	root = m.set(t, root, "repodata/2", m.file(`<m><package><location href="a.rpm"/></package></m>`))
	repomd := `<repomd><data type="primary"><location href="repodata/1"/></data><data type="primary_zck"><location href="repodata/2"/></data></repomd>`
	if err := m.check(t, New(""), root, m.set(t, root, "repodata/repomd.xml", m.file(repomd))); !strings.Contains(fmt.Sprint(err), `"repodata/2" names "a.rpm"`) {
		t.Errorf("got %v", err)
	}
}

func TestAFileThatTheStepBroughtIsLookedUpOnlyIfItChangesAgain(t *testing.T) {
	m, guard := newMemory(), New("")
	head := m.set(t, object.ID{}, "pool/keep", m.file(""))
	staged, list := head, ""
	for i := range 100 {
		name := fmt.Sprintf("pool/%d/a.deb", i)
		staged = m.set(t, staged, name, m.file("1"))
		list += fmt.Sprintf("Filename: %s\nSize: 1\nSHA256: %s\n\n", name, object.Sum([]byte("1")))
	}
	rehearsed := testrepo.Must(guard.Compare(t.Context(), m.source(), head, staged))
	land := func(step *Step, tree object.ID) error {
		landing := testrepo.Must(step.Then(t.Context(), m.source(), m.set(t, tree, "dists/Packages", m.file(list))))
		m.loads = 0
		return landing.CheckNames(t.Context())
	}
	if err := land(rehearsed, staged); err != nil || m.loads > 20 {
		t.Errorf("got %v, after reading %d nodes", err, m.loads)
	}
	for name, later := range map[string]object.ID{
		"replaced":        m.set(t, staged, "pool/7/a.deb", m.file("2")),
		"its folder gone": m.set(t, staged, "pool/7", manifest.Entry{}),
	} {
		for _, step := range []*Step{rehearsed, testrepo.Must(rehearsed.Carry(t.Context(), head, later, false))} {
			if err := land(step, later); !strings.Contains(fmt.Sprint(err), `names "pool/7/a.deb"`) {
				t.Errorf("%s: got %v", name, err)
			}
		}
	}
}

func TestAListInMemoryIsNotShownToARequestThatCannotReadIt(t *testing.T) {
	m, guard := newMemory(), New("")
	before := m.set(t, object.ID{}, "pool/a", m.file(""))
	after := m.set(t, before, "Packages", m.file("Filename: pool/secret"))
	if err := m.check(t, guard, before, after); !strings.Contains(fmt.Sprint(err), "secret") {
		t.Fatal(err)
	}
	stranger := m.source()
	stranger.Files, stranger.Unsent = newMemory(), true
	if err := testrepo.Must(guard.Compare(t.Context(), stranger, before, after)).CheckNames(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestADamagedFolderHoldsUpOnlyTheDeletionOfPackages(t *testing.T) {
	m, guard := newMemory(), New("")
	root := m.set(t, object.ID{}, "pool/a.deb", m.file(""))
	root = m.set(t, root, "dists/Packages", m.file("Filename: pool/a.deb"))
	added, deleted := m.set(t, root, "pool/b.deb", m.file("")), m.set(t, root, "pool/a.deb", manifest.Entry{})
	lost := m.objects[testrepo.Must(manifest.Tree{Nodes: m, Root: root}.Folder(t.Context(), "dists"))]
	delete(m.objects, lost.ID)
	if err := m.check(t, guard, root, added); err != nil {
		t.Errorf("an addition gave %v", err)
	}
	if err := m.check(t, guard, root, deleted); !errors.Is(err, fail.ErrNotFound) {
		t.Errorf("a deletion gave %v", err)
	}
	m.objects[lost.ID] = lost
	if err := guard.Warm(t.Context(), m.source(), root); err != nil {
		t.Fatal(err)
	}
	if _, isFault := errors.AsType[Fault](m.check(t, guard, root, deleted)); !isFault {
		t.Error("the repaired index was passed over")
	}
}

func TestAStaleRPMDatabaseIsJudged(t *testing.T) {
	m := newMemory()
	root := m.set(t, object.ID{}, "repodata/1", m.file("<m/>"))
	database := m.file(string(testrepo.Must(os.ReadFile("../../distro/indexfile/testdata/rpm/primary.sqlite.gz"))))
	root = m.set(t, root, "repodata/2", database)
	for sum, want := range map[string]string{"ab": "<nil>", "ac": `"repodata/2" names "p/0.rpm", which would be missing, and 298 more`} { // it was made from the first
		repomd := fmt.Sprintf(`<repomd><data type="primary"><checksum type="sha512">%s</checksum><location href="repodata/1"/></data>`+
			`<data type="primary_db"><location href="repodata/2"/></data></repomd>`, strings.Repeat(sum, 32))
		next := m.set(t, root, "repodata/repomd.xml", m.file(repomd))
		if err := m.check(t, New(""), root, next); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with the hash %s: got %v", sum, err)
		}
		m.wantCheap(t, New(""), "a fix after a restart", next, m.set(t, next, "news", m.file("")), 2, 100) // the two in XML
	}
}
