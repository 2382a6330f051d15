package mirror

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	// A new mirror with no relay waits up to about longestTurn for one, while the origin is too busy to give it a copy.
	longestTurn = time.Minute
	// It asks again at intervals that grow to askTurnEvery.
	askTurnEvery = 8 * time.Second
)

// awaitPlanIfNew holds a task back while a mirror with a key has neither a version nor a plan.
// The task would only turn to the origin, which in a cold start hears the same from the whole fleet.
func (m *Mirror) awaitPlanIfNew(ctx context.Context) {
	if m.fleet != nil && m.version() == 0 {
		m.fleet.awaitFirstPlan(ctx)
	}
}

// awaitTurn holds back a first copy that would all come from the origin, while that is rationing copies.
//
// The origin never refuses a mirror that has no relay. But when a whole fleet starts, check-ins time out, and each
// mirror that then helped itself would slow down the others' further. See journal/fixed-costs.md.
func (m *Mirror) awaitTurn(ctx context.Context) {
	if m.version() > 0 || m.isFed() {
		return
	}
	if _, err := m.board.Wait(ctx, func(s *bulletin.State) bool { return s.Newest.Version > 0 }); err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, jitter(longestTurn))
	defer cancel()
	claim := wire.Claim{Mirror: rand.Uint64() | 1, Leaf: true}
	retry := backoff{longest: askTurnEvery, last: time.Second / 2}
	for askAt := (time.Time{}); ctx.Err() == nil; delay.For(ctx, awaitingPlanEvery) {
		if m.isFed() {
			return
		}
		if time.Now().After(askAt) {
			if !m.originIsRationing(ctx, claim) {
				return
			}
			askAt = time.Now().Add(retry.next())
		}
	}
}

// isFed reports whether the mirror has a relay, or is meant to fetch from the origin.
func (m *Mirror) isFed() bool { return len(m.sources.relays()) > 0 || m.sources.holds() }

// originIsRationing asks a node for the top of the newest tree, as a mirror that can wait.
// One that is too busy to answer counts as refusing.
func (m *Mirror) originIsRationing(ctx context.Context, claim wire.Claim) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	ctx = wire.Refusable(ctx, claim)
	origins := m.sources.origins()
	top := []object.ID{m.board.State().Newest.Tree}
	err := origins[rand.N(len(origins))].Objects(ctx, top, 0, func(object.Record) error { return nil })
	return errors.Is(err, wire.ErrRationed) || errors.Is(err, context.DeadlineExceeded)
}
