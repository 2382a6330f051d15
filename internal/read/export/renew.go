package export

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// renewFolders replaces each folder of the work tree that is about to change, the top too, with a new one that has
// the same entries. A reader that has stayed in one since the tree was in service then finds it gone, and never gets another version from it.
func (e *Export) renewFolders(ctx context.Context, t tree) error {
	if t.seq == 0 { // it is new
		return nil
	}
	changes, err := e.log.net(t.seq, e.state.Head.Seq)
	if err != nil {
		return err
	}
	defer changes.Close()
	if err := os.MkdirAll(e.path(treesName, renewingName), 0o700); err != nil {
		return err
	}
	trees, err := openCursor(e.path(treesName))
	if err != nil {
		return err
	}
	defer trees.close()
	renew := func(path string) error {
		if e.renewed[path] {
			return nil
		}
		err := renewFolder(trees, strings.TrimSuffix(t.name()+"/"+path, "/"))
		e.renewed[strings.Clone(path)] = err == nil
		return err
	}
	if err := renew(""); err != nil {
		return err
	}
	for change, err := range changes.all {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if change.Kind != manifest.Dir {
			continue
		}
		if err := renew(change.Path); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(e.path(treesName, renewingName)), e.commitNames())
}

// finishRenewal puts back into the work tree what a kill has left outside it, where no takedown would find it.
func (e *Export) finishRenewal(ctx context.Context) error {
	drafts, err := os.ReadDir(e.path(treesName, renewingName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if t, ok := e.find(func(t tree) bool { return t.role == work }); ok && len(drafts) > 0 {
		if err := e.renewFolders(context.WithoutCancel(ctx), t); err != nil && !e.discardWorkTree() {
			return err
		}
	}
	return os.RemoveAll(e.path(treesName, renewingName))
}

func renewFolder(trees *cursor, path string) error {
	here, err := trees.at(path)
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
	top, draft := trees.open[0], manifest.Join(renewingName, draftOf(path))
	if err := unix.Mkdirat(top, draft, 0o755); err != nil && !errors.Is(err, unix.EEXIST) {
		return here.failure("renew", err)
	}
	for _, name := range names {
		if err := unix.Renameat(int(old.Fd()), name, top, draft+"/"+name); err != nil {
			return here.failure("renew", err)
		}
	}
	return here.failure("renew", unix.Renameat(top, draft, here.dirfd, here.name))
}

// renewingName has the new folders that are being filled.
const renewingName = "renewing"

// draftOf names a folder's replacement, so that the run after a kill goes on filling the same one.
func draftOf(path string) string { return object.Sum([]byte(path)).String() }
