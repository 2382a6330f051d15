package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
)

const (
	// maxStrikes is how many fruitless requests one job makes to one source.
	maxStrikes = 2
	// closingTime is how long a finished job lets a response end by itself,
	// which keeps its connection open for the next.
	closingTime = 100 * time.Millisecond
)

var errLacks = errors.New("doesn't have it")

// job fetches one batch. Its run loop starts and judges attempts, each of which
// is one request to one source for everything still wanted.
type job struct {
	pool *Pool
	ids  []object.ID
	wait time.Duration
	each func(object.Object) error

	running   []*attempt // oldest first
	ended     chan *attempt
	histories map[*standing]*history
	window    window
	fed       time.Time     // when ordinary sources last kept it, or an earlier job, moving
	waited    time.Duration // what abandoned jobs had gone unfed just before it began
	rescued   bool          // a last resort was called in because they had run dry

	mu     sync.Mutex
	wanted map[object.ID]bool
	done   chan struct{} // closed once nothing is wanted
}

// history is how one source has treated one job.
type history struct {
	name    string
	refused map[object.ID]error // lacked or spoiled; only errNotYet is asked of it again
	empty   int                 // answers that brought nothing, though it was the job's turn
	errors  int                 // requests that failed
	strikes int                 // those of them that brought nothing
	gaveWay bool                // in a race that it made no faster
	lastErr error
}

func newJob(p *Pool, ids []object.ID, wait time.Duration, each func(object.Object) error) *job {
	j := &job{
		pool: p, ids: ids, wait: wait, each: each, fed: time.Now(),
		ended:     make(chan *attempt),
		histories: map[*standing]*history{},
		wanted:    make(map[object.ID]bool, len(ids)),
		done:      make(chan struct{}),
	}
	for _, id := range ids {
		j.wanted[id] = true
	}
	return j
}

// run returns what no source gave, or the error that stopped it.
func (j *job) run(ctx context.Context) (*IncompleteError, error) {
	if j.wait > 0 {
		defer j.pool.leave(j)
		if backup := j.pool.enter(j); backup != nil {
			j.start(ctx, backup, j.ids, true)
		}
	}
	defer j.abandon()
	review := time.NewTimer(j.pool.patience())
	defer review.Stop()
	for {
		if len(j.running) == 0 {
			m, ids := j.nextSource()
			if m == nil {
				return j.shortfall(), ctx.Err()
			}
			j.start(ctx, m, ids, false)
			review.Reset(j.pool.patience())
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-review.C:
			review.Reset(j.review(ctx))
		case a := <-j.ended:
			if err := j.settle(ctx, a); err != nil {
				return nil, err
			}
			if len(j.running) > 0 && !errors.Is(a.err, errOutrun) {
				review.Reset(j.replace(ctx))
			}
		case <-j.done:
			return nil, j.finish(ctx)
		}
	}
}

// claim reports whether id is still wanted, and if so makes it the caller's to deliver.
func (j *job) claim(id object.ID) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if !j.wanted[id] {
		return false
	}
	if delete(j.wanted, id); len(j.wanted) == 0 {
		close(j.done)
	}
	return true
}

// remaining lists what is wanted and not among refused, in the caller's order.
// With hope, "not yet" is no refusal.
func (j *job) remaining(refused map[object.ID]error, hope bool) []object.ID {
	j.mu.Lock()
	defer j.mu.Unlock()
	ids := make([]object.ID, 0, len(j.wanted))
	for _, id := range j.ids {
		if j.wanted[id] && (refused[id] == nil || hope && errors.Is(refused[id], errNotYet)) {
			ids = append(ids, id)
		}
	}
	return ids
}

// nextSource picks the best idle source that might give something, and says
// what to ask of it. It returns nil when there is none.
func (j *job) nextSource() (*member, []object.ID) {
	return j.nextOf(func(*history) bool { return true })
}

// nextOf is nextSource among the sources whose history is eligible.
func (j *job) nextOf(eligible func(*history) bool) (*member, []object.ID) {
	members := j.pool.ranked()
	hope := !j.parched()
	// The relays ahead of the last resort take turns while none of them brings anything.
	relays := members
	if i := slices.IndexFunc(members, func(m *member) bool { return m.lastResort }); i >= 0 {
		relays = members[:i]
	}
	slices.SortStableFunc(relays, func(a, b *member) int { return j.history(a).empty - j.history(b).empty })
	slices.SortStableFunc(members, func(a, b *member) int { return j.history(a).errors - j.history(b).errors })
	for _, m := range members {
		h := j.history(m)
		busy := slices.ContainsFunc(j.running, func(a *attempt) bool { return a.member.standing == m.standing })
		if busy || h.strikes >= maxStrikes || !eligible(h) {
			continue
		}
		if ids := j.remaining(h.refused, hope); len(ids) > 0 {
			return m, ids
		}
	}
	return nil, nil
}

