package indexguard

import (
	"cmp"
	"encoding/gob"
	"io"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/base/release"
	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// catalogFile is named for the release, since another may work marks out differently.
const catalogFile = "catalog-" + release.Version + shelfFormat

// savedMarks is how many a savedCatalog has at most.
const savedMarks = 1024

// A savedCatalog is a part of the file that spares a restart the walk through a tree, and the reading of its indexes.
// It has some marks' fields one after another, by type, which is many times as quick to decode as the marks would be.
type savedCatalog struct {
	Root    object.ID
	Texts   []string
	Numbers []uint64

	isShort bool // more has been taken than it had
}

func (s *shelf) putCatalog(c *catalog) error {
	return s.put(catalogFile, func(w io.Writer) error {
		parts, part, count := gob.NewEncoder(w), savedCatalog{Root: c.root}, 0
		for m := range c.beneath("") {
			part.addMark(m)
			if count++; count%savedMarks != 0 {
				continue
			}
			if err := parts.Encode(&part); err != nil {
				return err
			}
			part.Texts, part.Numbers = part.Texts[:0], part.Numbers[:0]
		}
		return parts.Encode(&part)
	})
}

// catalog returns nil if there is none.
func (s *shelf) catalog() *catalog {
	in := s.get(catalogFile)
	if in == nil {
		return nil
	}
	var marks []*mark
	for parts := gob.NewDecoder(in); ; {
		var part savedCatalog
		part.isShort = parts.Decode(&part) != nil
		for len(part.Texts) > 0 && !part.isShort {
			marks = append(marks, part.takeMark())
		}
		if part.isShort {
			return nil
		}
		if in.Len() == 0 {
			return catalogOf(part.Root, marks)
		}
	}
}

// catalogOf fills both maps in their order, which is quicker than to put each mark.
func catalogOf(root object.ID, marks []*mark) *catalog {
	c := newCatalog()
	var filling sync.WaitGroup
	filling.Go(func() {
		for _, m := range marks {
			c.marks.ReplaceOrInsert(m.path, m)
			c.bytes += m.bytes()
		}
	})
	for run := range sortedFilings(marks) {
		for _, f := range run {
			c.filed.ReplaceOrInsert(f, struct{}{})
		}
	}
	filling.Wait()
	c.root, c.ownBytes = root, c.bytes
	return c
}

// sortedFilings sends them in runs, each of which is sorted while the last is used.
func sortedFilings(marks []*mark) <-chan []filing {
	const topBits = 6
	var runs [1 << topBits][]filing
	for _, m := range marks {
		for _, l := range m.labels {
			runs[l>>(64-topBits)] = append(runs[l>>(64-topBits)], filing{l, m.path})
		}
	}
	sorted := make(chan []filing, len(runs))
	go func() {
		defer close(sorted)
		for _, run := range runs {
			slices.SortFunc(run, compareFilings)
			sorted <- run
		}
	}()
	return sorted
}

// Texts that equal a mark's path are left empty, and so share its memory again. Only a folder's path can itself be empty.
func (s *savedCatalog) addMark(m *mark) {
	unlessOwn := func(path string) string {
		if path == m.path {
			return ""
		}
		return path
	}
	addItem := func(item *manifest.Item) {
		s.Texts = append(s.Texts, unlessOwn(item.Path), string(manifest.AppendEntry(nil, item.Entry)))
	}
	s.Texts = append(s.Texts, m.path)
	s.addFlag(m.isLink)
	if s.addFlag(m.end != nil) {
		addItem(m.end)
	}
	s.Numbers = append(s.Numbers, uint64(m.linkLabels), uint64(len(m.labels)))
	for _, l := range m.labels {
		s.Numbers = append(s.Numbers, uint64(l))
	}
	s.Numbers = append(s.Numbers, uint64(len(m.indexes)))
	for _, i := range m.indexes {
		s.Numbers = append(s.Numbers, uint64(i.format), uint64(len(i.Bases)))
		s.Texts = append(append(s.Texts, unlessOwn(i.At), unlessOwn(i.entry)), i.Bases...)
		if s.addFlag(i.file != m.end) {
			addItem(i.file)
		}
	}
}

func (s *savedCatalog) takeMark() *mark {
	m := &mark{path: s.text(), isLink: s.flag()}
	takeItem := func() *manifest.Item {
		item := &manifest.Item{Path: s.text()}
		var err error
		if item.Entry, _, err = manifest.ParseEntry(s.text()); item.Kind != manifest.Dir {
			item.Path = cmp.Or(item.Path, m.path)
		}
		s.isShort = s.isShort || err != nil
		return item
	}
	if s.flag() {
		m.end = takeItem()
	}
	m.linkLabels, m.labels = int32(s.number()), make([]label, s.count())
	for at := range m.labels {
		m.labels[at] = label(s.number())
	}
	for range s.count() {
		i := &index{format: indexfile.Format(s.number()), file: m.end}
		i.Bases, i.At, i.entry = make([]string, s.count()), cmp.Or(s.text(), m.path), cmp.Or(s.text(), m.path)
		for at := range i.Bases {
			i.Bases[at] = s.text()
		}
		if s.flag() {
			i.file = takeItem()
		}
		m.indexes = append(m.indexes, i)
	}
	return m
}

func (s *savedCatalog) addFlag(set bool) bool {
	if s.Numbers = append(s.Numbers, 0); set {
		s.Numbers[len(s.Numbers)-1] = 1
	}
	return set
}

func (s *savedCatalog) text() string   { return take(&s.Texts, &s.isShort) }
func (s *savedCatalog) number() uint64 { return take(&s.Numbers, &s.isShort) }
func (s *savedCatalog) flag() bool     { return s.number() == 1 }

// count is at most what is left.
func (s *savedCatalog) count() int {
	return int(min(s.number(), uint64(len(s.Numbers)+len(s.Texts))))
}

func take[T any](from *[]T, isShort *bool) (first T) {
	if len(*from) == 0 {
		*isShort = true
		return first
	}
	first, *from = (*from)[0], (*from)[1:]
	return first
}
