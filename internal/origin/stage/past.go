package stage

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// The past is what versions have done to paths since a stage began, as far as the head's stamps can't tell. A file that has
// been published and reverted leaves no entry, and no step knows the stamp of an entry that an earlier landing wrote.
type past struct {
	objects Objects
	stage   state.Stage

	isRead  bool
	through uint64 // the last version that has been read

	// These have each path's last such version. Unless some revisions have ended, only reverts are kept.
	reverted, changed, landed map[pathHash]moment
	lastReverted              uint64
	// unkept is reverted for the versions whose trees have gone, by [checkpoint.ShortHash].
	unkept map[uint64]moment
	// lost is the last version whose act is damaged or was never found, and whose tree has gone.
	lost moment
	// lostRevert is the last that a recovery has lost, and that may have changed any path.
	lostRevert moment
	// ended has the revisions that have ended in what a recovery missed, by number.
	ended map[uint64]commit.Ended
}

// Versions is what is known of them outside the audit log.
type Versions struct {
	Retained []trust.SignedRoot
	Reverted []checkpoint.Reverted
	// IsLost reports whether a recovery has left a version out.
	IsLost  func(version uint64) bool
	Returns []state.Return
	Stages  state.Stages
}

// A moment is a version, with the stage's first revision that follows it in the audit log.
type moment struct {
	version, nextRevision uint64
	unsure                bool // nothing says whether the version was a revert
}

func newPast(o Objects, stage state.Stage) *past {
	return &past{
		objects: o, stage: stage, unkept: map[uint64]moment{}, ended: map[uint64]commit.Ended{},
		reverted: map[pathHash]moment{}, changed: map[pathHash]moment{}, landed: map[pathHash]moment{},
	}
}

// settle gives a history what only the audit log can tell.
func (p *past) settle(h history) history {
	if landed := p.landed[hashOf(h.Path)]; h.unlessLanded != nil && p.isRead && (landed.version == 0 || !h.accepted.precedes(landed)) {
		h.Old, h.undated = *h.unlessLanded, false
	}
	return h
}

func (p *past) unseenBy(h history) (unseen commit.Unseen) {
	path := hashOf(h.Path)
	isUnseen := func(m moment) bool { return m.version > p.landed[path].version && h.accepted.precedes(m) }
	revert := p.reverted[path]
	if len(p.unkept) > 0 {
		if other := p.unkept[checkpoint.ShortHash(h.Path)]; other.version > revert.version {
			revert = other
		}
	}
	if isUnseen(revert) {
		unseen.Revert, unseen.Unsure = revert.version, revert.unsure
	}
	unseen.Change = h.undated && isUnseen(p.changed[path])
	unseen.Lost = isUnseen(p.lostRevert) || ((h.undated || h.Old.Kind == manifest.Absent) && isUnseen(p.lost))
	unseen.Ended = p.ended[h.Last]
	return unseen
}

// hasEnded reports whether some of the stage's revisions have landed or been dropped.
func (p *past) hasEnded() bool {
	return p.stage.Revisions[0].Number != p.stage.Opened || p.stage.ValidFrom != 0
}

// read goes back through the audit log, as far as it has yet to.
func (p *past) read(ctx context.Context, now state.Record, versions func() Versions) error {
	first := p.stage.Revisions[0]
	from := max(first.Before, p.through+1)
	at := moment{version: math.MaxUint64, nextRevision: math.MaxUint64}
	newest := p.through
	var gap *moment    // the version before which the log lacks some
	var adopted bool   // a recovery may have taken the next acts from mirrors, which don't know a revert from a publish
	var lostPlace bool // the log may lack the first revision's act
	for act, err := range record.BackwardWithPaths(ctx, p.objects.Store, now, hashOf) {
		if err != nil {
			return err
		}
		if act.Action == control.ActsLost {
			gap, lostPlace = new(at), true
			continue
		}
		if gap != nil && act.Version != 0 {
			newest, gap = max(newest, p.readVersions(ctx, versions(), max(from, act.Version+1), *gap)), nil
		}
		if number, own := p.ownRevision(act.Subject); own && act.Action == control.Staged {
			at.nextRevision = number
		}
		isOlder := first.Before == 0 && (at.nextRevision <= first.Number || (lostPlace && act.Time.Before(first.Time)))
		if isOlder || (act.Version != 0 && act.Version < from) {
			break
		}
		adopted = act.Action == control.Recovered || (adopted && act.Action != control.Staged && (act.Version == 0 || act.Subject+act.ID == ""))
		lostPlace = lostPlace || adopted
		if act.Version == 0 {
			continue
		}
		at.version, at.unsure, newest = act.Version, adopted && act.Action == control.Published, max(newest, act.Version)
		known, err := p.noteAct(act, at)
		if err != nil {
			return err
		}
		if !known {
			gap = &moment{version: act.Version + 1, nextRevision: at.nextRevision, unsure: at.unsure}
		}
	}
	if gap != nil {
		newest = max(newest, p.readVersions(ctx, versions(), from, *gap))
	}
	if !p.isRead && p.stage.Precedes(newest) {
		p.readLost(versions())
	}
	p.isRead, p.through = true, newest
	return nil
}

