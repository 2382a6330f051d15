package fleet

import (
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

const (
	// rationCopies is how many copies of an object the origin's nodes send between them
	// to a starved fleet. They send one more each rationEvery.
	rationCopies = 5
	rationEvery  = 2 * time.Minute
	// A fleet is starved if more than fewStarved mirrors have been within starvedFor.
	// Fewer can't take many copies, and wait only until none has joined them for othersAskWithin, which shows that they are few.
	fewStarved      = 8
	starvedFor      = 20 * time.Second
	othersAskWithin = time.Second
	// rememberedObjects is the least number of objects whose copies are counted.
	// Twice as many take about 10 MB.
	rememberedObjects = 128 << 10
)

// Claim is what a mirror says of its need for some objects.
type Claim struct {
	// Mirror tells it from others. It is 0 if the mirror gives none, as when it knows of no peer.
	Mirror uint64
	// Share says that they are in its share. Otherwise its peers are slow to give them.
	Share bool
	// Leaf says that it passes nothing on.
	Leaf bool
	// Alone says that no peer will give them.
	Alone bool
	// Unfed says that no peer has given it anything since it was last idle.
	Unfed bool
	// Pushed says that they were in a push that stalled, so the origin has sent the holders their copies as shreds.
	Pushed bool
}

// showsStarvation reports whether the claim is a sign of relays that work, however slowly.
// Dead or stuck ones neither ask the origin nor feed a leaf, and to wait for them gains nothing.
func (c Claim) showsStarvation() bool {
	unfedLeaf := c.Leaf && c.Unfed
	return c.Mirror != 0 && !unfedLeaf
}

// Ration bounds the copies that one origin node sends to mirrors.
//
// A mirror can't tell bad peers from a fleet that is slow all over, and turns to the
// origin in both cases. The origin can: in the second, many ask. Shares are rationed too,
// since in such a fleet they keep moving. The zero value is ready to use, and safe for
// concurrent use.
type Ration struct {
	mu        sync.Mutex
	began     time.Time
	starved   [fewStarved + 1]starvedMirror // the latest, in no order
	uncounted starvedMirror                 // stands for all whose claims show no starvation
	// The copies for mirrors that know of no peer are apart. Those pass nothing on, so they must not use up the holders'.
	copies, alone ledger
}

// In a ledger each copy of an object is a debt of time. It has when that is paid, since [Ration] began.
type ledger struct{ newer, older map[object.Hint]time.Duration }

type starvedMirror struct {
	mirror      uint64
	first, last time.Time // that it asked
}

// Admit reports whether to send objects, and if so counts them. part is how much of each
// is asked for, up to 1, and nodes is how many the origin has.
func (r *Ration) Admit(claim Claim, ids []object.ID, part float64, nodes int, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.began.IsZero() {
		r.began = now
	}
	clock := now.Sub(r.began)
	perCopy := time.Duration(nodes) * rationEvery
	var sent float64
	for _, id := range ids {
		debt := r.copies.debt(id.Hint(), clock)
		if !claim.Share {
			debt += r.alone.debt(id.Hint(), clock)
		}
		sent += float64(debt) / float64(perCopy)
	}
	within := func(copies int) bool { return sent <= float64((copies-1)*len(ids)) }
	holdersRation := max((rationCopies+nodes-1)/nodes, originCopies) // every group of holders may ask this node

	// The last group's copy may come in parts too, unless the fleet is starved.
	lastParts := sent+part*float64(len(ids)) <= float64(holdersRation*len(ids)) && !r.fleetStarved(now)
	exempt := claim.Alone || (claim.Share && (within(holdersRation) || lastParts))
	if !exempt {
		waited := r.noteStarved(claim, now)
		starved := r.fleetStarved(now)
		ration := max(rationCopies/nodes, 1) // rounded down: the replies to hundreds of waiting mirrors are worth copies too
		if claim.Leaf {
			ration = 1 // the rest is for mirrors that will pass it on
		}
		spent := !within(ration) || (claim.Pushed && !claim.Share)
		if spent && (waited < othersAskWithin || starved) {
			return false
		}
	}

	account := &r.copies
	if claim.Alone && claim.Mirror == 0 {
		account = &r.alone
	}
	for _, id := range ids {
		// The cap keeps mirrors that aren't rationed from using up the others' future.
		debt := account.debt(id.Hint(), clock) + time.Duration(part*float64(perCopy))
		account.setPaid(id.Hint(), clock+min(debt, time.Duration(holdersRation)*perCopy))
	}
	return true
}

func (l *ledger) debt(hint object.Hint, clock time.Duration) time.Duration {
	return max(l.newer[hint], l.older[hint], clock) - clock
}

func (l *ledger) setPaid(hint object.Hint, clock time.Duration) {
	if l.newer == nil || len(l.newer) >= rememberedObjects {
		l.older = l.newer
		l.newer = map[object.Hint]time.Duration{}
	}
	l.newer[hint] = clock
}

// noteStarved returns how long a mirror has been asking with no more that are starved turning up.
func (r *Ration) noteStarved(claim Claim, now time.Time) time.Duration {
	m := &r.uncounted
	if claim.showsStarvation() {
		m = r.placeOf(claim.Mirror)
	}
	if now.Sub(m.last) > starvedFor {
		m.first = now
	}
	m.last = now
	waited := now.Sub(m.first)
	for _, other := range r.starved {
		waited = min(waited, now.Sub(other.first))
	}
	return waited
}

// placeOf gives a new mirror the place of the one that asked longest ago.
func (r *Ration) placeOf(mirror uint64) *starvedMirror {
	oldest := &r.starved[0]
	for i := range r.starved {
		m := &r.starved[i]
		if m.mirror == mirror {
			return m
		}
		if m.last.Before(oldest.last) {
			oldest = m
		}
	}
	*oldest = starvedMirror{mirror: mirror}
	return oldest
}

func (r *Ration) fleetStarved(now time.Time) bool {
	for _, m := range r.starved {
		if now.Sub(m.last) > starvedFor {
			return false
		}
	}
	return true
}
