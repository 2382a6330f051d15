package origin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/stage"
)

const (
	// heldFrom is how many revisions make a preview worth holding in the store. A smaller stage's is soon made again.
	heldFrom = 64
	// A held preview keeps its head's files, so it follows the head. That work rests previewRest times as long as it ran.
	previewsEvery = 5 * time.Second
	previewRest   = 20
)

// keptPreviews are the stages' last previews. Each is used and replaced under its stage's lock. The zero value is ready.
type keptPreviews struct {
	mu      sync.Mutex
	byStage map[string]keptPreview
}

type keptPreview struct {
	stage.Preview
	release func() // nil if the collector may free it
}

func (k *keptPreviews) get(name string) stage.Preview {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.byStage[name].Preview
}

// set with the zero value forgets a stage's.
func (k *keptPreviews) set(name string, next keptPreview) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if release := k.byStage[name].release; release != nil {
		release()
	}
	delete(k.byStage, name)
	if next.Of.Count == 0 {
		return
	}
	if k.byStage == nil {
		k.byStage = map[string]keptPreview{}
	}
	k.byStage[name] = next
}

func (k *keptPreviews) names() []string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Collect(maps.Keys(k.byStage))
}

// keepPreview leaves the group's preview for the next. The caller holds the stage's lock.
func (g *stageGroup) keepPreview(ctx context.Context) {
	next := keptPreview{Preview: g.preview}
	var err error
	if next.Of.Count >= heldFrom {
		next.release, err = g.replica.store.HoldTree(ctx, next.Root.Tree)
	} else if next.Of.Count > 0 {
		err = g.replica.store.Seal(ctx, next.Root.Tree)
	}
	if err != nil { // the next group makes it again, and meets the error if it matters
		next = keptPreview{}
	}
	g.leader.stages.previews.set(g.name, next)
	if g.leader.ctx.Err() != nil { // nobody else would release it
		g.leader.stages.previews.set(g.name, keptPreview{})
	}
}

// look is [stageGroup.open] for a caller that adds nothing, and has a lease but not the stage's lock.
func (g *stageGroup) look(ctx context.Context) error {
	unlock, err := g.leader.stages.changing.Lock(ctx, g.name)
	if err != nil {
		return err
	}
	defer unlock()
	ctx = g.leader.ctx // a caller that leaves must not cost the next one a whole preview
	defer g.keepPreview(ctx)
	return g.open(ctx)
}

// keepPreviewsCurrent has each large stage ready for an addition, however long it has been idle, until the node stops leading.
func (s *publishService) keepPreviewsCurrent(leader *leaderState) {
	previews := &leader.stages.previews
	for rest := previewsEvery; delay.For(leader.ctx, rest); {
		began, stages := time.Now(), s.replica.stages()
		for _, name := range previews.names() {
			left := len(stages.Find(name).Revisions)
			if left == 0 || (left < heldFrom && previews.get(name).Of.Count >= heldFrom) {
				previews.set(name, keptPreview{})
			}
		}
		for _, open := range stages.Open {
			kept := previews.get(open.Name)
			isCurrent := kept.Of == stage.ExtentOf(open, 0) && kept.Head == s.replica.head().Tree && !kept.Outdated
			if len(open.Revisions) >= heldFrom && !isCurrent {
				s.renewPreview(leader, open.Name)
			}
		}
		rest = max(previewsEvery, previewRest*time.Since(began))
	}
	for _, name := range previews.names() {
		previews.set(name, keptPreview{})
	}
}

func (s *publishService) renewPreview(leader *leaderState, name string) {
	defer s.replica.leases.UseOnce()()
	_ = (&stageGroup{publishService: s, leader: leader, name: name}).look(leader.ctx) // an addition meets any error again
}
