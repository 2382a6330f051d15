package export

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/symlinks"
)

const (
	adoptedName = "adopted"
	extrasName  = "not-in-version.txt"
)

// An adoption takes over an rsync copy while it is being served. The first tree gets
// hard links to the copy's files that have the right bytes. Then the copy changes places,
// in one step, with a symlink to current. So it ends up in adopted/, with every file that it had.
// Another export's tree only lends its files, since that export's URLs name its version.
type adoption struct {
	path string // with no symlinks
	copy *cursor
	// lent has the time and mode given to each file that has several names.
	lent map[inode]manifest.Entry
	// diverged has the files with several names for which the version has different bytes.
	diverged map[inode]bool
	// behindStale is above 0 for the files that a symlink leads to in the copy, but not in the version.
	behindStale symlinks.Times
}

func (a *adoption) close() {
	if a != nil {
		a.copy.close()
	}
}

// checkApart refuses an export that is inside the copy to adopt, before anything is written there.
func checkApart(dir, old string) error {
	if old == "" {
		return nil
	}
	realDir, errDir := realPath(dir)
	realOld, errOld := filepath.EvalSymlinks(old)
	if errOld != nil {
		return fail.As(fail.ErrUsage, "--adopt: %w", errOld)
	}
	realOld, errOld = filepath.Abs(realOld)
	if err := errors.Join(errDir, errOld); err != nil {
		return err
	}
	if realOld == "/" || manifest.Within(realDir, realOld) {
		return fail.As(fail.ErrUsage, "the export can't be in the copy that it adopts: name a new folder beside %s", old)
	}
	return nil
}

// beginAdoption checks that the copy can be taken over. It returns nil if there is none, or that has been done.
func (e *Export) beginAdoption(ctx context.Context) (*adoption, error) {
	if e.opts.Adopt == "" {
		return nil, nil
	}
	path, err := realPath(e.opts.Adopt)
	if err != nil {
		return nil, err
	}
	if filepath.Dir(path) == e.path(treesName) {
		return nil, nil
	}
	if isExportsTree(path) {
		if err := checkNamedInside(e.opts.Adopt, filepath.Dir(filepath.Dir(path))); err != nil {
			return nil, err
		}
		if _, inService := e.current(); inService {
			return nil, nil
		}
	}
	if err := e.checkMovable(path); err != nil {
		return nil, fail.As(fail.ErrUsage, "can't adopt %s: %w", e.opts.Adopt, err)
	}
	if err := e.checkOuterModules(path); err != nil {
		return nil, err
	}
	links := symlinks.Set{}
	if err := e.checkExtras(ctx, path, links); err != nil {
		return nil, err
	}
	old, err := openCursor(path)
	if err != nil {
		return nil, err
	}
	diverged, err := e.findDiverged(ctx, old)
	if err != nil {
		old.close()
		return nil, err
	}
	return &adoption{path: path, copy: old, lent: map[inode]manifest.Entry{}, diverged: diverged, behindStale: links.Times()}, nil
}

// checkNamedInside refuses a symlink that leads into another export from outside, since it would not follow this one.
func checkNamedInside(given, other string) error {
	parent, err := realPath(filepath.Join(given, ".."))
	if err != nil {
		return err
	}
	if manifest.Within(parent, other) {
		return nil
	}
	return fail.As(fail.ErrUsage, "can't adopt %s: it leads into another export; adopt %s, and then point that symlink at this export's %s",
		given, filepath.Join(other, currentName), currentName)
}

func isExportsTree(path string) bool {
	trees := filepath.Dir(path)
	_, named := parseTree(filepath.Base(path))
	return named && filepath.Base(trees) == treesName
}

