package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/store/refs"
)

// wantCleanUp adds a ref with a file of its own and removes it, and wants the file freed.
func wantCleanUp(t fataler, s *Store, everyone *tree, kind refs.Kind, seed int) {
	t.Helper()
	tr := build(t, files{"passing": noise(-seed, 2000)})
	maps.Copy(everyone.byID, tr.byID) // a rebuild may bring them back, to be damaged and repaired
	ref := refs.Hashed(kind, tr.id)
	check(t, errors.Join(s.Collect(ctx), putAll(s, tr), s.AddRefs(ref), s.RemoveRef(ref), s.Collect(ctx)))
	if s.Holds(tr.objects[0].ID) {
		t.Fatalf("the file of %s was not freed", ref)
	}
}

// A damagedRef is a store in which one ref has lost one object. Version 1 is sound, and shares a file with it.
type damagedRef struct {
	options setup
	store   *Store
	ref     refs.Ref
	tree    *tree
	left    *tree     // of that
	onlyOld object.ID // a file that only version 1 has
}

func newDamagedRef(t *testing.T, kind refs.Kind, lost string, loseIndex bool) *damagedRef {
	shared, large := noise(1, 3000), noise(2, 300_000)
	d := &damagedRef{options: onePack(), onlyOld: object.Sum(noise(3, 3000))}
	d.tree = build(t, files{"d/shared": shared, "d/sub/large": large, "own": noise(4, 3000)})
	d.ref = refs.Numbered(kind, 2, d.tree.id)
	nodes := d.tree.nodes()
	victim := map[string]object.ID{"file": object.Sum(noise(4, 3000)), "chunk list": nodes[0], "folder": nodes[len(nodes)-2], "root": d.tree.id}[lost]
	d.left = &tree{objects: slices.DeleteFunc(slices.Clone(d.tree.objects), func(o object.Object) bool { return o.ID == victim })}

	s := open(t, d.options)
	check(t, errors.Join(s.Put(d.tree.byID[victim]), s.Close())) // in a pack of its own
	s = open(t, d.options)
	publish(t, s, 1, build(t, files{"shared": shared, "old": noise(3, 3000)}))
	if kind == refs.Version {
		publish(t, s, 2, d.tree)
	} else {
		check(t, errors.Join(putAll(s, d.tree), s.AddRefs(d.ref)))
	}
	check(t, errors.Join(s.Close(), d.options.FS.Remove("/data/store/packs/"+pack.Name(1))))
	if loseIndex {
		check(t, d.options.FS.Remove("/data/store/index/checkpoint"))
	}
	d.store = open(t, d.options)
	t.Cleanup(func() { kill(d.store) })
	if got := d.store.IncompleteRefs(); !slices.Equal(got, []refs.Ref{d.ref}) {
		t.Fatalf("the incomplete refs are %v", got)
	}
	return d
}

func (d *damagedRef) restart(t *testing.T) {
	check(t, d.store.Close())
	d.store = open(t, d.options)
}

func TestADamagedRefStopsNoOtherCleanUp(t *testing.T) {
	t.Parallel()
	for _, kind := range append([]refs.Kind{refs.Version}, otherKinds...) {
		for _, lost := range []string{"file", "chunk list", "folder", "root"} {
			for _, loseIndex := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s loses a %s, index lost %v", kind, lost, loseIndex), func(t *testing.T) {
					d := newDamagedRef(t, kind, lost, loseIndex)
					d.restart(t)
					check(t, errors.Join(d.store.Expire(1), d.store.Collect(ctx)))
					wantReadable(t, d.store, d.left)
					// Without the counts, nothing shows that a lost node didn't name the file.
					if unknowable := loseIndex && lost != "file"; d.store.Holds(d.onlyOld) != unknowable {
						t.Errorf("the expired version's own file is kept: %v", !unknowable)
					}
					wantCleanUp(t, d.store, &tree{byID: map[object.ID]object.Object{}}, refs.Entry, 1)

					if healed := heal(t, d.store, d.tree); healed != 1 {
						t.Errorf("the repair took %d objects, and one was lost", healed)
					}
					wantOnly(t, d.store, d.tree)
				})
			}
		}
	}
}

func TestWhatWasSparedGoesWithTheDamagedRef(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"file", "folder"} {
		for _, loseIndex := range []bool{false, true} {
			d := newDamagedRef(t, refs.Record, lost, loseIndex)
			check(t, errors.Join(d.store.Expire(1), d.store.Collect(ctx), d.store.RemoveRef(d.ref), d.store.Collect(ctx)))
			wantOnly(t, d.store)
		}
	}
}

func TestARestartQuarantinesNothingMore(t *testing.T) {
	t.Parallel()
	d, later := newDamagedRef(t, refs.Record, "folder", true), release(t, 9)
	check(t, d.store.Collect(ctx))
	publish(t, d.store, 3, later)
	d.restart(t)
	check(t, errors.Join(d.store.Expire(1, 3), d.store.Collect(ctx)))
	wantReadable(t, d.store, d.left)
	if d.store.Holds(later.objects[0].ID) {
		t.Error("a file that came after the damage is kept")
	}
}

func TestCompactionMovesNothingOutOfQuarantine(t *testing.T) {
	t.Parallel()
	d := newDamagedRef(t, refs.Record, "folder", true)
	check(t, d.store.Collect(ctx))
	d.store.packs.get(2).Flawed = true
	check(t, errors.Join(d.store.Collect(ctx), d.store.Collect(ctx)))
	if d.store.packs.get(2) != nil {
		t.Fatal("the pack was not rewritten")
	}
	wantReadable(t, d.store, d.left)
}
