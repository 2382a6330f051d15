package plan

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/checkpoint"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

// endings are what the log and the checkpoints say of the revisions that have left their stages.
type endings struct {
	certain  map[checkpoint.RevisionHash]checkpoint.Ending
	doubtful map[checkpoint.RevisionHash]bool
	from     uint64 // none is missing from this version to the content
}

// mergeStages keeps each revision of every log and backup, unless it is known to have ended. Even a doubted
// backup counts, since a stage comes back suspended. The chosen account's stages have first claim to their names.
func (d *decision) mergeStages(chosen Account, spreading []checkpoint.Stage) (questions []Question) {
	p := &d.plan
	ended := d.mergeEndings()
	p.Checkpoint.EndingsFrom = ended.from
	p.Checkpoint.Endings = slices.SortedFunc(maps.Values(ended.certain), func(a, b checkpoint.Ending) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), bytes.Compare(a.Revision[:], b.Revision[:]))
	})

	p.LostStages = slices.Clone(spreading)
	kept := map[checkpoint.RevisionHash]bool{}
	for _, saved := range d.logAndBackups(chosen) {
		stages := saved.Unmirrored.Stages
		p.LostStages = slices.DeleteFunc(p.LostStages, func(s checkpoint.Stage) bool { return s.Revision <= stages.Find(s.Name).Last })
		for _, stage := range stages.Open {
			stage = ended.trim(stage, kept)
			if len(stage.Revisions) == 0 {
				continue
			}
			if question, failed := d.keepStage(stage); failed {
				questions = append(questions, question)
				continue
			}
			for _, r := range stage.Revisions {
				kept[r.Hash()] = true
			}
			if d.mayHaveEnded(stage, ended) {
				questions = append(questions, missing(StageHistory, "some of stage %q may have landed or been dropped since it was saved, and to land that again could undo a revert: "+
					`give a newer backup, or a mirror that has the checkpoint, or else keep it whole and read "slipway stage show" before it lands`, stage.Name))
			}
		}
	}
	return questions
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

func (d *decision) keepStage(stage state.Stage) (_ Question, failed bool) {
	p := &d.plan
	what := fmt.Sprint("stage ", stage.Name, "@", stage.Last)
	if !d.isWhole(stage.Tree) {
		return p.lose(what), true
	}
	stages, name, err := p.Unmirrored.Stages.Restore(stage)
	if err != nil {
		return missing(ExcessStages, "the logs and backups together have more stages or revisions than an origin may hold, so there is no room for %s", what), true
	}
	p.Unmirrored.Stages = stages
	if name != stage.Name {
		p.RenamedStages = append(p.RenamedStages, name)
	}
	return Question{}, false
}

func (d *decision) mayHaveEnded(stage state.Stage, ended endings) bool {
	next := d.lastSeenOpen(stage) + 1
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
