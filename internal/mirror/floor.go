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
)

// floor is the highest version that a mirror is known to have offered. A disk
// that holds less has been restored from a backup, and can't say so itself. So
// the floor is kept elsewhere: in a mark, which lasts until the host reboots,
// and by the origin.
type floor struct {
	version atomic.Uint64

	log  *slog.Logger
	mu   sync.Mutex // held while the floor rises
	mark string     // the file's path; empty if there can be none
}

// openFloor reads the mark of the copy of that repository in that folder.
func openFloor(rootKey, data string, log *slog.Logger) *floor {
	f := &floor{log: log}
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

// raise lifts the floor to version, unless it is higher, and returns it.
func (f *floor) raise(version uint64) uint64 {
	if known := f.version.Load(); known >= version {
		return known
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
	return version
}

func (f *floor) warn(err error) {
	f.log.Warn("only the origin will notice if this mirror's disk is restored from a backup", "cause", err)
}
