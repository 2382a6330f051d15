package indexguard

import (
	"archive/tar"
	"crypto/sha512"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	gocmp "github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testindex"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

var (
	histories    = flag.Uint64("histories", usualHistories, "how many random histories the judge with no cache follows")
	firstHistory = flag.Uint64("first-history", 0, "the seed of the first")
)

// judgeAfresh remembers nothing, and looks at no difference: it surveys both trees, and judges every name of every index.
func judgeAfresh(t *testing.T, m *memory, before, after object.ID) (suites []string, _ error) {
	g := New("")
	s := &Step{excuses: new(excuses)}
	s.before, s.after = testrepo.Must(g.survey(t.Context(), m.source(), before)), testrepo.Must(g.survey(t.Context(), m.source(), after))
	for _, v := range []view{s.before, s.after} {
		for item, err := range v.tree().Walk(t.Context(), "") {
			testrepo.Must(item, err)
			s.all = append(s.all, indexfile.FileName(item.Path), indexfile.FolderName(item.Path))
			s.touched.add(item.Path)
		}
	}
	s.all = indexfile.NewNames(s.all)
	s.links = s.all
	return suitesOf(t, s), errors.Join(s.CheckNames(t.Context()), s.CheckReplacements(t.Context()))
}

func suitesOf(t *testing.T, s *Step) (suites []string) {
	for suite, err := range s.ChangedSuites(t.Context()) {
		suites = append(suites, fmt.Sprint(testrepo.Must(suite, err).Folder, suite.Hidden))
	}
	return suites
}

// describe lists all that a catalog says, but where summaries are kept.
func describe(c *catalog) (text string) {
	for m := range c.beneath("") {
		text += "\n" + m.path
		if m.end != nil {
			text += fmt.Sprintf(" -> %q", m.end.Path)
		}
		for _, i := range m.indexes {
			text += fmt.Sprintf(" [%d %.6s %s]", i.format, i.file.Sum, i.Bases)
		}
		text += fmt.Sprint(" ", slices.DeleteFunc(slices.Clone(m.labels), func(l label) bool { return l == shelved.of("") }))
	}
	return text
}

// A world makes random changes among few names, so that they meet.
type world struct {
	*memory
	*rand.Rand
	t *testing.T
}

type edit struct {
	path  string
	entry manifest.Entry
}

func (w world) pick(from ...string) string { return from[w.IntN(len(from))] }

func (w world) apply(root object.ID, edits []edit) object.ID {
	for _, e := range edits {
		root = w.set(w.t, root, e.path, e.entry)
	}
	return root
}

// aName is mostly one that leads to a file from a folder.
func (w world) aName(root object.ID, base string) (name string, content []byte) {
	for range 6 {
		name = path.Join(w.pick("", "pool", "pool", "pool/x", "../pool", "a/pool"), w.pick("p", "q", "r"))
		file := testrepo.Must(resolve(w.t.Context(), manifest.Tree{Nodes: w, Root: root}, path.Join(base, name)))
		if file.Kind == manifest.File {
			return name, w.objects[file.Sum].Plain
		}
	}
	return name, []byte("1")
}

func (w world) aList(root object.ID, base string) (text string) {
	for range w.IntN(3) {
		name, content := w.aName(root, base)
		sum := fmt.Sprintf("SHA256: %s", object.Sum(content))
		if name == "pool/q" {
			sum = fmt.Sprintf("SHA512: %x", sha512.Sum512(content))
		}
		text += fmt.Sprintf("Package: p\nFilename: %s\nSize: %d\n%s\n\n", name, len(content), sum)
	}
	return text
}

func (w world) aRelease(root object.ID, dir string) string {
	text := "SHA256:\n"
	for _, name := range []string{"source/Packages", "source/Packages.gz", "binary-x/Packages", "Packages"} {
		file := testrepo.Must(resolve(w.t.Context(), manifest.Tree{Nodes: w, Root: root}, path.Join(dir, name)))
		if (file.Kind == manifest.File) == (w.IntN(5) > 0) {
			text += fmt.Sprintf(" %s %d %s\n", file.Sum, file.Size, name)
		}
	}
	return text
}

func (w world) aDatabase(root object.ID, dir string) string {
	name, content := w.aName(root, dir)
	desc := fmt.Sprintf("%%FILENAME%%\n%s\n\n%%CSIZE%%\n%d\n\n%s", name, len(content), w.pick("", "", "%PGPSIG%\nA\n"))
	var file strings.Builder
	members := tar.NewWriter(&file)
	testrepo.Must(dir, members.WriteHeader(&tar.Header{Name: "p-1/desc", Size: int64(len(desc))}))
	testrepo.Must(io.WriteString(members, desc))
	testrepo.Must(dir, members.Close())
	return file.String()
}

func (w world) anEdit(root object.ID) edit {
	top := w.pick("", "a", "a", "b")
	suite := path.Join(top, w.pick("dists/s", "dists/s", "dists/t", "z"))
	list := path.Join(w.pick(suite+"/source", suite+"/source", suite+"/binary-x", suite, top), w.pick("Packages", "Packages", "Packages.gz"))
	inPool := path.Join(top, w.pick("", "pool", "pool", "pool/x"), w.pick("p", "q", "r", "p.sig"))
	other := path.Join(w.pick(suite+"/Release", suite+"/InRelease", suite+"/Release.gpg", "./"+top+"/c.db", "./"+top+"/c.files", "./"+top+"/repodata/repomd.xml", "./"+top+"/repodata/1"))
	folder := w.pick(path.Join(top, "pool"), path.Join(top, "pool/x"), path.Join(top, "dists"), suite, suite+"/source", path.Join(top, "repodata"), "b")
	switch w.IntN(20) {
	case 0, 1, 2:
		text := []byte(w.aList(root, top))
		if path.Ext(list) == ".gz" {
			text = testindex.Gzip(text)
		}
		return edit{list, w.file(string(text))}
	case 3, 4:
		return edit{suite + "/" + w.pick("Release", "InRelease"), w.file(w.aRelease(root, suite))}
	case 5:
		return edit{path.Join(top, w.pick("c.db", "c.db", "c.files")), w.file(w.aDatabase(root, top))}
	case 6:
		name, _ := w.aName(root, top)
		return edit{path.Join(top, "repodata", w.pick("1", "2")), w.file(`<metadata><package><location href="` + name + `"/></package></metadata>`)}
	case 7:
		return edit{path.Join(top, "repodata/repomd.xml"), w.file(`<repomd><data type="primary"><location href="repodata/` + w.pick("1", "2") + `"/></data></repomd>`)}
	case 8:
		return edit{w.pick(list, other), w.file(w.pick("", "junk"))}
	case 9:
		return edit{path.Join(top, indexfile.PartialFile), w.file(w.pick("", "p", "x/", "Packages*"))}
	case 10, 11, 12:
		return edit{w.pick(inPool, inPool, list, other, folder), manifest.Entry{}}
	case 13, 14, 15:
		link := w.pick(inPool, folder, folder, list, other)
		target := path.Join(w.pick("", "a", "b"), strings.TrimPrefix(link, top+"/"))
		target = w.pick(target, target, path.Join(path.Dir(link), w.pick("p", "x", "z", "s", ".", "x/../q")), suite)
		return edit{link, manifest.Entry{Kind: manifest.Symlink, Target: strings.Repeat("../", strings.Count(link, "/")) + target}}
	}
	return edit{inPool, w.file(w.pick("1", "1", "2", "33"))}
}

func (w world) someEdits(root object.ID) (edits []edit) {
	for range 1 + w.IntN(3) {
		edits = append(edits, w.anEdit(root))
		root = w.apply(root, edits[len(edits)-1:])
	}
	return edits
}

func isFault(t *testing.T, err error) bool {
	_, is := errors.AsType[Fault](err)
	if err != nil && !is {
		t.Fatal(err)
	}
	return is
}

// restart returns a guard with the same shelf, some of whose files may have been lost or damaged.
func (w world) restart(dir string) *Guard {
	disk := rand.New(rand.NewPCG(w.Uint64(), 0)) // since the files depend on which checks a fault has stopped
	for _, name := range testrepo.Must(filepath.Glob(dir + "/*")) {
		if data := testrepo.Must(os.ReadFile(name)); disk.IntN(4) == 0 {
			data[disk.IntN(len(data))]++
			testrepo.Must(name, os.WriteFile(name, data[:len(data)-disk.IntN(2)], 0o600))
		}
	}
	g := New(dir)
	g.tuning = tuning{quickFile: uint64(w.IntN(2) * 100), fewNames: w.IntN(3)}
	return g
}

// wantRestored checks that a catalog comes off the shelf as it went on.
func wantRestored(t *testing.T, c *catalog) {
	t.Helper()
	s := &shelf{dir: t.TempDir()}
	testrepo.Must(c, s.putCatalog(c))
	got := s.catalog()
	if got == nil || got.root != c.root || got.bytes != c.bytes || got.filed.Len() != c.filed.Len() {
		t.Fatalf("got %v for the catalog%s", got, describe(c))
	}
	for m := range c.beneath("") {
		if diff := gocmp.Diff(m, got.mark(m.path), gocmp.AllowUnexported(mark{}, index{}), cmpopts.EquateEmpty()); diff != "" {
			t.Fatal(diff)
		}
	}
}

// Each step is compared, carried over others' publishes as in a rebase, or continued as a landing is. Faulty trees
// land too, as with --allow-missing. Every size from which the guard takes a shortcut is so small that it does.
func TestTheGuardAgreesWithAJudgeThatHasNoCache(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(2000)) // or collecting its tiny heap takes most of the time
	verdicts := map[bool]int{}
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		w := world{newMemory(), rand.New(rand.NewPCG(seed, 1)), t}
		ctx, dir := t.Context(), t.TempDir()
		var last, head object.ID
		guard := w.restart(dir)
		agrees := func(how string, step *Step, got error, before, after object.ID) bool {
			t.Helper()
			suites, want := judgeAfresh(t, w.memory, before, after)
			if got == nil {
				got = step.CheckReplacements(ctx)
			}
			found := suites
			if step != nil {
				found = suitesOf(t, step)
			}
			isMissed := func(suite string) bool { return !slices.Contains(found, suite) } // it may find more, by way of a tree between
			if isFault(t, got) != isFault(t, want) || slices.ContainsFunc(suites, isMissed) {
				t.Fatalf("seed %d, %s: got %v; want %v\nsuites: %s\nwanted: %s\nthe step:%s\nthe others:%s\nbefore:%s",
					seed, how, got, want, found, suites, w.show(before, after), w.show(last, before), w.show(object.ID{}, before))
			}
			verdicts[got == nil]++
			return got == nil
		}
		for range 60 {
			switch w.IntN(12) {
			case 0:
				guard = w.restart(dir)
			case 3:
				if file := testrepo.Must(resolve(ctx, manifest.Tree{Nodes: w, Root: head}, w.anEdit(head).path)); file.Kind == manifest.File && file.Size > 1 {
					w.takenDown[file.Sum] = true
				}
			case 1, 2:
				testrepo.Must(dir, guard.Warm(ctx, w.source(), head))
				kept, fresh := testrepo.Must(guard.view(ctx, w.source(), head)), testrepo.Must(New("").survey(ctx, w.source(), head))
				wantRestored(t, kept.catalog)
				if len(w.takenDown) == 0 && describe(kept.catalog) != describe(fresh.catalog) { // which may know what one held
					t.Fatalf("seed %d: the catalog is%s\nand a survey finds%s\nin%s", seed, describe(kept.catalog), describe(fresh.catalog), w.show(object.ID{}, head))
				}
			}
			own := w.someEdits(head)
			next := w.apply(head, own)
			step := testrepo.Must(guard.Compare(ctx, w.source(), head, next))
			passes := agrees("compared", step, step.CheckNames(ctx), head, next)
			for passes && w.IntN(3) > 0 {
				last, head = head, w.apply(head, w.someEdits(head))
				if grafted := w.graft(step, head); grafted.IsZero() || w.apply(head, own) != grafted { // as when a rebase finds an overlap
					break
				}
				var err error
				next = w.apply(head, own)
				step, err = step.Carry(ctx, head, next, true)
				passes = agrees("carried", step, err, head, next)
			}
			if step != nil && step.before.root == head && w.IntN(3) == 0 {
				next = w.apply(next, w.someEdits(next))
				step = testrepo.Must(step.Then(ctx, w.source(), next))
				passes = agrees("continued", step, step.CheckNames(ctx), head, next)
			}
			if passes || w.IntN(3) == 0 {
				head = next
			}
		}
	}
	if min(verdicts[false], verdicts[true]) < int(*histories)*10 {
		t.Errorf("too few of one verdict: %v", verdicts)
	}
}

// graft returns the tree that a rebase would make, or the empty one if it would refuse.
func (w world) graft(s *Step, head object.ID) object.ID {
	root, _, _ := manifest.Tree{Nodes: w, Root: s.after.root}.Graft(w.t.Context(), s.before.root, head, 1, w.put)
	return root.Tree
}

func (w world) show(from, to object.ID) (text string) {
	for c, err := range manifest.Diff(w.t.Context(), w, from, to) {
		testrepo.Must(c, err)
		content, _ := io.ReadAll(indexfile.Open(strings.NewReader(string(w.objects[c.New.Sum].Plain)), indexfile.NewMeter(w.t.Context(), nil)))
		if c.New.Kind != manifest.Dir || !from.IsZero() {
			text += fmt.Sprintf("\n  %s: %v %s %q", c.Path, c.New.Kind, c.New.Target, longWord.ReplaceAllString(string(content), "$1"))
		}
	}
	return text
}

var longWord = regexp.MustCompile(`([0-9a-f]{4})[0-9a-f]{6,}|\x00+`)
