package indexguard

import (
	"errors"
	"path"
	"slices"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
)

// readMark returns a mark with its indexes.
func (f *finder) readMark(old *mark) (*mark, error) {
	m := &mark{path: old.path, end: old.end, isLink: old.isLink, linkLabels: old.linkLabels}
	if m.leadsTo(manifest.File) {
		format, err := f.formatOf(m)
		for _, reading := range indexfile.Links(f.linksTo).Readings(m.path, m.end.Path) {
			if err == nil {
				err = f.addIndex(m, &index{format, reading, m.end, reading.At})
			}
		}
		if err != nil {
			return nil, err
		}
	}
	m.labels = slices.Concat(old.labels[:old.linkLabels], compact(m.labels))
	return m, nil
}

func (f *finder) formatOf(m *mark) (indexfile.Format, error) {
	name := path.Base(m.path)
	for _, database := range indexfile.DatabasesOf(name) {
		if found, err := f.findAndWatch(m, path.Dir(m.path), database); found.Kind == manifest.File || err != nil {
			return indexfile.PacmanFiles, err
		}
	}
	return indexfile.FormatOf(path.Join("repodata", name)), nil // whatever its folder, to which a symlink may lead
}

// findAndWatch takes an index's name for a file, and the real folder that it starts from.
func (f *finder) findAndWatch(m *mark, base, name string) (manifest.Item, error) {
	if err := f.watch(m, base, name); err != nil {
		return manifest.Item{}, err
	}
	return f.follow(path.Join(base, name))
}

func (f *finder) addIndex(m *mark, i *index) error {
	m.indexes, m.labels = append(m.indexes, i), append(m.labels, i.label())
	known, found := f.knownSummary(i.content())
	if !found && (i.file.Size <= f.quickFile || i.format == indexfile.Repomd) {
		var err error
		if known, err = f.readSummary(f.ctx, i, nil); err != nil && !isUnavailable(err) {
			return err
		}
		found = err == nil && known != withdrawn
	}
	if !found {
		m.labels = append(m.labels, unread.of(""))
		return nil
	}
	if known.isShelved {
		m.labels = append(m.labels, shelved.of(""))
	}
	base, err := baseOf(i, known, func(base, name string) (manifest.Item, error) { return f.findAndWatch(m, base, name) })
	for _, folder := range known.folders() {
		bases := []string{base}
		if base == "" {
			bases = i.basesOf(folder)
		}
		for _, base := range bases {
			m.labels = append(m.labels, namesBeneath.of(within(path.Join(base, folder))))
		}
	}
	if i.format == indexfile.Release { // whose last version may be the other one beside it
		m.labels = append(m.labels, namesBeneath.of(base))
	}
	if err == nil && i.format == indexfile.Repomd {
		err = f.addPrimaries(m, i, known.Primaries)
	}
	return err
}

// within returns the top folder for a path that leaves the tree.
func within(name string) string {
	if name == ".." || manifest.Within(name, "..") {
		return "."
	}
	return name
}

func isUnavailable(err error) bool {
	_, is := errors.AsType[*UnavailableError](err)
	return is
}

// baseOf returns the first of an index's bases from which one of its first names leads to a file, or "". See [indexfile.Reading].
func baseOf(i *index, known *summary, find func(base, name string) (manifest.Item, error)) (string, error) {
	if len(i.Bases) == 1 {
		return i.Bases[0], nil
	}
	for _, base := range i.Bases {
		for _, name := range known.First {
			if found, err := find(base, name); found.Kind == manifest.File || err != nil {
				return base, err
			}
		}
	}
	return "", nil
}

// addPrimaries adds the forms of the list that a repomd.xml names. Older ones may lie beside them, and count for nothing.
func (f *finder) addPrimaries(m *mark, repomd *index, primaries indexfile.Primaries) error {
	for format, name := range primaries.Forms() {
		if format == indexfile.PrimaryDatabase { // see [check.judgeDatabase]
			continue
		}
		file, err := f.findAndWatch(m, repomd.Bases[0], name)
		if err == nil && file.Kind == manifest.File {
			err = f.addIndex(m, repomd.listAt(format, name, file))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listAt returns a form of a Repomd's list of packages.
func (i *index) listAt(format indexfile.Format, name string, file manifest.Item) *index {
	return &index{format, indexfile.Reading{At: path.Join(i.Bases[0], name), Bases: i.Bases}, detach(file), i.entry}
}
