package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/base/release"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/missed"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// Staged revisions that only an old node has come back too, in a suspended stage that stays under embargo.
// They join the rest of their stage, since they may replace its files or take them out.

// revisionsAtOnce keeps them well within a log entry.
const revisionsAtOnce = 8_000

// awaitOldNodes holds back a stage from before a recovery until each old node has been tried, and those in reach have told all.
func (p *publication) awaitOldNodes(found state.Stage) error {
	return view(p.replica, func(s *state.State) error {
		if !s.AtVersion9() || !found.Precedes(s.Head().Version) {
			return nil
		}
		for _, old := range s.LeftBehind {
			if asked, _ := p.leader.asked.Load(old.Address); !old.Heard && asked != true {
				return &control.RetryError{Reason: fmt.Sprintf("the old node %s may have more of the stage, and is being asked; to do without that, stop it", old.Address)}
			}
		}
		return nil
	})
}

// takeTail takes in the ids, endings and reverts that are only at the end of an old node's log.
func (n *oldNode) takeTail(ctx context.Context) error {
	_, permit := n.proof()
	tail, err := leftTailCall.Do(ctx, n.control, permit)
	if errors.Is(err, control.ErrNoSuchCall) {
		return nil
	}
	r := n.returner
	for _, command := range view(r.replica, func(s *state.State) []state.Command {
		return append(s.MissedIDs(tail.IDs), s.LateEnds(tail.LateEnds)...)
	}) {
		err = cmp.Or(err, r.publishes.gateway.propose(command).Err)
	}
	return err
}

// checkHasNoStages is for a node on release 0.8.0, which can't give them.
func checkHasNoStages(ctx context.Context, node *wire.Client, keys *trust.Chain) error {
	theirs, err := node.Checkpoint(ctx, keys, nil)
	if err != nil {
		return err
	}
	contents, err := theirs.Contents()
	if contents.Revisions > 0 {
		return fmt.Errorf("it has %d staged revisions, which its release can't give back: start it with release %s", contents.Revisions, release.Version)
	}
	return err
}

// stages returns an old node's.
func (n *oldNode) stages(ctx context.Context) (all []state.Stage, _ error) {
	var query leftStagesQuery
	_, query.Permit = n.proof()
	for {
		page, err := leftStagesCall.Do(ctx, n.control, query)
		if errors.Is(err, control.ErrNoSuchCall) {
			r, url := n.returner.replica, "http://"+n.Address
			client := r.peers.Public([]string{url})
			defer client.CloseIdleConnections()
			return nil, checkHasNoStages(ctx, wire.NewClient(url, client), r.keys())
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

// bringBackStages stages the revisions that an old node has and the origin lacks. It counts those that are damaged there.
func (s *publishService) bringBackStages(leader *leaderState, server string, theirs []state.Stage, from *fetch.Pool) (leftOut int, _ error) {
	unlock, err := leader.stages.changing.Lock(leader.ctx, returning+"revisions")
	if err != nil {
		return 0, err
	}
	defer unlock()
	s.replica.mu.RLock()
	lacked, err := s.replica.state.Lacking(theirs)
	s.replica.mu.RUnlock()
	if err != nil {
		return 0, err
	}
	defer s.replica.leases.Use(returning + server)()
	for _, stage := range lacked {
		whole := theirs[slices.IndexFunc(theirs, func(t state.Stage) bool { return t.Name == stage.Name })]
		r := revisionReturn{stageGroup: &stageGroup{publishService: s, leader: leader}, theirs: whole, from: from}
		if failure := r.takeAll(stage); failure != nil { // which must not keep the other stages back
			err = cmp.Or(err, fmt.Errorf("stage %q: %w", stage.Name, failure))
		}
		leftOut += r.leftOut
	}
	if err == nil {
		s.replica.leases.Drop(returning + server)
	}
	return leftOut, err
}

// A revisionReturn brings back one stage of an old node.
type revisionReturn struct {
	*stageGroup
	theirs  state.Stage // with all its revisions
	from    *fetch.Pool
	leftOut int
}

func (r *revisionReturn) takeAll(lacked state.Stage) error {
	parts := slices.Collect(slices.Chunk(lacked.Revisions, revisionsAtOnce))
	for i, part := range parts {
		lacked.Revisions = part
		if err := r.take(lacked, i == len(parts)-1); err != nil {
			return err
		}
	}
	return nil
}

// take fetches and commits some revisions. isLast says that no more are lacking.
func (r *revisionReturn) take(lacked state.Stage, isLast bool) error {
	ctx, end := r.begin()
	defer end()
	target, err := r.replica.stages().HomeFor(lacked, r.theirs)
	if err != nil {
		return err
	}
	r.name = target.Name
	r.read()
	trees, err := r.fetch(ctx, target.Tree, lacked.Revisions)
	if isDamage(err) {
		if lacked.Revisions, err = r.soundAmong(ctx, lacked.Revisions); err != nil || len(lacked.Revisions) == 0 {
			return err
		}
		lacked.ValidFrom = lacked.Last + 1
		trees, err = r.fetch(ctx, target.Tree, lacked.Revisions)
	}
	if err != nil {
		return err
	}
	release, err := r.store(ctx, trees.Tree)
	defer release()
	if err != nil {
		return err
	}
	back := state.Return{Stage: target.Name, LeftOut: r.leftOut}
	if isLast && r.leftOut == 0 {
		back.Tree = r.theirs.Tree
	}
	staging := state.Staging{
		Stage: target.Name, Last: target.Last, From: target.Tree, Takedowns: r.head.Takedowns.Serial,
		To: trees, Return: &back, Restored: &lacked,
	}
	if err := r.gateway.propose(state.Command{Staging: &staging}).Err; err != nil {
		return err
	}
	r.replica.log.Warn(describeReturn(back))
	return nil
}

// fetch makes the store hold a stage's tree with those revisions added.
func (r *revisionReturn) fetch(ctx context.Context, onto object.ID, revisions []state.Revision) (state.StageTrees, error) {
	theirs := manifest.Tree{Nodes: missed.NewFetcher(r.replica.store, r.from, r.head.Takedowns), Root: r.theirs.Tree}
	trees, err := r.stageObjects().Graft(ctx, onto, theirs, revisions, r.replica.store.Put)
	if err != nil {
		return trees, err
	}
	return trees, transfer.Sync(ctx, r.replica.store, r.from, trees.Tree, transfer.SyncOptions{})
}

// soundAmong fetches revisions one by one, to learn which the old node can give.
func (r *revisionReturn) soundAmong(ctx context.Context, revisions []state.Revision) (sound []state.Revision, _ error) {
	for one := range slices.Chunk(revisions, 1) {
		switch _, err := r.fetch(ctx, object.ID{}, one); {
		case err == nil:
			sound = append(sound, one...)
		case isDamage(err):
			r.leftOut++
		default:
			return nil, err
		}
	}
	return sound, nil
}

func isDamage(err error) bool {
	return replication.Refusals(err) > 0 || errors.Is(err, manifest.ErrSkipNode)
}
