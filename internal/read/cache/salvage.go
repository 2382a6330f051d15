package cache

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A salvage says which forgotten objects to take back: those that a tree's cached nodes show another file to need.
type salvage struct {
	tree       object.ID
	withdrawn  map[object.ID]bool // files, by SHA-256
	generation uint64             // which began with the last of those orders
}

// takeBack moves those objects out of a folder of forgotten ones. Any that it misses is only fetched again.
func (o *objects) takeBack(dir string, s salvage) {
	for refs := []manifest.Ref{{ID: s.tree, Node: true}}; len(refs) > 0; {
		ref := refs[len(refs)-1]
		refs = refs[:len(refs)-1]
		if s.withdrawn[ref.File] {
			continue
		}
		moved := o.moveBack(dir, entry{id: ref.ID, node: ref.Node}, s.generation)
		if !moved || !ref.Node {
			continue
		}
		if node, err := o.node(ref.ID); err == nil {
			refs = slices.AppendSeq(refs, node.Refs())
		}
	}
}

// moveBack reports whether a folder had an object, which is now at hand.
func (o *objects) moveBack(dir string, e entry, generation uint64) bool {
	old := filepath.Join(dir, filepath.Base(o.path(e)))
	info, err := os.Stat(old)
	if err != nil {
		return false
	}
	e.cost = costOf(info.Size())
	o.writing.Lock()
	defer o.writing.Unlock()
	if o.has(e.id, false) {
		return os.Remove(old) == nil
	}
	if _, used := o.usage(); generation != o.folderGeneration || used+e.cost > o.limit() || os.Rename(old, o.path(e)) != nil {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if generation != o.generation {
		return false // its file is erased with the rest
	}
	o.policy.add(e, true)
	return true
}

func (o *objects) node(id object.ID) (*manifest.Node, error) {
	record, _, err := o.read(id, nil)
	if err != nil {
		return nil, err
	}
	got, err := record.Verify()
	if err != nil {
		return nil, err
	}
	return manifest.Decode(got.Plain)
}
