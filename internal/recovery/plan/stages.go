package plan

import (
	"bytes"
	"cmp"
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

// trimStages takes out of the kept stages what has landed or been dropped since their log or
// backup was written. To land a revision again could undo a revert, so it asks if it can't tell.
func (d *decision) trimStages() (questions []Question) {
	p := &d.plan
	ended := d.mergeEndings()
	p.Unmirrored.Stages = p.Unmirrored.Stages.WithoutEnded(ended.certain)
	p.Checkpoint.EndingsFrom = ended.from
	p.Checkpoint.Endings = slices.SortedFunc(maps.Values(ended.certain), func(a, b checkpoint.Ending) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), bytes.Compare(a.Revision[:], b.Revision[:]))
	})

	for _, stage := range p.Unmirrored.Stages.Open {
		next := d.lastSeenOpen(stage) + 1
		doubted := slices.ContainsFunc(stage.Revisions, func(r state.Revision) bool { return ended.doubtful[stage.Hash(r)] })
		if doubted || (next <= p.Content.Version && next < ended.from) {
			questions = append(questions, missing(StageHistory, "some of stage %q may have landed or been dropped since it was saved, and to land that again could undo a revert: "+
				`give a newer backup, or a mirror that has the checkpoint, or else keep it whole and read "slipway stage show" before it lands`, stage.Name))
		}
	}
	return questions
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
		if w.believed && w.Unmirrored != nil && w.Unmirrored.Stages.Find(stage.Name).Tree == stage.Tree {
			version = max(version, min(w.head(), d.descentFrom(w.Versions).DroppedFrom-1))
		}
	}
	return version
}

func (d *decision) witnessesAndLog() []witness {
	return append(d.witnesses(), witness{d.log.Account, true})
}
