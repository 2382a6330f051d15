package indexguard

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A catalog has all that decides where readers find a tree's indexes. It never changes, and
// shares its parts with the catalog that it was made from. A symlink takes about 250 bytes.
type catalog struct {
	root  object.ID
	marks []mark // in tree order
	*layout
	// damage, unless nil, has kept the survey out of some folder, so marks may be lacking.
	damage error
}

// A mark is a symlink, or a file with an index's name.
type mark struct {
	targetName indexfile.Name // of a symlink; it lies here so that all can be scanned quickly
	*marked
}

type marked struct {
	path   string
	target string // of a symlink
	// end is the index or folder that a reader finds there, by its real path. It is nil for anything else.
	end *manifest.Item
}

func (m *marked) leadsTo(kind manifest.Kind) bool { return m.end != nil && m.end.Kind == kind }

// changedNames has the last step of each path that reads differently in one tree than in another,
// directly or through a symlink. A path with none of these steps reads the same.
type changedNames struct {
	all indexfile.Names
	// lost are those that may have led to a file before.
	lost indexfile.Names
	// lostPackages are the folders in which a file with a package's extension has gone or changed.
	lostPackages []string
	// relinksFolder says that a symlink to a folder has come or gone.
	relinksFolder bool
	// came and went have the [indexfile.FileKey] of each file that only one tree of the last move has.
	came, went indexfile.Names
}

// moveTo returns the view of another tree. It reads only what differs.
func (v view) moveTo(ctx context.Context, root object.ID) (view, changedNames, error) {
	if root == v.root && !v.incomplete {
		return v, changedNames{}, nil
	}
	return v.moveOn(ctx, root, changedNames{})
}

// moveOn is moveTo for a view that has come from another. The names that it returns include that earlier move's.
func (v view) moveOn(ctx context.Context, root object.ID, earlier changedNames) (view, changedNames, error) {
	m := move{
		tree: manifest.Tree{Nodes: v.Nodes, Root: root}, withdrawn: v.Withdrawn, marks: v.marks, added: map[*marked]bool{}, relinksFolder: earlier.relinksFolder,
		all: slices.Clone(earlier.all), lost: slices.Clone(earlier.lost), lostPackages: slices.Clone(earlier.lostPackages),
	}
	if err := m.takeDiff(ctx, v.root); err != nil {
		return view{}, changedNames{}, err
	}
	if err := m.followSymlinks(ctx); err != nil {
		return view{}, changedNames{}, err
	}
	changes := changedNames{all: indexfile.NewNames(m.all), lost: indexfile.NewNames(m.lost), lostPackages: m.lostPackages, relinksFolder: m.relinksFolder}
	changes.came, changes.went = indexfile.NewNames(m.came), indexfile.NewNames(m.went)
	next := view{v.Guard, v.Source, &catalog{root: root, marks: m.marks, layout: v.layout, damage: v.damage}}
	if !m.movesIndexes && !v.incomplete && !v.primaryNames.Intersects(changes.all) {
		return next, changes, nil
	}
	var err error
	next.layout, err = next.layOut(ctx)
	return next, changes, err
}

// A move brings a catalog's marks to another tree.
type move struct {
	tree      manifest.Tree
	withdrawn func(manifest.Entry) bool
	marks     []mark
	owned     bool             // marks is no longer the first catalog's
	added     map[*marked]bool // by this move, so their ends are of its tree

	all, lost     []indexfile.Name
	came, went    []indexfile.Name
	lostPackages  []string
	movesIndexes  bool
	relinksFolder bool
}

func isMarked(path string, e manifest.Entry) bool {
	return e.Kind == manifest.Symlink || (e.Kind == manifest.File && indexfile.HasIndexName(path))
}

func (m *move) takeDiff(ctx context.Context, from object.ID) error {
	var merged []mark
	rest := m.marks
	for c, err := range manifest.ParallelDiff(ctx, m.tree.Nodes, from, m.tree.Root) {
		if err != nil {
			return err
		}
		m.all = append(m.all, indexfile.FileName(c.Path))
		if c.Old.Kind != manifest.Absent {
			m.noteLost(c.Path)
		}
		if c.Old.Kind == manifest.File {
			m.went = append(m.went, indexfile.FileKey(c.Path, c.Old.Size, c.Old.Sum))
		}
		if c.New.Kind == manifest.File && !m.withdrawn(c.New) {
			m.came = append(m.came, indexfile.FileKey(c.Path, c.New.Size, c.New.Sum))
		}
		if !isMarked(c.Path, c.Old) && !isMarked(c.Path, c.New) {
			continue
		}
		at, found := slices.BinarySearchFunc(rest, c.Path, compareMark)
		merged, rest, m.owned = append(merged, rest[:at]...), rest[at:], true
		if found {
			m.note(rest[0].marked)
			rest = rest[1:]
		}
		if !isMarked(c.Path, c.New) {
			continue
		}
		added, err := m.newMark(ctx, c.Path, c.New)
		if err != nil {
			return err
		}
		merged, m.added[added.marked] = append(merged, added), true
		m.note(added.marked)
	}
	if m.owned {
		m.marks = append(merged, rest...)
	}
	return nil
}

