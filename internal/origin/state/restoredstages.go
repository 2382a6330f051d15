package state

import (
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// Hash returns what a checkpoint calls a revision, whichever stage has it. Nobody can guess it, since a request's ID is random.
func (r Revision) Hash() checkpoint.RevisionHash {
	sum := object.Sum(fmt.Appendf(nil, "%d %s %d %s", r.Number, r.By.Key, r.Time.Unix(), r.Request))
	return checkpoint.RevisionHash(sum[:])
}

// Restore adds a stage of a log or backup, and returns its name. That is a new one if another stage has its own.
func (all Stages) Restore(stage Stage) (_ Stages, name string, _ error) {
	name = stage.Name
	for n := 1; len(all.Find(name).Revisions) > 0; n++ {
		suffix := fmt.Sprint(".recovered-", n)
		name = fmt.Sprintf("%.*s%s", control.MaxStageName-len(suffix), stage.Name, suffix)
	}
	if err := all.CheckSpareRoom(name, len(stage.Revisions)); err != nil {
		return all, "", err
	}
	stage.Name = name
	return all.with(stage), name, nil
}

// restoreStages takes the stages that a recovery has kept, and suspends them. A request whose
// revision its stage now lacks may be made again, unless it is known to have landed.
func (s *State) restoreStages(kept Stages) {
	logged := s.Staged
	// Lost revisions had numbers that nothing records, so all go on in a fresh range, as versions do.
	s.Staged = Stages{Open: slices.Clone(kept.Open), Floor: s.chain.Latest().Current().First, OpenNames: kept.OpenNames, LostEndings: kept.LostEndings}
	for i := range s.Staged.Open {
		stage := &s.Staged.Open[i]
		stage.Last, stage.Revisions = s.Staged.Floor, slices.Clip(stage.Revisions)
		stage.Suspended, stage.Spreading = true, false
	}
	s.Requests.undoStaged("its stage was lost when the origin was recovered", func(at control.StageRevision) bool {
		own, _ := logged.revision(at)
		restored, found := kept.revision(at)
		return !found || restored.Hash() != own.Hash()
	})
}

// restoreStagedNames makes the name of each kept revision's request count as used. The log lacks those
// that only a backup had, and no checkpoint has any.
func (s *State) restoreStagedNames() {
	q := &s.Requests
	for _, stage := range s.Staged.Open {
		for _, r := range stage.Revisions {
			for _, name := range []string{r.Shared, r.Name} {
				if name == "" || q.byDigest[name] != nil || q.lost().Has(name, false) {
					continue
				}
				at := &control.StageRevision{Name: stage.Name, Revision: r.Number}
				q.add(&decision{ID: digest("", "staged", name), Name: name, Digest: r.Digest, Version: s.Head().Version, Made: true, Staged: at})
			}
		}
	}
}
