package export

import (
	"context"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/read/symlinks"
)

// links reads the trees' symlinks as of an entry. They are kept apart, so that an update needn't read the whole log.
func (l changeLog) links(seq uint64) (symlinks.Set, error) {
	links := symlinks.Set{}
	if seq == 0 {
		return links, nil
	}
	return links, scanFile(l.linksPath(seq), seq, func(link logged) error {
		links.Add(link.Path, link.Entry)
		return nil
	})
}

func (l changeLog) linksPath(seq uint64) string { return l.entryPath(seq) + linksSuffix }

// saveLinks writes the symlinks of the entry seq, and deletes all other lists but the one in use.
func (l changeLog) saveLinks(links symlinks.Set, seq, inUse uint64) error {
	names, err := os.ReadDir(l.dir)
	for _, name := range names {
		if path := filepath.Join(l.dir, name.Name()); strings.HasSuffix(path, linksSuffix) && path != l.linksPath(inUse) {
			err = errors.Join(err, os.Remove(path))
		}
	}
	if err != nil {
		return err
	}
	return l.write(l.linksPath(seq), func(add func(manifest.Item) error) error {
		for link := range links.All {
			if err := add(link); err != nil {
				return err
			}
		}
		return nil
	})
}

// applyToLinks makes those of some published changes that concern exported symlinks.
func (e *Export) applyToLinks(links symlinks.Set, changes iter.Seq2[manifest.Change, error]) (changed bool, _ error) {
	filter := pathlist.Filter{Rules: e.rules}
	for c, err := range changes {
		if err != nil {
			return false, err
		}
		now, _, err := exported(&filter, c.Path, c.New)
		if err != nil {
			return false, err
		}
		if now.Kind == manifest.Symlink {
			links.Add(c.Path, now)
			changed = true
		} else if _, was := links[c.Path]; was {
			delete(links, c.Path)
			changed = true
		}
	}
	return changed, nil
}

// dated gives the files of published changes the times that they have in the trees.
func (e *Export) dated(changes iter.Seq2[manifest.Change, error], before, after symlinks.Times) iter.Seq2[manifest.Change, error] {
	raise := func(entry *manifest.Entry, path string, times symlinks.Times) {
		// A withheld file with a later time would pass for one that was published anew.
		if entry.Kind == manifest.File && !e.state.Orders.withholds(*entry) {
			entry.Stamp = symlinks.FileTime(manifest.Item{Path: path, Entry: *entry}, times, 0) // see [Export.risingTimes] for recoveries
		}
	}
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range changes {
			raise(&c.Old, c.Path, before)
			raise(&c.New, c.Path, after)
			if !yield(c, err) {
				return
			}
		}
	}
}

// laterTargets returns the paths whose time has risen, less those beneath another.
func laterTargets(links symlinks.Set, before, after symlinks.Times) (tops []string) {
	later := slices.DeleteFunc(slices.Collect(links.Targets), func(path string) bool { return after.At(path) <= before.At(path) })
	slices.SortFunc(later, manifest.ComparePaths)
	for _, path := range later {
		if len(tops) == 0 || !manifest.Within(path, tops[len(tops)-1]) {
			tops = append(tops, path)
		}
	}
	return tops
}

// addSubtree adds to a set what the version has at a path, if anything, with the folders above it and all beneath it.
func (e *Export) addSubtree(ctx context.Context, s *session.Session, set pathSet, top string) error {
	var beneath object.ID
	for path := top; ; path, _ = manifest.Split(path) {
		entry, err := s.Tree().Find(ctx, strings.TrimSuffix(manifest.Join(string(e.state.Prefix), path), "/"))
		if err != nil {
			return err
		}
		if entry.Kind == manifest.Absent {
			return nil
		}
		if path == top && entry.Kind == manifest.Dir {
			beneath = entry.Tree
		}
		if path == "" {
			break
		}
		if err := set.add(logged{Item: manifest.Item{Path: path, Entry: entry}}); err != nil {
			return err
		}
	}
	for c, err := range s.DiffStamps(ctx, object.ID{}, beneath) {
		if err != nil {
			return err
		}
		if err := set.add(logged{Item: manifest.Item{Path: manifest.Join(top, c.Path), Entry: c.New}}); err != nil {
			return err
		}
	}
	return nil
}
