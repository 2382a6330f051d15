package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/dropped"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// enforceTakedowns erases what the orders name, and reports that, until ctx ends.
func (m *Mirror) enforceTakedowns(ctx context.Context) {
	var reported uint64
	m.board.Enforce(ctx, m.sweeper(ctx), func(err error) {
		if ctx.Err() != nil {
			return
		}
		m.health.report(erasing, err)
		erased := m.complied(m.board.State())
		if m.fleet != nil && erased != reported {
			reported = erased
			m.fleet.checkInSoon()
		}
	})
}

// sweeper erases the copies that are no part of any version: patches, and the tars of missed versions.
func (m *Mirror) sweeper(ctx context.Context) func() error {
	tars := dropped.Eraser{Dir: m.config.Data, Room: m.store.Room}
	return func() error { return errors.Join(m.patches.Sweep(), tars.Erase(ctx, m.board.State().Takedowns)) }
}

// complied returns the serial of the orders that have been erased, or 0 while the disk may still
// hold a piece of their files.
func (m *Mirror) complied(state *bulletin.State) uint64 {
	if !m.store.Complied() {
		return 0
	}
	return state.Erased
}

// owesErasure reports whether the disk may hold a piece of a withdrawn file, though all that can be found has been erased.
// Only a lease keeps such pieces.
func (m *Mirror) owesErasure() bool {
	state := m.board.State()
	return state.Erased > 0 && state.Erased == state.Takedowns.Serial && !m.store.Complied()
}

// takedownsFromOrigin fetches the orders that a check-in has told of, in case the
// mirror's sources hold them back.
func (m *Mirror) takedownsFromOrigin(ctx context.Context, serial uint64) {
	for _, origin := range m.sources.origins() {
		asking, cancel := wire.WhileFlowing(ctx, askTimeout)
		_ = m.board.CatchUpTakedowns(asking, serial, origin) // the next node may answer
		cancel()
	}
}

// listenWhileStalled asks for orders while the watcher can't, until ctx ends. That stores
// each announcement's nodes, and so waits for a stalled disk or a recount.
func (m *Mirror) listenWhileStalled(ctx context.Context) {
	const patience = 2 * time.Second
	for delay.For(ctx, patience) {
		if since := m.announced.Load(); since != nil && time.Since(*since) >= patience {
			m.takeOrders(ctx, askTimeout)
		}
	}
}

// awaitTakedown reports whether orders after that serial came before ctx ended. A
// transfer under way may then be waiting for bytes that nobody has.
func (m *Mirror) awaitTakedown(ctx context.Context, serial uint64) bool {
	_, err := m.board.Wait(ctx, func(s *bulletin.State) bool { return s.Takedowns.Serial > serial })
	return err == nil
}
