package indexguard

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
)

// Symlinks to folders can give a file any number of paths. A layout has those through up to maxHops of them, and maxAliases in all.
const (
	maxHops    = 2
	maxAliases = 200_000
)

// A layout is a tree's indexes, by the paths at which readers find them.
type layout struct {
	// entryPoints are the files that a package manager asks for first: real paths, and then the others.
	entryPoints  []entryPoint
	entryPointAt map[string]manifest.Item

	// indexes has each content once for each folder that its names start from.
	indexes []*index
	byPlace map[place]*index
	has     map[reading]bool

	primaryNames indexfile.Names // the steps of the paths that repomd.xml files give for their lists
	incomplete   bool            // one of those files could not be read
}

type entryPoint struct {
	path   string
	format indexfile.Format
	file   manifest.Item
}

// An index is the forms of one file, such as Packages and Packages.gz, from the quickest to read.
type index struct {
	place
	forms []form
}

// needed returns the forms by which a client may fetch packages. pacman only searches NAME.files, which is ten times as long as NAME.db.
func (i *index) needed() []form {
	if at := slices.IndexFunc(i.forms, func(f form) bool { return listsContents(f.readAt) }); at > 0 {
		return i.forms[:at]
	}
	return i.forms
}

func listsContents(name string) bool { return strings.Contains(path.Base(name), ".files") }

// A form has a file's real path, and the one at which readers find it.
type form struct {
	readAt string
	manifest.Item
	// hasOthers says that its index has more forms.
	hasOthers bool
}

// A place is what an index keeps from one version to the next.
type place struct {
	scope
	stem string
}

// A scope says how an index's names are read.
type scope struct {
	format indexfile.Format
	base   string // a real path, where the top folder is "."
	flat   bool   // see [indexfile.Base]
}

// A reading is a content in a scope. It names the same files wherever it lies.
type reading struct {
	scope
	content content
}

func (i *index) reading(f form) reading { return reading{i.scope, contentOf(i.format, f.Entry)} }

// layOut finds the indexes among a catalog's marks.
func (v view) layOut(ctx context.Context) (*layout, error) {
	l := &layout{entryPointAt: map[string]manifest.Item{}, byPlace: map[place]*index{}, has: map[reading]bool{}}
	found := v.readersPaths()
	inDists := map[string]bool{} // by real path. Debian keeps files in zzz-dists, which clients read only through dists.
	for _, e := range found {
		if _, is := indexfile.ArchiveRoot(e.path); is {
			inDists[e.file.Path] = true
		}
	}
	realPaths := map[string]string{}
	for _, e := range found {
		if e.format != indexfile.AptList && e.format != indexfile.Conda {
			l.entryPoints, l.entryPointAt[e.path] = append(l.entryPoints, e), e.file
		}
		if _, is := indexfile.ArchiveRoot(e.path); !is && inDists[e.file.Path] {
			continue
		}
		base, flat := indexfile.Base(e.format, e.path)
		if _, known := realPaths[base]; !known {
			folder, err := resolve(ctx, v.tree(), base)
			if err != nil {
				return nil, err
			}
			realPaths[base] = cmp.Or(folder.Path, ".")
		}
		l.add(place{scope{e.format, realPaths[base], flat}, stemOf(e.format, e.path)}, form{readAt: e.path, Item: e.file})
	}
	for _, index := range l.indexes {
		slices.SortStableFunc(index.forms, func(a, b form) int { return cmp.Compare(costOf(a.readAt), costOf(b.readAt)) })
		for i := range index.forms {
			index.forms[i].hasOthers = len(index.forms) > 1
		}
		if index.format == indexfile.Repomd {
			if err := v.addPrimaries(ctx, l, index); err != nil {
				return nil, err
			}
		}
	}
	l.primaryNames = indexfile.NewNames(l.primaryNames)
	return l, nil
}

func (l *layout) add(at place, f form) {
	known := l.byPlace[at]
	if known == nil {
		known = &index{place: at}
	}
	if l.has[known.reading(f)] {
		return
	}
	l.has[known.reading(f)] = true
	if known.forms = append(known.forms, f); len(known.forms) == 1 {
		l.indexes, l.byPlace[at] = append(l.indexes, known), known
	}
}

// addPrimaries adds the forms of the list that a repomd.xml names. Older ones may lie beside them, and count for nothing.
func (v view) addPrimaries(ctx context.Context, l *layout, repomd *index) error {
	said, err := v.summarize(ctx, repomd)
	if _, unavailable := errors.AsType[*UnavailableError](err); unavailable {
		l.incomplete, err = true, nil
	}
	for _, primary := range said.primaries {
		if err == nil && primary != "" {
			err = v.addPrimary(ctx, l, repomd, primary)
		}
	}
	return err
}

func (v view) addPrimary(ctx context.Context, l *layout, repomd *index, primary string) error {
	l.primaryNames = append(l.primaryNames, indexfile.FileName(primary))
	for folder := range strings.SplitSeq(path.Dir(primary), "/") {
		l.primaryNames = append(l.primaryNames, indexfile.FolderName(folder))
	}
	name := path.Join(repomd.base, primary)
	file, err := resolve(ctx, v.tree(), name)
	if file.Kind == manifest.File {
		l.add(place{scope{format: indexfile.Primary, base: repomd.base}, repomd.stem}, form{readAt: name, Item: *detach(file)})
	}
	return err
}

// stemOf returns what the forms of an index share. pacman's NAME.files has the same packages as its NAME.db.
func stemOf(format indexfile.Format, name string) string {
	name = indexfile.Stem(name)
	if format == indexfile.Pacman {
		name = strings.TrimSuffix(name, ".tar")
		return strings.TrimSuffix(name, path.Ext(name))
	}
	return name
}

func costOf(name string) int {
	cost := slices.Index(indexfile.Compressions, path.Ext(name))
	if indexfile.HasUnreadCompression(name) {
		cost = len(indexfile.Compressions)
	}
	if listsContents(name) {
		cost += 2 * len(indexfile.Compressions)
	}
	return cost
}

// readersPaths returns each index under each path that leads to it, from those with the fewest symlinks to folders.
func (c *catalog) readersPaths() (found []entryPoint) {
	var ends []mark
	for _, m := range c.marks {
		if m.end != nil {
			ends = append(ends, m)
		}
	}
	type alias struct{ path, folder string }
	aliases, left := []alias{{}}, len(ends)+maxAliases
	for hops := 0; hops <= maxHops; hops++ {
		var further []alias
		for _, a := range aliases {
			start, _ := slices.BinarySearchFunc(ends, a.folder, compareMark)
			for _, m := range ends[start:] {
				if left == 0 || !manifest.Within(m.path, a.folder) {
					break
				}
				left--
				readAt := manifest.Join(a.path, strings.TrimPrefix(m.path[len(a.folder):], "/"))
				if m.leadsTo(manifest.Dir) {
					further = append(further, alias{readAt, m.end.Path})
				} else if format := indexfile.FormatOf(readAt); format != indexfile.None {
					found = append(found, entryPoint{readAt, format, *m.end})
				}
			}
		}
		aliases = further
	}
	return found
}
