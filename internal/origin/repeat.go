package origin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// This file is for a request that may repeat an earlier one.

// checkNew says why a request with no outcome yet may not change anything at Unix time now: its job may have landed before.
func (p *publication) checkNew(ctx context.Context, now int64) error {
	knownByDigest := p.Name == "" && p.digest != "" && p.FromStage.Name == "" // a landing's doesn't say what it changes
	onlySpreads := p.Intent != nil && p.Intent.SpreadOnly
	if !knownByDigest || onlySpreads || p.AllowUndo {
		return view(p.replica, func(s *state.State) error { return s.CheckNewName(p.Name, now) })
	}
	reverted := p.findReverted()
	if p.Undoes != "" && reverted.Version != 0 { // whatever it would change now was published after it
		return fmt.Errorf("nothing was published, because this key made this very revert as version %d, and to repeat it would undo what was published since; "+
			"if you mean that, give a new --id or --allow-undo", reverted.Version)
	}
	if !reverted.IsUndone() {
		return nil
	}
	for c, err := range p.changes(ctx) {
		if err != nil {
			return err
		}
		if p.wasUndone(ctx, reverted, c) {
			return fmt.Errorf("nothing was published, because this key published these very changes as version %d, which was reverted; "+
				"to publish them anew, give a new --id or --allow-undo", reverted.Version)
		}
	}
	return nil
}

// awaitReverts lets the state reach the tip if this request has landed before, since the tip may have a revert of that.
func (p *publication) awaitReverts(ctx context.Context) error {
	if p.Name != "" || p.digest == "" || p.findReverted().Version == 0 {
		return nil
	}
	return p.gateway.sequencer.AwaitTip(ctx)
}

// undoneFolders returns those to which a revert is held, or none for the whole tree.
func (p *publication) undoneFolders() []control.Path {
	switch {
	case p.Undoes == "" || p.digest == "":
		return nil
	case p.UndoesIn != "":
		return []control.Path{p.UndoesIn}
	}
	return p.grant.Prefixes
}

// takeDigest works out the digest of what the request asks for. That leaves out what a job may work out afresh when
// it is run again: its base, its message, its files' times and what it expects their paths to hold.
func (p *publication) takeDigest(ctx context.Context) error {
	if p.digest != "" {
		return nil
	}
	hash := sha256.New()
	fmt.Fprintf(hash, "%q %v %q %q %q\n", p.Scope, p.Sync, p.Stage, p.FromStage, p.Undoes)
	if p.Undoes != "" { // a revert's changes depend on the head
		fmt.Fprintf(hash, "%q %q\n", p.UndoesIn, p.Amended)
	} else if err := p.writeAsked(ctx, hash); err != nil {
		return err
	}
	p.replica.mu.RLock()
	defer p.replica.mu.RUnlock()
	p.digest, p.ownDigest = p.replica.state.RequestDigests(p.by, hash.Sum(nil))
	return nil
}

// findReverted tells of the last request that asked for the same, and made a version.
func (p *publication) findReverted() state.Reverted {
	return view(p.replica, func(s *state.State) state.Reverted {
		found := s.FindReverted(p.digest)
		if found.Version == 0 && p.ownDigest != p.digest {
			return s.FindReverted(p.ownDigest)
		}
		return found
	})
}

// Release 0.7.0 kept what a request with copies asked for in this many characters of its digest, and its sources' content in the rest.
const askedLength = 12

// asksTheSame compares the request with an earlier one's digest, whatever the sources of its copies hold.
func (p *publication) asksTheSame(digest string) bool {
	if p.hasCopies() && p.digest != "" {
		return strings.HasPrefix(digest, p.digest[:askedLength]) || strings.HasPrefix(digest, p.ownDigest[:askedLength])
	}
	return digest != "" && (digest == p.digest || digest == p.ownDigest)
}