func (e *Export) findDiverged(ctx context.Context, old *cursor) (map[inode]bool, error) {
	listing, err := e.log.net(0, e.state.Head.Seq)
	if err != nil {
		return nil, err
	}
	defer listing.Close()
	wanted, diverged := map[inode]object.ID{}, map[inode]bool{}
	for item, err := range listing.present {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		file, err := old.at(item.Path)
		if err != nil {
			return nil, err
		}
		if !file.isFile() || file.stat.Nlink == 1 {
			continue
		}
		if sum, seen := wanted[file.inode()]; seen && sum != item.Sum {
			diverged[file.inode()] = true
		}
		wanted[file.inode()] = item.Sum
	}
	return diverged, nil
}

// checkMovable finds, before hours of reading, what would fail at the end or break the site's service.
func (e *Export) checkMovable(old string) error {
	if manifest.Within(old, e.dir) {
		return errors.New("it is inside the export")
	}
	if info, err := os.Lstat(e.path(adoptedName)); err == nil && info.IsDir() {
		return fmt.Errorf("%s still has an earlier copy", e.path(adoptedName))
	}
	var oldStat, parent, dir unix.Stat_t
	if err := errors.Join(unix.Stat(old, &oldStat), unix.Stat(filepath.Dir(old), &parent), unix.Stat(e.dir, &dir)); err != nil {
		return err
	}
	switch {
	case oldStat.Mode&unix.S_IFMT != unix.S_IFDIR:
		return errors.New("it is not a folder")
	case oldStat.Dev != parent.Dev:
		return errors.New("it is a mount point, which can't become a symlink; serve the copy from a folder on that disk first")
	case oldStat.Dev != dir.Dev:
		return errors.New("the export must be on the same file system, to share its files")
	}
	for _, path := range []string{old, filepath.Dir(old)} {
		if err := unix.Access(path, unix.W_OK); err != nil {
			return fmt.Errorf("this user must be able to write in %s, to put a symlink in the copy's place: %w", path, err)
		}
	}
	for path := e.dir; path != "/" && !manifest.Within(old, path); path = filepath.Dir(path) {
		if info, err := os.Stat(path); err != nil {
			return err
		} else if info.Mode()&0o001 == 0 && oldStat.Mode&0o001 != 0 {
			return fmt.Errorf("other users can enter it but not %s, so a server could lose the files; run chmod o+x on that", path)
		}
	}
	return nil
}

// checkExtras refuses a copy with paths that the export lacks, unless they may be set aside. Nothing
// tells a site's own files from those that were deleted since its last rsync.
// It adds the copy's symlinks to links, with a stamp only if the version's differ.
func (e *Export) checkExtras(ctx context.Context, old string, links symlinks.Set) error {
	listing, err := e.log.net(0, e.state.Head.Seq)
	if err != nil {
		return err
	}
	defer listing.Close()
	list, err := os.Create(e.path(extrasName))
	if err != nil {
		return err
	}
	defer list.Close()
	lines := bufio.NewWriter(list)
	var extras examples
	for c, err := range align(asChanges(walk(old)), asChanges(listing.present)) {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if c.Old.Kind == manifest.Symlink {
			if !c.Old.Same(c.New) {
				c.Old.Stamp = 1
			}
			links.Add(c.Path, c.Old)
		}
		if c.Old.Kind != manifest.Absent && c.Old.Kind != c.New.Kind {
			extras.add(fmt.Sprintf("%q", c.Path))
			fmt.Fprintf(lines, "%q\n", c.Path)
		}
	}
	if err := lines.Flush(); err != nil {
		return err
	}
	if extras.count == 0 {
		return os.Remove(list.Name())
	}
	if e.opts.SetAside {
		e.logger.Warn("paths that the export lacks will leave service, and stay in the adopted folder", "count", extras.count, "list", list.Name())
		return nil
	}
	return fail.As(fail.ErrConflict, "%s has %d paths that an export of version %d would not serve, listed in %s:\n  %s\n"+
		"The copy is unchanged. Serve the site's own files from elsewhere, and run this again with --set-aside, which keeps them all in %s",
		e.opts.Adopt, extras.count, e.state.Head.Version, list.Name(), strings.Join(extras.first, "\n  "), e.path(adoptedName))
}

