package workcopy

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"
)

// A checkout reads other copies' records, while a long publish may be reading them too. Pebble's
// own lock admits one process and fails the next, so this one takes its place.

// recordPatience is far longer than an update of a record takes, or another copy's look at it.
const recordPatience = 2 * time.Minute

// lockingFS has a record's readers share its lock, and everyone wait for it.
type lockingFS struct {
	vfs.FS
	readOnly bool
}

func (l lockingFS) Lock(name string) (io.Closer, error) {
	ctx, cancel := context.WithTimeout(context.Background(), recordPatience)
	defer cancel()
	lock := flock.New(name)
	try := lock.TryLockContext
	if l.readOnly {
		try = lock.TryRLockContext
	}
	if _, err := try(ctx, lockPoll); err != nil {
		return nil, fmt.Errorf("lock %s: %w", name, err)
	}
	return lock, nil
}
