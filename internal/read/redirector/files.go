package redirector

import (
	"context"
	"encoding/base64"
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/serve/pages"
)

// maxDetour is how many more names than a file's real path another may have, and be recorded.
// Symlinks such as "debian -> ." give a file endless paths, whose records would fill the disk.
const maxDetour = 4

// searchWait is how long after a search began the requests for a whole file wait for it.
const searchWait = 2 * time.Second

var (
	errNoSuchFile = errors.New("no such file")
	errChanged    = errors.New("this path has had other content")
	errStuck      = errors.New("this redirector can't read the newest version, with which the download may have begun")
)

// file is a path of one version that may be redirected.
type file struct {
	manifest.Item
	version uint64
	pinned  string // the URL's path on a server
	digest  string // RFC 3230's
	// recorded is whether [servedFiles] knows what the path has given.
	recorded bool

	mu     sync.Mutex
	search *search // nil until somebody asks
}

// search is a look through older versions for other content at a path.
type search struct {
	began time.Time
	done  chan struct{}
	err   error // set once done
}

// find returns a file of the table's version, once it is on record as served.
func (r *Redirector) find(ctx context.Context, t *table, path string) (*file, error) {
	if f, ok := t.files.Get(path); ok {
		return f, nil
	}
	item, recorded, err := r.record(ctx, t.session, path)
	if err != nil {
		return nil, err
	}
	f := &file{
		Item: item, version: t.version(), recorded: recorded,
		pinned: "/v/" + strconv.FormatUint(t.version(), 10) + "/" + pages.EscapePath(path),
		digest: "SHA-256=" + base64.StdEncoding.EncodeToString(item.Sum[:]),
	}
	if earlier, ok, _ := t.files.PeekOrAdd(path, f); ok {
		return earlier, nil
	}
	return f, nil
}

// record notes what a path gives in a version, if it may be redirected.
func (r *Redirector) record(ctx context.Context, s *session.Session, path string) (item manifest.Item, recorded bool, err error) {
	if manifest.CheckPath(path) != nil {
		return item, false, errNoSuchFile
	}
	if matches, _ := (&pathlist.Filter{Rules: r.paths}).Excludes(path, false); !matches { // only an ignore file can fail
		return item, false, errNoSuchFile
	}
	item, err = s.Resolve(ctx, path)
	if _, absent := errors.AsType[*manifest.NoPathError](err); absent || (err == nil && item.Kind != manifest.File) {
		return item, false, errNoSuchFile
	}
	if err != nil {
		return item, false, err
	}
	recorded = strings.Count(path, "/") <= strings.Count(item.Path, "/")+maxDetour
	item.Path = path // so that a symlink's name is the download's
	if recorded {
		if _, err := r.served.update(item, func(*servedFile) {}); err != nil {
			return item, false, err
		}
	}
	return item, recorded, nil
}

