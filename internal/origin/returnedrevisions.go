package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// Staged revisions that only an old node has come back too, as a suspended stage that stays under embargo.
// It has their stage's name, or one made from it if that is in use.

// revisionsAtOnce keeps such a stage well within a log entry. More revisions make further stages.
const revisionsAtOnce = 8_000

// stages returns an old node's. One on release 0.8.0 gives none.
func (n *oldNode) stages(ctx context.Context) (all []state.Stage, _ error) {
	var query leftStagesQuery
	_, query.Permit = n.proof()
	for {
		page, err := leftStagesCall.Do(ctx, n.control, query)
		if errors.Is(err, control.ErrNoSuchCall) {
			return nil, nil
		}
		if err != nil || len(page) == 0 {
			return all, err
		}
		for _, stage := range page {
			if len(stage.Revisions) == 0 {
				return nil, fmt.Errorf("it lists no revision of stage %q", stage.Name)
			}
			if stage.Name == query.Stage && len(all) > 0 {
				all[len(all)-1].Revisions = append(all[len(all)-1].Revisions, stage.Revisions...)
			} else {
				all = append(all, stage)
			}
			query.Stage, query.After = stage.Name, stage.Revisions[len(stage.Revisions)-1].Number
		}
	}
}

// bringBackStages stages the revisions that an old node has and the origin lacks.
func (s *publishService) bringBackStages(leader *leaderState, server string, theirs []state.Stage, from *fetch.Pool) error {
	unlock, err := leader.stages.changing.Lock(leader.ctx, returning+"revisions")
	if err != nil {
		return err
	}
	defer unlock()
	s.replica.mu.RLock()
	lacked, err := s.replica.state.Lacking(theirs)
	s.replica.mu.RUnlock()
	if err != nil {
		return err
	}
	defer s.replica.leases.Use(returning + server)()
	for _, stage := range lacked {
		parts := slices.Collect(slices.Chunk(stage.Revisions, revisionsAtOnce))
		for i, part := range parts {
			if stage.Revisions = part; i > 0 {
				stage.ValidFrom = stage.Last + 1
			}
			if err := (&stageGroup{publishService: s, leader: leader}).takeBack(stage, from, i == len(parts)-1); err != nil {
				return fmt.Errorf("stage %q: %w", stage.Name, err)
			}
		}
	}
	s.replica.leases.Drop(returning + server)
	return nil
}

// takeBack fetches and commits one such stage. isLast says that no more of its revisions are lacking.
func (g *stageGroup) takeBack(stage state.Stage, from *fetch.Pool, isLast bool) error {
	ctx, end := g.begin()
	defer end()
	g.read()
	if err := transfer.Sync(ctx, g.replica.store, from, stage.Tree, transfer.SyncOptions{}); err != nil {
		return err
	}
	release, err := g.store(ctx, stage.Tree)
	defer release()
	if err != nil {
		return err
	}
	stages := g.replica.stages()
	_, name, err := stages.Restore(stage)
	if err != nil {
		return err
	}
	back := state.Return{Stage: name}
	if isLast {
		back.Tree = stage.Tree
	}
	staging := state.Staging{
		Stage: name, Last: stages.Find(name).Last, Takedowns: g.head.Takedowns.Serial,
		To: state.StageTrees{Tree: stage.Tree, Content: stage.Content}, Return: &back, Restored: &stage,
	}
	if err := g.gateway.propose(state.Command{Staging: &staging}).Err; err != nil {
		return err
	}
	g.replica.log.Warn(describeReturn(back))
	return nil
}
