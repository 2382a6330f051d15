package origin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/missed"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/stage"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/read/writeonce"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// Versions that a recovery missed come back as a suspended stage, with a revision for each. They
// don't land by themselves, since their key has been retired, and the head has moved on without them.

const (
	// returning names the job, in the lease table, that keeps what has arrived from one try to the next.
	returning = "returning/"
	// quotedMessage is how much of a version's message its revision repeats.
	quotedMessage = 200
)

// returnedBy stands for the publisher of such a revision.
var returnedBy = credential.Identity{Role: credential.Admin, Name: "recover"}

// bringBack stages what one server has and the origin lacks.
func (s *publishService) bringBack(leader *leaderState, server string, list missed.Lister, from *fetch.Pool) error {
	defer s.replica.leases.Use(returning + server)()
	for {
		err := (&stageGroup{publishService: s, leader: leader}).tryReturn(server, list, from)
		if !errors.Is(err, errOtherReturn) {
			return err
		}
	}
}

// errOtherReturn says that another server has given something meanwhile, which a return must follow.
var errOtherReturn = errors.New("another return came first")

func (g *stageGroup) tryReturn(server string, list missed.Lister, from *fetch.Pool) error {
	ctx, end := g.begin()
	defer end()
	known := g.replica.knownHistory()
	gap, err := missed.Find(ctx, list, known.Has)
	if err != nil {
		return err
	}
	plan := known.Plan(gap)
	if len(plan.Steps) == 0 {
		return nil
	}

	g.read()
	fetcher := missed.NewFetcher(g.replica.store, from, g.head.Takedowns)
	if err := g.followEarlier(ctx, &plan, known, fetcher); err != nil {
		return err
	}
	patterns, err := writeonce.InForce(g.head.Paths.Immutable(), math.MaxUint64)
	if err != nil {
		return err
	}
	names := writeonce.NewLedger(patterns, g.head.Paths)
	back, err := g.replayAll(ctx, plan, fetcher, names)
	if err != nil {
		return err
	}
	// Readers may have had those files, whether or not the stage ever lands.
	tombstones := names.Tombstones(g.head.Paths.Size(), known.Checkpoint.RecoveredAt(g.replica.head().Version))
	if err := g.gateway.restorePaths(ctx, checkpoint.PathRules{Tombstones: tombstones}); err != nil {
		return err
	}
	if earlier, found := known.ReturnOf(plan.Steps[len(plan.Steps)-1].To); found && earlier.LeftOut <= back.LeftOut {
		return nil
	}

	unlock, err := g.leader.stages.changing.Lock(ctx, returning)
	if err != nil {
		return err
	}
	defer unlock()
	if !slices.Equal(g.replica.knownHistory().Returns, known.Returns) {
		return errOtherReturn
	}
	if err := g.commitReturn(ctx, &back, known.Returns); err != nil {
		return err
	}
	g.replica.leases.Drop(returning + server)
	if back.Stage != "" {
		g.replica.log.Warn(describeReturn(back), "from", server)
	}
	return nil
}

func (r *replica) knownHistory() missed.Known {
	return view(r, func(s *state.State) missed.Known {
		history := missed.History{Keys: s.Chain().Latest(), Checkpoint: s.Checkpoint()}
		return missed.Known{History: history, Roots: s.Roots(), Returns: s.Returns, Stages: s.Stages()}
	})
}

