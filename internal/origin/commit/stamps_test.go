package commit

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
)

// noon is the time on a clock that stands still.
const noon = 1000

func (m *memory) publishAtNoon(head Head, text string) Head {
	result, err := New(m, m.request(head, text, "overwrite older undoes=any")).Apply(m.t.Context(), head, noon)
	if _, refused := errors.AsType[Refusal](err); refused {
		return head
	}
	m.check(err)
	return result.Next()
}

func TestVersionsShareAStampUnlessAReaderCouldMissAChange(t *testing.T) {
	for _, c := range []struct {
		first, second string
		ahead         int64
	}{
		{"d/new=1", "d/other=1", 0},
		{"d/f=2", "g=2", 0},
		{"-g", "g=2", 0},
		{"new=1", "-d", 0},
		{"latest>g", "d/f=2 other>d/f", 0},
		{"g=2", "g=3", 1},
		{"new=1", "-new", 1},
		{"d/new=1", "-d", 1},
		{"latest>g", "g=2", 1},
		{"g=2", "link>d/f", 1},
		{"g=2", "-d", 1}, // d/up gave g
		{"new=1", "folder>d", 1},
		{"folder>d", "d/f=2", 1},
		{"alias>g", "link=2", 1}, // in an export, alias has given g and so link its time
		{"alias>g", "-d", 1},
	} {
		m := newMemory(t)
		head := m.force(Head{}, "d/f=1 d/up>../g g=1 link>g")
		if got := m.publishAtNoon(m.publishAtNoon(head, c.first), c.second).Stamp - noon; got != c.ahead {
			t.Errorf("after %q, %q is %d s ahead, not %d", c.first, c.second, got, c.ahead)
		}
	}
}

func TestNoPathGivesTwoContentsUnderOneTime(t *testing.T) {
	t.Parallel()
	shared := 0
	for seed := range uint64(1500) {
		d, m := dice{rand.New(rand.NewPCG(seed, 1))}, newMemory(t)
		history := []string{d.changes(30)}
		head := m.force(Head{}, history[0])
		seen := map[string]manifest.Entry{}
		for range 150 {
			seen[d.path()] = manifest.Entry{}
		}
		for range 20 {
			history = append(history, d.changes(2))
			next := m.publishAtNoon(head, history[len(history)-1])
			if next.Stamp == head.Stamp && next.Tree != head.Tree {
				shared++
			}
			head = next
			for path, last := range seen {
				now, err := asRead(t.Context(), manifest.Tree{Nodes: m, Root: head.Tree}, path)
				if m.check(err); now.Kind != manifest.File {
					continue
				}
				if now.Stamp < last.Stamp || (now.Stamp == last.Stamp && !now.Same(last)) {
					t.Fatalf("after %q, %s went from time %d to %d", history, path, last.Stamp, now.Stamp)
				}
				seen[path] = now
			}
		}
	}
	if shared < 5000 {
		t.Errorf("only %d versions shared a stamp", shared)
	}
}

func TestNoStampIsSharedWithATakedown(t *testing.T) {
	m := newMemory(t)
	head := m.publishAtNoon(Head{}, "f=bad")
	head.Takedowns.Orders = []trust.Order{{Stamp: noon, Lifted: true}}
	if stamp := m.publishAtNoon(head, "again=bad").Stamp; stamp <= noon {
		t.Errorf("the file came back with stamp %d, which the order covers", stamp)
	}
}

func TestAFolderThatGainedAFileUnderItsOwnStampIsAConflict(t *testing.T) {
	m := newMemory(t)
	base := m.publishAtNoon(Head{}, "d/f=1 g=1")
	head := m.publishAtNoon(base, "d/new=1")
	for _, send := range [][2]string{{"g=1", "base sync"}, {"g=1", "base sync undoes=any"}, {"-d", "base"}} {
		t.Run(fmt.Sprint(send), func(t *testing.T) {
			_, err := New(m, m.request(base, send[0], send[1])).Apply(t.Context(), head, noon)
			wantRefusal(t, err, fail.ErrConflict, `"d`)
		})
	}
}
