package pin

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/read/session"
)

// systemState is root's state folder, which a service with no home has too.
const systemState = "/var/lib/slipway-pin"

// StateDir returns the folder in which this user's package managers remember what they have seen.
func StateDir() (string, error) {
	if dir := os.Getenv("SLIPWAY_STATE"); dir != "" {
		return dir, nil
	}
	if os.Geteuid() == 0 && mayWrite(systemState) { // user 0 of a user namespace may not
		return systemState, nil
	}
	if dir, err := session.StateDir(""); err == nil && mayWrite(dir) {
		return dir, nil
	}
	// dnf keeps such a user's cache in /var/tmp too.
	dir := fmt.Sprint("/var/tmp/slipway-pin-", os.Geteuid())
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	var stat unix.Stat_t
	if err := unix.Lstat(dir, &stat); err != nil {
		return "", err
	}
	if int(stat.Uid) != os.Geteuid() || stat.Mode&0o077 != 0 {
		return "", fmt.Errorf("%s is not this user's alone; set SLIPWAY_STATE to another folder", dir)
	}
	return dir, nil
}

// mayWrite reports whether this user may write in a folder, or make it.
func mayWrite(dir string) bool {
	err := unix.Access(dir, unix.W_OK)
	if parent := filepath.Dir(dir); errors.Is(err, fs.ErrNotExist) && parent != dir {
		return mayWrite(parent)
	}
	return err == nil
}
