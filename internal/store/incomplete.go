package store

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
)

// A held tree that has lost an object can't be sealed above it, so it needs objects that nothing
// counts. The collector spares those, and frees the rest as usual. There are three cases:
//
//   - A node is unsealed but readable. It names what it needs.
//   - A node is lost, and the index still had its counts. The objects that have a count left over
//     once every readable node has taken its own away are its children.
//   - A node is lost with its counts. Any object in the store may be beneath it, so the packs
//     of that moment are quarantined: nothing in them is freed. What is put later is, so the damage
//     costs about the space that the store took when it was found. Nothing can show that a later
//     object is a new copy of one that was lost beneath such a node, and a repair fetches it again.

// maxSpared bounds the IDs in memory, at about 20 MB. Past it nothing is freed until repairs have caught up.
const maxSpared = 1 << 18

// maxLostChildren bounds the IDs that each checkpoint saves. Past it the packs are quarantined.
const maxLostChildren = 1 << 14

// lostNodes is what the store knows of the nodes that held trees have lost.
type lostNodes struct {
	// Covered are the lost nodes whose surviving subtrees are beneath Children, or in quarantine.
	Covered map[object.ID]bool `json:",omitempty"`
	// Children are what they counted, and whether each is a node.
	Children map[object.ID]bool `json:",omitempty"`
}

func (l lostNodes) clone() lostNodes {
	cloned := lostNodes{map[object.ID]bool{}, map[object.ID]bool{}}
	maps.Copy(cloned.Covered, l.Covered)
	maps.Copy(cloned.Children, l.Children)
	return cloned
}

// spares is what the incomplete trees need without counting it. It is under [entryTable.mu].
type spares struct {
	ids     map[object.ID]bool // as of the last [refCounter.findSpares]
	lost    lostNodes
	current bool // no tree has become incomplete since
}

// account follows a change of an index entry from old to e.
func (sp *spares) account(packs *packTable, old index.Item, e index.Entry) {
	from, to := packs.get(old.Pack), packs.get(e.Pack)
	if from != nil && to != nil && from.Quarantined {
		to.Quarantined = true
	}
	if readable(e) {
		delete(sp.lost.Covered, old.ID) // if it is lost again, more may be beneath it by then
	}
	if !sp.ids[old.ID] {
		return
	}
	if from != nil && old.Refs == 0 {
		from.spared--
	}
	if to != nil && e.Refs == 0 {
		to.spared++
	}
}

// isSpared reports whether an incomplete tree may need a stored object. The caller holds mu.
func (t *entryTable) isSpared(item index.Item) bool {
	p := t.packs.get(item.Pack) // nil if the object has just been moved
	return t.spares.ids[item.ID] || p == nil || p.Quarantined
}

// isUnneeded reports whether the counts show that no held tree needs an unreferenced object. They stand until
// a recount begins, even if one is due, so this only tells what to withhold. The caller holds mu.
func (t *entryTable) isUnneeded(item index.Item) bool {
	if t.isCounting() || len(t.unrecounted) > 0 {
		return false
	}
	return len(t.uncountedLocked()) == 0 || (t.spares.current && !t.isSpared(item))
}

var errTooDamaged = errors.New("too many objects are lost to tell what is still needed")

// findSpares brings the spares up to date. Nothing may be freed if it fails. The collector must be kept out.
func (rc *refCounter) findSpares(ctx context.Context) error {
	ids := map[object.ID]bool{}
	lost, err := rc.walkUnsealed(ctx, asNodes(rc.entries.uncounted()), ids)
	if err != nil {
		return err
	}
	if len(lost) > 0 {
		children, err := rc.sealLostChildren(ctx)
		if err != nil {
			return err
		}
		deeper, err := rc.walkUnsealed(ctx, children, ids)
		if err != nil {
			return err
		}
		maps.Copy(lost, deeper)
	}
	rc.entries.mu.Lock()
	defer rc.entries.mu.Unlock()
	rc.entries.coverLost(slices.Collect(maps.Keys(lost)))
	return rc.entries.setSpares(ids)
}

func asNodes(ids []object.ID) []manifest.Ref {
	nodes := make([]manifest.Ref, len(ids))
	for i, id := range ids {
		nodes[i] = manifest.Ref{ID: id, Node: true}
	}
	return nodes
}

// walkUnsealed adds to ids the roots and the children of each unsealed node beneath them. It
// returns the nodes that it couldn't read.
func (rc *refCounter) walkUnsealed(ctx context.Context, roots []manifest.Ref, ids map[object.ID]bool) (map[object.ID]error, error) {
	lost, err := rc.reader.walk(ctx, roots, func(c child) bool {
		ids[c.ID] = true
		return !c.Sealed && len(ids) <= maxSpared
	})
	if len(ids) > maxSpared {
		return nil, errTooDamaged
	}
	return lost, err
}

