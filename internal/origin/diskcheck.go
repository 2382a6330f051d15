package origin

import (
	"context"
	"sync/atomic"
	"time"
)

// A reboot or a long stop is when a disk is likeliest to have changed, and a start reads no content. An operator who
// goes from node to node would take each for sound, and might discard the last good copy of a file.

const (
	diskCheckSpeed = 64 << 20 // 400 GB take under two hours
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

func (d *diskCheck) run(ctx context.Context) {
	if !d.needed {
		return
	}
	d.since.Store(new(time.Now()))
	defer d.since.Store(nil)
	warnOnce(d.replica.log, "can't read the store for damage")(ctx, d.replica.store.ScrubNow(ctx, diskCheckSpeed))
}

func (d *diskCheck) isUnderWay() bool {
	since := d.since.Load()
	return since != nil && time.Since(*since) > briefDiskCheck
}
