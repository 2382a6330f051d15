package origin

import (
	"context"
	"runtime"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/stage"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store/refs"
)

// checkStageCall fails unless the node holds some revisions of a stage sound.
const checkStageCall control.Call[stageCheck, control.None] = "/v1/peer/check-stage"

// A stageCheck asks a follower to check some revisions of a stage. It names the stage by its tree, since the
// follower's state may lag.
type stageCheck struct {
	Tree      object.ID `json:"tree"`
	Revisions []uint64  `json:"revisions"`
	Pace      pace      `json:"pace,omitempty"`
}

// maxChecked is how many revisions fit in one call.
const maxChecked = 50_000

// A pace says how much of the disk and the cores a reading may take.
type pace int

const (
	flatOut pace = iota
	behindOthers
)

func (p pace) filesAtOnce() int {
	if p == behindOthers {
		return max(1, runtime.GOMAXPROCS(0)/4)
	}
	return filecheck.FilesAtOnce()
}

// The stageChecker keeps a damaged file out of the head, where it would stop every mirror. A stage may lie
// for weeks with no reader and no copy on any mirror, and its seal says only that it once arrived whole.
type stageChecker struct {
	replica  *replica
	activity *activity
	objects  stage.Objects
}

func newStageChecker(r *replica, a *activity, scratch string) *stageChecker {
	return &stageChecker{replica: r, activity: a, objects: stage.Objects{Store: r.store, Scratch: scratch}}
}

// check fails unless this node holds sound the files that a stage would land. It passes over those that a
// grant doesn't cover or a takedown has erased, which the rules refuse. The caller keeps the stage's tree.
func (c *stageChecker) check(ctx context.Context, found state.Stage, grant control.Grant, pace pace) error {
	defer c.activity.begin()()
	return c.replica.readBack(ctx, grant, pace, func(ctx context.Context) changeSeq { return c.objects.Changes(ctx, found) })
}

// serve answers a [checkStageCall].
func (c *stageChecker) serve(ctx context.Context, from control.Caller, asked stageCheck) (control.None, error) {
	defer c.activity.reportTo(from)()
	release, held := c.replica.store.AcquireRef(refs.Hashed(refs.Stage, asked.Tree))
	if !held {
		return control.None{}, &control.RetryError{Reason: "it has yet to fetch the stage"}
	}
	defer release()
	found := state.Stage{StageTrees: state.StageTrees{Tree: asked.Tree}}
	for _, number := range asked.Revisions {
		found.Revisions = append(found.Revisions, state.Revision{Number: number})
	}
	return control.None{}, c.check(ctx, found, control.Grant{}, asked.Pace)
}

// checkSoundOnMajority fails unless this node and enough followers hold a stage's files sound.
func (p *publication) checkSoundOnMajority(ctx context.Context, found state.Stage, pace pace) error {
	for some := range slices.Chunk(found.Revisions, maxChecked) {
		part, asked := found, stageCheck{Tree: found.Tree, Pace: pace}
		part.Revisions = some
		for _, r := range some {
			asked.Revisions = append(asked.Revisions, r.Number)
		}
		if err := checkOnMajority(ctx, p, checkStageCall, asked, func() error { return p.stageChecker.check(ctx, part, p.grant, pace) }); err != nil {
			return err
		}
	}
	return nil
}
