package plan

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
)

// endings are what the log and the checkpoints say of the revisions that have left their stages.
type endings struct {
	certain  map[checkpoint.RevisionHash]checkpoint.Ending
	doubtful map[checkpoint.RevisionHash]bool
	from     uint64 // none is missing from this version to the content
}

// mergeStages keeps each revision of every log and backup, unless it is known to have ended.
// The chosen account's stages have first claim to their names.
func (d *decision) mergeStages(chosen, newest Account) (questions []Question) {
	p := &d.plan
	ended := d.mergeEndings()
	p.Checkpoint.EndingsFrom = ended.from
	p.Checkpoint.Endings = slices.SortedFunc(maps.Values(ended.certain), func(a, b checkpoint.Ending) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), bytes.Compare(a.Revision[:], b.Revision[:]))
	})

	p.LostStages = slices.Clone(newest.Stages)
	kept := map[checkpoint.RevisionHash]bool{}
	all := d.logAndBackups(chosen)
	for _, saved := range all {
		stages := saved.Unmirrored.Stages
		p.LostStages = slices.DeleteFunc(p.LostStages, func(s checkpoint.Stage) bool { return s.Revision <= stages.Find(s.Name).Last })
		for _, stage := range slices.Concat(stages.Open, saved.Earlier.Stages.Open) {
			stage = ended.trim(stage, kept)
			if len(stage.Revisions) == 0 {
				continue
			}
			stage, from := d.fullest(stage, saved, all, func(s state.Stage) state.Stage { return ended.trim(s, kept) })
			open := d.lastSeenOpen(stage)
			stage, losses := d.keepStage(stage)
			questions = append(questions, losses...)
			if len(stage.Revisions) == 0 {
				continue
			}
			for _, r := range stage.Revisions {
				kept[r.Hash()] = true
			}
			if d.mayHaveEnded(stage, open, ended) {
				questions = append(questions, missing(StageHistory, "some of stage %q may have landed or been dropped since it was saved, and to land that again could undo a revert: "+
					`give a newer backup, or a mirror that has the checkpoint, or else keep it whole and read "slipway stage show" before it lands`, stage.Name))
			}
			if first := stage.Revisions[0].Number; first > stage.Opened && d.losesALanding(from) {
				p.PartialStages = append(p.PartialStages, stage.Name)
				questions = append(questions, missing(StageHistory, "the revisions of stage %q before %d may have landed in a version that is given up, and the rest may need them: "+
					"give a backup from before that landing, or else stage their changes again before the rest lands", stage.Name, first))
			}
		}
	}
	d.mergeReturns(all, ended)
	for _, e := range newest.Endings {
		delete(kept, e.Revision)
	}
	p.LostRevisions = newest.Revisions - min(newest.Revisions, uint64(len(kept)))
	return questions
}

// fullest returns the copy of a stage that has all its revisions and the most others, and the account that has
// it. So a stage comes back in one piece from before a landing that is given up.
func (d *decision) fullest(stage state.Stage, from Account, all []Account, trim func(state.Stage) state.Stage) (state.Stage, Account) {
	for _, saved := range all {
		other := trim(saved.Unmirrored.Stages.Find(stage.Name))
		if len(other.Revisions) <= len(stage.Revisions) || !d.isWhole(other.Tree) {
			continue
		}
		has := map[checkpoint.RevisionHash]bool{}
		for _, r := range other.Revisions {
			has[r.Hash()] = true
		}
		if !slices.ContainsFunc(stage.Revisions, func(r state.Revision) bool { return !has[r.Hash()] }) {
			stage, from = other, saved
		}
	}
	return stage, from
}

// losesALanding reports whether an account has a landing that the content is known to lack.
func (d *decision) losesALanding(a Account) bool {
	descent := d.descentFrom(a.Versions)
	return slices.ContainsFunc(a.Endings, func(e checkpoint.Ending) bool { return !e.Dropped && descent.Of(e.Version) == state.Dropped })
}

