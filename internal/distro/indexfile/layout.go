package indexfile

import (
	"iter"
	"path"
	"slices"
	"strings"
)

// Links yields the real paths of a tree's symlinks that lead to a real folder, or to a file if they have an index's name.
// The top folder is ".". With that alone its methods tell where clients find an index, through any number of symlinks.
type Links func(end string) iter.Seq[string]

// A Reading is one way in which clients read an index.
type Reading struct {
	// At is a path that they ask for.
	At string
	// Bases are the real folders that its names may start from. Only a user's sources.list says which, for a flat repository,
	// so it is the first from which one of the first [BaseProbes] names leads to a file, and failing that the first.
	Bases []string
}

// BaseProbes is how many of a list's names decide among its bases.
const BaseProbes = 16

// Readings takes the real path of an entry with an index's name, and that of the file which it is or leads to.
func (l Links) Readings(name, file string) (readings []Reading) {
	dir, format := path.Dir(name), formatOfName(path.Base(name))
	if format == Repomd {
		for _, folder := range append([]string{dir}, slices.Collect(l(dir))...) {
			if at := path.Join(folder, path.Base(name)); FormatOf(at) == Repomd {
				readings = append(readings, Reading{at, []string{path.Dir(folder)}})
			}
		}
		return readings
	}
	if FormatOf(name) == None {
		return nil
	}
	if format != Release && format != AptList {
		return []Reading{{name, []string{dir}}}
	}
	inDists := false
	for root, at := range l.archives(name) {
		if inDists = true; format == Release {
			break
		}
		bases := []string{root}
		if !IsInComponent(at) { // so it may be a flat repository
			own, isInOne := ArchiveRoot(name)
			for _, dir := range nearest(name) {
				if isInOne && dir == own {
					break
				}
				bases = append(bases, dir)
			}
		}
		readings = append(readings, Reading{at, bases})
	}
	switch {
	case !inDists && l.isLinkedFromDists(file): // Debian keeps files in zzz-dists, which clients read only through dists
		return nil
	case format == Release:
		return []Reading{{name, []string{dir}}}
	case !inDists:
		return []Reading{{name, nearest(name)}}
	}
	return readings
}

// IsInComponent reports whether a list of packages lies where only a suite's Release sends apt.
func IsInComponent(list string) bool {
	_, inDists := ArchiveRoot(list)
	folder := path.Base(path.Dir(list))
	return inDists && (folder == "source" || strings.HasPrefix(folder, "binary-"))
}

// IsUnlisted reports whether apt would never fetch a list from an archive, since each suite that it is in has a Release which lacks it.
// reprepro leaves such lists of an architecture that has ended. It takes real paths. realFolder gives that of a folder,
// and listingIn tells which paths the Release in a folder lists, or gives nil if there is none.
func (l Links) IsUnlisted(list, archive string, realFolder func(string) (string, error), listingIn func(string) (func(string) bool, error)) (bool, error) {
	isInSuite := false
	for _, at := range l.Paths(list) {
		root, inDists := ArchiveRoot(at)
		if !inDists {
			continue
		}
		if realPath, err := realFolder(root); err != nil {
			return false, err
		} else if realPath != archive {
			continue
		}
		isInSuite = false
		for dir := path.Dir(at); dir != root && IsInComponent(at); dir = path.Dir(dir) {
			lists, err := listingIn(dir)
			if err != nil || (lists != nil && slices.ContainsFunc(Forms(at[len(dir)+1:]), lists)) {
				return false, err
			}
			isInSuite = isInSuite || lists != nil
		}
		if !isInSuite {
			break
		}
	}
	return isInSuite, nil
}

// nearest returns the folders that a flat repository's names may start from.
func nearest(name string) []string {
	const most = 16
	dirs := ancestors(name)
	return slices.Clone(dirs[:min(len(dirs), most)])
}

// ancestors returns the folders above a path, nearest first.
func ancestors(name string) (dirs []string) {
	for name != "." {
		name = path.Dir(name)
		dirs = append(dirs, name)
	}
	return dirs
}

func (l Links) isLinkedFromDists(file string) bool {
	for link := range l(file) {
		for range l.archives(link) {
			return true
		}
	}
	return false
}

// archives yields each real folder from whose "dists" clients reach an entry, and a path by which they do.
func (l Links) archives(name string) iter.Seq2[string, string] {
	return func(yield func(root, at string) bool) {
		queue := []*place{{dir: path.Dir(name), step: path.Base(name)}}
		reached, roots := map[string]bool{queue[0].dir: true}, map[string]bool{}
		for ; len(queue) > 0; queue = queue[1:] {
			here := queue[0]
			for i, entry := range append([]string{here.dir}, slices.Collect(l(here.dir))...) {
				above := &place{path.Dir(entry), path.Base(entry), here, here.length + 1 + len(here.step), here.links + min(i, 1)}
				switch {
				case above.length > maxPath || above.links > maxLinks:
				case above.step != "dists":
					if !reached[above.dir] {
						reached[above.dir], queue = true, append(queue, above)
					}
				case !roots[above.dir]:
					if roots[above.dir] = true; !yield(above.dir, above.path()) {
						return
					}
				}
			}
		}
	}
}

// maxLinks is as many symlinks as a reader follows.
const maxLinks = 40

// A place is a real folder, and the way on from there.
type place struct {
	dir, step string
	next      *place
	// length and links are those of the way after the step.
	length, links int
}

func (p *place) path() string {
	steps := []string{p.dir}
	for ; p != nil; p = p.next {
		steps = append(steps, p.step)
	}
	return path.Join(steps...)
}

// Symlinks can give a file any number of paths, of which those that go round in circles mean little.
const (
	maxPaths   = 1000
	maxCircles = 2
)

// Paths returns those that lead to a real entry, from the fewest symlinks on. None goes through a symlink twice.
func (l Links) Paths(name string) []string {
	type way struct {
		entry, rest string // the realPath path up to the first symlink, and what follows it
		links       []string
		circles     int
	}
	ways := []way{{entry: name}}
	for i := 0; i < len(ways); i++ {
		w := ways[i]
		for _, dir := range ancestors(w.entry) {
			rest := "/" + w.entry + w.rest
			if dir != "." {
				rest = rest[1+len(dir):]
			}
			for link := range l(dir) {
				if len(ways) == maxPaths {
					break
				}
				next := way{link, rest, append(slices.Clip(w.links), link), w.circles}
				if dir == "." || strings.HasPrefix(link, dir+"/") {
					next.circles++
				}
				if next.circles <= maxCircles && len(next.links) <= maxLinks && len(link)+len(rest) <= maxPath && !slices.Contains(w.links, link) {
					ways = append(ways, next)
				}
			}
		}
	}
	paths := make([]string, len(ways))
	for i, w := range ways {
		paths[i] = w.entry + w.rest
	}
	return paths
}
