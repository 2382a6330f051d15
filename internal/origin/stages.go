package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/stage"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// This file has a publication's steps for stages, and the other calls about them. stagequeue.go
// commits the publishes to a stage, and stagetrees.go keeps their trees on every node.

func (s *publishService) stageObjects() stage.Objects {
	return stage.Objects{Store: s.replica.store, Scratch: s.spoolDir}
}

// checkStageRequest refuses what a stage could not honour.
func checkStageRequest(r control.Request) error {
	lands := r.FromStage != control.StageRevision{}
	switch {
	case r.Stage == "" && !lands:
		return nil
	case r.Stage != "" && lands:
		return errors.New("a publish can't both land a stage and add to one")
	case r.Revert != 0 || r.Undoes != "":
		return errors.New("a revert can't be staged, or land a stage")
	case lands:
		return control.CheckStageName(r.FromStage.Name)
	case r.KeepTimes:
		return errors.New("a stage keeps no times: its files get theirs when it lands")
	}
	return control.CheckStageName(r.Stage)
}

// addToStage is the rest of runNew for a publish to a stage.
func (p *publication) addToStage(ctx context.Context) state.Result {
	if p.Intent != nil && len(p.Intent.Depends) > 0 {
		return state.Result{Err: fail.As(fail.ErrUsage, "a stage keeps no dependencies: give --depends when it lands")}
	}
	if p.deletesUnseen() && !p.DryRun {
		return state.Result{Err: fail.As(fail.ErrUsage, `--delete needs --base N to stage a deletion; to take a path out of the stage, `+
			`run "slipway stage remove %s PATH", with release 0.8.0 or later`, p.Stage)}
	}
	if (p.Sync || p.Intact || p.Expect != nil) && !p.grantCoversScope() { // a refusal could name staged paths outside it
		return state.Result{Err: fail.As(control.ErrDenied, "to sync or check a stage, publisher %q must give a --prefix within %q", p.grant.Name, p.grant.Prefixes)}
	}
	if p.DryRun {
		p.noteStagedBefore(ctx)
		return p.dryRunOnStage(ctx)
	}
	result := p.checkAndStage(ctx)
	if errors.Is(result.Err, control.ErrIncomplete) && p.fetchMissing(ctx) {
		result = p.checkAndStage(ctx)
	}
	if _, refused := errors.AsType[control.Decided](result.Err); refused || (result.Landed && !result.Outcome.Made) {
		_ = p.leader.fruitless.of(p.by).Wait(ctx) // the outcome stands in any case
	}
	return result
}

// deletesUnseen reports whether the request names deletions with no base. Publishers before 0.8.0 meant take-outs by that.
func (p *publication) deletesUnseen() bool {
	if p.Intent == nil || p.Intent.TakesOut || p.Intent.SpreadOnly {
		return false
	}
	return p.Base == 0 && len(p.Intent.Delete) > 0
}

func (p *publication) grantCoversScope() bool {
	return commit.MayRead(p.grant, manifest.Change{Path: string(p.Scope)})
}

func (p *publication) checkAndStage(ctx context.Context) state.Result {
	if small, _ := p.prepareSmall(ctx); !small { // the full check meets any error again
		if err := p.checkStagedFiles(ctx); err != nil {
			return state.Result{Err: err}
		}
		p.draft.slow = p.hasManyChanges(ctx)
	}
	p.yieldSlot()
	p.leader.uploads.forwarders.get(p.upload).Drain(ctx, p.activity.begin) // or its group would wait for it, and fetch the same bytes again
	unlock, err := p.gateway.lockRequest(ctx, p.by, p.ID, p.Name)
	if err != nil {
		return state.Result{Err: err}
	}
	defer unlock()
	release, err := p.leader.stages.claims.claim(ctx, p.Stage, isEmbargo(p.replica.stages(), p.Stage), p.uploaded(ctx))
	if err != nil {
		return state.Result{Err: err}
	}
	defer release()
	if err := p.checkEmbargo(ctx); err != nil { // again, now that no other stage can gain its files
		return p.failUnlessDecided(ctx, err)
	}
	p.noteStagedBefore(ctx)
	return p.leader.stages.add(ctx, p)
}

// hasManyChanges reports whether the request holds too much memory to wait beyond its publisher's share of calls.
func (p *publication) hasManyChanges(ctx context.Context) bool {
	count := 0
	for _, err := range p.changes(ctx) {
		if count++; err != nil || count > maxTurnChanges {
			return true
		}
	}
	return false
}

