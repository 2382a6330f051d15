package peers

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/base/durable"
)

// A Floor is the highest version that a redirector knows to be on offer, here or at a peer. It is on disk before anybody is told it.
type Floor struct {
	path    string
	version atomic.Uint64
	raising sync.Mutex
	raised  chan struct{}
}

// OpenFloor reads a floor's file. If there is none, or it is damaged, the floor is the fallback.
func OpenFloor(path string, fallback uint64) (*Floor, error) {
	f := &Floor{path: path, raised: make(chan struct{}, 1)}
	var saved uint64
	err := durable.ReadJSON(path, &saved)
	if _, unreadable := errors.AsType[*fs.PathError](err); unreadable && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err != nil {
		saved = fallback
	}
	f.version.Store(saved)
	return f, nil
}

// Version returns the floor.
func (f *Floor) Version() uint64 { return f.version.Load() }

// Raised has a value after the floor has risen. It is for one receiver.
func (f *Floor) Raised() <-chan struct{} { return f.raised }

// Raise makes the floor at least as high as a version.
func (f *Floor) Raise(version uint64) error {
	if version <= f.Version() {
		return nil
	}
	f.raising.Lock()
	defer f.raising.Unlock()
	if version <= f.Version() {
		return nil
	}
	if err := errors.Join(durable.MkdirAll(filepath.Dir(f.path), 0o700), durable.WriteJSON(f.path, version)); err != nil {
		return fmt.Errorf("save the version on offer: %w", err)
	}
	f.version.Store(version)
	select {
	case f.raised <- struct{}{}:
	default:
	}
	return nil
}
