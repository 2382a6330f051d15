// Package mount shows a repository as a read-only file system:
//
//	v/N/...   version N
//	latest    a file that holds the newest version's number
//
// So every path names a version. With [Options.Unpinned], latest is a symlink to that
// version. Whoever resolves it once then reads one whole version, and so does an rsync
// or cp process however often it resolves it.
//
// A failure is never reported as a missing file, since rsync --delete would act on that.
//
// An inode number is a version's slot and an entry's rank in that version, so
// the mount keeps nothing for each file, however many the kernel remembers.
package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/harborline/slipway/internal/read/session"
)

// Options configures a mount.
type Options struct {
	Session session.Options
	// Latest, unless 0, fixes the version that latest names.
	Latest uint64
	// Unpinned makes latest a symlink, through which two reads can get two versions.
	Unpinned bool
	// AllowOther lets other users read the mount.
	AllowOther bool
	// Lister, if set, leads to another process, which runs [ListAhead].
	Lister io.Writer
	// NoListAhead leaves that process only the mapped files that have been taken down.
	NoListAhead bool
	// Ready, if set, is called once the mount can be read.
	Ready func()

	readsItself bool // as in a test, where Go's poller would deadlock without [fuse.Server.WaitMount]
	evictEvery  time.Duration
}

// Run mounts the repository on dir until ctx ends or someone unmounts it.
func Run(ctx context.Context, dir string, o Options) error {
	if err := checkMountPoint(dir); err != nil { // before any wait for a server
		return fmt.Errorf("mount %s: %w", dir, err)
	}
	absolute, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	o.Session.ShareMemory = true // versions share most of their manifests
	if o.Session.Logger == nil {
		o.Session.Logger = slog.New(slog.DiscardHandler)
	}
	reader, err := session.Open(o.Session)
	if err != nil {
		return err
	}
	defer reader.Close()
	versions := newVersions(reader, o.Latest)
	defer versions.close()
	if _, err := versions.latest(ctx); err != nil {
		return err
	}
	var copiers *copiers
	if o.Unpinned {
		if copiers, err = loadCopiers(o.Session.StateDir, absolute); err != nil {
			return err
		}
		defer guardBareFolder(absolute, copiers)()
	}

	lister := newLister(absolute, o.Lister)
	lister.ahead = lister.ahead && !o.NoListAhead
	files := newFileSystem(ctx, versions, copiers, lister, o.Session.Logger)
	if o.Lister != nil {
		evicting, stop := context.WithCancel(ctx)
		defer stop()
		go files.evictor.run(evicting, cmp.Or(o.evictEvery, evictEvery))
	}
	server, err := fuse.NewServer(files, dir, &fuse.MountOptions{
		Name:                 "slipway",
		FsName:               o.Session.Repo.Name,
		Options:              []string{"ro"},
		AllowOther:           o.AllowOther,
		DirectMount:          true,
		DisableXAttrs:        true,
		EnableSymlinkCaching: true,
		DisableSplice:        true,
		MaxWrite:             1 << 20, // bounds reads too
		ExtraCapabilities:    noOpendir,
		Logger:               slog.NewLogLogger(o.Session.Logger.Handler(), slog.LevelDebug),
	})
	if err != nil {
		return fmt.Errorf("mount %s: %w", dir, err)
	}
	unmounted := make(chan struct{})
	go func() {
		defer close(unmounted)
		server.Serve()
	}()
	// On Linux the mount is up by now. WaitMount would open a file in it, and a process
	// that is killed while it waits for its own answer never ends.
	if o.readsItself || runtime.GOOS != "linux" {
		if err := server.WaitMount(); err != nil {
			return fmt.Errorf("mount %s: %w", dir, err)
		}
	}
	own := deviceAt(dir)
	if o.Ready != nil {
		o.Ready()
	}
	select {
	case <-unmounted:
		return nil
	case <-ctx.Done():
	}
	if deviceAt(dir) != own { // it has been detached or covered, and what is there now is another's
		return nil
	}
	// Unmounting fails while a reader is inside. Detaching doesn't; that reader
	// gets errors from now on.
	if err := detach(dir); err != nil {
		return fmt.Errorf("unmount %s: %w", dir, err)
	}
	select {
	case <-unmounted:
	case <-time.After(time.Second):
	}
	return nil
}

// guardBareFolder leaves a latest that points to itself beneath the mount. Between two mounts
// a copier would take ENOENT for files that have vanished, and go on. This gives it ELOOP.
func guardBareFolder(dir string, c *copiers) (tidy func()) {
	loop := filepath.Join(dir, "latest")
	_ = os.Symlink("latest", loop) // it may be there already
	bare := deviceAt(dir)
	return func() {
		if deviceAt(dir) != bare || c.running() {
			return
		}
		if target, _ := os.Readlink(loop); target == "latest" {
			_ = os.Remove(loop)
		}
	}
}

// checkMountPoint makes sure that dir is a folder. A mount that was killed leaves
// one behind that answers nothing, and it is detached.
func checkMountPoint(dir string) error {
	// The kernel answers stat from its cache, also for a dead mount, but not statfs.
	for errors.Is(syscall.Statfs(dir, new(syscall.Statfs_t)), syscall.ENOTCONN) {
		if err := detach(dir); err != nil {
			return fmt.Errorf("detach the dead mount there: %w", err)
		}
	}
	_, err := os.Stat(dir + "/.")
	return errors.Unwrap(err)
}
