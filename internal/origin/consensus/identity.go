package consensus

import (
	"path/filepath"
	"time"

	"github.com/harborline/slipway/internal/store/disk"
)

const (
	// IdentityFile lies beside the log, and tells the folder from a copy: see [disk.IsCopy].
	IdentityFile = "original"
	// renewIdentityAfter is the least time between two replacements of that file.
	renewIdentityAfter = 10 * time.Second
)

func (l *logFile) identityPath() string { return filepath.Join(filepath.Dir(l.path), IdentityFile) }

// adoptFolder notes that the folder is the node's own, and runs here, even if it came as a copy.
// Call it only for a log that is known to be current. After a failure the next call tries again.
func (l *logFile) adoptFolder(here place) {
	if !l.adoptedAt.IsZero() && time.Since(l.adoptedAt) < renewIdentityAfter {
		return
	}
	_ = l.recordPlace(here) // tried again with the identity file
	renew := disk.WriteIdentity
	if !disk.KeepsCreation(filepath.Dir(l.path)) {
		renew = removeIfPresent // or every reboot might ask for a vouch
	}
	if renew(l.identityPath()) == nil {
		l.adoptedAt = time.Now()
	}
}