// logAndBackups returns the accounts that have stages, with one of them first. The log
// counts twice, since a landing at its end may never have been committed.
func (d *decision) logAndBackups(first Account) []Account {
	others := slices.DeleteFunc(append([]Account{d.log.Account, d.Log.Committed.Account}, d.Accounts...), func(a Account) bool {
		return a.Unmirrored == nil || a.Unmirrored == first.Unmirrored
	})
	return append([]Account{first}, others...)
}

// trim takes out of a saved stage the revisions that have since ended, or that another stage keeps.
func (e endings) trim(stage state.Stage, kept map[checkpoint.RevisionHash]bool) state.Stage {
	stage.Revisions = slices.DeleteFunc(slices.Clone(stage.Revisions), func(r state.Revision) bool {
		hash := r.Hash()
		ending, ended := e.certain[hash]
		if ending.Dropped || kept[hash] {
			stage.ValidFrom = stage.Last + 1
		}
		return ended || kept[hash]
	})
	return stage
}

// keepStage adds to the plan those of a stage's revisions that it can, and returns them.
func (d *decision) keepStage(stage state.Stage) (_ state.Stage, questions []Question) {
	p := &d.plan
	what := fmt.Sprint("stage ", stage.Name, "@", stage.Last)
	if damage, incomplete := d.Incomplete[stage.Tree]; incomplete {
		var lost []uint64
		stage.Revisions = slices.DeleteFunc(slices.Clone(stage.Revisions), func(r state.Revision) bool {
			if !damage.WholeRevisions[r.Number] {
				lost = append(lost, r.Number)
			}
			return !damage.WholeRevisions[r.Number]
		})
		if len(stage.Revisions) == 0 {
			return stage, []Question{p.lose(what)}
		}
		stage.StageTrees = damage.Rest
		if len(lost) > 0 { // or else only its prepared tree was damaged
			questions = append(questions, p.lose(fmt.Sprint("revisions ", lost, " of ", what)))
			stage.ValidFrom = stage.Last + 1
		}
	}
	stages, name, err := p.Unmirrored.Stages.Restore(stage)
	if err != nil {
		return state.Stage{}, append(questions,
			missing(ExcessStages, "the logs and backups together have more stages or revisions than an origin may hold, so there is no room for %s", what))
	}
	p.Unmirrored.Stages = stages
	if name != stage.Name {
		p.RenamedStages = append(p.RenamedStages, name)
	}
	return stage, questions
}

func (d *decision) mayHaveEnded(stage state.Stage, lastSeenOpen uint64, ended endings) bool {
	next := lastSeenOpen + 1
	doubted := slices.ContainsFunc(stage.Revisions, func(r state.Revision) bool { return ended.doubtful[r.Hash()] })
	return doubted || (next <= d.plan.Content.Version && next < ended.from)
}

// mergeEndings leaves out the landings of versions that are given up, so their revisions stay staged.
func (d *decision) mergeEndings() endings {
	content := d.plan.Content.Version
	all := endings{map[checkpoint.RevisionHash]checkpoint.Ending{}, map[checkpoint.RevisionHash]bool{}, (trust.Epoch(content) + 1) * trust.EpochSize}
	for _, w := range d.witnessesAndLog() {
		descent := d.descentFrom(w.Versions)
		if w.believed && w.Seq > 0 && descent.Through >= content {
			all.from = min(all.from, w.EndingsFrom)
		}
		for _, e := range w.Endings {
			switch fate := descent.Of(e.Version); {
			case w.believed && (e.Dropped || fate == state.Included):
				all.certain[e.Revision] = e
			case e.Dropped || fate != state.Dropped:
				all.doubtful[e.Revision] = true
			}
		}
	}
	return all
}

// lastSeenOpen returns the last of the content's versions at which a log or backup had a stage.
func (d *decision) lastSeenOpen(stage state.Stage) (version uint64) {
	for _, w := range d.witnessesAndLog() {
		if w.Unmirrored != nil && w.Unmirrored.Stages.Find(stage.Name).Tree == stage.Tree {
			version = max(version, min(w.head(), d.descentFrom(w.Versions).DroppedFrom-1))
		}
	}
	return version
}

func (d *decision) witnessesAndLog() []witness {
	return append(d.witnesses(), witness{d.log.Account, true})
}