func (m *move) noteLost(path string) {
	m.lost = append(m.lost, indexfile.FileName(path))
	dir, last := manifest.Parent(path), len(m.lostPackages)-1
	if indexfile.IsPackage(path) && (last < 0 || m.lostPackages[last] != dir) {
		m.lostPackages = append(m.lostPackages, dir)
	}
}

func compareMark(m mark, path string) int { return manifest.ComparePaths(m.path, path) }

func (m *move) newMark(ctx context.Context, path string, e manifest.Entry) (_ mark, err error) {
	added := &marked{path: strings.Clone(path), target: strings.Clone(e.Target)}
	if e.Kind == manifest.File {
		added.end = detach(manifest.Item{Path: path, Entry: e})
	} else {
		added.end, err = m.endOf(ctx, path)
	}
	return mark{indexfile.FileName(strings.TrimRight(added.target, "/.")), added}, err
}

// detach copies an item, so that it keeps no node in memory. A folder's content is left out, as it changes often.
func detach(item manifest.Item) *manifest.Item {
	item.Path, item.Name = strings.Clone(item.Path), ""
	if item.Kind == manifest.Dir {
		item.Entry = manifest.Entry{Kind: manifest.Dir}
	}
	return &item
}

func (m *move) endOf(ctx context.Context, link string) (*manifest.Item, error) {
	end, err := resolve(ctx, m.tree, link)
	if end.Kind == manifest.Dir || (end.Kind == manifest.File && indexfile.HasIndexName(link)) {
		return detach(end), nil
	}
	return nil, err
}

// note takes a mark that comes or goes.
func (m *move) note(changed *marked) {
	m.movesIndexes = m.movesIndexes || changed.end != nil
	if changed.leadsTo(manifest.Dir) {
		name := indexfile.FolderName(changed.path)
		m.all, m.lost, m.relinksFolder = append(m.all, name), append(m.lost, name), true
	}
}

// followSymlinks adds the symlinks whose targets have a changed name, and then those that lead to these.
func (m *move) followSymlinks(ctx context.Context) error {
	followed := map[int]bool{}
	for grew := len(m.marks) > 0; grew; {
		grew = false
		m.all = indexfile.NewNames(m.all)
		changed := indexfile.Names(m.all)
		for i, link := range m.marks {
			affected := changed.Has(link.targetName) || (m.relinksFolder && changed.HasStepOf(link.target+"/"))
			if !affected || link.target == "" || followed[i] {
				continue
			}
			followed[i], grew = true, true
			if err := m.follow(ctx, i); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *move) follow(ctx context.Context, i int) error {
	link := m.marks[i].marked
	name := indexfile.FileName(link.path)
	m.all, m.lost = append(m.all, name), append(m.lost, name)
	if m.added[link] {
		return nil
	}
	end, err := m.endOf(ctx, link.path)
	if err != nil || sameEnd(end, link.end) {
		return err
	}
	if !m.owned {
		m.marks, m.owned = slices.Clone(m.marks), true
	}
	m.marks[i].marked = &marked{link.path, link.target, end}
	m.note(link)
	m.note(m.marks[i].marked)
	return nil
}

func sameEnd(a, b *manifest.Item) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Path == b.Path && a.Same(b.Entry)
}

// resolve returns what a path leads to, with its real path and its own stamp, or else an absent entry.
func resolve(ctx context.Context, tree manifest.Tree, path string) (manifest.Item, error) {
	realPath, _, err := tree.Resolve(ctx, path)
	if _, nowhere := errors.AsType[*manifest.NoPathError](err); nowhere {
		return manifest.Item{}, nil
	} else if err != nil {
		return manifest.Item{}, err
	}
	entry, err := tree.Find(ctx, realPath)
	return manifest.Item{Path: realPath, Entry: entry}, err
}
