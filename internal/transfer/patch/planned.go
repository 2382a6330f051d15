package patch

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
)

// Planned returns what the note of a patch that has been prepared will say of its files. It reports false if there is no such patch.
func (m *Maker) Planned(ctx context.Context, from, to object.ID) (files []object.ID, allListed, prepared bool) {
	m.mu.Lock()
	jobs := slices.Clone(m.jobs)
	m.mu.Unlock()
	i := slices.IndexFunc(jobs, func(j *job) bool { return j.from == from && j.to == to })
	if i < 0 {
		return nil, false, false
	}
	select {
	case <-ctx.Done():
		return nil, false, false
	case <-jobs[i].planned:
	}
	if plan := jobs[i].plan; len(plan.pairs) > 0 {
		return plan.files, plan.allListed, true
	}
	return nil, true, true
}
