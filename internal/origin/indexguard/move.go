package indexguard

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	// maxCatalogBytes has room for about 500,000 indexes, or 1.5 million symlinks.
	maxCatalogBytes = 400 << 20
	// spareBytes lets the usual publishes go on in a tree that is at that limit.
	spareBytes = 64 << 10
)

var errTooManyMarks = Fault{
	Problem: "the tree would have so many symlinks and package indexes that each origin node needs over 400 MiB for them",
	Advice:  "delete some, or give the nodes more memory and publish with the admin's key", Final: true,
}

// A limit judges the bytes that a move's catalog has come to.
type limit func(bytes int) error

func (v view) isLarge(bytes int) bool { return bytes-v.bytes > v.catalogBytes/largeMove }

// ownLimit is for a tree that a request makes.
func (v view) ownLimit(bytes int) error {
	if !v.Unlimited && bytes > max(v.catalogBytes, v.bytes+spareBytes) {
		return errTooManyMarks
	}
	if v.isLarge(bytes) {
		return v.Growth.claim()
	}
	return nil
}

// carryLimit is for one that others have made.
func (v view) carryLimit(bytes int) error {
	if v.isLarge(bytes) {
		return ErrFar
	}
	return nil
}

// moveTo returns the view of another tree. It reads only what differs. The limit may be nil.
func (v view) moveTo(ctx context.Context, root object.ID, limit limit) (view, changes, error) {
	if root == v.root && !v.hasUnread() {
		return v, changes{}, nil
	}
	m := v.newMove(root)
	if root == v.root {
		m.next.ownBytes = v.ownBytes
	} else {
		m.limit = limit
	}
	for c, err := range manifest.ParallelDiff(ctx, v.Nodes, v.root, root) {
		if err != nil {
			return view{}, changes{}, err
		}
		m.take(c)
		if err := m.checkRoom(0); err != nil {
			return view{}, changes{}, err
		}
	}
	if err := m.run(ctx); err != nil {
		return view{}, changes{}, err
	}
	m.came, m.went = indexfile.NewNames(m.came), indexfile.NewNames(m.went)
	return m.next, m.changes, nil
}

func (c *catalog) hasUnread() bool {
	for range c.labelled(unread.of("")) {
		return true
	}
	return false
}

// A move brings a catalog to another tree.
type move struct {
	*spread
	next  view
	limit limit
	// goesOn, if set, takes the errors of single marks, which then stop nothing.
	goesOn func(error)
}

func (v view) newMove(root object.ID) *move {
	return &move{spread: newSpread(v.catalog), next: view{v.Guard, v.Source, v.draft(root)}}
}

// checkRoom takes some bytes that the catalog has yet to count.
func (m *move) checkRoom(more int) error {
	if m.limit == nil {
		return nil
	}
	return m.limit(m.next.bytes + more)
}

func isMarked(path string, e manifest.Entry) bool {
	return e.Kind == manifest.Symlink || (e.Kind == manifest.File && indexfile.HasIndexName(path))
}

func (m *move) take(c manifest.Change) {
	m.add(c)
	m.next.moved++
	if c.Old.Kind == manifest.File {
		m.went = append(m.went, indexfile.FileKey(c.Path, c.Old.Size, c.Old.Sum))
	}
	if c.New.Kind == manifest.File && !m.next.Withdrawn(c.New) {
		m.came = append(m.came, indexfile.FileKey(c.Path, c.New.Size, c.New.Sum))
	}
	dir, last := manifest.Parent(c.Path), len(m.lostPackages)-1
	if c.Old.Kind != manifest.Absent && indexfile.IsPackage(c.Path) && (last < 0 || m.lostPackages[last] != dir) {
		m.lostPackages = append(m.lostPackages, dir)
	}
	if isMarked(c.Path, c.Old) || isMarked(c.Path, c.New) {
		m.place(c.Path, c.New)
	}
}

// place gives a path the bare mark for its entry, or none.
func (m *move) place(path string, e manifest.Entry) {
	var next *mark
	switch path = strings.Clone(path); {
	case e.Kind == manifest.Symlink:
		next = &mark{path: path, isLink: true}
		m.stale.add(path)
	case isMarked(path, e):
		next = &mark{path: path, end: detach(manifest.Item{Path: path, Entry: e})}
	}
	if m.next.put(path, next); indexfile.HasIndexName(path) {
		m.touched.add(path)
	}
}

// detach copies an item, so that it keeps no node in memory. A folder's content is left out, as it changes often.
func detach(item manifest.Item) *manifest.Item {
	if item.Name = ""; item.Kind == manifest.Dir {
		item.Entry = manifest.Entry{Kind: manifest.Dir}
	}
	return &item
}

// run works the marks out that the changes matter to: first where symlinks lead, and then how indexes are read.
func (m *move) run(ctx context.Context) error {
	if err := m.finish(ctx); err != nil {
		return err
	}
	if err := m.remake(ctx, m.stale, (*finder).followLink); err != nil {
		return err
	}
	m.touchBehindLinks()
	for path := range m.labelled(unread.of("")) { // which watch nothing
		m.touched.add(path)
	}
	return m.remake(ctx, m.touched, (*finder).readMark)
}

