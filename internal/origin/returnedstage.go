package origin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/missed"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/stage"
	"github.com/harborline/slipway/internal/origin/state"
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

// bringBack stages what one server has and the origin lacks. It returns the return that has the server's newest version, if any does.
func (s *publishService) bringBack(leader *leaderState, server string, list missed.Lister, from *fetch.Pool) (none state.Return, _ error) {
	g := &stageGroup{publishService: s, leader: leader}
	ctx, end := g.begin()
	defer end()
	defer s.replica.leases.Use(returning + server)()
	known, err := s.knownHistory()
	if err != nil {
		return none, err
	}
	gap, err := missed.Find(ctx, list, known.Has)
	if err != nil {
		return none, err
	}
	steps := known.Steps(gap)
	if len(steps) == 0 {
		earlier, _ := known.ReturnOf(gap.Base)
		return earlier, nil
	}

	g.read()
	patterns, err := writeonce.InForce(g.head.Paths.Immutable(), math.MaxUint64)
	if err != nil {
		return none, err
	}
	names := writeonce.NewLedger(patterns, g.head.Paths)
	back, err := g.replayAll(ctx, steps, missed.NewFetcher(s.replica.store, from, g.head.Takedowns), names)
	if err != nil {
		return none, err
	}
	// Readers may have had those files, whether or not the stage ever lands.
	tombstones := names.Tombstones(g.head.Paths.Size(), view(s.replica, (*state.State).Checkpoint).RecoveredAt(g.replica.head().Version))
	if err := s.gateway.restorePaths(ctx, checkpoint.PathRules{Tombstones: tombstones}); err != nil {
		return none, err
	}
	// Another server may have given the same meanwhile.
	unlock, err := leader.stages.changing.Lock(ctx, returning)
	if err != nil {
		return none, err
	}
	defer unlock()
	if known, err = s.knownHistory(); err != nil {
		return none, err
	}
	newest := steps[len(steps)-1].To
	if earlier, found := known.ReturnOf(newest); (found && earlier.LeftOut <= back.LeftOut) || (len(gap.Versions) > 0 && known.Has(newest)) {
		return earlier, nil
	}
	if err := g.commitReturn(ctx, &back, known.Returns); err != nil {
		return none, err
	}
	s.replica.leases.Drop(returning + server)
	if back.Stage != "" {
		s.replica.log.Warn(describeReturn(back), "from", server)
	}
	return back, nil
}

func (s *publishService) knownHistory() (missed.Known, error) {
	s.replica.mu.RLock()
	current := s.replica.state
	known := missed.Known{Keys: current.Chain().Latest(), Roots: current.Roots(), Returns: slices.Clone(current.Returns)}
	signed := current.Checkpoint()
	s.replica.mu.RUnlock()
	contents, err := signed.Contents()
	known.Recent = contents.Versions
	return known, err
}

// replayAll makes a revision of each step that has any change to keep, and tells names of its files.
func (g *stageGroup) replayAll(ctx context.Context, steps []missed.Step, fetcher *missed.Fetcher, names *writeonce.Ledger) (back state.Return, _ error) {
	pathsRoom := maxStageGroupBytes
	for _, step := range steps {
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
	g.name = fmt.Sprint("returned-", back.Version)
	isUsed := func(r state.Return) bool { return r.Stage == g.name }
	for n := 2; len(g.stages.Find(g.name).Revisions) > 0 || slices.ContainsFunc(earlier, isUsed); n++ {
		g.name = fmt.Sprintf("returned-%d.%d", back.Version, n)
	}
	if err := g.stages.CheckRoom(g.name, len(g.revisions)); err != nil {
		return err
	}
	back.Stage, g.returned = g.name, back
	return g.propose(ctx).Err
}

func describeReturn(back state.Return) string {
	text := fmt.Sprintf("the recovery lacked versions up to %d, whose changes are now in stage %q", back.Version, back.Stage)
	if back.LeftOut > 0 {
		text += fmt.Sprintf(", but for %d damaged files or folders that another old node may have", back.LeftOut)
	}
	return text + fmt.Sprintf(`: check "slipway stage show %s", and then resume and land it, or drop it`, back.Stage)
}
