// Package export keeps whole versions as plain trees, for a web server or an rsync daemon.
//
//	current            a symlink to the tree in service
//	pinned/            latest and v/N, for a web server
//	rsyncd.inc         names that tree and its lock file to an rsync daemon
//	trees/             see [tree]
//	adopted/           what was left of an rsync copy; see [adoption]
//	.slipway/state     see [state]
//	.slipway/log/      see [changeLog]
//
// It keeps these invariants:
//
//   - A tree is durable before current names it.
//   - Takedowns and repairs aside, only the one work tree is changed. No tree becomes that
//     until it has been out of service for the grace period, and no reader holds it.
//   - Trees share files, so no file is ever written twice: a change is a new file.
//   - A change is in the log before any tree has it. So the log finds a taken-down
//     file in every tree, and brings any tree forward, with no help from a server.
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unicode"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/read/session"
)

const (
	// DefaultTrees lets through 23 versions in any one grace period.
	DefaultTrees = 24
	// MaxTrees keeps a file under ext4's 65,000 links; see [maxEqual].
	MaxTrees = 64
	// DefaultGrace outlasts a reader that takes no hold.
	DefaultGrace = time.Hour
)

const (
	currentName = "current"
	treesName   = "trees"
	privateName = ".slipway"
)

// Options configures an Export.
type Options struct {
	Dir     string
	Session session.Options
	// Prefix is the repository's folder to export. Nil means the one that Dir was made with, or the root.
	Prefix *string
	// Exclude has patterns in gitignore's syntax, relative to the prefix.
	Exclude []string
	// Version, unless 0, is exported in place of the newest.
	Version uint64
	// Tag, unless empty, names that version instead.
	Tag string
	// Inherited says that either came from the environment, and so must not take the export back.
	Inherited bool
	// Adopt, if set, is an rsync copy to take over.
	Adopt string
	// SetAside lets an adoption take out of service the paths that the version lacks.
	SetAside bool
	// LeaveOuterModules lets it take the copy out of the rsync modules above it.
	LeaveOuterModules bool
	// Trees is the most that are kept.
	Trees int
	// Grace is how long a tree stays as it is after it leaves service.
	Grace time.Duration
	// Key, if set, is the file of a key with which it checks in.
	Key string

	// uptime is the clock that Grace runs on.
	uptime func() time.Duration
	// freeSpace returns the bytes that a folder has room for.
	freeSpace func(dir string) (uint64, error)
}

// An Export is a folder of trees, locked against other processes. Its methods must not overlap, apart from Progress.
type Export struct {
	opts   Options
	dir    string // absolute, with no symlinks
	rules  *pathlist.Rules
	logger *slog.Logger
	reader *session.Reader
	lock   *flock.Flock
	log    changeLog

	reporter *reporter // nil if it has no key

	state    state
	trees    []tree          // lowest first
	restored map[uint64]bool // by order; see [Export.findRestored]
	sweep    *sweep          // nil if none is under way
	scrub    *scrub          // the last, if any
	// renewed has the folders of the work or spare tree that no reader can be in.
	renewed map[string]bool

	placed atomic.Uint64 // paths, in this update
	// settled, if set, is called once the tree in service may have changed.
	settled func()
}

// Result is what an update left in service.
type Result struct {
	Version uint64 `json:"version"`
	// Skipped is the version that found no tree free, or 0.
	Skipped uint64 `json:"skipped,omitempty"`
}

