package export

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/manifest"
)

// renewFolders replaces each folder of the work tree that is about to change, the top too, with a new one that has
// the same entries. A reader that has stayed in one since the tree was in service then finds it gone, and never gets another version from it.
// The tree is in the trash meanwhile, so a crash costs that tree and no more.
func (e *Export) renewFolders(ctx context.Context, t tree) error {
	if t.seq == 0 { // it is new
		return nil
	}
	changes, err := e.log.net(t.seq, e.state.Head.Seq)
	if err != nil {
		return err
	}
	defer changes.Close()
	if err := os.Mkdir(e.path(treesName, trashName), 0o700); err != nil {
		return err
	}
	trash, err := openCursor(e.path(treesName, trashName))
	if err != nil {
		return err
	}
	defer trash.close()
	if err := e.rename(t, manifest.Join(trashName, t.name())); err != nil {
		return err
	}
	if err := renewFolder(trash, t.name()); err != nil {
		return err
	}
	for change, err := range changes.all {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if change.Kind != manifest.Dir {
			continue
		}
		if err := renewFolder(trash, manifest.Join(t.name(), change.Path)); err != nil {
			return err
		}
	}
	if err := os.Rename(e.path(treesName, trashName, t.name()), e.pathOf(t)); err != nil {
		return err
	}
	return errors.Join(e.emptyTrash(), e.commitNames())
}

func renewFolder(trash *cursor, path string) error {
	here, err := trash.at(path)
	if err != nil {
		return err
	}
	if !here.isDir() {
		return nil
	}
	old, err := here.open()
	if err != nil {
		return err
	}
	defer old.Close()
	names, err := old.Readdirnames(0)
	if err != nil {
		return err
	}
	top := trash.open[0]
	if err := unix.Mkdirat(top, draftName, 0o755); err != nil {
		return here.failure("renew", err)
	}
	for _, name := range names {
		if err := unix.Renameat(int(old.Fd()), name, top, draftName+"/"+name); err != nil {
			return here.failure("renew", err)
		}
	}
	return here.failure("renew", unix.Renameat(top, draftName, here.dirfd, here.name))
}
