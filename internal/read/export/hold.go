package export

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/durable"
)

// A reader holds a tree in one of two ways, and the kernel ends both with the reader:
//
//   - An rsync daemon reads its settings again for each connection, and locks part of the
//     module's lock file for as long as that lasts. The settings name the tree itself, since
//     some releases open the module's path again for each file.
//   - Any other program takes flock(2) on the tree's folder.

const (
	rsyncdName = "rsyncd.inc"
	lockSuffix = ".lock"
)

const rsyncdSettings = `# Written by slipway export at each switch. A module takes it in with &merge.
path = %s
# Each transfer holds its tree by a lock in this file, unless max connections is 0.
lock file = %[1]s` + lockSuffix + `
max connections = 1000
`

// offerToRsync writes the settings that send an rsync daemon to a tree.
func offerToRsync(dir, tree string) error {
	path := filepath.Join(dir, rsyncdName)
	settings := fmt.Appendf(nil, rsyncdSettings, tree)
	if written, _ := os.ReadFile(path); bytes.Equal(written, settings) {
		return nil
	}
	lock, err := os.OpenFile(tree+lockSuffix, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	// The daemon may be any user, and opens the file for writing.
	if err := errors.Join(lock.Chmod(0o666), lock.Sync(), lock.Close(), durable.SyncDir(filepath.Dir(tree))); err != nil {
		return err
	}
	return durable.WriteFile(path, settings, 0o644)
}

// unlessHeld keeps new readers off a tree while it is moved away, unless one holds it already.
func unlessHeld(tree string, move func() error) (moved bool, _ error) {
	folder, err := os.Open(tree)
	if err != nil {
		return false, err
	}
	defer folder.Close()
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return false, unlessBusy(tree, err)
	}
	lock, err := os.OpenFile(tree+lockSuffix, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) { // no daemon was ever sent here
		return true, move()
	} else if err != nil {
		return false, err
	}
	defer lock.Close()
	if err := unix.FcntlFlock(lock.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return false, unlessBusy(tree, err)
	}
	if err := move(); err != nil {
		return false, err
	}
	return true, os.Remove(lock.Name())
}

func unlessBusy(tree string, err error) error {
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES) {
		return nil
	}
	return fmt.Errorf("see whether %s is held: %w", tree, err)
}
