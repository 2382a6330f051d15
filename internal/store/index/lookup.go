package index

import (
	"errors"
	"io/fs"

	"github.com/harborline/slipway/internal/format/object"
)

// Found is the result of a lookup, which [Index.Refresh] can bring up to date.
type Found struct {
	Item
	// Unless asOf is 0, the runs up to that save have Item, but with these counts.
	asOf, savedRefs, savedSeen uint32
}

// savedItem is what the runs up to a save say of an object.
type savedItem struct {
	Item
	asOf        uint32
	skipsDeltas bool // so Refs and Seen may be wrong
}

// Get returns an object's entry, which is zero if there is none.
func (x *Index) Get(id object.ID) (Found, error) { return x.Refresh(Found{Item: Item{ID: id}}) }

// Refresh repeats a lookup, looking only at what has been written since, and so
// nearly always without reading the disk. A caller can Get outside its lock and
// Refresh inside.
func (x *Index) Refresh(old Found) (Found, error) {
	known := savedItem{Item: old.Item, asOf: old.asOf}
	known.Refs = old.savedRefs
	known.Seen = old.savedSeen
	return x.lookup(known, true)
}

// Locate is Get for a reader. It leaves Refs and Seen zero, and so reads no deltas.
func (x *Index) Locate(id object.ID) (Item, error) {
	found, err := x.lookup(savedItem{Item: Item{ID: id}}, false)
	found.Refs = 0
	found.Seen = 0
	return found.Item, err
}

// Reads counts the calls of Get and Refresh that have had to read a run.
func (x *Index) Reads() int64 { return x.reads.Load() }

func (x *Index) lookup(known savedItem, withDeltas bool) (Found, error) {
	id := known.ID
	sh := x.shard(&id)
	sh.mu.Lock()
	runs := x.runs.Load() // under the lock, so that no delta is seen in both the table and a run
	unsaved := sh.get(id, *runs)
	if !unsaved.isDelta() {
		sh.mu.Unlock()
		return Found{Item: Item{id, unsaved}}, nil
	}
	if sh.recent != nil {
		recent := &sh.recent[recentSlot(&id)]
		if recent.ID == id && recent.asOf > known.asOf && (!withDeltas || !recent.skipsDeltas) {
			known = *recent
		}
	}
	sh.mu.Unlock()

	saved, read, err := search(*runs, known, withDeltas)
	if errors.Is(err, fs.ErrClosed) && runs != x.runs.Load() {
		return x.lookup(known, withDeltas) // merged meanwhile
	}
	if err != nil {
		return Found{Item: Item{ID: id}}, x.noteDamage(err)
	}
	if read {
		sh.remember(saved)
	}
	if read && withDeltas {
		x.reads.Add(1)
	}
	found := Found{Item{ID: id}, saved.asOf, saved.Refs, saved.Seen}
	if saved.Exists() {
		found.Entry = unsaved.over(saved.Entry)
	}
	return found, nil
}

// search looks in the runs that known has not taken into account, and reports
// whether it had to read any.
func search(runs []*run, known savedItem, withDeltas bool) (found savedItem, read bool, err error) {
	id := &known.ID
	entryBits, deltaBits := filterBits(id, false), filterBits(id, true)
	found = savedItem{Item: Item{*id, noChange}, asOf: lastSave(runs)}
	for _, r := range runs {
		// A merge may have joined deltas that known has with some that it lacks.
		if r.lastSave == known.asOf || (r.lastSave < known.asOf && (!read || !known.Exists())) {
			found.Entry = found.over(known.Entry)
			found.skipsDeltas = found.skipsDeltas || known.skipsDeltas
			return found, read, nil
		}
		word, err := r.filterWord(id)
		if err != nil {
			return found, read, err
		}
		mayHaveDelta := r.Deltas && word&deltaBits == deltaBits
		if word&entryBits != entryBits && (!mayHaveDelta || !withDeltas) {
			found.skipsDeltas = found.skipsDeltas || mayHaveDelta
			continue
		}
		read = true
		e, err := r.find(id)
		if err != nil {
			return found, read, err
		}
		if found.Entry = found.over(e); !found.isDelta() {
			return found, read, nil
		}
	}
	found.Entry = Entry{}
	return found, read, nil
}

func lastSave(runs []*run) uint32 {
	if len(runs) == 0 {
		return 0
	}
	return runs[0].lastSave
}
