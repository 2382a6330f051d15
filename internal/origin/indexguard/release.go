package indexguard

import (
	"hash/maphash"
	"path"
	"slices"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
)

// A Release lists forms of a file that its archive doesn't ship, and a partial mirror keeps the signed one that it got.

// A listing has the paths that a suite's Release lists. It is zero if there is none.
type listing struct {
	exists bool
	paths  indexfile.Names
}

var seed = maphash.MakeSeed()

func pathName(name string) indexfile.Name { return indexfile.Name(maphash.String(seed, name)) }

func (l listing) has(name string) bool { return l.paths.Has(pathName(name)) }

func (l listing) hasFormOf(name string) bool {
	return slices.ContainsFunc(indexfile.Forms(name), l.has)
}

// listingIn joins those of a folder's InRelease and Release, since a client may take either.
func (f *finder) listingIn(dir string) (l listing, _ error) {
	for _, name := range []string{"InRelease", "Release"} {
		file, err := f.find(path.Join(dir, name))
		if err == nil && file.Kind == manifest.File {
			err = f.withList(f.ctx, fileAsIndex(indexfile.Release, path.Join(dir, name), file), nil, func(known *summary, list *indexfile.List, _ *indexfile.Meter) error {
				l.exists = l.exists || (known.Recognized && known.Problem == "")
				for r := range list.Records() {
					l.paths = append(l.paths, pathName(r.Name))
				}
				return nil
			})
		}
		if err != nil {
			return listing{}, err
		}
	}
	l.paths = indexfile.NewNames(l.paths)
	return l, nil
}

// fileAsIndex is for reading a file, and not for looking its names up.
func fileAsIndex(format indexfile.Format, at string, file manifest.Item) *index {
	return &index{format, indexfile.Reading{At: at, Bases: []string{path.Dir(at)}}, &file, at}
}

// newLists returns the lists of packages that a Release adds to an earlier one's listing, if there was one.
func (l listing) newLists(release *indexfile.List) (names []string) {
	for r := range release.Records() {
		if indexfile.FormatOf(r.Name) == indexfile.AptList && !l.hasFormOf(r.Name) {
			names = append(names, r.Name)
		}
	}
	return names
}

func (c *check) isUnlisted(in *finder) (bool, error) {
	realFolder := func(name string) (string, error) {
		folder, err := in.follow(name)
		return path.Clean(folder.Path), err
	}
	return indexfile.Links(in.linksTo).IsUnlisted(c.mark.path, c.index.Bases[0], realFolder, func(dir string) (func(string) bool, error) {
		l, err := in.listingIn(dir)
		if !l.exists {
			return nil, err
		}
		return l.has, nil
	})
}

// judgeRelisted judges the old lists that a Release begins to name as new ones, since no client has read them meanwhile, which has excused them.
func (c *check) judgeRelisted(names []string) error {
	for _, name := range names {
		m, err := c.now.markAt(path.Join(c.base, name))
		if m == nil {
			if err != nil {
				return err
			}
			continue
		}
		for _, i := range m.indexes {
			list := (&round{Step: c.Step}).newCheck(c.now, task{m, i})
			if err := list.findIfNew(); err != nil {
				return err
			}
			if list.isNew {
				continue
			}
			c.excuses.add(&c.excuses.always, c.mark.path)
			list.isNew = true
			if err := list.run(); err != nil {
				return err
			}
		}
	}
	return nil
}

// judgeRelease needs one form of each file, and each form that is there to be right.
func (c *check) judgeRelease(release *indexfile.List, last listing, meter *indexfile.Meter) error {
	if err := meter.Take(4 * release.Bytes()); err != nil {
		return err
	}
	var broken tally
	var stems []string
	forms, shipped := map[string][]indexfile.Record{}, map[string]bool{}
	for r := range release.Records() {
		stem := indexfile.Stem(r.Name)
		if forms[stem] = append(forms[stem], r); len(forms[stem]) == 1 {
			stems = append(stems, stem)
		}
		file, err := c.now.find(path.Join(c.base, r.Name))
		if file.Kind == manifest.File {
			shipped[stem] = true
			_, err = c.judgeRecord(r, indexfile.Subset{}, &broken)
		}
		if err != nil {
			return err
		}
	}
	hasAnyList := false
	for _, stem := range stems {
		var err error
		if !shipped[stem] {
			shipped[stem], err = c.mayLack(forms[stem])
		}
		if err != nil {
			return err
		}
		hasAnyList = hasAnyList || (shipped[stem] && indexfile.FormatOf(stem) == indexfile.AptList)
	}
	for _, stem := range stems {
		isPlain := func(r indexfile.Record) bool { return r.Name == stem }
		if indexfile.FormatOf(stem) == indexfile.AptList && last.has(stem) && !slices.ContainsFunc(forms[stem], isPlain) {
			return faultf("make it while the uncompressed list is there, which need not be published",
				"%q would list %q only in compressed forms, so apt would take it for empty", c.index.At, path.Join(c.base, stem))
		}
		if shipped[stem] {
			continue
		}
		uncarried, err := c.isUncarried(stem, forms[stem], last, hasAnyList)
		if err != nil {
			return err
		}
		if !uncarried {
			broken.add(path.Join(c.base, forms[stem][0].Name), missing)
		}
	}
	return broken.verdict(c.index, nil)
}

// mayLack reports whether the archive declares that it lacks a file, by any of its forms, or one has been taken down.
func (c *check) mayLack(forms []indexfile.Record) (bool, error) {
	if exempt, err := c.exempt.Has(path.Join(c.base, indexfile.Stem(forms[0].Name))); exempt || err != nil {
		return true, err
	}
	for _, r := range forms {
		name := path.Join(c.base, r.Name)
		excused, err := c.exempt.Has(name)
		if !excused && err == nil {
			excused, err = c.isTakenDown(name, r)
		}
		if excused || err != nil {
			return true, err
		}
	}
	return false, nil
}

// isUncarried takes a suite's first Release as saying which files it carries, and lets later ones go on without the rest.
// A new Release must have some list of packages, and each whose folder is there.
func (c *check) isUncarried(stem string, forms []indexfile.Record, last listing, hasAnyList bool) (bool, error) {
	isFirst, err := c.isFirstRelease()
	if err != nil || (c.isNew && !isFirst && !last.hasFormOf(stem)) {
		return false, err
	}
	for _, r := range forms {
		if was, err := c.previous.find(path.Join(c.base, r.Name)); err != nil || (was.Kind == manifest.File && !isFirst) {
			return false, err
		}
	}
	if !c.isNew || indexfile.FormatOf(stem) != indexfile.AptList {
		return true, nil
	}
	dir, err := c.now.follow(path.Dir(path.Join(c.base, stem)))
	return hasAnyList && dir.Kind != manifest.Dir, err
}

func (c *check) isFirstRelease() (bool, error) {
	if !c.isNew {
		return false, nil
	}
	last, err := c.previous.firstOf(path.Dir(c.index.entry), "InRelease", "Release")
	return last.Kind != manifest.File, err
}
