package testfs

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Crashable is a [vfs.MemFS] that may be cloned while in use. MemFS's own Link takes
// a read lock twice, and deadlocks with a clone that comes between the two.
type Crashable struct {
	*vfs.MemFS
	linking sync.Mutex
}

// Link implements [vfs.FS].
func (fs *Crashable) Link(from, to string) error {
	fs.linking.Lock()
	defer fs.linking.Unlock()
	return fs.MemFS.Link(from, to)
}

// CrashClone returns what a power cut would leave.
func (fs *Crashable) CrashClone(cfg vfs.CrashCloneCfg) *vfs.MemFS {
	fs.linking.Lock()
	defer fs.linking.Unlock()
	return fs.MemFS.CrashClone(cfg)
}