// checkStagedFiles checks the files' hashes. One that is taken down may have been erased again, and must not be asked for.
func (p *publication) checkStagedFiles(ctx context.Context) error {
	defer p.activity.begin()()
	p.leader.uploads.prehashers.byName.Remove(p.upload) // which stops it
	orders := p.replica.takedowns()
	return p.checkFiles(ctx, func(yield func(manifest.Change, error) bool) {
		for c, err := range p.uploaded(ctx) {
			if takenDown := orders.Check(c.New.Sum); takenDown != nil {
				err = fmt.Errorf("%q can't be staged: its bytes were %w", c.Path, takenDown)
			}
			if !yield(c, err) {
				return
			}
		}
	})
}

func (p *publication) dryRunOnStage(ctx context.Context) state.Result {
	if err := p.gateway.confirm(ctx); err != nil {
		return state.Result{Err: err}
	}
	defer p.activity.begin()()
	g := &stageGroup{publishService: p.publishService, leader: p.leader, name: p.Stage}
	if err := g.look(ctx); err != nil {
		return state.Result{Err: err}
	}
	if err := g.judge(&addition{publication: p, ctx: ctx}, new(state.Addition)); err != nil {
		return state.Result{Err: err}
	}
	result := p.draft.result
	outcome := state.Counts{result.Added, result.Changed, result.Deleted}.Outcome(p.replica.head())
	outcome.Staged = &control.StageRevision{Name: p.Stage, Revision: g.stages.Find(p.Stage).Last}
	return p.reportEffects(ctx, outcome)
}

// openLanding finds the revisions that the request is to land, and keeps them until it ends.
func (p *publication) openLanding(ctx context.Context) error {
	if err := p.gateway.confirm(ctx); err != nil {
		return err
	}
	found, release, err := p.replica.acquireStage(p.FromStage)
	if err != nil {
		return err
	}
	p.onClose(release)
	p.landing = found.Landing()
	p.staged = p.stageObjects().Landing(found)
	if err := view(p.replica, func(s *state.State) error { return s.CheckLanding(p.landing) }); err != nil {
		return err
	}
	if err := p.awaitOldNodes(found); err != nil {
		return err
	}
	var rehearsing sync.WaitGroup
	defer rehearsing.Wait()
	rehearsing.Go(func() { p.openRehearsal(ctx, found) })
	return p.checkSoundOnMajority(ctx, p.leader.readAhead.unread(found), flatOut)
}

// listStages serves [control.ListStages].
func (s *publishService) listStages(ctx context.Context, from control.Caller, _ control.None) ([]control.Stage, error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayAdd); err != nil {
		return nil, err
	}
	return view(s.replica, func(current *state.State) []control.Stage {
		all := []control.Stage{}
		for _, open := range current.Stages().Open {
			described := current.Describe(open)
			described.Open = current.Stages().IsOpenName(open.Name)
			all = append(all, described)
		}
		return all
	}), nil
}

// readStage serves [control.Client.ReadStage].
func (s *publishService) readStage(ctx context.Context, from control.Caller, at control.StageRevision, reply control.StageReader) error {
	grant, err := s.gateway.admitConfirmed(ctx, from, control.MayAdd)
	if err != nil {
		return err
	}
	return s.withStage(ctx, from, at, func(found state.Stage) error {
		described := view(s.replica, func(current *state.State) control.Stage { return current.Describe(found) })
		return reply(described, func(yield func(manifest.Change, error) bool) {
			for c, err := range s.stageObjects().Changes(ctx, found) {
				if (err != nil || commit.MayRead(grant, c)) && !yield(c, err) {
					return
				}
			}
		})
	})
}

// findStagedFile returns the file that a takedown names.
func (s *publishService) findStagedFile(ctx context.Context, at control.StageRevision, path string) (manifest.Entry, error) {
	if s.replica.head().Version == 0 {
		return manifest.Entry{}, fail.As(fail.ErrUsage, "nothing can be taken down before the first version; drop the stage instead")
	}
	found, release, err := s.replica.acquireStage(at)
	if err != nil {
		return manifest.Entry{}, err
	}
	defer release()
	for c, err := range s.stageObjects().Changes(ctx, found) {
		if err != nil {
			return manifest.Entry{}, err
		}
		if c.Path == path && c.New.Size > 0 {
			return c.New, nil
		}
	}
	return manifest.Entry{}, fail.As(fail.ErrNotFound, "stage %s brings no bytes at %q", at, path)
}

