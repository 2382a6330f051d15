package patch

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
)

// slowCandidates is how many files a slow patch's plan looks at. One of xz takes some milliseconds.
const slowCandidates = 256

// slowWorkers leaves most of the machine to what can't wait.
func slowWorkers() int { return min(max(makerWorkers()/2, 1), 4) }

// runSlow runs an origin node's errand.
func (m *Maker) runSlow(ctx context.Context, e errand) error {
	turn := m.slowPlanning
	if e.forPatches {
		turn = m.slowMaking
	}
	if err := turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer turn.Release(1)
	for version := e.after + 1; version <= e.through; version++ {
		if _, done := m.slow.outcomeOf(errand{version - 1, version, e.forPatches}); done {
			continue
		}
		if err := m.settleSlow(ctx, version, e.forPatches); err != nil {
			return err
		}
	}
	return nil
}

// settleSlow signs the first note of a version's slow patch, or makes the patch and signs the second.
func (m *Maker) settleSlow(ctx context.Context, version uint64, makes bool) error {
	var roots [2]trust.SignedRoot
	for i := range roots {
		root, release, err := m.store.Acquire(version - 1 + uint64(i))
		if err != nil {
			return err
		}
		defer release()
		roots[i] = root
	}
	planned, err := planSlowPatch(ctx, m.store, roots[0].Tree, roots[1].Tree)
	if err != nil {
		return err
	}
	var p trust.Patch
	switch {
	case len(planned.pairs) == 0:
	case !makes:
		p = planned.pendingNote(min(slowWorkers(), len(planned.pairs)))
	default:
		w := m.beginWriting()
		defer w.end()
		p, err = w.write(ctx, func(patch io.Writer) (delta.Stats, error) {
			return delta.MakeSlow(ctx, behind{m.store, m.turn}, planned.pairs, slowWorkers(), patch)
		})
		if err != nil {
			return err
		}
	}
	p.Slow = true
	note, err := m.Signer().SignPatch(planned.describe(p, roots[1].Root))
	if err != nil {
		return err
	}
	signed, err := m.slow.learn(note)
	if err != nil || p.Tree.IsZero() {
		return err
	}
	m.store.Disclose(p.Tree)
	return m.keep(signed)
}

// behind gives objects only while no other patch is being made. A slow patch reads one every few milliseconds.
type behind struct {
	objects object.Getter
	turn    *semaphore.Weighted
}

func (b behind) Get(ctx context.Context, id object.ID) (object.Object, error) {
	if err := b.turn.Acquire(ctx, 1); err != nil {
		return object.Object{}, err
	}
	b.turn.Release(1)
	return b.objects.Get(ctx, id)
}

// planSlowPatch looks at the largest of the changed files.
func planSlowPatch(ctx context.Context, s *store.Store, from, to object.ID) (p plan, _ error) {
	candidates, _, err := findCandidates(ctx, s, from, to)
	if err != nil {
		return plan{}, err
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.added, a.added) })
	p.allListed = true
	for _, c := range candidates[:min(len(candidates), slowCandidates)] {
		if len(p.files) == trust.MaxSlowPatchFiles {
			break
		}
		forecast, err := delta.EstimateSlow(ctx, s, c.Pair)
		if err != nil && !errors.Is(err, fail.ErrNotFound) { // a base may have been taken down
			return plan{}, err
		}
		if forecast.Saving > 0 {
			p.add(c, forecast)
			p.pairs = append(p.pairs, c.Pair)
		}
	}
	return p, nil
}
