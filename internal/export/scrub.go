package export

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/manifest"
)

const (
	// scrubEvery is the least time between the starts of two scrubs.
	scrubEvery = 7 * 24 * time.Hour
	// A scrub rests for scrubRest times as long as it reads, and so takes a tenth of the disk's time.
	scrubRest = 9
)

// A scrub reads every file in service, beside the updates, and reports those that lack the right bytes.
type scrub struct {
	began    time.Time
	cancel   context.CancelFunc
	running  sync.WaitGroup
	suspects chan suspect
}

type suspect struct {
	manifest.Item
	inode inode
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
	// An update has replaced a file whose time is another whole second. A stray write leaves a fraction.
	if replaced := here.stat.Mtim.Nsec == 0 && here.stat.Mtim.Nano() != file.Stamp*1e9; replaced || !here.isFile() {
		return nil
	}
	sum, err := here.sum(ctx)
	if sum == file.Sum || (err != nil && !errors.Is(err, unix.EIO)) {
		return err
	}
	select {
	case s.suspects <- suspect{file, here.inode()}:
	case <-ctx.Done():
	}
	return nil
}

// removeDamaged takes what the scrub has found out of every tree, and has the log list it anew.
func (e *Export) removeDamaged() error {
	if e.scrub == nil || len(e.scrub.suspects) == 0 {
		return nil
	}
	suspects := map[string]suspect{}
	for range len(e.scrub.suspects) {
		file := <-e.scrub.suspects
		suspects[file.Path] = file
	}
	latest := map[string]manifest.Entry{}
	err := e.log.scan(0, e.state.Head.Seq, func(l logged) error {
		if _, suspected := suspects[l.Path]; suspected {
			latest[l.Path] = l.Entry
		}
		return nil
	})
	if err != nil {
		return err
	}
	for path, file := range suspects {
		if latest[path].Sum != file.Sum {
			continue
		}
		e.logger.Warn("a file in service is damaged, and is fetched again", "path", path)
		if err := e.change(func(s *state) { s.Orders.Restore = append(slices.Clone(s.Orders.Restore), file.Sum) }); err != nil {
			return err
		}
		for _, t := range e.trees {
			if err := file.removeFrom(e.pathOf(t)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s suspect) removeFrom(dir string) error {
	tree, err := openCursor(dir)
	if err != nil {
		return err
	}
	defer tree.close()
	here, err := tree.at(s.Path)
	if err != nil {
		return err
	}
	if here.inode() != s.inode {
		return nil
	}
	return here.clear()
}