func (p *publication) writeAsked(ctx context.Context, w io.Writer) error {
	changes := p.changes
	intent := cmp.Or(p.Intent, new(control.Intent))
	if p.Name != "" { // its copies aren't expanded the second time, since their sources may be gone
		fmt.Fprint(w, intent.Copies.Digest())
		if p.expansion != nil {
			changes = p.uploaded
		}
	}
	if x := intent.Exclusions; x != nil && p.Sync {
		fmt.Fprintf(w, "%q %q\n", x.Patterns, x.Files)
	}
	return control.WriteChanges(w, func(yield func(manifest.Change, error) bool) {
		for c, err := range changes(ctx) {
			c.New.Stamp = 0
			if !yield(manifest.Change{Path: c.Path, New: c.New}, err) {
				return
			}
		}
	})
}

// answerRepeat gives the request an earlier one's outcome, and says if that may lack its changes.
func (p *publication) answerRepeat(ctx context.Context, body io.Reader, earlier state.Result) state.Result {
	saved, err := p.checkRepeat(ctx, body, earlier)
	if refusal, refused := errors.AsType[commit.Refusal](err); refused {
		err = control.Decided{Err: refusal} // no request with that name can land
	}
	if err != nil {
		return state.Result{Err: err}
	}
	if saved && p.asksTheSame(earlier.Digest) {
		if err := p.second(ctx, earlier.Outcome); err != nil {
			return state.Result{Err: err}
		}
	}
	earlier.Outcome.Rebuilt = !saved
	if !saved && !p.TakesRebuilt {
		return state.Result{Err: control.Decided{Err: control.Rebuilt(p.Name, earlier.Outcome)}}
	}
	return earlier
}

// checkRepeat reports whether an earlier request has saved all that this one asks for. It refuses plainly another change.
func (p *publication) checkRepeat(ctx context.Context, body io.Reader, earlier state.Result) (saved bool, err error) {
	defer p.activity.begin()()
	if p.changes == nil {
		if err := p.receiveChanges(ctx, body); err != nil {
			return false, err
		}
	}
	if err := p.takeDigest(ctx); err != nil {
		return false, err
	}
	if !p.asksTheSame(earlier.Digest) {
		if saved, err = p.compareWithEarlier(ctx, earlier); !saved {
			return false, err
		}
	}
	return !p.stageHasGrown(), nil
}

// stageHasGrown reports whether the request lands all of a stage that has revisions again.
func (p *publication) stageHasGrown() bool {
	return p.FromStage.Name != "" && p.FromStage.Revision == 0 && len(p.replica.stages().Find(p.FromStage.Name).Revisions) > 0
}

func (p *publication) hasCopies() bool { return p.Intent != nil && p.Intent.Copies != nil }

// compareWithEarlier is for a request whose digest doesn't show it to be the earlier one. Release 0.6.0 kept none.
func (p *publication) compareWithEarlier(ctx context.Context, result state.Result) (saved bool, _ error) {
	outcome := result.Outcome
	otherCopies := p.hasCopies() && result.Digest != ""
	if err := p.checkSameStages(result); err != nil {
		return false, err
	}
	if outcome.Staged != nil {
		saved, err := p.checkStagedAlready(ctx, *outcome.Staged)
		return saved && !otherCopies, err
	}
	earlier, known, err := p.findEarlier(ctx, outcome)
	if errors.Is(err, fail.ErrCorrupt) {
		return false, awaitRepair(err)
	}
	if err != nil {
		return false, err
	}
	if result.Digest != "" {
		head, err := p.acquire(ctx, p.replica.head().Version)
		if err != nil {
			return false, err
		}
		earlier.Head = head.Tree
	}
	judge := p.newJudge(nil)
	if known {
		err = judge.CheckRepeat(ctx, earlier)
	}
	if errors.Is(err, fail.ErrNotFound) { // the version was lost before its paths were recorded
		known = false
	} else if err != nil {
		return false, err
	}
	if p.Undoes != "" {
		saved = known && result.Digest == ""
	} else if saved, err = judge.HeldBy(ctx, earlier.Tree); err != nil {
		return false, err
	}
	if !known && (!saved || p.hasCopies()) {
		return false, commit.Refusal{Err: fmt.Errorf("nothing was published: the id %q was used in version %d, and nothing shows whether that was for this change; "+
			"if this is another job, give it a new id", p.Name, outcome.Version)}
	}
	return saved && !otherCopies, nil
}

