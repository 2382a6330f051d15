package mirror

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/disk"
)

// identityFile, in the store's folder, is replaced at each switch: see [disk.IsCopy].
const identityFile = "original"

// floor is the highest version that a mirror is known to have offered. A disk
// that holds less has been restored from a backup, and can't say so itself. So
// the floor is kept elsewhere: in a mark, which lasts until the host reboots,
// and by the origin. A folder that is seen to be a copy needs neither: it may have
// offered any version up to the origin's newest.
type floor struct {
	version atomic.Uint64
	// unknown says that the folder is a copy, and that the origin has yet to give its newest version.
	unknown atomic.Bool
	// possible is that version. Nothing says that it was offered, so it stays out of the mark.
	possible atomic.Uint64
	identity string // the path of the identityFile

	log  *slog.Logger
	mu   sync.Mutex // held while the floor rises
	mark string     // the file's path; empty if there can be none
}

// openFloor reads the mark of the copy of that repository in that folder.
func openFloor(rootKey, data string, log *slog.Logger) *floor {
	f := &floor{log: log, identity: filepath.Join(data, store.DirName, identityFile)}
	copied, err := disk.IsCopy(f.identity)
	if err != nil {
		log.Warn("this mirror's folder is taken for a copy", "cause", err)
	}
	f.unknown.Store(copied)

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
	version, _ := strconv.ParseUint(string(text), 10, 64)
	f.version.Store(version)
	return f
}

// raise lifts the floor to version, unless it is higher.
func (f *floor) raise(version uint64) {
	if f.version.Load() >= version {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	version = max(version, f.version.Load())
	if f.mark != "" {
		if err := durable.WriteFile(f.mark, strconv.AppendUint(nil, version, 10), 0o600); err != nil {
			f.warn(err)
			f.mark = ""
		}
	}
	f.version.Store(version)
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
	case f.inDoubt(version):
		return 0, fail.As(fail.ErrUnavailable, "this mirror's folder is a copy, which may be older than what the mirror has offered; "+
			"it offers no current version until it has caught up with the origin, or is started without the file %s/%s in that folder", store.DirName, identityFile)
	}
	return version, nil
}

// inDoubt reports whether the folder is a copy that may have offered more than that version.
func (f *floor) inDoubt(version uint64) bool {
	return f.unknown.Load() || version < f.possible.Load()
}

// bound takes the origin's newest version, as asked for since the start.
func (f *floor) bound(newest uint64) {
	if f.unknown.Load() {
		f.possible.Store(newest)
		f.unknown.Store(false)
	}
}

// markOriginal notes that a folder with that version is no copy, or has caught up.
func (f *floor) markOriginal(version uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.inDoubt(version) || version < f.version.Load() {
		return
	}
	if err := disk.WriteIdentity(f.identity); err != nil {
		f.log.Debug("the folder can't be marked as the original", "cause", err) // the next switch tries again
	}
}

func (f *floor) warn(err error) {
	f.log.Warn("only the origin will notice if this mirror's disk is restored from a backup", "cause", err)
}
