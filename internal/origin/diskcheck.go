package origin

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
)

// A reboot or a long stop is when a disk is likeliest to have changed, and a start reads no content. An operator who
// goes from node to node would take each for sound, and might discard the last good copy of a file.

const (
	diskCheckSpeed = 64 << 20 // 400 GB take under two hours
	diskCheckRetry = 5 * time.Second
	// diskCheckKey is set in the store's metadata until a check has ended, so that a restart begins it again.
	diskCheckKey = "disk-check"
	// briefDiskCheck is how long a check may take without being worth a word.
	briefDiskCheck = time.Second
	checkingDisk   = "this node is reading its store for damage after a reboot or a long stop: it works meanwhile, but replace no other node's disk until it is done"
)

// A diskCheck reads the whole store beside the node's work, after a start without a mark.
type diskCheck struct {
	replica *replica
	needed  bool
	since   atomic.Pointer[time.Time] // nil unless it is running
}

func newDiskCheck(r *replica, quickRestart bool) *diskCheck {
	owed, _ := r.store.Meta(diskCheckKey) // the store is open
	if !quickRestart {
		_ = r.store.SetMeta(diskCheckKey, []byte("owed")) // a full disk must still start
	}
	return &diskCheck{replica: r, needed: !quickRestart || len(owed) > 0}
}

func (d *diskCheck) run(ctx context.Context) {
	if !d.needed {
		return
	}
	d.since.Store(new(time.Now()))
	defer d.since.Store(nil)
	warn := warnOnce(d.replica.log, "can't read the store for damage")
	for ; ctx.Err() == nil; delay.For(ctx, diskCheckRetry) {
		err := d.replica.store.ScrubNow(ctx, diskCheckSpeed)
		warn(ctx, err)
		if err == nil {
			_ = d.replica.store.SetMetaLazily(diskCheckKey, nil) // or the next start checks again
			return
		}
	}
}

func (d *diskCheck) isUnderWay() bool {
	since := d.since.Load()
	return since != nil && time.Since(*since) > briefDiskCheck
}