// ownRevision parses an act's subject, if that names a revision of this stage.
func (p *past) ownRevision(subject string) (number uint64, own bool) {
	text, own := strings.CutPrefix(subject, p.stage.Name+"@")
	number, _ = strconv.ParseUint(text, 10, 64)
	return number, own
}

// noteAct reports whether the log has all that matters of a version.
func (p *past) noteAct(act record.Hashed[pathHash], at moment) (known bool, _ error) {
	at.unsure = at.unsure || p.landsReturned(act.Act)
	reverts := act.Action == control.Reverted || at.unsure
	if act.Action == control.Recovered || (!reverts && !p.hasEnded()) {
		return true, nil
	}
	landing, _ := strings.CutPrefix(act.Subject, state.FromStage)
	number, lands := p.ownRevision(landing)
	for path, err := range act.AllPaths {
		switch {
		case errors.Is(err, fail.ErrNotFound):
			return false, nil
		case err != nil:
			return false, err
		case lands && number >= p.stage.Opened:
			keepLater(p.landed, path, at)
		default:
			p.note(path, at, reverts)
		}
	}
	return !act.PathsUnknown, nil
}

func (p *past) note(path pathHash, at moment, reverts bool) {
	if reverts {
		keepLater(p.reverted, path, at)
		p.lastReverted = max(p.lastReverted, at.version)
	}
	if p.hasEnded() {
		keepLater(p.changed, path, at)
	}
}

func keepLater(in map[pathHash]moment, path pathHash, at moment) {
	if at.version > in[path].version {
		in[path] = at
	}
}

// readVersions compares the trees of the versions that the log lacks, from one and before another, and returns the last.
// Any deletion among them may have been a revert. Those that a recovery has adopted and no server had are held
// against the stage only for what the checkpoint says that they reverted, if it can tell: mirrors skip versions, so nearly every stage would be refused.
func (p *past) readVersions(ctx context.Context, known Versions, from uint64, before moment) (last uint64) {
	roots := known.Retained
	if len(roots) == 0 {
		return 0
	}
	last = min(before.version-1, roots[len(roots)-1].Version)
	at := moment{version: last, nextRevision: before.nextRevision, unsure: true}
	next := slices.IndexFunc(roots, func(r trust.SignedRoot) bool { return r.Version > last })
	if next < 0 {
		next = len(roots)
	} else if next > 0 && roots[next].Version == last+1 && roots[next].Parent == roots[next-1].ID() { // numbers jump at a recovery
		at.version = roots[next-1].Version
	}
	for i := next - 1; at.version >= from; i-- {
		var parent trust.SignedRoot
		if i > 0 {
			parent = roots[i-1]
		}
		isKnown := i >= 0 && roots[i].Version == at.version && (roots[i].Parent.IsZero() || roots[i].Parent == parent.ID())
		if !isKnown || !p.noteChanges(manifest.Diff(ctx, p.objects.Store.Nodes(), parent.Tree, roots[i].Tree), at) {
			mayBeAny := p.noteUnkept(known.Reverted, from, at) || !p.listsRevertsFrom(known, from)
			if at.version > p.lost.version && (!before.unsure || mayBeAny) {
				p.lost = at
			}
			break
		}
		at.version = parent.Version
	}
	return last
}

// noteUnkept takes in what some versions have reverted, from one up to a moment. It reports whether that may be any path.
func (p *past) noteUnkept(reverted []checkpoint.Reverted, from uint64, last moment) (mayBeAny bool) {
	for _, r := range reverted {
		if r.Version >= from && r.Version <= last.version && r.Version > p.unkept[r.Path].version {
			p.unkept[r.Path] = moment{version: r.Version, nextRevision: last.nextRevision}
			mayBeAny = mayBeAny || r.Path == checkpoint.AnyPath
		}
	}
	return mayBeAny
}

func (p *past) noteChanges(changes iter.Seq2[manifest.Change, error], at moment) (known bool) {
	for c, err := range changes {
		if err != nil { // it has just expired, or is damaged too
			return false
		}
		p.note(hashOf(c.Path), at, c.New.Kind == manifest.Absent)
	}
	return true
}