func (j *job) history(m *member) *history {
	if j.histories[m.standing] == nil {
		j.histories[m.standing] = &history{name: m.String(), refused: map[object.ID]error{}}
	}
	return j.histories[m.standing]
}

// settle records how an attempt ended. It returns only the caller's own error.
func (j *job) settle(ctx context.Context, a *attempt) error {
	j.judgeRace()
	j.running = slices.DeleteFunc(j.running, func(other *attempt) bool { return other == a })
	if err := cmp.Or(a.callerErr, ctx.Err()); err != nil {
		return err
	}
	h := j.history(a.member)
	maps.Copy(h.refused, a.refused)
	switch {
	case errors.Is(a.err, errOutrun):
		if a.member.lastResort { // it stood in, though a relay sent the last object
			j.noteAnswer(a)
		}
	case errors.Is(a.err, errStraggled):
		if h.empty++; a.sharing {
			j.pool.bench(a.member, errBehind)
		}
	case a.err != nil:
		j.pool.bench(a.member, a.err)
		h.lastErr = a.err
		h.errors++
		if errors.Is(a.err, errIdle) && a.delivered.Load() == 0 {
			h.strikes = maxStrikes
		} else if a.delivered.Load() == 0 {
			h.strikes++
		}
	case a.delivered.Load() == 0 && len(a.refused) > 0 && j.wait > 0:
		if j.noteAnswer(a); time.Since(j.fed) > j.wait/2 {
			h.empty++
		}
	case a.beaten:
		j.noteAnswer(a)
	default:
		j.noteAnswer(a)
		j.pool.commend(a.member)
		j.pool.withLink(func(l *link) { l.sawRate(float64(a.moved.Load()) / max(time.Since(a.started), minSample).Seconds()) })
	}
	return nil
}

// finish ends the attempts of a job that has everything.
func (j *job) finish(ctx context.Context) error {
	j.judgeRace()
	for _, a := range j.running {
		if a.unanswered.Load() > 0 {
			a.cancel(errOutrun)
		}
		defer time.AfterFunc(closingTime, func() { a.cancel(errOutrun) }).Stop()
	}
	for len(j.running) > 0 {
		if err := j.settle(ctx, <-j.ended); err != nil {
			return err
		}
	}
	return nil
}

// abandon cancels the attempts that still run, and waits for them.
func (j *job) abandon() {
	for _, a := range j.running {
		a.cancel(errOutrun)
	}
	for range j.running {
		<-j.ended
	}
}

// shortfall describes what is still wanted, or is nil if nothing is.
func (j *job) shortfall() *IncompleteError {
	ids := j.remaining(nil, false)
	if len(ids) == 0 {
		return nil
	}
	kind := fail.ErrUnavailable
	var reasons []string
	for _, h := range j.histories {
		reason := cmp.Or(h.refused[ids[0]], h.lastErr)
		if reason != nil {
			reasons = append(reasons, fmt.Sprintf("%s: %v", h.name, reason))
		}
		spoiled := func(id object.ID) bool { return errors.Is(h.refused[id], fail.ErrCorrupt) }
		if errors.Is(reason, fail.ErrCorrupt) || slices.ContainsFunc(ids, spoiled) {
			kind = fail.ErrCorrupt
		}
	}
	slices.Sort(reasons)
	const shown = 4
	if len(reasons) > shown {
		reasons = append(reasons[:shown], fmt.Sprintf("and %d more", len(reasons)-shown))
	}
	return &IncompleteError{IDs: ids, Refusals: j.fewestRefusals(ids), kind: kind, reasons: cmp.Or(strings.Join(reasons, "; "), "none is known")}
}

func (j *job) fewestRefusals(ids []object.ID) int {
	fewest := len(j.histories)
	for _, id := range ids {
		refusals := 0
		for _, h := range j.histories {
			if h.refused[id] != nil {
				refusals++
			}
		}
		fewest = min(fewest, refusals)
	}
	return fewest
}