// Open makes or reopens an export. It contacts no server.
func Open(o Options) (_ *Export, err error) {
	if o.Trees < 2 || o.Trees > MaxTrees {
		return nil, fail.As(fail.ErrUsage, "--trees must be from 2 to %d", MaxTrees)
	}
	if o.uptime == nil {
		o.uptime = uptime
	}
	if o.freeSpace == nil {
		o.freeSpace = freeSpace
	}
	e := &Export{opts: o, renewed: map[string]bool{}, logger: cmp.Or(o.Session.Logger, slog.New(slog.DiscardHandler))}
	if e.rules, err = pathlist.NewRules(o.Exclude); err != nil {
		return nil, err
	}
	e.rules = e.rules.CommandLine()
	if e.reporter, err = newReporter(o); err != nil {
		return nil, err
	}
	if err := checkApart(o.Dir, o.Adopt); err != nil {
		return nil, err
	}
	if e.dir, err = prepareFolder(o.Dir); err != nil {
		return nil, err
	}
	e.log = changeLog{e.path(privateName, "log")}
	e.lock = flock.New(e.path(privateName, "lock"))
	if locked, err := e.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("another slipway export is at work in %s", o.Dir)
	}
	defer func() {
		if err != nil {
			_ = e.lock.Close()
		}
	}()
	if _, err := os.Lstat(e.path(privateName, "LOCK")); err == nil {
		return nil, fail.As(fail.ErrUsage, "%s is on a disk that ignores case, so it can't hold every version", o.Dir)
	}
	if err := errors.Join(durable.MkdirAll(e.log.dir, 0o700), durable.MkdirAll(e.path(treesName), 0o755)); err != nil {
		return nil, err
	}
	if err := e.load(); err != nil {
		return nil, err
	}
	o.Session.ShareMemory = true // one version's new nodes are the next diff's old ones
	e.reader, err = session.Open(o.Session)
	return e, err
}

// prepareFolder returns the real path of a folder that is an export, or was empty.
func prepareFolder(dir string) (string, error) {
	resolved, err := realPath(dir)
	if err != nil {
		return "", err
	}
	if strings.ContainsFunc(resolved, func(r rune) bool { return r == '%' || unicode.IsControl(r) }) {
		return "", fail.As(fail.ErrUsage, "%q has a %% or a control character, which an rsync daemon's settings can't hold", resolved)
	}
	if err := durable.MkdirAll(resolved, 0o755); err != nil {
		return "", err
	}
	private := filepath.Join(resolved, privateName)
	if info, err := os.Lstat(private); err == nil {
		if owner := info.Sys().(*syscall.Stat_t).Uid; int(owner) != os.Geteuid() {
			return "", fail.As(fail.ErrUsage, "%s belongs to user %d, who couldn't change what another wrote there: run this as that user", dir, owner)
		}
		return resolved, nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	entries, err := os.ReadDir(resolved)
	if err != nil {
		return "", err
	}
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			return "", fail.As(fail.ErrUsage, "%s is not empty, and is no export; to take over a copy, name a new folder and give the copy to --adopt", dir)
		}
	}
	return resolved, durable.MkdirAll(private, 0o700)
}

// realPath makes a path absolute, and resolves the symlinks in as much of it as exists.
func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return resolved, err
	}
	parent, err := realPath(filepath.Dir(path))
	return filepath.Join(parent, filepath.Base(path)), err
}

// Close lets another process open the export. The trees stay as they are.
func (e *Export) Close() error {
	e.stopSweep()
	e.scrub.stop()
	e.checkOut()
	return errors.Join(e.reader.Close(), e.lock.Close())
}

// Progress describes the update under way.
func (e *Export) Progress() string { return fmt.Sprintf("%d paths placed", e.placed.Load()) }

func (e *Export) path(names ...string) string {
	return filepath.Join(e.dir, filepath.Join(names...))
}

// Update obeys the takedown orders, and puts the newest version in service if a tree is free.
func (e *Export) Update(ctx context.Context) (Result, error) {
	s, result, err := e.update(ctx, false)
	closeSession(s)
	return result, err
}