// checkSameStages refuses a request that adds to, or lands, another stage than the earlier one did.
func (p *publication) checkSameStages(earlier state.Result) error {
	outcome := earlier.Outcome
	staged, landed := *cmp.Or(outcome.Staged, new(control.StageRevision)), *cmp.Or(outcome.FromStage, new(control.StageRevision))
	otherRevision := p.FromStage.Revision != 0 && p.FromStage.Revision != landed.Revision
	if p.Stage == staged.Name && p.FromStage.Name == landed.Name && !otherRevision {
		return nil
	}
	return commit.Refusal{Err: fail.As(fail.ErrUsage, "nothing was published: the id %q was used for another change, in %s; give this one a new id", p.Name, outcome.Target())}
}

// checkStagedAlready reports whether the request's stage or the head has its changes. It refuses one with a path that neither has.
func (p *publication) checkStagedAlready(ctx context.Context, earlier control.StageRevision) (saved bool, _ error) {
	g := &stageGroup{publishService: p.publishService, leader: p.leader, name: p.Stage}
	if err := g.look(ctx); err != nil {
		return false, err
	}
	preview := manifest.Tree{Nodes: commit.Retained(p.replica.store.Nodes()), Root: g.preview.Root.Tree}
	for c, err := range p.changes(ctx) {
		if err != nil {
			return false, err
		}
		held, err := preview.Find(ctx, c.Path)
		if err != nil {
			return false, err
		}
		refilled := held.Kind == manifest.Dir && c.New.Kind == manifest.Absent
		if !commit.MayRead(p.grant, c) || held.Kind != c.New.Kind && !refilled {
			return false, commit.Refusal{Err: fail.As(fail.ErrUsage,
				"nothing was staged: the id %q was used for %s, and neither that stage nor the head has this change to %q; give it a new id", p.Name, earlier, c.Path)}
		}
	}
	return p.newJudge(nil).HeldBy(ctx, preview.Root)
}

// findEarlier looks up what an earlier request did. That isn't known if the record has lost it.
func (p *publication) findEarlier(ctx context.Context, outcome control.Outcome) (_ commit.Earlier, known bool, _ error) {
	earlier := commit.Earlier{Version: outcome.Version, Made: outcome.Made, Paths: func(func(control.Path, error) bool) {}}
	root, err := p.acquire(ctx, outcome.Version)
	if errors.Is(err, fail.ErrExpired) {
		earlier.Expired = true
		root, err = p.acquire(ctx, p.replica.head().Version)
	}
	if err != nil {
		return earlier, false, err
	}
	earlier.Tree = root.Tree
	if !outcome.Made {
		return earlier, !earlier.Expired && p.Undoes == "", nil // only its version shows what it asked for
	}
	found, err := p.findRecorded(ctx, outcome.Version)
	if err != nil {
		return earlier, false, err
	}
	if found == nil || found.PathsUnknown {
		return earlier, false, nil
	}
	earlier.Paths = found.AllPaths
	if found.Action == control.Reverted {
		earlier.Undoes = found.Subject
	}
	// A version that a recovery took from mirrors has no name in the record, which then can't say whether it was a revert.
	return earlier, found.ID != "" || p.Undoes == "", nil
}

// findRecorded returns the record's entry for the earlier request, or nil. A recovery's own version
// stands for those that it renumbered, but their paths are recorded under their first numbers.
func (p *publication) findRecorded(ctx context.Context, version uint64) (*record.Version, error) {
	current := p.replica.record()
	p.onClose(p.replica.holdRecord(current))
	found, err := record.FindVersion(ctx, p.replica.store, current, version)
	if err != nil {
		return nil, err
	}
	if found == nil || found.Action != control.Recovered {
		return found, nil
	}
	act, err := p.replica.findNamedAct(ctx, p.by.Name, p.Name)
	if err != nil {
		return nil, err
	}
	if act.Version == 0 {
		return nil, nil
	}
	return record.FindVersion(ctx, p.replica.store, current, act.Version)
}
