package indexguard

import (
	"context"
	"path"
	"slices"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
)

// changes say what may read differently in one tree than in another.
type changes struct {
	// all has the last step of each path that does, directly or through a symlink. A path with none of these steps reads the same.
	all indexfile.Names
	// links are those of symlinks.
	links indexfile.Names
	// came and went have the [indexfile.FileKey] of each file that only one of the trees has.
	came, went indexfile.Names
	// lostPackages are the folders in which a file with a package's extension has gone or changed.
	lostPackages []string
	// touched are the marks of indexes that may have changed, and suspects those whose names may lead to a change.
	touched, suspects pathSet
	// through are the symlinks that may lead to a change, or are one.
	through pathSet
}

// and returns what two moves have changed between them.
func (c changes) and(next changes) changes {
	c.all, c.links = c.all.Union(next.all), c.links.Union(next.links)
	c.lostPackages = slices.Concat(c.lostPackages, next.lostPackages)
	c.touched, c.suspects = c.touched.with(next.touched.all), c.suspects.with(next.suspects.all)
	c.through = c.through.with(next.through.all)
	c.came = c.came.Without(next.went)
	return c
}

// maxLinks is as many symlinks as a reader follows.
const maxLinks = 40

// A spread works out what some changed paths matter to. The catalog may be either tree's,
// since a reader takes the same steps in both until the first of those paths.
type spread struct {
	*catalog
	changes
	reached  map[indexfile.Name]bool // the paths by which a reader may come to a change
	stale    pathSet                 // the symlinks that have changed, or whose ways have
	unwalked []string                // of those, the ones that others may still depend on
}

func newSpread(c *catalog) *spread { return &spread{catalog: c, reached: map[indexfile.Name]bool{}} }

func (s *spread) add(c manifest.Change) {
	s.all = append(s.all, indexfile.FileName(c.Path))
	if c.Old.Kind == manifest.Symlink || c.New.Kind == manifest.Symlink {
		s.addLink(c.Path)
	}
	if c.Old.Kind == manifest.Dir || c.New.Kind == manifest.Dir {
		s.reach(c.Path)
	}
	s.reach(path.Dir(c.Path))
	s.tellWatchers(c.Path)
}

func (s *spread) addLink(link string) {
	if s.stale.add(link) {
		s.through.add(link)
		s.links = append(s.links, indexfile.FileName(link), indexfile.FolderName(link))
		s.unwalked = append(s.unwalked, link)
	}
}

func (s *spread) tellWatchers(changed string) {
	for watcher := range s.labelled(watches.of(changed)) {
		if s.mark(watcher).isLink {
			s.addLink(watcher)
		} else {
			s.touched.add(watcher)
		}
	}
}

// reach notes the indexes whose names lead through a path, or through one that leads on to it.
func (s *spread) reach(start string) {
	for queue := []string{start}; len(queue) > 0; queue = queue[1:] {
		name := pathName(queue[0])
		if s.reached[name] {
			continue
		}
		s.reached[name] = true
		for index := range s.labelled(namesBeneath.of(queue[0])) {
			s.suspects.add(index)
		}
		queue = append(queue, path.Dir(queue[0]))
		for link := range s.labelled(endsAt.of(queue[0])) {
			s.through.add(link)
			queue = append(queue, link)
		}
	}
}

// finish follows the changes back through symlinks, as far as a reader would go forwards.
func (s *spread) finish(ctx context.Context) error {
	for range maxLinks + 1 {
		links := s.unwalked
		s.unwalked = nil
		for _, link := range links {
			s.reach(link)
			s.tellWatchers(link)
		}
	}
	s.links = indexfile.NewNames(s.links)
	s.all = indexfile.NewNames(append(s.all, s.links...))
	return ctx.Err()
}
