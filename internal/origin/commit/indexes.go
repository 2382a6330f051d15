package commit

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/indexguard"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// indexTurn is how long other publishes may have to wait while one's indexes are judged.
const indexTurn = 20 * time.Millisecond

// ErrSlow is no verdict. It says that a request must be judged outside its turn.
var ErrSlow = errors.New("its indexes take too long to judge in a turn")

const revertAdvice = "undo that too with --to, make the index again with --run"

// indexesHold refuses a version that package managers could not use, although they could use its parent.
// A later revision may complete a stage, so that is judged when it lands.
func indexesHold(t *transaction) rule {
	if t.Stage != "" {
		return rule{}
	}
	return rule{
		last: t.timed(func(ctx context.Context) error {
			step, err := t.compareIndexes(ctx)
			if err != nil {
				return err
			}
			step.Base, step.Delayed = t.BaseTree, t.Staged != nil || t.RestoredTree != nil || t.Expansion != nil
			var noting sync.Mutex
			step.NoPool = func(list string) {
				noting.Lock()
				defer noting.Unlock()
				t.result.Notes.NoPool.Add(list)
			}
			t.result.indexes = step
			if t.result.SuiteDates, err = t.checkDates(ctx, step, t.Paths); err != nil {
				return err
			}
			if t.AllowMissing {
				return step.ReadNew(ctx)
			}
			if !t.isOnlyRehearsed() || !t.rehearsal.result.namesHold {
				if err := step.CheckNames(ctx); err != nil {
					return err
				}
			}
			return step.CheckReplacements(ctx)
		}),
		moved: func(ctx context.Context, m move) error {
			return t.timed(func(ctx context.Context) error { return t.carryIndexes(ctx, m) })(ctx)
		},
	}
}

func (t *transaction) compareIndexes(ctx context.Context) (*indexguard.Step, error) {
	if t.rehearsal != nil {
		return t.rehearsal.result.indexes.Then(ctx, t.indexSource(), t.after.Root)
	}
	return t.store.Indexes().Compare(ctx, t.indexSource(), t.before.Root, t.after.Root)
}

// indexesAreRead is a rehearsal's part of [indexesHold]. It refuses nothing, since the landing may bring the right indexes.
func indexesAreRead(t *transaction) rule {
	return rule{
		last: func(ctx context.Context) (err error) {
			r := &t.result
			if r.indexes, err = t.compareIndexes(ctx); err == nil {
				r.indexes.Delayed = true
				r.namesHold = r.indexes.CheckNames(ctx) == nil
			}
			return err
		},
		moved: func(ctx context.Context, m move) error {
			r := m.result
			step, err := r.indexes.Carry(ctx, m.to.Root, m.after.Root, r.namesHold)
			if err != nil && r.namesHold {
				r.namesHold = false
				step, err = r.indexes.Carry(ctx, m.to.Root, m.after.Root, false)
			}
			r.indexes = step
			return err
		},
	}
}

// carryIndexes brings what a result says of indexes to another head.
func (t *transaction) carryIndexes(ctx context.Context, m move) (err error) {
	r := m.result
	if r.indexes, err = r.indexes.Carry(ctx, m.to.Root, m.after.Root, !t.AllowMissing); err == nil {
		r.SuiteDates, err = t.checkDates(ctx, r.indexes, m.paths)
	}
	if err != nil || t.AllowMissing {
		return err
	}
	return r.indexes.CheckReplacements(ctx)
}

func (t *transaction) indexSource() indexguard.Source {
	orders := t.Takedowns.Orders
	takenDown := sync.OnceValue(func() map[indexfile.ShortSum]bool {
		sums := map[indexfile.ShortSum]bool{}
		for _, order := range orders {
			sums[indexfile.Shorten(order.File[:])] = !order.Lifted
		}
		return sums
	})
	return indexguard.Source{
		Nodes: t.nodes, Files: t.store.Files(), Withdrawn: t.store.Withdrawn, Unsent: t.DryRun, Key: t.Owner, Growth: t.Growth, Unlimited: t.Grant.Role == credential.Admin,
		TakenDown: func(sum indexfile.ShortSum) bool { return takenDown()[sum] },
	}
}

// timed keeps a check within a turn, and turns the guard's errors into this package's.
func (t *transaction) timed(check func(context.Context) error) func(context.Context) error {
	return func(outer context.Context) error {
		ctx, began := outer, time.Now()
		if t.InTurn {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(outer, indexTurn)
			defer cancel()
		}
		err := check(ctx)
		t.slowIndexes = t.slowIndexes || time.Since(began) > indexTurn
		switch {
		case outer.Err() != nil:
			return outer.Err()
		case ctx.Err() != nil:
			return ErrSlow
		}
		return t.explainIndexError(err)
	}
}

// HasSlowIndexes reports whether judging the request again would take too long for a turn.
func (c *Commit) HasSlowIndexes() bool { return c.slowIndexes }

func (t *transaction) explainIndexError(err error) error {
	fault, isFault := errors.AsType[indexguard.Fault](err)
	unavailable, isUnavailable := errors.AsType[*indexguard.UnavailableError](err)
	switch {
	case errors.Is(err, indexguard.ErrCrowded):
		return fail.As(err, "%w", &control.RetryError{Reason: err.Error()})
	case errors.Is(err, indexguard.ErrFar):
		return &manifest.OverlapError{}
	case isFault && fault.Final:
		return refuse(fail.ErrUsage, "nothing was published: %v", fault)
	case isFault && t.RestoredTree != nil:
		return refuse(fail.ErrConflict, "nothing was published: %s; %s, or add --allow-missing", fault.Problem, revertAdvice)
	case isFault:
		return refuse(fail.ErrConflict, "nothing was published: %s; %s, or add --allow-missing", fault.Problem, fault.Advice)
	case isUnavailable && unavailable.Changed && t.RestoredTree == nil && t.Staged == nil:
		return t.unreadUpload(unavailable.Path, unavailable.Err)
	case isUnavailable:
		return Damaged(err)
	}
	return err
}

// unreadUpload has the publisher send a file again.
func (t *transaction) unreadUpload(path string, cause error) error {
	if errors.Is(cause, fail.ErrNotFound) {
		return fail.As(control.ErrIncomplete, "the leader lacks %q: %v", path, cause)
	}
	return cause
}
