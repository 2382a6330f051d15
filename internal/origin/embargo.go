package origin

import (
	"cmp"
	"context"
	"errors"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A file that only embargoes hold may enter no version, and no stage that is open or spreading. It may enter
// another embargo, and is then recorded as borrowed. A stage's borrowed files are checked again when it spreads or lands.

// isEmbargo reports whether the stage with a name, which may have yet to begin, is meant to keep its files private.
func isEmbargo(stages state.Stages, name string) bool {
	return !stages.Find(name).Spreading && !stages.IsOpenName(name) && !control.IsWhenSpread(name)
}

// openStage serves [control.OpenStage].
func (s *publishService) openStage(ctx context.Context, from control.Caller, mark control.StageMark) (none control.None, _ error) {
	_, grant, err := s.gateway.admit(ctx, from, control.MayRunStages)
	if err != nil {
		return none, err
	}
	if len(grant.Prefixes) > 0 { // the mark also counts for stages yet to come, whatever their paths
		return none, fail.As(control.ErrDenied, "publisher %q is held to %q; to open or close a stage's name, use the admin's key or one for the whole tree", grant.Name, grant.Prefixes)
	}
	if err := control.CheckStageName(mark.Name); err != nil {
		return none, err
	}
	return none, s.gateway.propose(state.Command{By: from.Identity, OpenStage: &state.OpenName{Name: mark.Name, Close: mark.Close, Seen: mark.Seen}}).Err
}

func (p *publication) embargoGuard() embargoGuard {
	g := embargoGuard{publishService: p.publishService, grant: p.grant, except: p.Stage}
	if p.Intent != nil {
		g.allowed = p.Intent.AllowStaged
	}
	return g
}

// checkEmbargo refuses a request that would disclose a file which only embargoes hold.
func (p *publication) checkEmbargo(ctx context.Context) error {
	if p.Stage != "" && (p.Intent == nil || !p.Intent.SpreadOnly) && isEmbargo(p.replica.stages(), p.Stage) {
		return nil
	}
	p.embargoChecked = true
	guard := p.embargoGuard()
	if p.landing != nil {
		guard.landing = p.landing.StageRevision
	}
	if p.landing != nil && !p.replica.stages().Find(p.landing.Name).IsPreparedAt(p.landing.Revision) { // or else its files are public
		if err := p.embargoGuard().checkBorrowed(ctx, p.landing.StageRevision, "published"); err != nil {
			return err
		}
	}
	if guard.allows(string(p.Scope)) {
		return nil
	}
	held, err := guard.find(ctx, p.uploaded(ctx))
	if err != nil || held == nil {
		return err
	}
	if p.Stage != "" && !control.IsWhenSpread(p.Stage) {
		return fail.As(fail.ErrConflict, "nothing was staged, because these files are under embargo in stage %s, and %s would disclose them; "+
			"leave them out with --exclude or --paths-from, or land that stage first, or give --allow-staged PATH, with release 0.7.0 or later%s:%s",
			held.stage, p.Stage, held.orOpen(), held.list(string(p.Scope)))
	}
	return fail.As(fail.ErrConflict, "nothing was published, because these files are under embargo in stage %s; leave them out with --exclude or --paths-from, "+
		"or land them with --from-stage, or to publish them now give --allow-staged PATH, with release 0.7.0 or later%s:%s",
		held.stage, held.orOpen(), held.list(string(p.Scope)))
}

// noteStagedBefore lists the files that an embargo can't keep private, since another stage had them first. It goes by
// the stages' sums alone, so as to cost an addition little. Those have no paths, so a key with prefixes is told nothing.
func (p *publication) noteStagedBefore(ctx context.Context) {
	guard := p.embargoGuard()
	others := guard.unspread()
	if p.embargoChecked || len(others) == 0 || len(p.grant.Prefixes) > 0 {
		return
	}
	p.stagedBefore = control.PathList{}
	defer p.activity.begin()()
	sums, err := guard.sums(ctx, others)
	if err != nil { // a stage that can't be read can't land either
		return
	}
	for c, err := range p.uploaded(ctx) {
		if err != nil { // which the addition meets too
			return
		}
		if c.New.Kind == manifest.File && !guard.allows(c.Path) && len(sums.holding(c.New)) > 0 && !guard.isNoSecret(ctx, c.New) {
			p.stagedBefore.Add(c.Path)
		}
	}
}

// checkSpreadDiscloses is checkEmbargo for a spread.
func (s *publishService) checkSpreadDiscloses(ctx context.Context, from control.Caller, found state.Stage) error {
	grant, err := s.replica.authorize(from.Identity, control.MayRunStages)
	if err != nil || found.Spreading {
		return err
	}
	return embargoGuard{publishService: s, grant: grant}.checkBorrowed(ctx, control.StageRevision{Name: found.Name}, "spread")
}

// checkDropDiscloses is for the revisions that stay in a spreading stage. If they would land a file that
// a dropped one had kept from the mirrors, the stage stops spreading, and so meets every check again.
func (s *publishService) checkDropDiscloses(ctx context.Context, drop control.StageDrop) (*state.DropCheck, error) {
	rest := view(s.replica, func(current *state.State) state.Stage { return current.AfterDrop(drop) })
	if !rest.Spreading || len(rest.Revisions) == 0 {
		return nil, nil
	}
	defer s.activity.begin()()
	checked, guard := &state.DropCheck{Left: len(rest.Revisions)}, embargoGuard{publishService: s}
	err := guard.read(control.StageRevision{Name: drop.Name}, func(state.Stage) error {
		for c, err := range s.stageObjects().Unspread(ctx, rest) {
			if checked.EndsSpreading = err != nil || !guard.isNoSecret(ctx, c.New); checked.EndsSpreading {
				return err
			}
		}
		return nil
	})
	if checked.EndsSpreading = checked.EndsSpreading || err != nil; !checked.EndsSpreading { // damage mustn't hold up a drop
		return checked, nil
	}
	return checked, cmp.Or(ctx.Err(), view(s.replica, (*state.State).RequireVersion9))
}

// checkBorrowed refuses to disclose the files that a stage took from an embargo which still holds them.
func (g embargoGuard) checkBorrowed(ctx context.Context, at control.StageRevision, done string) error {
	defer g.activity.begin()()
	found, release, err := g.replica.acquireStage(at)
	if err != nil {
		return err
	}
	defer release()
	g.except = at.Name
	held, err := g.find(ctx, g.stageObjects().BorrowedFiles(ctx, found))
	if err != nil || held == nil {
		return err
	}
	return fail.As(fail.ErrConflict, `nothing was %s, because stage %s has files that are under embargo in stage %s; take them out with "slipway stage remove %[2]s PATH", `+
		"or land that stage first, or to disclose them stage them again with --allow-staged PATH%[4]s:%[5]s", done, at.Name, held.stage, held.orOpen(), held.list(""))
}

// borrows returns a test for the files that an addition takes from another embargo. It errs towards yes, which only costs a later check.
func (g *stageGroup) borrows(a *addition) func(manifest.Change) bool {
	guard := a.embargoGuard()
	if g.embargoes == nil && g.embargoesErr == nil {
		g.embargoes, g.embargoesErr = guard.sums(a.ctx, guard.embargoes())
	}
	return func(c manifest.Change) bool {
		return !guard.allows(c.Path) && (g.embargoesErr != nil || len(g.embargoes.holding(c.New)) > 0)
	}
}

// checkEmbargo is for an addition whose stage has been spread or opened since it arrived.
func (g *stageGroup) checkEmbargo(a *addition) error {
	if a.embargoChecked {
		return nil
	}
	err := a.checkEmbargo(a.ctx)
	if errors.Is(err, fail.ErrConflict) {
		return commit.Refusal{Err: err}
	}
	return err
}

// checkSpreadWithin refuses to disclose a change on the word of a key that couldn't have made it.
func (g *stageGroup) checkSpreadWithin(a *addition) error {
	found := g.stages.Find(g.name)
	if !found.Spreading || len(found.SpreadWithin) == 0 {
		return nil
	}
	for c, err := range a.changes(a.ctx) {
		if err != nil {
			return err
		}
		if !commit.MayRead(control.Grant{Prefixes: found.SpreadWithin}, c) {
			return commit.Refusal{Err: fail.As(fail.ErrConflict, "nothing was staged: %q would be public at once, since a key that is held to %q has spread this stage; "+
				`use another stage, or to disclose it run "slipway stage spread %s" first`, c.Path, found.SpreadWithin, g.name)}
		}
	}
	return nil
}
