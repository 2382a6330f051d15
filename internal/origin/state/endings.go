package state

import (
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/checkpoint"
	"github.com/harborline/slipway/internal/object"
)

// Hash returns what a checkpoint calls one of the stage's revisions. The key and the time aren't
// public, so nobody can test a guess at the name. The time also sets two histories apart.
func (s Stage) Hash(r Revision) checkpoint.RevisionHash {
	sum := object.Sum(fmt.Appendf(nil, "%s@%d %s %d", s.Name, r.Number, r.By.Key, r.Time.UnixNano()))
	return checkpoint.RevisionHash(sum[:])
}

// WithoutEnded takes out the revisions that have since landed or been dropped.
func (all Stages) WithoutEnded(ended map[checkpoint.RevisionHash]checkpoint.Ending) Stages {
	for _, stage := range all.Open {
		stage.Revisions = slices.DeleteFunc(slices.Clone(stage.Revisions), func(r Revision) bool {
			ending, found := ended[stage.Hash(r)]
			if ending.Dropped {
				stage.ValidFrom = stage.Last + 1
			}
			return found
		})
		all = all.with(stage)
	}
	return all
}
