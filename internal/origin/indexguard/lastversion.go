package indexguard

import (
	"path"
	"slices"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
)

// A lastVersion is what matters to a new index of those that it replaces.
type lastVersion struct {
	// namesFiles says that they do, and hasPool that the first tree has a folder for some of those.
	namesFiles, hasPool bool
	// excusesPool says that the new one may be without its whole pool, though the archive doesn't declare that.
	excusesPool bool
	// base is where a flat repository's clients have been sent, if that is known.
	base string
	// records has those that give no SHA-256, at least.
	records indexfile.Subset
	// listing is for a Release.
	listing listing
}

// maxInherited bounds the list whose records a check holds outside the budget, in a twelfth of that. The files of a larger one are hashed again unless a proof has them.
const maxInherited = 16 << 20

// recall takes a last version that the store lacks for one that named nothing, so that it can be replaced.
func (c *check) recall() (last lastVersion, err error) {
	if c.index.format == indexfile.Release {
		last.listing, err = c.previous.listingIn(path.Dir(c.index.entry))
	} else if len(c.earlier) > 0 {
		err = c.recallList(c.earlier[0], &last)
	}
	if isUnavailable(err) {
		last, err = lastVersion{}, nil
	}
	if err == nil {
		last.excusesPool, err = c.excusesPool(last)
	}
	return last, err
}

// excusesPool holds for a list that no client is sent to yet, and where clients had such a list before.
func (c *check) excusesPool(last lastVersion) (bool, error) {
	if format := c.index.format; (format != indexfile.AptList && format != indexfile.Pacman) || last.hasPool {
		return false, nil
	}
	if len(c.earlier) == 0 && c.Delayed {
		return c.before.copyOf(c.ctx, c.index) != nil, nil
	}
	if len(c.earlier) > 0 && !last.namesFiles {
		return false, nil
	}
	if waits, err := c.now.awaitsRelease(c.index); waits || err != nil || len(c.earlier) == 0 {
		return waits, err
	}
	waited, err := c.previous.awaitsRelease(c.index)
	if err == nil && !waited && c.index.format == indexfile.AptList {
		waited, err = c.isUnlisted(c.previous)
	}
	if isUnavailable(err) { // which must not keep the suite from being replaced
		return true, nil
	}
	return !waited, err
}

// awaitsRelease reports whether apt's list has no Release that lists files in its folder, or in any up to dists.
func (f *finder) awaitsRelease(list *index) (bool, error) {
	if list.format != indexfile.AptList {
		return false, nil
	}
	root, inDists := indexfile.ArchiveRoot(list.At)
	for dir := path.Dir(list.At); ; dir = path.Dir(dir) {
		release, err := f.firstOf(dir, "InRelease", "Release")
		if release.Kind == manifest.File {
			known, err := f.summarize(f.ctx, fileAsIndex(indexfile.Release, release.Path, release))
			if isUnavailable(err) { // so its own check will say what is wrong
				return false, nil
			}
			if err != nil || known.Recognized { // the Release in a binary-* folder lists nothing
				return false, err
			}
		}
		if err != nil {
			return false, err
		}
		if !inDists || path.Dir(dir) == root {
			return true, nil
		}
	}
}

func (c *check) recallList(earlier *index, last *lastVersion) error {
	known, err := c.before.summarize(c.ctx, earlier)
	if err != nil {
		return err
	}
	last.namesFiles = len(known.First) > 0
	if len(earlier.Bases) > 1 {
		if last.base, err = c.previous.baseOf(earlier, known); !slices.Contains(c.index.Bases, last.base) {
			last.base = ""
		}
	}
	for _, pool := range known.Pools {
		if err == nil && !last.hasPool {
			last.hasPool, err = c.previous.hasPool(earlier, pool)
		}
	}
	if err != nil || !known.HasOtherSums || earlier.Bases[0] != c.index.Bases[0] {
		return err
	}
	return c.before.withList(c.ctx, earlier, nil, func(_ *summary, list *indexfile.List, _ *indexfile.Meter) error {
		if list.Bytes() <= maxInherited {
			last.records = list.Except(nil)
		}
		return nil
	})
}

// hasNoPool reports whether a list passes since none of the trees has a folder of its packages, which may be on another server.
// Only apt's and pacman's lists get the benefit of that doubt. The other formats say so when their packages are elsewhere.
func (c *check) hasNoPool(list *indexfile.List, last lastVersion) (bool, error) {
	if !last.excusesPool {
		return false, nil
	}
	trees := []*finder{c.now, c.previous}
	if c.Base != nil {
		trees = append(trees, view{c.before.Guard, c.before.Source, &catalog{root: *c.Base}}.finder(c.ctx))
	}
	first, absent := "", map[string]bool{}
	for r := range list.Records() {
		pool := indexfile.Pool(r.Name)
		if first == "" {
			first = r.Name
		}
		if absent[pool] {
			continue
		}
		for _, f := range trees {
			if found, err := f.hasPool(c.index, pool); found || err != nil {
				return false, err
			}
		}
		if len(absent) < maxPools {
			absent[pool] = true
		}
	}
	if first == "" {
		return false, nil
	}
	c.excuses.add(&c.excuses.nearby, c.mark.path)
	declared, err := c.exempt.Has(path.Join(c.index.Bases[0], first))
	if err == nil && !declared && c.NoPool != nil {
		c.NoPool(c.index.At)
	}
	return true, err
}

// isBeside reports whether an [indexfile.Pool] is that of names with no folder.
func isBeside(pool string) bool { return pool == "." || path.Base(pool) == ".." }

// basesOf returns those in which a pool may lie. A file in some folder above a flat repository is no sign of its packages.
func (i *index) basesOf(pool string) []string {
	if !isBeside(pool) {
		return i.Bases
	}
	if _, inDists := indexfile.ArchiveRoot(i.At); inDists {
		return i.Bases[:min(len(i.Bases), 2)] // the archive, and its own folder
	}
	return i.Bases[:1]
}

// hasPool counts even an empty folder or a dangling symlink. Where packages would lie beside their index, it looks for any.
func (f *finder) hasPool(i *index, pool string) (bool, error) {
	beside := isBeside(pool)
	for _, base := range i.basesOf(pool) {
		dir, name := path.Join(base, pool), ""
		if !beside {
			dir, name = path.Dir(dir), path.Base(dir)
		}
		folder, err := f.follow(dir)
		if err != nil {
			return false, err
		}
		if folder.Kind != manifest.Dir {
			continue
		}
		if !beside {
			if entry, err := f.tree().Child(f.ctx, folder.Entry, name); entry.Kind != manifest.Absent || err != nil {
				return true, err
			}
			continue
		}
		for entry, err := range f.tree().List(f.ctx, folder.Entry, "") {
			if err != nil || (entry.Kind != manifest.Dir && !indexfile.IsMetadata(entry.Name)) {
				return true, err
			}
		}
	}
	return false, nil
}
