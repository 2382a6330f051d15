package origin

import (
	"context"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/format/manifest"
)

// stageClaims put in one order the additions that bring the same file to an embargo and to another stage. Each
// asks what the other stages have, so each must see the other, or be seen. No other addition waits. The zero value is ready.
//
// A new leader has applied every earlier addition before it judges one, so the log needs no word of this.
type stageClaims struct {
	mu      sync.Mutex
	byStage map[string][]*stageClaim
}

type stageClaim struct {
	embargo bool
	sums    map[[8]byte]struct{}
	ended   chan struct{}
}

func (c *stageClaim) meets(other *stageClaim) bool {
	if !c.embargo && !other.embargo {
		return false
	}
	if len(other.sums) < len(c.sums) {
		c, other = other, c
	}
	for sum := range c.sums {
		if _, both := other.sums[sum]; both {
			return true
		}
	}
	return false
}

// claim waits for the additions to other stages that meet this one and came before it. It lasts until release.
func (all *stageClaims) claim(ctx context.Context, stage string, embargo bool, changes changeSeq) (release func(), _ error) {
	own := &stageClaim{embargo: embargo, sums: map[[8]byte]struct{}{}, ended: make(chan struct{})}
	for c, err := range changes {
		if err != nil {
			return nil, err
		}
		if c.New.Kind == manifest.File && c.New.Size > 0 {
			own.sums[[8]byte(c.New.Sum[:])] = struct{}{}
		}
	}
	release = func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if all.byStage[stage] = slices.DeleteFunc(all.byStage[stage], func(c *stageClaim) bool { return c == own }); len(all.byStage[stage]) == 0 {
			delete(all.byStage, stage)
		}
		close(own.ended)
	}
	for _, earlier := range all.add(stage, own) {
		if !own.meets(earlier) {
			continue
		}
		select {
		case <-earlier.ended:
		case <-ctx.Done():
			release()
			return nil, ctx.Err()
		}
	}
	return release, nil
}

// add returns the other stages' claims.
func (all *stageClaims) add(stage string, own *stageClaim) (others []*stageClaim) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for name, claims := range all.byStage {
		if name != stage {
			others = append(others, claims...)
		}
	}
	if all.byStage == nil {
		all.byStage = map[string][]*stageClaim{}
	}
	all.byStage[stage] = append(all.byStage[stage], own)
	return others
}