// update also returns the session that it read, if it got one. It makes another
// attempt after new orders, and after freeing space on a full disk.
func (e *Export) update(ctx context.Context, following bool) (*session.Session, Result, error) {
	for discarded := false; ; {
		s, result, err := e.attempt(ctx, following)
		again := errors.Is(err, errNewOrders)
		if isFull(err) && (!errors.Is(err, errNewVersion) || !e.hasRoom()) { // the state folder may be on another disk
			again = e.makeRoom()
			superseded := errors.Is(err, errNewVersion) || s != nil && (s.Root().Version != e.state.Fetching || e.excludesOthers())
			if !again && !discarded && superseded {
				discarded = true
				again = e.discardWorkTree()
			}
		}
		if !again || ctx.Err() != nil {
			return s, result, err
		}
		closeSession(s)
	}
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// errNewVersion is a pin that had no room. Only a newer version's root has to be saved.
var errNewVersion = errors.New("can't save the new version's root")

func (e *Export) attempt(ctx context.Context, following bool) (s *session.Session, result Result, err error) {
	if err := e.load(); err != nil {
		return nil, result, err
	}
	if err := errors.Join(e.finishRenewal(ctx), os.RemoveAll(e.path(privateName, mendingName))); err != nil {
		return nil, result, err
	}
	s, pinErr := e.pin(ctx)
	if isFull(pinErr) {
		defer func() { err = errors.Join(errNewVersion, err) }()
	}
	// Orders come first, since obeying them needs no version, no free tree and no space.
	orders := e.reader.Takedowns(ctx)
	if !following && !errors.Is(pinErr, fail.ErrUnavailable) { // a follower asks while it waits
		orders = e.reader.AskForTakedowns(ctx)
	}
	err = e.comply(ctx, orders)
	if err == nil {
		err = e.closeDamaged()
	}
	e.startSweep()
	e.noteProgress()
	defer e.noteProgress()
	if err != nil {
		return s, result, cmp.Or(err, e.finishSweep(ctx, !following))
	}
	defer func() {
		if errors.Is(err, errNewOrders) {
			return
		}
		err = errors.Join(err, e.untilNewOrders(ctx, orders.Serial, func(ctx context.Context) error {
			return e.finishSweep(ctx, !following)
		}))
	}()
	if err := cmp.Or(e.settle(), pinErr); err != nil {
		return s, result, err
	}
	err = e.untilNewOrders(ctx, orders.Serial, func(ctx context.Context) error {
		if err := e.advance(ctx, s); err != nil {
			return err
		}
		if e.settled != nil {
			e.settled()
		}
		return errors.Join(e.mendDamaged(ctx, s), e.tidy(ctx, s, following))
	})
	result.Version = e.state.Served.Version
	if !e.upToDate() {
		result.Skipped = s.Root().Version
	}
	return s, result, err
}

func (e *Export) pin(ctx context.Context) (*session.Session, error) {
	if e.opts.Tag != "" && e.opts.Version == 0 {
		version, err := e.reader.Tagged(ctx, e.opts.Tag)
		if err != nil {
			return nil, err
		}
		e.opts.Version = version
	}
	if e.opts.Version != 0 {
		if seen := e.state.Head.Version; e.opts.Inherited && e.opts.Version < seen {
			return nil, fail.As(fail.ErrUsage, "SLIPWAY_VERSION would take this export back from version %d; unset it, or give --version %d", seen, e.opts.Version)
		}
		return e.reader.At(ctx, e.opts.Version)
	}
	s, err := e.reader.Pin(ctx)
	if err != nil {
		return nil, err
	}
	// The floor sees to this too, unless the state folder is new.
	if offered, seen := s.Root().Version, e.state.Head.Version; offered < seen {
		_ = s.Close()
		return nil, fail.As(fail.ErrUnavailable, "the servers offer version %d, and this export has seen %d", offered, seen)
	}
	return s, nil
}

// advance puts a session's version in service, unless no tree is free.
func (e *Export) advance(ctx context.Context, s *session.Session) error {
	if err := e.plan(ctx, s); err != nil {
		return err
	}
	e.findRestored(ctx, s, e.reader.Takedowns(ctx))
	if err := e.comply(ctx, e.reader.Takedowns(ctx)); err != nil { // the version may publish erased bytes anew
		return err
	}
	if err := e.plan(ctx, s); err != nil {
		return err
	}
	old, err := e.beginAdoption(ctx)
	if err != nil {
		return err
	}
	defer old.close()
	if !e.upToDate() {
		next, err := e.treeAtHead(ctx, s, old)
		if errors.Is(err, errNoFreeTree) && old == nil {
			return nil
		} else if err != nil {
			return err
		}
		if err := e.switchTo(next); err != nil {
			return err
		}
	}
	if err := e.settle(); err != nil {
		return err
	}
	return e.finishAdoption(old)
}

// tidy does what needn't come before a switch. With ahead it gets a tree ready, so
// that the next version costs only its own changes.
func (e *Export) tidy(ctx context.Context, s *session.Session, ahead bool) error {
	if ahead && !e.hasSpare() {
		if _, err := e.treeAtHead(ctx, s, nil); err != nil && !errors.Is(err, errNoFreeTree) {
			return err
		}
	}
	if err := e.prune(); err != nil {
		return err
	}
	if len(e.trees) == 0 {
		return nil
	}
	return e.log.compact(e.trees[0].seq)
}
