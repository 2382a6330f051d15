package session

import (
	"cmp"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/trust"
)

// A publish is reported only once the floor has reached its version, which takes a new file. So the
// state folder keeps some room in reserve, in case it fills while the origin saves the version.
const reserveSize = 2 * trust.MaxRootNote

// Reserve sets room aside for the floor to rise once on a full disk. It does its best: without that, the outcome is unknown, which is safe.
func (r *Reader) Reserve() {
	if info, err := os.Stat(r.floor.reserve); err == nil && info.Size() == reserveSize {
		return
	}
	noise := make([]byte, reserveSize) // which no file system can compress
	rand.Read(noise)
	if durable.MkdirAll(r.floor.dir, 0o700) == nil {
		_ = durable.WriteFile(r.floor.reserve, noise, 0o644) // as a new file, since another process may be turning this one into a root
	}
}

// saveInReserve makes the reserve a root's file. It frees nothing first, since another program would take that room.
func (f floor) saveInReserve(root trust.SignedRoot) error {
	claimed := filepath.Join(f.dir, ".slipway-"+rand.Text())
	if err := os.Rename(f.reserve, claimed); err != nil {
		return err
	}
	defer os.Remove(claimed) // which is all that helps on a copy-on-write file system
	file, err := os.OpenFile(claimed, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(root.Note)
	if err := errors.Join(err, file.Truncate(int64(len(root.Note))), file.Sync(), file.Close()); err != nil {
		return err
	}
	return cmp.Or(os.Rename(claimed, f.path(root.Version)), durable.SyncDir(f.dir))
}