// withStage calls use with a stage whose tree is kept meanwhile, as one of the caller's limited calls.
func (s *publishService) withStage(ctx context.Context, from control.Caller, at control.StageRevision, use func(state.Stage) error) error {
	defer s.activity.reportTo(from)()
	endCall, err := s.calls.acquire(ctx, from.Identity)
	if err != nil {
		return err
	}
	defer endCall()
	defer s.activity.begin()()
	found, release, err := s.replica.acquireStage(at)
	if err != nil {
		return err
	}
	defer release()
	return use(found)
}

// spreadStage serves [control.SpreadStage].
func (s *publishService) spreadStage(ctx context.Context, from control.Caller, seen control.StageRevision) (control.None, error) {
	return control.None{}, s.controlStage(ctx, from, seen.Name, func(leader *leaderState, found state.Stage) error {
		if seen.Revision < found.Opened {
			return control.NoSuchStage(seen.String())
		}
		if err := s.checkSpreadDiscloses(ctx, from, found); err != nil {
			return err
		}
		if !found.Spreading && found.Last > found.Opened { // a later revision may have taken files out
			if err := (&stageGroup{publishService: s, leader: leader, name: found.Name}).prune(); err != nil {
				return err
			}
		}
		return s.gateway.propose(state.Command{By: from.Identity, Spread: &found.Landing().StageRevision}).Err
	})
}

// resumeStage serves [control.ResumeStage].
func (s *publishService) resumeStage(ctx context.Context, from control.Caller, seen control.StageRevision) (control.None, error) {
	return control.None{}, s.controlStage(ctx, from, seen.Name, func(_ *leaderState, found state.Stage) error {
		if !found.Suspended {
			return nil
		}
		if trust.Epoch(seen.Revision) < trust.Epoch(found.Last) { // it was seen before the recovery
			return found.CheckResumed()
		}
		return s.gateway.propose(state.Command{By: from.Identity, ResumeStage: &found.Landing().StageRevision}).Err
	})
}

// dropStage serves [control.DropStage].
func (s *publishService) dropStage(ctx context.Context, from control.Caller, drop control.StageDrop) (control.None, error) {
	err := s.controlStage(ctx, from, drop.Name, func(leader *leaderState, _ state.Stage) error {
		checked, err := s.checkDropDiscloses(ctx, drop)
		if err != nil {
			return err
		}
		if err := s.gateway.propose(state.Command{By: from.Identity, Drop: &drop, DropCheck: checked}).Err; err != nil {
			return err
		}
		rest := s.replica.stages().Find(drop.Name)
		if len(rest.Revisions) == 0 {
			return nil
		}
		// Under embargo that only counts its size again.
		if err := (&stageGroup{publishService: s, leader: leader, name: drop.Name}).prune(); err != nil && rest.Spreading {
			return fmt.Errorf("the changes are dropped, but mirrors still get their files, so run this again: %w", err)
		}
		return nil
	})
	if errors.Is(err, fail.ErrNotFound) { // the call is being repeated, or a landing has come first
		err = s.replica.stages().CheckDrop(drop)
	}
	return control.None{}, err
}

// controlStage calls change under the stage's lock, if the caller's grant covers all of its changes.
func (s *publishService) controlStage(ctx context.Context, from control.Caller, name string, change func(*leaderState, state.Stage) error) error {
	leader, grant, err := s.gateway.admit(ctx, from, control.MayRunStages)
	if err != nil {
		return err
	}
	if err := s.gateway.confirm(ctx); err != nil {
		return err
	}
	defer s.activity.reportTo(from)()
	unlock, err := leader.stages.changing.Lock(ctx, name)
	if err != nil {
		return err
	}
	defer unlock()
	found, err := s.replica.stages().At(control.StageRevision{Name: name})
	if err != nil {
		return err
	}
	if err := s.checkControls(ctx, grant, name); err != nil {
		return err
	}
	err = change(leader, found)
	if errors.Is(err, state.ErrStale) {
		return &control.RetryError{Reason: "the stage has changed"}
	}
	return err
}

// checkControls looks at each revision by itself, since mirrors also get the files that later ones have replaced.
// A grant for the whole tree needs no reading, so it can drop a stage that is damaged.
func (s *publishService) checkControls(ctx context.Context, grant control.Grant, name string) error {
	if len(grant.Prefixes) == 0 {
		return commit.CheckControls(grant, manifest.Change{})
	}
	defer s.activity.begin()()
	found, release, err := s.replica.acquireStage(control.StageRevision{Name: name})
	if err != nil {
		return err
	}
	defer release()
	for one := range slices.Chunk(found.Revisions, 1) {
		found.Revisions = one
		for c, err := range s.stageObjects().Changes(ctx, found) {
			if err := cmp.Or(err, commit.CheckControls(grant, c)); err != nil {
				return err
			}
		}
	}
	return nil
}
