package peers

import (
	"encoding/json"
	"math/rand/v2"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/visit"
)

const (
	// maxBytes bounds a [slotTable]. A usual visit takes about 600.
	maxBytes = 200 << 20
	// slotBytes is what a slot takes beside its rest.
	slotBytes = 160
	// keepFor is how long a slot is kept after its last write, while there is room, unless its visit lasts longer.
	keepFor = 2 * visit.Linger
	// sampled is how many slots are looked at, to find one that may be forgotten.
	sampled = 16
)

// A slotTable has one pointer for each slot, since requests wait while the garbage collector marks. See journal/redirector-speed.md.
type slotTable struct {
	began  time.Time
	places map[Key]int32 // in flat
	flat   []flatSlot
	// bytes is what the slots take, of a limit.
	bytes, limit int
}

// A flatSlot is a [slot] whose times count from its table's start.
type flatSlot struct {
	key                    Key
	promised, accepted     ballot
	version, next          uint64
	last, until, keepUntil time.Duration
	hasEntry               bool
	// rest is a slotRest, in JSON.
	rest []byte
}

type slotRest struct {
	Writers []ballot `json:"writers,omitempty"`
	visit.Trail
}

func newSlotTable() *slotTable {
	return &slotTable{began: time.Now(), places: map[Key]int32{}, limit: maxBytes}
}

func (t *slotTable) glance(key Key) visit.Glance {
	at, found := t.places[key]
	if !found || t.flat[at].version == 0 {
		return visit.Glance{}
	}
	f := &t.flat[at]
	return visit.Glance{Version: f.version, Next: f.next, Last: t.began.Add(f.last), Until: t.began.Add(f.until), HasEntry: f.hasEntry}
}

func (t *slotTable) get(key Key) (_ slot, found bool) {
	at, found := t.places[key]
	if !found {
		return slot{}, false
	}
	f := &t.flat[at]
	var rest slotRest
	_ = json.Unmarshal(f.rest, &rest) // put wrote it
	v := visit.Visit{Version: f.version, Last: t.glance(key).Last, Trail: rest.Trail}
	return slot{promised: f.promised, accepted: f.accepted, writers: rest.Writers, visit: v}, true
}

func (t *slotTable) promised(key Key) ballot {
	if at, found := t.places[key]; found {
		return t.flat[at].promised
	}
	return ballot{}
}

// promise changes only that of a slot, which spares encoding the rest.
func (t *slotTable) promise(key Key, b ballot) {
	at, found := t.places[key]
	if !found {
		t.put(key, slot{promised: b})
		return
	}
	f := &t.flat[at]
	f.promised, f.keepUntil = b, max(f.keepUntil, time.Since(t.began)+keepFor)
}

func (t *slotTable) put(key Key, s slot) {
	now := time.Since(t.began)
	f := flatSlot{key: key, promised: s.promised, accepted: s.accepted, keepUntil: now + keepFor}
	if v := s.visit.Glance(); v.Version != 0 {
		f.version, f.next, f.last, f.until, f.hasEntry = v.Version, v.Next, v.Last.Sub(t.began), v.Until.Sub(t.began), v.HasEntry
		f.keepUntil = max(f.keepUntil, f.until)
	}
	f.rest, _ = json.Marshal(slotRest{s.writers, s.visit.Trail}) // fails only for a type that it can't write
	at, found := t.places[key]
	if found {
		t.forget(at)
	}
	t.bytes += slotBytes + len(f.rest)
	for look := !found; len(t.flat) > 0 && (look || t.bytes > t.limit); look = false {
		if oldest := t.oldest(); t.bytes > t.limit || t.flat[oldest].keepUntil < now {
			t.forget(oldest)
		}
	}
	t.places[key] = int32(len(t.flat))
	t.flat = append(t.flat, f)
}

// oldest returns the place of a slot that is among the first to be over.
func (t *slotTable) oldest() (oldest int32) {
	for range min(sampled, len(t.flat)) {
		if at := rand.Int32N(int32(len(t.flat))); t.flat[at].keepUntil < t.flat[oldest].keepUntil {
			oldest = at
		}
	}
	return oldest
}

func (t *slotTable) forget(at int32) {
	gone, last := t.flat[at], len(t.flat)-1
	t.flat[at] = t.flat[last]
	t.places[t.flat[at].key] = at
	t.flat[last], t.flat = flatSlot{}, t.flat[:last]
	delete(t.places, gone.key)
	t.bytes -= slotBytes + len(gone.rest)
}

// lingering lists the visits that last, and will through a longer silence than [visit.Linger].
func (t *slotTable) lingering() (keys []Key) {
	now := time.Since(t.began)
	for i := range t.flat {
		if f := &t.flat[i]; f.until > now && f.until-f.last > visit.Linger {
			keys = append(keys, f.key)
		}
	}
	return keys
}

type keySize struct {
	key   Key
	bytes int
}

// sizesAfter lists the slots whose keys are above one, but for those that could have been forgotten.
func (t *slotTable) sizesAfter(after Key) (sizes []keySize) {
	now := time.Since(t.began)
	for i := range t.flat {
		if f := &t.flat[i]; f.key > after && now <= f.keepUntil {
			sizes = append(sizes, keySize{f.key, slotBytes + len(f.rest)})
		}
	}
	return sizes
}
