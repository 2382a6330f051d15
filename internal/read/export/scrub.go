package export

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/read/session/download"
)

const (
	// scrubEvery is the least time between the starts of two scrubs.
	scrubEvery = 7 * 24 * time.Hour
	// A scrub rests for scrubRest times as long as it reads, and so takes a tenth of the disk's time.
	scrubRest = 9
	// mendingName is the private folder that a damaged file is fetched into.
	mendingName = "mending"
)

// A scrub reads every file in service, beside the updates, and reports those that lack the right bytes.
type scrub struct {
	began    time.Time
	cancel   context.CancelFunc
	running  sync.WaitGroup
	suspects chan suspect
	damaged  []suspect // that are yet to be mended
}

type suspect struct {
	manifest.Item
	inode inode  // zero if the file is missing
	since uint64 // the log's entry that brought it
}

func (s *scrub) stop() {
	if s != nil {
		s.cancel()
		s.running.Wait()
	}
}

// startScrub begins a scrub, if one is due.
func (e *Export) startScrub(ctx context.Context) error {
	current, ok := e.current()
	if !ok || (e.scrub != nil && time.Since(e.scrub.began) < scrubEvery) {
		return nil
	}
	listing, err := e.log.net(0, current.seq)
	if err != nil {
		return err
	}
	e.scrub.stop()
	ctx, cancel := context.WithCancel(ctx)
	s := &scrub{began: time.Now(), cancel: cancel, suspects: make(chan suspect, 1024)}
	e.scrub = s
	s.running.Go(func() {
		defer listing.Close()
		if err := s.read(ctx, e.path(currentName), listing); err != nil && ctx.Err() == nil {
			e.logger.Error("the check of the files in service has stopped", "error", err)
		}
	})
	return nil
}

func (s *scrub) read(ctx context.Context, current string, listing pathSet) error {
	var owed time.Duration
	for file, err := range listing.present {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if file.Kind != manifest.File {
			continue
		}
		began := time.Now()
		if err := s.check(ctx, current, file); err != nil {
			return err
		}
		if owed += scrubRest * time.Since(began); owed > time.Second {
			delay.For(ctx, owed)
			owed = 0
		}
	}
	return nil
}

func (s *scrub) check(ctx context.Context, current string, file manifest.Item) error {
	tree, err := openCursor(current) // which may be another for each file
	if err != nil {
		return err
	}
	defer tree.close()
	here, err := tree.at(file.Path)
	if err != nil {
		return err
	}
	if wrong, err := seemsDamaged(ctx, here, file.Entry); !wrong {
		return err
	}
	select {
	case s.suspects <- suspect{Item: file, inode: here.inode()}:
	case <-ctx.Done():
	}
	return nil
}

func seemsDamaged(ctx context.Context, here *place, file manifest.Entry) (bool, error) {
	if !here.exists() {
		return true, nil
	}
	// An update has replaced a file whose time is another whole second. A stray write leaves a fraction.
	if replaced := here.stat.Mtim.Nsec == 0 && here.stat.Mtim.Nano() != file.Stamp*1e9; replaced || !here.isFile() {
		return false, nil
	}
	sum, err := here.sum(ctx)
	if here.isClosed() || errors.Is(err, unix.EIO) {
		return true, nil
	}
	return err == nil && sum != file.Sum, err
}

// closeDamaged makes what the scrub has found unreadable. If it were absent, rsync --delete would remove good copies downstream.
func (e *Export) closeDamaged() error {
	if e.scrub == nil || len(e.scrub.suspects) == 0 {
		return nil
	}
	suspects := map[string]suspect{}
	for range len(e.scrub.suspects) {
		file := <-e.scrub.suspects
		suspects[file.Path] = file
	}
	latest := map[string]logged{}
	err := e.log.scan(0, e.state.Head.Seq, func(l logged) error {
		if _, suspected := suspects[l.Path]; suspected {
			latest[l.Path] = l
		}
		return nil
	})
	if err != nil {
		return err
	}
	for path, file := range suspects {
		if latest[path].Sum != file.Sum || e.state.Orders.withholds(file.Entry) {
			continue
		}
		file.since = latest[path].seq
		e.logger.Warn("a file in service is damaged or missing, and is fetched again", "path", path)
		e.scrub.damaged = append(e.scrub.damaged, file)
		if missing := (file.inode == inode{}); missing {
			continue
		}
		err := e.eachLinkOf(file, func(here *place) error { return here.failure("close", unix.Fchmodat(here.dirfd, here.name, 0, 0)) })
		if err != nil {
			return err
		}
	}
	return nil
}

// mendDamaged fetches each damaged file, and puts it in every tree that has the damaged one. That needs no free tree.
func (e *Export) mendDamaged(ctx context.Context, s *session.Session) error {
	for e.scrub != nil && len(e.scrub.damaged) > 0 {
		file := e.scrub.damaged[0]
		now, err := s.Tree().Find(ctx, manifest.Join(string(e.state.Prefix), file.Path))
		if err != nil {
			return err
		}
		if now.Sum == file.Sum && !e.state.Orders.withholds(file.Entry) {
			if err := e.mend(ctx, s, file); err != nil {
				return err
			}
		}
		e.scrub.damaged = e.scrub.damaged[1:]
	}
	return nil
}

func (e *Export) mend(ctx context.Context, s *session.Session, file suspect) error {
	dir := e.path(privateName, mendingName)
	fetched, link := filepath.Join(dir, "file"), filepath.Join(dir, "link")
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	one := func(yield func(manifest.Item, error) bool) {
		yield(manifest.Item{Path: "file", Entry: file.Entry}, nil)
	}
	if err := s.Download(ctx, dir, one, download.Hooks{}); err != nil {
		return err
	}
	good, err := os.Open(fetched)
	if err != nil {
		return err
	}
	if err := errors.Join(good.Sync(), good.Close()); err != nil {
		return err
	}
	return e.eachLinkOf(file, func(here *place) error {
		var folder unix.Stat_t
		if err := errors.Join(unix.Fstat(here.dirfd, &folder), os.Link(fetched, link)); err != nil {
			return err
		}
		if err := unix.Renameat(unix.AT_FDCWD, link, here.dirfd, here.name); err != nil {
			return here.failure("mend", err)
		}
		return errors.Join(unix.UtimesNanoAt(here.dirfd, ".", []unix.Timespec{folder.Atim, folder.Mtim}, 0), unix.Fsync(here.dirfd))
	})
}

func (e *Export) eachLinkOf(file suspect, use func(*place) error) error {
	trees, err := openCursor(e.path(treesName))
	if err != nil {
		return err
	}
	defer trees.close()
	for _, t := range e.trees {
		here, err := trees.at(manifest.Join(t.name(), file.Path))
		if err != nil {
			return err
		}
		belongs := here.exists() || (t.role != work && t.seq >= file.since && here.dirfd >= 0)
		if here.inode() != file.inode || !belongs {
			continue
		}
		if err := use(here); err != nil {
			return err
		}
	}
	return nil
}