// walk yields the path, kind and target of everything beneath a folder, in tree order. A device or pipe passes for a file.
func walk(dir string) iter.Seq2[manifest.Item, error] {
	return func(yield func(manifest.Item, error) bool) {
		_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			item := manifest.Item{Path: strings.TrimPrefix(path[len(dir):], "/")}
			switch {
			case err != nil:
			case item.Path == "":
				return nil
			case entry.IsDir():
				item.Kind = manifest.Dir
			case entry.Type()&fs.ModeSymlink != 0:
				item.Kind = manifest.Symlink
				item.Target, err = os.Readlink(path)
			default:
				item.Kind = manifest.File
			}
			if !yield(item, err) {
				return fs.SkipAll
			}
			return nil
		})
	}
}

// lend links an empty place to the copy's file of that path, if that has an entry's bytes. The file gets the entry's time and mode.
func (a *adoption) lend(ctx context.Context, here *place, want manifest.Entry) (lent bool, _ error) {
	file, err := a.copy.at(here.path)
	if err != nil {
		return false, err
	}
	if !file.hasSize(want) {
		return false, nil
	}
	if user := os.Geteuid(); user != 0 && int(file.stat.Uid) != user {
		return false, fail.As(fail.ErrUsage, "%w; run the export as the copy's owner", file.failure("adopt", errors.New("it belongs to another user")))
	}
	if earlier, shared := a.lent[file.inode()]; shared && (earlier.Stamp != want.Stamp || earlier.Exec != want.Exec) {
		return false, nil
	}
	// Its readers would see the new time on the old bytes, and keep those once the symlink or the other name has moved on.
	if a.behindStale.At(here.path) > 0 || a.diverged[file.inode()] {
		copied, err := here.copyIfRight(ctx, file, want)
		if errors.Is(err, unix.EIO) {
			return false, nil
		}
		return copied, err
	}
	// The link comes first, so that the file that is read is the one that is kept.
	if err := here.linkTo(file); errors.Is(err, unix.EMLINK) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if sum, err := here.sum(ctx); err != nil || sum != want.Sum {
		return false, errors.Join(ctx.Err(), here.clear()) // one that can't be read is downloaded
	}
	a.note(file, want)
	return true, here.setModeAndTime(want)
}

// note remembers what a file has been given, if it may be met under another name.
func (a *adoption) note(file *place, given manifest.Entry) {
	if a != nil && file.stat.Nlink > 1 {
		a.lent[file.inode()] = manifest.Entry{Stamp: given.Stamp, Exec: given.Exec}
	}
}

// finishAdoption puts a symlink to current in the copy's place.
func (e *Export) finishAdoption(a *adoption) error {
	if a == nil {
		return nil
	}
	if isExportsTree(a.path) {
		e.logger.Info("took the sound files of another export, which stays as it is; move this export into its place", "path", a.path)
		return nil
	}
	if err := e.change(func(s *state) { s.Orders.Swept = 0 }); err != nil {
		return err
	}
	adopted := e.path(adoptedName)
	target, err := filepath.Rel(filepath.Dir(a.path), e.path(currentName))
	if err != nil {
		return err
	}
	if err := removeIfPresent(adopted); err != nil { // a symlink that a crash left
		return err
	}
	if err := os.Symlink(target, adopted); err != nil {
		return err
	}
	if err := exchange(adopted, a.path); err != nil {
		return fail.As(fail.ErrUsage, "the tree is ready, but this file system can't swap the copy with a symlink in one step (%w); do it in two: mv %q %q && ln -s %q %[2]q",
			errors.Join(err, os.Remove(adopted)), a.path, adopted, target)
	}
	if err := errors.Join(durable.SyncDir(filepath.Dir(a.path)), durable.SyncDir(e.dir)); err != nil {
		return err
	}
	e.logger.Info("adopted the copy, whose path is now a symlink; delete the old folder once its transfers have ended", "path", a.path, "old_folder", adopted)
	e.startSweep()
	return nil
}
