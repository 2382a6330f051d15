package indexguard

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testindex"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAListThatIsCutOrMisnamedReplacesNoSoundOne(t *testing.T) {
	t.Parallel()
	list := "Package: a\nFilename: pool/a\nSize: 0\nSHA256: " + object.Sum(nil).String() + "\nDescription: a package\n"
	long := strings.Repeat(list+"\n", 1000) + list
	cut := func(text string) string { return text[:len(text)-4] }
	for name, c := range map[string]struct{ path, before, after, want string }{
		"cut in mid-line":          {"Packages", list, cut(list), "cut off"},
		"in a later chunk":         {"Packages", long, cut(long), "cut off"},
		"never had a last newline": {"Packages", cut(list), cut(long), "<nil>"},
		"zstd as gzip":             {"Packages.gz", list, string(testindex.Zstd([]byte(list))), "as its name says"},
		"zstd as itself":           {"Packages.zst", list, string(testindex.Zstd([]byte(list))), "<nil>"},
	} {
		m := newMemory()
		head := m.set(t, m.set(t, object.ID{}, "pool/a", m.file("")), c.path, m.file(c.before))
		step := testrepo.Must(New("").Compare(t.Context(), m.source(), head, m.set(t, head, c.path, m.file(c.after))))
		err := step.CheckNames(t.Context())
		if err == nil {
			err = step.CheckReplacements(t.Context())
		}
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestTheSummariesOfReplacedListsGo(t *testing.T) {
	t.Parallel()
	const path = "dists/s/source/Packages"
	m, dir := newMemory(), t.TempDir()
	guard, list := New(dir), func(seed int) string { return string(testindex.Text(uint64(seed), 2000)) }
	guard.shelf.maxSpare = 50 << 10
	head := m.set(t, m.set(t, object.ID{}, path, m.file(list(0))), "snapshot/"+path, m.file(list(0)))
	for i := range 12 {
		next := m.set(t, head, path, m.file(list(i+1)))
		testrepo.Must(next, m.check(t, guard, head, next))
		head = next
	}
	if files := testrepo.Must(os.ReadDir(dir)); len(files) > 7 {
		t.Errorf("it keeps %d", len(files))
	}
	for _, needed := range []string{list(0), list(12)} {
		if guard.shelf.size(contentOf(guard.latest.Load().mark(path).format(), m.file(needed))) == 0 {
			t.Error("one of the head's has gone")
		}
	}
}
