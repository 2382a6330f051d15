package store

import (
	"fmt"
	"log/slog"
	"time"
)

// upkeepLogEvery is how often the log has the progress of a recount or a rebuild, which may come before the server listens.
const upkeepLogEvery = 10 * time.Second

// Upkeep says how far a recount or a rebuild of the index has come. It is empty unless one is under way.
func (t *entryTable) Upkeep() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	percent := func(done, all int64) int64 { return min(99, 100*done/max(all, 1)) }
	if t.gate.rebuilding.Load() {
		return fmt.Sprintf("rebuilding the store's index: %d%% done", percent(t.packs.bytes.Load(), t.bytesToIndex))
	}
	if !t.recounting.Load() {
		return ""
	}
	// Each object first loses its count, and then gets it back.
	objects, done := t.packs.objects.Load(), int64(0)
	for _, p := range t.packs.all() {
		done += p.Loose
	}
	if !t.miscounted {
		done = 2*objects - done
	}
	return fmt.Sprintf("recounting the store's references: %d%% done", percent(done, 2*objects))
}

// logUpkeep logs [entryTable.Upkeep] until stop is called.
func (t *entryTable) logUpkeep(log *slog.Logger) (stop func()) {
	done := make(chan struct{})
	go func() {
		for ticks := time.Tick(upkeepLogEvery); ; {
			select {
			case <-done:
				return
			case <-ticks:
			}
			if progress := t.Upkeep(); progress != "" {
				log.Info(progress)
			}
		}
	}()
	return func() { close(done) }
}
