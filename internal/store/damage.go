package store

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
)

// A damaged object is repaired in four steps:
//
//  1. A read ([objectReader.read]) or the scrub (maintain.go) finds that its frame fails a check.
//     setDamaged flags its index entry, and marks its pack as flawed. From then on
//     [Store.Has] denies that the store has it.
//  2. [Store.Damaged] lists it, which wakes transfer.Repair. The store has no network,
//     so the fetching is done from outside. If nobody gives it, [Store.Reread] tries the disk again.
//  3. [Store.Put] appends a sound copy, and points the entry at that. Its references and
//     seal are unchanged, so no version needs to be checked again.
//  4. Compaction copies the sound objects out of the flawed pack, and deletes the pack
//     once no entry points into it. This may begin before step 3, but can't end before it.
//
// An object is lost if its pack is missing or cut short. A recount then deletes its entry, as a
// rebuild of the index would. It finds the held trees that refer to it, which are no longer
// offered, and lists it as "wanted". A mirror first tries to do without the recount: see refetch.go.

// maxListed bounds the damaged IDs kept in memory. The index flags them all.
const maxListed = 16384

// damage tracks the objects that need to be put again. It is under [entryTable.mu].
type damage struct {
	flagged  int                    // entries marked Damaged
	listed   map[object.ID]struct{} // some of those
	wanted   map[object.ID]int      // needed by a held tree, with no entry at all; their sizes, or 0
	changed  chan struct{}          // closed when either set gains an ID
	supplied chan<- struct{}        // gets a value when either set has been emptied
	scrubbed uint32                 // the last pack of the scrub's current pass
	// scrubUnsaved is the bytes of the packs that the scrub has finished since the last checkpoint.
	scrubUnsaved int64
}

func (d *damage) reset(flagged int, scrubbed uint32) {
	d.flagged = flagged
	d.listed = map[object.ID]struct{}{}
	d.wanted = nil
	d.scrubbed = scrubbed
}

// account follows a change of an index entry from old to e.
func (d *damage) account(old index.Item, e index.Entry) {
	switch {
	case e.Damaged && !old.Damaged:
		d.flagged++
		d.list(old.ID)
	case old.Damaged && !e.Damaged:
		d.flagged--
		delete(d.listed, old.ID)
		if len(d.listed) == 0 {
			signal(d.supplied) // the next collection lists more, or ends a refetch
		}
	}
	if _, wanted := d.wanted[old.ID]; wanted && readable(e) {
		delete(d.wanted, old.ID)
		if len(d.wanted) == 0 {
			signal(d.supplied) // only the next collection shows what the lost nodes led to
		}
	}
}

// mayInclude reports whether an object may be flagged as damaged.
func (d *damage) mayInclude(id object.ID) bool {
	_, listed := d.listed[id]
	return listed || d.flagged > len(d.listed)
}

func (d *damage) list(id object.ID) {
	if len(d.listed) < maxListed {
		d.listed[id] = struct{}{}
		d.announce()
	}
}

// want replaces the wanted set, and reports whether that changed it.
func (d *damage) want(ids map[object.ID]int) bool {
	if maps.Equal(d.wanted, ids) {
		return false
	}
	d.wanted = ids
	d.announce()
	return true
}

func (d *damage) announce() {
	close(d.changed)
	d.changed = make(chan struct{})
}

// Damaged lists objects that are unreadable, or missing from a retained tree. A
// Put of the right bytes heals each. The list is bounded: more may follow as
// these heal. changed is closed when the list gains an ID.
func (t *entryTable) Damaged() (ids []object.ID, changed <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	ids = slices.AppendSeq(slices.Collect(maps.Keys(t.damage.listed)), maps.Keys(t.damage.wanted))
	slices.SortFunc(ids, compareIDs)
	return slices.Compact(ids), t.damage.changed
}

// DamagedSize is the size of an object that [Store.Damaged] lists, or 0 if that is unknown.
func (t *entryTable) DamagedSize(id object.ID) int {
	if found, err := t.index.Get(id); err == nil && found.Exists() {
		return int(found.Size)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.damage.wanted[id]
}

// setDamaged records the outcome of reading a frame. It returns false if the object
// has been moved or freed since, so that the outcome means nothing and the reader should try again.
func (t *entryTable) setDamaged(read index.Item, damaged bool) (current bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.gate.rebuilding.Load() {
		return true
	}
	now, err := t.index.Get(read.ID)
	if err != nil {
		return true // with no index, another read would fare no better
	}
	if now.Place != read.Place {
		return false
	}
	if now.Damaged == damaged {
		return true
	}
	e := now.Entry
	e.Damaged = damaged
	t.set(now.Item, e)
	p := t.packs.get(e.Pack)
	if !damaged {
		p.drained = false // compaction can now move this object too
	}
	if damaged && !p.reported {
		p.distrust()
		p.reported = true
		t.log.Warn("found damage in the store", "pack", pack.Name(e.Pack), "object", read.ID)
		t.gate.wakeMaintenance() // compaction checks the rest of the pack
	}
	return true
}

// lostFrames returns a test for the entries that point past the end of one of the packs' files.
func (t *entryTable) lostFrames(packs []*packFile) func(index.Entry) bool {
	sizes := map[uint32]int64{}
	for _, p := range packs {
		t.mu.Lock()
		written := p.Size
		t.mu.Unlock()
		size, err := p.file.Size()
		if size < written && (err == nil || errors.Is(err, fs.ErrNotExist)) {
			sizes[p.Number] = size
		}
	}
	return func(e index.Entry) bool {
		size, cut := sizes[e.Pack]
		return cut && int64(e.Offset)+int64(e.Length) > size
	}
}

// FlaggedAfter returns the next page, in order of ID, of all the objects that are unreadable.
// It is for when they are too many for [Store.Damaged], and may read the whole index.
func (t *entryTable) FlaggedAfter(after object.ID) (ids []object.ID, err error) {
	if err := t.gate.beginChange(); err != nil {
		return nil, err
	}
	defer t.gate.endChange()
	err = t.index.Each(func(item index.Item) error {
		if item.Damaged && compareIDs(item.ID, after) > 0 {
			ids = append(ids, item.ID)
		}
		if len(ids) == maxListed {
			return errListFull
		}
		return nil
	})
	if errors.Is(err, errListFull) {
		err = nil
	}
	return ids, err
}

// Unlisted reports whether any unreadable object is left out of [Store.Damaged].
func (t *entryTable) Unlisted() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.damage.flagged > len(t.damage.listed)
}

var errListFull = errors.New("list full")

// relistDamage refills the list from the index when it has run low.
func (t *entryTable) relistDamage() error {
	t.mu.Lock()
	low := len(t.damage.listed) < min(t.damage.flagged, maxListed/2)
	t.mu.Unlock()
	if !low {
		return nil
	}
	err := t.index.Each(func(item index.Item) error {
		if !item.Damaged {
			return nil
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		now, err := t.index.Get(item.ID)
		if now.Damaged {
			t.damage.list(item.ID)
		}
		if len(t.damage.listed) == maxListed {
			return errListFull
		}
		return err
	})
	if errors.Is(err, errListFull) {
		return nil
	}
	return err
}