// followEarlier makes a plan start where the earlier returns end. Their changes are in their stages, or in the versions that landed those.
func (g *stageGroup) followEarlier(ctx context.Context, plan *missed.Plan, known missed.Known, fetcher *missed.Fetcher) (err error) {
	start := &plan.Steps[0].From
	for _, back := range plan.Earlier {
		before, hasBefore := known.Root(back.LandedIn - 1)
		after, hasAfter := known.Root(back.LandedIn)
		switch {
		case hasBefore && hasAfter:
			*start, err = fetcher.Advance(ctx, *start, manifest.Diff(ctx, g.replica.store.Nodes(), before.Tree, after.Tree))
		case back.IsOpen(known.Stages):
			var open state.Stage
			var release func()
			if open, release, err = g.replica.acquireStage(control.StageRevision{Name: back.Stage}); err != nil {
				return err
			}
			*start, err = fetcher.Advance(ctx, *start, g.stageObjects().Changes(ctx, open))
			plan.Inexact = plan.Inexact || open.Revisions[0].Number != open.Opened
			release()
		case back.Stage != "":
			plan.Inexact = true
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// expectingContent lets changes land on the content that they replace, whichever version brought that.
func expectingContent(changes missed.Changes) missed.Changes {
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range changes {
			if c.Old.Stamp = 0; !yield(c, err) {
				return
			}
		}
	}
}

// replayAll makes a revision of each step that has any change to keep, and tells names of its files.
func (g *stageGroup) replayAll(ctx context.Context, plan missed.Plan, fetcher *missed.Fetcher, names *writeonce.Ledger) (back state.Return, _ error) {
	pathsRoom := maxStageGroupBytes
	back.Inexact = plan.Inexact
	for _, step := range plan.Steps {
		back.Version, back.Tree = step.To.Number, step.To.Tree
		if !step.To.ID.IsZero() {
			back.Committed = step.To.Number
		}
		var revision stage.Revision
		verdict := state.Addition{By: returnedBy, ID: state.ForStage(view(g.replica, (*state.State).NewRequestID)), Message: describeStep(step), Made: true}
		err := fetcher.Fetch(ctx, step, func(changes missed.Changes) (_ object.ID, err error) {
			if verdict.Paths, err = record.Staged(changes); err != nil {
				return object.ID{}, err
			}
			if err := names.AddLost(changes); err != nil {
				return object.ID{}, err
			}
			if plan.FollowsReturn {
				changes = expectingContent(changes)
			}
			w := g.newWriter(ctx, func(object.Object) error { return nil })
			revision, err = g.stageObjects().Replay(ctx, changes, g.head, w.Put)
			return revision.Content(), cmp.Or(w.Close(), err)
		})
		if err != nil {
			return back, fmt.Errorf("version %d: %w", step.To.Number, err)
		}
		if revision.IsEmpty() {
			continue
		}
		paths, _ := json.Marshal(verdict.Paths) // the log meets the same error
		if pathsRoom -= len(paths); pathsRoom < 0 {
			verdict.Paths = nil
		}
		verdict.Size = revision.Size()
		g.revisions, g.verdicts = append(g.revisions, revision), append(g.verdicts, verdict)
	}
	back.LeftOut = fetcher.LeftOut()
	return back, nil
}

func describeStep(step missed.Step) string {
	v := step.To
	text := fmt.Sprintf("version %d by %s", v.Number, v.Publisher)
	if v.ID.IsZero() {
		text += ", which may not have been acknowledged"
	}
	if step.Skips {
		text += ", with earlier versions whose publishers aren't known"
	}
	if step.KeepAbsent {
		text += ", as far as it differs from the recovery, and without deletions"
	}
	if len(v.Message) > 0 {
		text += ": " + string(v.Message[:min(len(v.Message), quotedMessage)])
	}
	return strings.ToValidUTF8(text, "")
}

// commitReturn gives a return a stage of its own, if it has any revision, and records it.
func (g *stageGroup) commitReturn(ctx context.Context, back *state.Return, earlier []state.Return) error {
	if len(g.revisions) == 0 {
		nothing := state.Staging{Last: g.stages.Find("").Last, Takedowns: g.head.Takedowns.Serial, Return: back}
		return g.gateway.propose(state.Command{Staging: &nothing}).Err
	}
	g.stages = g.replica.stages()
	g.name = fmt.Sprint(state.ReturnedPrefix, back.Version)
	isUsed := func(r state.Return) bool { return r.Stage == g.name }
	for n := 2; len(g.stages.Find(g.name).Revisions) > 0 || slices.ContainsFunc(earlier, isUsed); n++ {
		g.name = fmt.Sprintf("%s%d.%d", state.ReturnedPrefix, back.Version, n)
	}
	if err := g.stages.CheckRoom(g.name, len(g.revisions)); err != nil {
		return err
	}
	back.Stage, g.returned = g.name, back
	return g.propose(ctx).Err
}

func describeReturn(back state.Return) string {
	text := fmt.Sprintf("the recovery lacked versions up to %d, whose changes are now in stage %q", back.Version, back.Stage)
	damaged := "files or folders"
	if back.Version == 0 {
		text, damaged = fmt.Sprintf("the recovery lacked staged revisions, which are now in stage %q", back.Stage), "revisions"
	}
	if back.LeftOut > 0 {
		text += fmt.Sprintf(", but for %d damaged %s that another server may have", back.LeftOut, damaged)
	}
	if back.Inexact {
		text += ", perhaps without some deletions and reverts, since nobody has the version that they followed"
	}
	return text + fmt.Sprintf(`: check "slipway stage show %s", and then resume and land it, or drop it`, back.Stage)
}
