package hook

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/read/session"
)

// The extensions of the database that pacman installs from, and of the one that -F searches.
const (
	packagesDB = ".db"
	filesDB    = ".files"
	signature  = ".sig"
)

// A replacement is a draft that is to become a file. With no draft, the file is to go.
type replacement struct{ draft, file string }

// fetch refreshes a database and its signature in pacman's stead, which would take them from a mirror on trust.
func (db pacmanDB) fetch(ctx context.Context, r *session.Reader, version uint64, extension string) (changed bool, _ error) {
	name := path.Join(db.treePath(), db.source.Name+extension)
	s, err := r.At(ctx, version, name, name+signature)
	if err != nil {
		return false, err
	}
	defer s.Close()
	var replacements []replacement
	for _, suffix := range []string{"", signature} {
		local := db.file(extension + suffix)
		draft, err := draftOf(ctx, s, name+suffix, local)
		switch {
		case isAbsent(err) && suffix == signature:
			if _, err := os.Lstat(local); err == nil {
				replacements = append(replacements, replacement{file: local})
			}
		case err != nil:
			return false, err
		case draft != "":
			defer os.Remove(draft)
			replacements = append(replacements, replacement{draft, local})
		}
	}
	if len(replacements) == 0 {
		return false, nil
	}
	err = db.locked(func() error {
		if pinned, _, _ := pinlist.Read(db.pinFile()); extension == packagesDB && pinned > version {
			return fail.As(fail.ErrConflict, "another refresh has found version %d meanwhile; run: %s", pinned, pinlist.Pacman.UpdateCommand())
		}
		return replace(replacements)
	})
	if err != nil {
		return false, err
	}
	return true, durable.SyncDir(db.syncDir())
}

// draftOf downloads a file to a name beside its local copy, or returns "" if that is right already.
func draftOf(ctx context.Context, s *session.Session, name, local string) (draft string, _ error) {
	file, err := openFile(ctx, s, name)
	if err != nil {
		return "", err
	}
	defer file.Close()
	if file.isAt(local) {
		return "", nil
	}
	if err := pinlist.MakeFolder(local); err != nil {
		return "", err
	}
	dir, pattern := filepath.Dir(local), "."+filepath.Base(local)+".draft-*"
	removeOlder(dir, pattern, time.Hour) // which a killed refresh has left
	out, err := os.CreateTemp(dir, pattern)
	if err != nil {
		return "", err
	}
	_, err = file.CopyTo(out, 0)
	if err := errors.Join(err, out.Chmod(0o644), out.Sync(), out.Close(), os.Chtimes(out.Name(), time.Time{}, time.Unix(file.Stamp, 0))); err != nil {
		return "", errors.Join(err, os.Remove(out.Name()))
	}
	return out.Name(), nil
}

func replace(replacements []replacement) (err error) {
	for _, r := range replacements {
		if r.draft == "" {
			err = os.Remove(r.file)
		} else {
			err = os.Rename(r.draft, r.file)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// locked does something under pacman's lock. A kill leaves that for the user to delete, so it must be brief.
func (db pacmanDB) locked(do func() error) error {
	name := filepath.Join(db.dir, "db.lck")
	lock, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0)
	if errors.Is(err, fs.ErrExist) {
		return fail.As(fail.ErrConflict, "unable to lock the database: if no package manager is running, delete %s", name)
	}
	if err != nil {
		return fmt.Errorf("lock the database: %w", err)
	}
	return errors.Join(lock.Close(), do(), os.Remove(name))
}
