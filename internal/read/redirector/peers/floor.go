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

// A Floor is the highest version that a reader may have been given, here or at a peer. The disk has one as high before anybody is told it.
type Floor struct {
	path    string
	version atomic.Uint64
	raising sync.Mutex
	saved   uint64 // needs raising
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
	if f.saved = saved; err != nil {
		f.saved, saved = 0, fallback
	}
	f.version.Store(saved)
	return f, nil
}

// Version returns the floor.
func (f *Floor) Version() uint64 { return f.version.Load() }

// Raised has a value after the floor has risen. It is for one receiver.
func (f *Floor) Raised() <-chan struct{} { return f.raised }

// Reserve lets the floor rise to a version with no write, though a restart then takes it to have. It replaces the last reservation.
func (f *Floor) Reserve(version uint64) error {
	f.raising.Lock()
	defer f.raising.Unlock()
	return f.save(max(version, f.Version()))
}

func (f *Floor) save(version uint64) error {
	if version == f.saved {
		return nil
	}
	f.saved = min(f.saved, version) // a write that fails may have taken effect
	if err := errors.Join(durable.MkdirAll(filepath.Dir(f.path), 0o700), durable.WriteJSON(f.path, version)); err != nil {
		return fmt.Errorf("save the version on offer: %w", err)
	}
	f.saved = version
	return nil
}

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
	if err := f.save(max(version, f.saved)); err != nil {
		return err
	}
	f.version.Store(version)
	select {
	case f.raised <- struct{}{}:
	default:
	}
	return nil
}
