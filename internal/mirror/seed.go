package mirror

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/transfer"
)

// seeding reports whether the seed is still of use. After the first version it
// is ignored, so the operator may delete it and leave the setting.
func (m *Mirror) seeding() bool { return m.config.Seed != "" && m.version() == 0 }

func (m *Mirror) checkSeed() error {
	if !m.seeding() {
		return nil
	}
	dir, err := os.OpenRoot(m.config.Seed)
	if err != nil {
		return fail.As(fail.ErrUsage, "--seed must be a readable folder: %w", err)
	}
	return dir.Close()
}

// seed takes what it can of the first target from the operator's existing copy.
func (f *follower) seed(ctx context.Context, t *syncJob) error {
	if !f.seeding() || t.seeded {
		return nil
	}
	if !f.seedAnnounced {
		f.seedAnnounced = true
		f.log.Info("adopting an existing copy, which is only read", "seed", f.config.Seed, "version", t.target.Version,
			"disk_needed", DiskNeeded(t.target.Root).String())
	}
	ctx, stop := context.WithCancel(ctx)
	var beside sync.WaitGroup
	defer beside.Wait()
	defer stop()
	beside.Go(func() { f.renewHold(ctx, t) })

	before, err := f.backlogOf(ctx, t.target, func() {})
	if err != nil {
		return err
	}
	t.fetched.Store(0)
	t.total = before.Bytes
	beside.Go(func() {
		for ; ctx.Err() == nil; delay.For(ctx, time.Second) {
			f.health.setProgress(t.progress())
		}
	})
	if unreadable := f.checkSeed(); unreadable != nil {
		f.log.Warn("the seed has gone, so everything is downloaded", "cause", unreadable)
	} else if err := transfer.Adopt(ctx, f.store, t.target.Tree, f.config.Seed, &t.fetched); err != nil {
		return fmt.Errorf("adopt %s: %w", f.config.Seed, err)
	}
	after, err := f.backlogOf(ctx, t.target, func() {})
	if err != nil {
		return err
	}
	t.seeded = true
	f.log.Info("adopted", "reused", units.Bytes(before.Bytes-after.Bytes).String(), "to_download", units.Bytes(after.Bytes).String())
	return nil
}
