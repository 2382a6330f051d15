package stage

import (
	"strings"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// What a recovery has lost is in no act of the audit log, and yet may have ended or reverted what a stage still has.

// readLost takes in the reverts and the endings that have become known since.
func (p *past) readLost(known Versions) {
	for _, r := range known.Reverted {
		// A stage of returned versions is landed before those that follow it, which have their own reverts.
		if !known.IsLost(r.Version) || (isReturned(p.stage.Name) && known.returnOf(r.Version).Version != 0) {
			continue
		}
		at := moment{version: r.Version, nextRevision: (trust.Epoch(r.Version) + 1) * trust.EpochSize}
		if p.noteUnkept([]checkpoint.Reverted{r}, 0, at) && at.version > p.lostRevert.version {
			p.lostRevert = at
		}
	}
	endings := map[checkpoint.RevisionHash]commit.Ended{}
	for _, e := range known.Stages.LostEndings {
		back := known.returnOf(e.Version)
		wasDropped := back.Stage != "" && back.LandedIn == 0 && !back.IsOpen(known.Stages)
		if e.Dropped {
			endings[e.Revision] = commit.Ended{Dropped: true}
		} else if back.Version != 0 && !wasDropped { // or else this stage is the way to have its changes again
			endings[e.Revision] = commit.Ended{LandedIn: e.Version}
		}
	}
	if len(endings) == 0 {
		return
	}
	for _, r := range p.stage.Revisions {
		if ended, found := endings[r.Hash()]; found {
			p.ended[r.Number] = ended
		}
	}
}

// returnOf returns the first with which a lost version has come back, or the zero value.
func (v Versions) returnOf(version uint64) state.Return {
	for _, r := range v.Returns {
		if r.Version != 0 && r.Version >= version && trust.Epoch(r.Version) == trust.Epoch(version) {
			return r
		}
	}
	return state.Return{}
}

// landsReturned reports whether an act lands lost versions, of which any may have been a revert.
func (p *past) landsReturned(act control.Act) bool {
	landed, lands := strings.CutPrefix(act.Subject, state.FromStage)
	return lands && isReturned(landed) && !isReturned(p.stage.Name)
}

func isReturned(name string) bool { return strings.HasPrefix(name, state.ReturnedPrefix) }

// listsRevertsFrom reports whether the checkpoint has all the reverts from a version on.
// It has none from before release 0.9.0, which is also the first to give revisions their Before.
func (p *past) listsRevertsFrom(known Versions, version uint64) bool {
	if len(known.Reverted) > 0 && known.Reverted[0].Version < version && known.Reverted[0].Path != checkpoint.AnyPath {
		return true
	}
	if len(known.Reverted) == checkpoint.Recent {
		return false
	}
	for _, r := range p.stage.Revisions {
		if r.Before != 0 {
			return r.Before <= version
		}
	}
	return false
}
