package manifest

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
)

func TestTheCacheForgetsOnlyReplacedNodes(t *testing.T) {
	m := newMemory()
	files := model{"a": dir, "b": dir}
	for i := range 3000 {
		files[fmt.Sprint("a/", i)] = file("one")
		files[fmt.Sprint("b/", i)] = file("two")
	}
	oldTree := m.apply(t, object.ID{}, 1, model{}.changesTo(files)...)
	newTree := m.apply(t, oldTree, 2, Change{Path: "a/7", Old: file("one"), New: file("changed")})
	current := m.reach(newTree, map[object.ID]bool{})
	all := m.reach(oldTree, m.reach(newTree, map[object.ID]bool{}))
	cache := NewCache(m, 64<<20)
	for id := range all {
		if _, err := cache.Load(t.Context(), id); err != nil {
			t.Fatal(err)
		}
	}

	gets, room := m.gets, cache.room
	cache.ForgetReplaced(oldTree, newTree)
	if m.gets != gets || cache.room <= room {
		t.Errorf("it read %d objects, and freed %d bytes", m.gets-gets, cache.room-room)
	}
	for id := range all {
		if cache.nodes.Contains(id) != current[id] {
			t.Errorf("node %s: cached %t, in the new tree %t", id, cache.nodes.Contains(id), current[id])
		}
	}
}
