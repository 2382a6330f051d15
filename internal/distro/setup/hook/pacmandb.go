package hook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/read/session"
)

// A pacmanDB is a source's database under one DBPath, with its pin.
type pacmanDB struct {
	source setup.Source
	dir    string
	// architecture is as pacman's config or command line has it.
	architecture string
}

func (db pacmanDB) pinFile() string { return filepath.Join(db.dir, db.source.PinName()) }

func (db pacmanDB) syncDir() string { return filepath.Join(db.dir, "sync") }

func (db pacmanDB) file(extension string) string {
	return filepath.Join(db.syncDir(), db.source.Name+extension)
}

// treePath returns the source's folder, with pacman's variables filled in.
func (db pacmanDB) treePath() string {
	arch := cmp.Or(strings.Fields(db.architecture)...)
	var system unix.Utsname
	if arch == "auto" && unix.Uname(&system) == nil {
		arch = unix.ByteSliceToString(system.Machine[:])
	}
	return strings.NewReplacer("$repo", db.source.Name, "$arch", arch).Replace(db.source.Path)
}

func (db pacmanDB) want() want {
	return want{db.source, []string{path.Join(db.treePath(), db.source.Name+packagesDB)}, db.pinFile()}
}

// renew returns the list of the version that the database came from. With an error it returns the pin's.
func (db pacmanDB) renew(ctx context.Context, folder *pin.Folder, notices io.Writer) (pin.List, error) {
	old, err := folder.Read(db.pinFile())
	if err != nil {
		return old, err
	}
	var list pin.List
	if folder.IsListedIn(db.pinFile()) && unix.Access(db.dir, unix.W_OK) == nil {
		list, err = folder.Renew(ctx, db.pinFile(), folder.Newest(session.Needs{}), notices)
	} else { // only a refresh moves the file to another folder
		list, _, err = folder.Renewal(ctx, db.pinFile(), folder.Newest(session.Needs{}), notices)
	}
	if err != nil {
		return folder.StillAllowed(db.pinFile()), err
	}
	found, err := db.find(ctx, folder, list)
	switch {
	case err == nil || errors.Is(err, errNotLookedUp): // pacman is more patient
		return found, nil
	case !errors.Is(err, errInNoPin):
		return list, err
	case old.Version != 0 && old.Version != list.Version: // the renewal has said so
		return list, nil
	}
	return list, fmt.Errorf("the package index is not that of version %d, and its own is unknown or has expired. If a package is not found, run: %s",
		list.Version, pinlist.Pacman.UpdateCommand())
}

// find returns the list, of a renewed pin or of an earlier one, that has the database.
func (db pacmanDB) find(ctx context.Context, folder *pin.Folder, renewed pin.List) (pin.List, error) {
	held, err := sumOf(db.file(packagesDB))
	if errors.Is(err, fs.ErrNotExist) {
		return renewed, nil
	}
	if err != nil {
		return pin.List{}, err
	}
	search, err := newPinSearch(folder, db.treePath(), db.pinFile(), renewed)
	if err != nil {
		return pin.List{}, err
	}
	defer search.close()
	return search.listFor(ctx, db.source.Name+packagesDB, held.String())
}
