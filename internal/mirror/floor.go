package mirror

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
)

// floor is the highest version that a mirror is known to have offered. A disk
// that holds less has been restored from a backup, and can't say so itself. So
// the floor is kept elsewhere: in a mark, which lasts until the host reboots,
// and by the origin.
//
// A mirror that starts with no mark is in doubt: it may have offered any version that exists. It writes a mark only
// once it has learnt a bound on that, from its [witnesses] or the origin's head, and the doubt lasts until it holds that.
type floor struct {
	version atomic.Uint64
	// unknown says that the mirror is in doubt, and has yet to learn a bound.
	unknown atomic.Bool
	// possible is that bound. Nothing says that it was offered, so the mark has it apart, until the floor is as high.
	possible atomic.Uint64
	// told is the highest version that /latest may name, since enough of the [witnesses] know of it.
	told atomic.Uint64
	// asked is closed after the first attempt to learn it.
	asked chan struct{}

	log  *slog.Logger
	mu   sync.Mutex // held while the floor rises
	mark string     // the file's path; empty if there can be none
	// toldMore is closed when told rises.
	toldMore atomic.Pointer[chan struct{}]
}

// markFormat names its third number, since 0.7.0 wrote another in that place.
const markFormat = "%d %d told=%d"

// openFloor reads the mark of the copy of that repository in that folder.
func openFloor(rootKey, data string, log *slog.Logger) *floor {
	f := &floor{log: log, asked: make(chan struct{})}
	f.unknown.Store(true)
	f.toldMore.Store(new(make(chan struct{})))
	dir, err := durable.MarkDir("")
	if err == nil {
		data, err = filepath.Abs(data)
	}
	if err != nil {
		f.warn(err)
		return f
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%q %q", rootKey, data))
	f.mark = filepath.Join(dir, fmt.Sprintf("mirror-%x.mark", key[:12]))
	text, _ := os.ReadFile(f.mark) // there is none after a reboot
	var version, possible, told uint64
	read, _ := fmt.Sscanf(string(text), markFormat, &version, &possible, &told)
	if read == 0 {
		return f
	}
	if read < 3 { // releases before 0.9.0 offered all that they held
		told = version
	}
	f.told.Store(told)
	f.version.Store(version)
	f.possible.Store(possible)
	f.unknown.Store(false)
	return f
}

// raise lifts the floor to version, unless it is higher.
func (f *floor) raise(version uint64) {
	if f.version.Load() >= version {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.version.Load() < version { // or every reader that waited would sync the mark in turn
		f.save(version)
	}
}

// noteHeld raises the floor to the disk's newest version, which may end the doubt. If that is below the floor,
// /latest may name nothing that the disk has now, even once it holds a later version.
func (f *floor) noteHeld(version uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if floor := f.version.Load(); version < floor {
		f.possible.Store(max(floor, f.possible.Load()))
	}
	f.save(version)
}

// noteTold lets /latest name a version, and reports whether that is news.
func (f *floor) noteTold(version uint64) bool {
	if f.told.Load() >= version {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.write(f.version.Load(), version)
	f.told.Store(max(version, f.told.Load()))
	close(*f.toldMore.Swap(new(make(chan struct{}))))
	return true
}

// save raises the floor and writes the mark. The caller holds mu.
func (f *floor) save(version uint64) {
	version = max(version, f.version.Load())
	f.write(version, 0)
	f.version.Store(version)
}

func (f *floor) write(version, told uint64) {
	if !f.unknown.Load() && f.mark != "" {
		text := fmt.Appendf(nil, markFormat, version, f.possible.Load(), max(told, f.told.Load()))
		if err := durable.WriteFile(f.mark, text, 0o600); err != nil {
			f.warn(err)
			_ = os.Remove(f.mark) // an old one would vouch for an old disk
			f.mark = ""
		}
	}
}

// admit returns the newest version on the disk, or an error if that must not be offered as the current one.
func (f *floor) admit(newest func() uint64) (uint64, error) {
	floor := f.version.Load() // first, since after a switch another caller may raise it above what this one read
	version := newest()
	f.raise(version)
	switch {
	case version == 0:
		return 0, nil
	case version < floor:
		return 0, fail.As(fail.ErrUnavailable, "this mirror's disk has gone back to version %d from %d; it offers no current version until it has caught up", version, floor)
	}
	return version, nil
}

// whyInDoubt says why the mirror may have offered more than that version, or returns nil.
func (f *floor) whyInDoubt(version uint64) error {
	const withheld = "this mirror can't tell a reboot from a restored disk, so it withholds /latest and unpinned URLs until %s, or it is started with --trust-own-disk"
	if f.unknown.Load() {
		return fail.As(fail.ErrUnavailable, withheld, "the origin, each --source or a server that remembers it has answered")
	}
	if possible := f.possible.Load(); version < possible {
		return fail.As(fail.ErrUnavailable, withheld, fmt.Sprint("it has version ", possible))
	}
	return nil
}

// bound takes a version above which the mirror can't have offered any before it started. The lowest counts.
func (f *floor) bound(newest uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unknown.Load() || newest < f.possible.Load() {
		f.possible.Store(max(newest, min(f.possible.Load(), f.version.Load())))
		f.unknown.Store(false)
	}
}

// trustDisk ends any doubt, on the operator's word.
func (f *floor) trustDisk() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.possible.Store(0)
	f.unknown.Store(false)
}

func (f *floor) warn(err error) {
	f.log.Warn("this mirror can keep no mark, so each restart counts as a reboot", "cause", err)
}
