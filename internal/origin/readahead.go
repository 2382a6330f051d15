package origin

import (
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

const (
	// readAheadFrom is the size from which a stage is read back while it spreads, unless it is rehearsed anyway.
	readAheadFrom = 64 << 20
	// A landing believes a reading for readingLasts. The next begins after readAgainAfter, and so has two hours.
	readingLasts   = 6 * time.Hour
	readAgainAfter = 4 * time.Hour
	// One step of a reading ends at either limit.
	stepRevisions = 2000
	stepBytes     = 4 << 30
	// afterFailedReading is how long a stage then rests.
	afterFailedReading = 5 * time.Minute
)

// The readAhead has a majority read each large stage back while it spreads, and remembers when.
// A new leader begins again.
type readAhead struct {
	*publishService
	leader *leaderState

	mu     sync.Mutex
	stages map[string]stageReadings
}

// stageReadings are one stage's last whole reading, and the one that is to replace it.
type stageReadings struct {
	opened, validFrom uint64 // since a drop can bring back files that had been replaced
	last, next        stageReading
	failedAt          time.Time
}

// A stageReading has found the revisions up to one sound, at or after some time.
type stageReading struct {
	through uint64
	began   time.Time
}

// vouchesThrough returns the last revision that a landing may take as read, or 0.
func (r stageReading) vouchesThrough() uint64 {
	if time.Since(r.began) >= readingLasts {
		return 0
	}
	return r.through
}

func (r *readAhead) run(ctx context.Context) {
	delay.Every(ctx, prepareEvery, func() {
		for more := true; more && ctx.Err() == nil; {
			stages := r.replica.stages()
			r.mu.Lock()
			maps.DeleteFunc(r.stages, func(name string, _ stageReadings) bool { return !stages.Find(name).Spreading })
			r.mu.Unlock()
			more = false
			for _, found := range stages.Open {
				more = (r.wants(ctx, found) && r.step(ctx, found.Name)) || more
			}
		}
	})
}

func (r *readAhead) of(found state.Stage) stageReadings {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.stages[found.Name]
	if known.opened != found.Opened || known.validFrom != found.ValidFrom {
		return stageReadings{opened: found.Opened, validFrom: found.ValidFrom}
	}
	return known
}

// wants reports whether a stage has revisions to read now.
func (r *readAhead) wants(ctx context.Context, found state.Stage) bool {
	known := r.of(found)
	isRead := len(revisionsAfter(found, known.last.through)) == 0 && time.Since(known.last.began) < readAgainAfter
	if !awaitsLanding(found) || isRead || time.Since(known.failedAt) < afterFailedReading {
		return false
	}
	return found.Size() >= readAheadFrom || r.isWorthRehearsing(ctx, found)
}

// step reads the next few revisions, and reports whether they are sound.
func (r *readAhead) step(ctx context.Context, name string) bool {
	found, release, err := r.replica.acquireStage(control.StageRevision{Name: name})
	if err != nil {
		return false
	}
	defer release()
	known := r.of(found)
	reading := &known.last
	if known.last.through != 0 && time.Since(known.last.began) >= readAgainAfter {
		reading = &known.next
	}
	if reading.through == 0 {
		reading.began = time.Now()
	}
	some := found
	some.Revisions = firstStep(revisionsAfter(found, reading.through))
	if len(some.Revisions) > 0 {
		landing := r.inBackground(r.leader, found)
		defer landing.close()
		err = landing.checkSoundOnMajority(ctx, some, behindOthers)
		reading.through = some.Revisions[len(some.Revisions)-1].Number
	}
	switch {
	case err != nil:
		r.replica.log.Warn("a stage can't be read back, so its landing will read all of it", "stage", name, "cause", err)
		known = stageReadings{opened: known.opened, validFrom: known.validFrom, failedAt: time.Now()}
	case known.next.through >= known.last.through || len(some.Revisions) == 0:
		known.last, known.next = known.next, stageReading{}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stages[name] = known
	return err == nil
}

func revisionsAfter(found state.Stage, number uint64) []state.Revision {
	return found.Revisions[sort.Search(len(found.Revisions), func(i int) bool { return found.Revisions[i].Number > number }):]
}

func firstStep(revisions []state.Revision) []state.Revision {
	var size uint64
	for i, r := range revisions {
		if size += r.Size; i+1 == stepRevisions || size >= stepBytes {
			return slices.Clip(revisions[:i+1])
		}
	}
	return revisions
}

// unread returns a stage with only the revisions that its landing must read. It may skip those that were read
// lately, if mirrors hold them too, since any rot since then can be repaired.
func (r *readAhead) unread(found state.Stage) state.Stage {
	read := r.of(found).last.vouchesThrough()
	if read == 0 || r.replica.store.Stats().Damaged > 0 {
		return found
	}
	held := r.leader.register.View(time.Now()).WidelyHeld(found.Name)
	if found.Last >= max(read, held) { // or else it may bring files that those revisions had replaced
		found.Revisions = revisionsAfter(found, min(read, held))
	}
	return found
}

// isDue reports whether so much of a stage is about to be read that its landing should wait for that.
func (r *readAhead) isDue(ctx context.Context, found state.Stage) bool {
	unread := found
	unread.Revisions = revisionsAfter(found, r.of(found).last.through)
	return len(unread.Revisions) > 0 && (len(unread.Revisions) == len(found.Revisions) || unread.Size() >= readAheadFrom) && r.wants(ctx, found)
}
