package origin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/keylock"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/stage"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store/refs"
)

const (
	// A landing reads up to readAtLanding bytes again, whenever they were last read.
	readAtLanding = 256 << 20
	// In a larger stage a read counts for readCountsFor, and each node reads again in the background after half of that.
	readCountsFor = 24 * time.Hour
	// readAheadEvery is how often a node looks for revisions that are due.
	readAheadEvery = 5 * time.Second
)

// checkStageCall fails unless the node holds some revisions of a stage sound.
const checkStageCall control.Call[stageCheck, control.None] = "/v1/peer/check-stage"

// A stageCheck asks a follower to check some revisions of a stage. It names the stage by its tree, since the
// follower's state may lag.
type stageCheck struct {
	Tree      object.ID `json:"tree"`
	Revisions []uint64  `json:"revisions"`
}

// The stageChecker keeps a damaged file out of the head, where it would stop every mirror. A stage may lie
// for weeks with no reader and no copy on any mirror, and its seal says only that it once arrived whole.
type stageChecker struct {
	replica  *replica
	activity *activity
	objects  stage.Objects

	reading  keylock.Set[object.ID]
	lastRead *lru.Cache[object.ID, time.Time] // by a revision's content
}

func newStageChecker(r *replica, a *activity, scratch string) *stageChecker {
	lastRead, _ := lru.New[object.ID, time.Time](state.MaxRevisions) // fails only for a size below 1
	return &stageChecker{replica: r, activity: a, objects: stage.Objects{Store: r.store, Scratch: scratch}, lastRead: lastRead}
}

// readAhead reads the large stages until ctx ends, so that their landings needn't.
func (c *stageChecker) readAhead(ctx context.Context) {
	warn := warnOnce(c.replica.log, "reading a stage back failed")
	done := map[object.ID]time.Time{} // by a stage's tree
	delay.Every(ctx, readAheadEvery, func() {
		var failure error
		next := map[object.ID]time.Time{}
		for _, open := range c.replica.stages().Open {
			if next[open.Tree] = done[open.Tree]; time.Since(next[open.Tree]) < time.Hour {
				continue
			}
			if release, held := c.replica.store.AcquireRef(refs.Hashed(refs.Stage, open.Tree)); held {
				next[open.Tree] = time.Now()
				failure = cmp.Or(failure, c.readIfLarge(ctx, open))
				release()
			}
		}
		done = next
		warn(ctx, failure)
	})
}

func (c *stageChecker) readIfLarge(ctx context.Context, found state.Stage) error {
	contents, size, err := c.objects.Contents(ctx, found)
	if err != nil {
		return err
	}
	if size <= readAtLanding {
		return nil
	}
	return c.read(ctx, contents, time.Now().Add(-readCountsFor/2), 1)
}

// read has the store note any damage in the contents that have not been read since a time.
func (c *stageChecker) read(ctx context.Context, contents []object.ID, since time.Time, filesAtOnce int) error {
	for _, content := range contents {
		unlock, err := c.reading.Lock(ctx, content)
		if err != nil {
			return err
		}
		if last, _ := c.lastRead.Get(content); !last.After(since) {
			began := time.Now()
			if err = (filecheck.Uploaded{Store: c.replica.store}).ReadFiles(ctx, c.objects.Files(ctx, content), filesAtOnce); err == nil {
				c.lastRead.Add(content, began)
			}
		}
		unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

// check fails unless this node holds sound the files that a stage would land. It passes over those that a
// grant doesn't cover or a takedown has erased, which the rules refuse. The caller keeps the stage's tree.
func (c *stageChecker) check(ctx context.Context, found state.Stage, grant control.Grant) error {
	defer c.activity.begin()()
	contents, size, err := c.objects.Contents(ctx, found)
	if err != nil {
		return err
	}
	since := time.Now()
	if size > readAtLanding {
		since = since.Add(-readCountsFor)
	}
	if err := c.read(ctx, contents, since, filecheck.FilesAtOnce()); err != nil {
		return err
	}

	objects := c.replica.store
	if damaged, _ := objects.Damaged(); len(damaged) == 0 {
		return nil
	}
	for change, err := range c.objects.Changes(ctx, found) {
		if err != nil {
			return err
		}
		if ref, hasContent := change.New.Ref(); !hasContent || objects.Withdrawn(ref) || !commit.MayRead(grant, change) {
			continue
		}
		if !c.holds(ctx, change.New) {
			return cmp.Or(ctx.Err(), awaitRepair(fmt.Errorf("the staged file %q is damaged; if no other node has it, stage it again", change.Path)))
		}
	}
	return nil
}

func (c *stageChecker) holds(ctx context.Context, file manifest.Entry) bool {
	ids, err := filecheck.Uploaded{Store: c.replica.store}.Objects(ctx, file)
	return err == nil && !slices.ContainsFunc(ids, func(id object.ID) bool { return !c.replica.store.Holds(id) })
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
	return control.None{}, c.check(ctx, found, control.Grant{})
}

// checkSoundOnMajority fails unless this node and enough followers hold a stage's files sound.
func (p *publication) checkSoundOnMajority(ctx context.Context, found state.Stage) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked := stageCheck{Tree: found.Tree}
	for _, r := range found.Revisions {
		asked.Revisions = append(asked.Revisions, r.Number)
	}
	members := p.members.Status().Members
	answers := make(chan bool, len(members))
	followers := 0
	for _, m := range members {
		if m.ID != p.members.Self && m.Voter && m.Reachable {
			followers++
			p.replicator.Go(func() {
				_, err := checkStageCall.Do(ctx, p.replica.peers.Control(m.Member), asked)
				answers <- err == nil
			})
		}
	}
	if err := p.stageChecker.check(ctx, found, p.grant); err != nil {
		return err
	}
	defer p.activity.begin()()
	if !peer.AwaitQuorum(ctx, answers, followers, p.members.Majority()-1) {
		return &control.RetryError{Reason: "too few origin nodes hold the staged files undamaged"}
	}
	return nil
}