// sealLostChildren returns the lost nodes' children, and seals what it can, so that counts keep those subtrees.
func (rc *refCounter) sealLostChildren(ctx context.Context) (children []manifest.Ref, _ error) {
	rc.entries.mu.Lock()
	for id, isNode := range rc.entries.spares.lost.Children {
		children = append(children, manifest.Ref{ID: id, Node: isNode})
	}
	rc.entries.mu.Unlock()
	for _, c := range children {
		if !c.Node {
			continue
		}
		err := (&sealer{counter: rc, held: true, limit: maxListed}).sealTree(ctx, c.ID)
		if _, incomplete := errors.AsType[*MissingError](err); incomplete {
			continue
		}
		if err != nil {
			return nil, err
		}
	}
	return children, nil
}

// coverLost quarantines the packs if nothing is known of one of the lost nodes, and ends that once
// none is lost. The caller holds mu.
func (t *entryTable) coverLost(lost []object.ID) {
	known := &t.spares.lost
	if len(lost) == 0 {
		*known = lostNodes{}.clone()
		for _, p := range t.packs.all() {
			if p.Quarantined {
				p.Quarantined = false
				p.sweepAgain()
			}
		}
		return
	}
	uncovered := slices.ContainsFunc(lost, func(id object.ID) bool { return !known.Covered[id] })
	maps.Copy(known.Covered, setOf(lost))
	for _, p := range t.packs.all() {
		p.Quarantined = p.Quarantined || uncovered
		p.open.Store(p.open.Load() && !p.Quarantined) // so that new objects go elsewhere
	}
}

// setSpares replaces the spared IDs. The caller holds mu.
func (t *entryTable) setSpares(ids map[object.ID]bool) error {
	previous := t.spares.ids
	t.spares.ids = ids
	t.spares.current = true
	return errors.Join(t.countSpared(ids, previous, +1), t.countSpared(previous, ids, -1))
}

// countSpared changes the packs' totals for the unreferenced objects that are in one set and not in
// the other. The caller holds mu.
func (t *entryTable) countSpared(ids, except map[object.ID]bool, change int64) error {
	for id := range ids {
		if except[id] {
			continue
		}
		found, err := t.index.Get(id)
		if err != nil {
			return err
		}
		if found.Exists() && found.Refs == 0 {
			p := t.packs.get(found.Pack)
			p.spared += change
			p.sweepAgain()
		}
	}
	return nil
}

// findLostChildren works out what the sealed nodes that can't be read have counted. It takes
// every other count away, so a recount must follow. If it can't tell, it notes nothing. The caller holds the
// gate exclusively, and no count may be too low.
func (rc *refCounter) findLostChildren(ctx context.Context) error {
	anyLost := false
	err := rc.index.Each(func(item index.Item) error {
		anyLost = anyLost || (item.Sealed && item.Damaged)
		return nil
	})
	if !anyLost {
		return err
	}
	lost, err := rc.uncountReadable(ctx)
	if err != nil {
		return err
	}
	rc.entries.mu.Lock()
	known, roots := rc.entries.spares.lost.clone(), countedTrees{all: maps.Clone(rc.entries.counted.all)}
	rc.entries.mu.Unlock()
	maps.Copy(known.Covered, setOf(lost))
	err = rc.index.Each(func(item index.Item) error {
		if item.Refs > 1 || (item.Refs == 1 && !roots.has(item.ID)) {
			known.Children[item.ID] = known.Children[item.ID] || item.Sealed
		}
		if len(known.Children) > maxLostChildren {
			return errTooDamaged
		}
		return nil
	})
	if err != nil {
		return err
	}
	rc.entries.mu.Lock()
	defer rc.entries.mu.Unlock()
	rc.entries.spares.lost = known
	return nil
}

// uncountReadable takes away the counts that readable nodes give, and returns the other sealed nodes.
func (rc *refCounter) uncountReadable(ctx context.Context) (lost []object.ID, err error) {
	var stuck error
	err = rc.index.Each(func(item index.Item) error {
		if !item.Sealed {
			return ctx.Err()
		}
		children, err := rc.reader.storedChildren(ctx, item.ID)
		if errors.Is(err, fail.ErrCorrupt) {
			lost = append(lost, item.ID)
			return nil
		}
		if err != nil {
			return err
		}
		if stuck == nil { // with no room for checkpoints, go on in memory
			stuck = rc.checkpoints.checkpointIfDue()
		}
		return rc.uncountChildren(distinct(children))
	})
	return lost, err
}

func (rc *refCounter) uncountChildren(children []child) error {
	rc.entries.mu.Lock()
	defer rc.entries.mu.Unlock()
	if err := rc.entries.refresh(children); err != nil {
		return err
	}
	for _, c := range children {
		if c.Refs == 0 {
			return errMiscounted
		}
		e := c.Entry
		e.Refs--
		rc.entries.set(c.Item, e)
	}
	return nil
}