// remake replaces the marks at some paths, a batch at a time.
func (m *move) remake(ctx context.Context, paths pathSet, again func(*finder, *mark) (*mark, error)) error {
	const batchSize = 4096
	for batch := range slices.Chunk(slices.Collect(paths.all), batchSize) {
		made, errs := make([]*mark, len(batch)), make([]error, len(batch))
		var grown atomic.Int64
		err := inParallel(ctx, m.next, len(batch), func(f *finder, i int) error {
			old := m.next.mark(batch[i])
			if old == nil {
				return nil
			}
			if made[i], errs[i] = again(f, old); made[i] != nil {
				return m.checkRoom(int(grown.Add(int64(made[i].bytes() - old.bytes()))))
			}
			return nil
		})
		for i, path := range batch {
			switch {
			case errs[i] != nil && m.goesOn != nil:
				m.goesOn(errs[i])
			case made[i] != nil && errs[i] == nil:
				m.next.put(path, made[i])
			default:
				err = cmp.Or(err, errs[i])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// touchBehindLinks adds the indexes that have gained or lost a path, and the symlinks that are indexes.
func (m *move) touchBehindLinks() {
	var ends []*manifest.Item
	for link := range m.stale.all {
		was, is := m.mark(link), m.next.mark(link)
		if indexfile.HasIndexName(link) {
			m.touched.add(link)
		}
		if was.leadsTo(manifest.Dir) && is.leadsTo(manifest.Dir) && was.end.Path == is.end.Path {
			continue
		}
		for _, version := range []*mark{was, is} {
			if version != nil && version.isLink && version.end != nil {
				ends = append(ends, version.end)
			}
		}
	}
	for seen := map[string]bool{}; len(ends) > 0; ends = ends[1:] {
		end := ends[0]
		if seen[end.Path] {
			continue
		}
		if seen[end.Path] = true; end.Kind == manifest.File {
			m.touchIfOutsideDists(end.Path)
			continue
		}
		for found := range m.next.beneath(end.Path) {
			if indexfile.HasIndexName(found.path) {
				m.touched.add(found.path)
			}
			if found.isLink && found.end != nil {
				ends = append(ends, found.end)
			}
		}
	}
}

// touchIfOutsideDists adds the marks of a file that count only while no symlink in dists leads to it.
func (m *move) touchIfOutsideDists(file string) {
	for _, name := range append(slices.Collect(m.next.linksTo(file)), file) {
		format := indexfile.FormatOf(name)
		if _, inDists := indexfile.ArchiveRoot(name); !inDists && (format == indexfile.Release || format == indexfile.AptList) {
			m.touched.add(name)
		}
	}
}

// followLink returns a symlink's mark with its end, and as yet no indexes.
func (f *finder) followLink(old *mark) (*mark, error) {
	if !old.isLink { // a file has taken its place
		return nil, nil
	}
	link, err := f.tree().Find(f.ctx, old.path)
	if err != nil {
		return nil, err
	}
	m := &mark{path: old.path, isLink: true}
	if !path.IsAbs(link.Target) {
		err = f.watch(m, manifest.Parent(m.path), link.Target)
	}
	if err != nil {
		return nil, err
	}
	end, err := resolve(f.ctx, f.tree(), m.path)
	if end.Kind == manifest.Dir || (end.Kind == manifest.File && indexfile.HasIndexName(m.path)) {
		m.end, m.labels = detach(end), append(m.labels, endsAt.of(path.Clean(end.Path)))
	}
	m.labels = compact(m.labels)
	m.linkLabels = int32(len(m.labels))
	return m, err
}

func compact(labels []label) []label {
	slices.Sort(labels)
	return slices.Clone(slices.Compact(labels))
}

// watch labels a mark with the entries that decide where a way from a real folder leads. A folder that has
// one of those in it needs no label, since it can't go by itself. Nor does what a symlink on the way depends on.
func (f *finder) watch(m *mark, dir, way string) error {
	here, err := f.follow(dir)
	for step := range strings.SplitSeq(way, "/") {
		if err != nil || here.Kind != manifest.Dir {
			break
		}
		if step == "" || step == "." {
			continue
		}
		if step == ".." {
			if here.Path == "" {
				return nil
			}
			m.labels = append(m.labels, watches.of(here.Path))
			here, err = f.follow(manifest.Parent(here.Path))
			continue
		}
		next := manifest.Item{Path: manifest.Join(here.Path, step)}
		if next.Entry, err = f.tree().Child(f.ctx, here.Entry, step); next.Kind == manifest.Absent {
			m.labels = append(m.labels, watches.of(here.Path))
		}
		if here = next; next.Kind == manifest.Symlink {
			m.labels = append(m.labels, watches.of(next.Path))
			here, err = resolve(f.ctx, f.tree(), next.Path)
		}
	}
	if here.Path != "" {
		m.labels = append(m.labels, watches.of(here.Path))
	}
	return err
}
