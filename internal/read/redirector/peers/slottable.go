package peers

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/visit"
)

const (
	// maxVisits bounds a [slotTable], at about 250 bytes each.
	maxVisits = 500_000
	// keepFor is how long a slot is kept after its last write, while there is room.
	keepFor = 2 * visit.Linger
	// sampled is how many slots are looked at, to find one whose place a new key may take.
	sampled = 16
	// never is the zero time in a flatSlot.
	never = time.Duration(math.MinInt64)
)

// A slotTable has no pointer for a usual slot, since requests wait while the garbage collector marks. See journal/redirector-speed.md.
type slotTable struct {
	began  time.Time
	places map[Key]int32 // in flat
	flat   []flatSlot
	// large has the slots whose lists don't fit in a flatSlot.
	large map[Key]slot
}

// A flatSlot is a [slot] with no pointer. Its times count from its table's start.
type flatSlot struct {
	key                         Key
	promised, accepted          ballot
	version                     uint64
	used, last, staleSince, gap time.Duration
	writers                     [3]ballot
	entries                     [16]uint32 // the round's, and then the earlier round's
	written, round, earlier     uint8      // how many of each
	repeated, doubled, crowded  bool
}

func newSlotTable() *slotTable {
	return &slotTable{began: time.Now(), places: map[Key]int32{}, large: map[Key]slot{}}
}

func (t *slotTable) get(key Key) (_ slot, found bool) {
	at, found := t.places[key]
	if !found {
		return slot{}, false
	}
	if s, found := t.large[key]; found {
		return s, true
	}
	f := &t.flat[at]
	return slot{promised: f.promised, accepted: f.accepted, writers: cloneOrNil(f.writers[:f.written]), visit: visit.Visit{
		Version: f.version, Last: t.time(f.last), StaleSince: t.time(f.staleSince), Gap: f.gap,
		Round: cloneOrNil(f.entries[:f.round]), Earlier: cloneOrNil(f.entries[f.round:][:f.earlier]),
		Repeated: f.repeated, Doubled: f.doubled, Crowded: f.crowded,
	}}, true
}

func cloneOrNil[T any](list []T) []T { return append([]T(nil), list...) }

func (t *slotTable) put(key Key, s slot) {
	v := s.visit
	f := flatSlot{
		key: key, promised: s.promised, accepted: s.accepted, used: time.Since(t.began),
		version: v.Version, last: t.since(v.Last), staleSince: t.since(v.StaleSince), gap: v.Gap,
		repeated: v.Repeated, doubled: v.Doubled, crowded: v.Crowded,
	}
	at, found := t.places[key]
	if !found {
		at = t.vacate(f.used)
		t.places[key] = at
	}
	if len(s.writers) > len(f.writers) || len(v.Round)+len(v.Earlier) > len(f.entries) {
		t.large[key] = s
	} else {
		delete(t.large, key)
		f.written, f.round = uint8(copy(f.writers[:], s.writers)), uint8(copy(f.entries[:], v.Round))
		f.earlier = uint8(copy(f.entries[f.round:], v.Earlier))
	}
	t.flat[at] = f
}

// vacate returns the place of an old slot, which it forgets, or else a new place.
func (t *slotTable) vacate(now time.Duration) int32 {
	var oldest int32
	for range min(sampled, len(t.flat)) {
		if at := rand.Int32N(int32(len(t.flat))); t.flat[at].used < t.flat[oldest].used {
			oldest = at
		}
	}
	if len(t.flat) == 0 || len(t.flat) < maxVisits && now-t.flat[oldest].used <= keepFor {
		t.flat = append(t.flat, flatSlot{})
		return int32(len(t.flat) - 1)
	}
	delete(t.places, t.flat[oldest].key)
	delete(t.large, t.flat[oldest].key)
	return oldest
}

// keys leaves out those that could have been forgotten.
func (t *slotTable) keys() (keys []Key) {
	now := time.Since(t.began)
	for _, f := range t.flat {
		if now-f.used <= keepFor {
			keys = append(keys, f.key)
		}
	}
	return keys
}

func (t *slotTable) since(at time.Time) time.Duration {
	if at.IsZero() {
		return never
	}
	return at.Sub(t.began)
}

func (t *slotTable) time(since time.Duration) time.Time {
	if since == never {
		return time.Time{}
	}
	return t.began.Add(since)
}
