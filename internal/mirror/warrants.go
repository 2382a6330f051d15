package mirror

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// A mirror that doesn't check in may yet have the only copy of a takedown or a revocation. Its warrant
// proves it, so the origin takes it on the public port.

const showWarrantsEvery = 5 * time.Second

// keepShowingWarrants does so for each displaced checkpoint, once under each of the origin's keys.
func (m *Mirror) keepShowingWarrants(ctx context.Context) {
	shownUnder := map[checkpoint.Position]uint64{}
	retry := backoff{longest: 10 * time.Minute, last: showWarrantsEvery}
	for wait := showWarrantsEvery; delay.For(ctx, wait); {
		err := m.showWarrants(ctx, shownUnder)
		if ctx.Err() != nil {
			return
		}
		if m.health.report(showingWarrants, err); err != nil {
			wait = retry.next()
		} else {
			wait, retry.last = showWarrantsEvery, showWarrantsEvery
		}
	}
}

func (m *Mirror) showWarrants(ctx context.Context, shownUnder map[checkpoint.Position]uint64) error {
	state := m.board.State()
	keys := state.Checkpoint.Position().KeySeq
	for _, c := range state.Displaced {
		at := c.Position()
		if at.KeySeq >= keys || shownUnder[at] == keys {
			continue
		}
		isAdmins := func(w checkpoint.Warrant) bool { return w.IsBy(credential.AdminKey(m.sources.repo.Authority)) }
		if slices.ContainsFunc(c.WarrantsUnknownTo(state.Checkpoint), isAdmins) {
			if err := m.showLeader(ctx, c); err != nil {
				return err
			}
		}
		shownUnder[at] = keys
	}
	return nil
}

// showLeader goes to the origin itself, even if the mirror has another source.
func (m *Mirror) showLeader(ctx context.Context, c *checkpoint.Checkpoint) (failures error) {
	urls := slices.Concat(m.board.State().Mirrors.Origins, m.sources.repo.OriginURLs())
	slices.Sort(urls)
	for _, url := range slices.Compact(urls) {
		err := wire.NewClient(url, m.sources.originHTTP).ShowWarrants(ctx, c)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