// checkResume returns errChanged if a download that is being resumed may have begun with other content.
func (r *Redirector) checkResume(ctx context.Context, f *file) error {
	if !f.recorded {
		return errChanged
	}
	if r.stuckOn.Load() == f.version {
		return errStuck
	}
	s := r.searchOf(f)
	select {
	case <-s.done:
		return s.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// soonShownUnchanged is checkResume for a request that can do without the answer.
func (r *Redirector) soonShownUnchanged(ctx context.Context, f *file) bool {
	if !f.recorded || r.stuckOn.Load() == f.version {
		return false
	}
	s := r.searchOf(f)
	select {
	case <-s.done:
		return s.err == nil
	default:
	}
	ctx, cancel := context.WithDeadline(ctx, s.began.Add(searchWait))
	defer cancel()
	return r.checkResume(ctx, f) == nil
}

// searchOf returns a file's search, which it begins if need be. One that fails stands for a moment.
func (r *Redirector) searchOf(f *file) *search {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.search != nil {
		return f.search
	}
	s := &search{began: time.Now(), done: make(chan struct{})}
	f.search = s
	go func() {
		defer close(s.done)
		if s.err = r.checkUnchanged(r.searching, f); s.err != nil && !errors.Is(s.err, errChanged) {
			time.AfterFunc(surveyEvery, func() {
				f.mu.Lock()
				defer f.mu.Unlock()
				f.search = nil
			})
		}
	}()
	return s
}

// checkUnchanged goes by the record, and by the retained versions, from which
// another redirector may have served.
func (r *Redirector) checkUnchanged(ctx context.Context, f *file) error {
	record, err := r.served.update(f.Item, func(*servedFile) {})
	if err != nil {
		return err
	}
	if !record.Changed && record.Searched != f.Stamp {
		changed, err := r.searchVersions(ctx, f)
		if err != nil {
			return err
		}
		record, err = r.served.update(f.Item, func(record *servedFile) {
			record.Changed = record.Changed || changed
			record.Searched = f.Stamp
		})
		if err != nil {
			return err
		}
	}
	if record.Changed {
		return errChanged
	}
	return nil
}

// searchVersions reports whether an older version has other content at a file's path, or the record has at its real one.
// It says no only if it saw them all, which it can't if the origin is down and the mirrors have skipped one.
func (r *Redirector) searchVersions(ctx context.Context, f *file) (changed bool, _ error) {
	s, err := r.reader.At(ctx, f.version)
	if err != nil {
		return false, err
	}
	defer s.Close()
	target, err := s.Resolve(ctx, f.Path)
	if err != nil {
		return false, err
	}
	if r.served.hadOther(target) {
		return true, nil
	}
	var found atomic.Bool
	var lookups errgroup.Group
	lookups.SetLimit(16)
	var gap error
	for root, err := range s.Retained(ctx) {
		if gap = err; gap != nil || found.Load() {
			break
		}
		lookups.Go(func() error {
			_, entry, err := manifest.Tree{Nodes: s, Root: root.Tree}.Resolve(ctx, f.Path)
			if entry.Kind == manifest.File && entry.Sum != f.Sum {
				found.Store(true)
			}
			if errors.Is(err, fail.ErrNotFound) {
				return nil
			}
			return err
		})
	}
	if err := errors.Join(lookups.Wait(), gap, ctx.Err()); err != nil && !found.Load() {
		return false, err
	}
	return found.Load(), nil
}

// servedFiles remembers for good what each path has given, since a partial
// download may be older than any retained version. It is a folder with a file for each path.
type servedFiles struct {
	dir, repository string
	mu              sync.Mutex
}

type servedFile struct {
	Sum     object.ID `json:"sha256"`
	Changed bool      `json:"changed,omitempty"`
	// Searched is the stamp of the entry for which all retained versions were searched.
	Searched int64 `json:"searched,omitempty"`
}

// update durably notes that a path gives a file, with any further edit, and returns the record.
func (s *servedFiles) update(file manifest.Item, edit func(*servedFile)) (servedFile, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old, record := s.read(file)
	edit(&record)
	if record == old {
		return record, nil
	}
	return record, durable.WriteJSON(s.pathOf(file), record)
}

// hadOther reports whether a file's path is on record with other content.
func (s *servedFiles) hadOther(file manifest.Item) bool {
	_, record := s.read(file)
	return record.Changed
}

// read returns a path's record, and what that becomes once it gives the file.
func (s *servedFiles) read(file manifest.Item) (old, next servedFile) {
	err := durable.ReadJSON(s.pathOf(file), &old)
	next = old
	next.Sum = file.Sum
	// One that can't be read may have said anything.
	next.Changed = old.Changed || (old.Sum != file.Sum && !errors.Is(err, fs.ErrNotExist))
	return old, next
}

func (s *servedFiles) pathOf(file manifest.Item) string {
	return filepath.Join(s.dir, object.Sum([]byte(s.repository+"\n"+file.Path)).String())
}
