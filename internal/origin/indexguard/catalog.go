package indexguard

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/RaduBerinde/btreemap"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A catalog has a tree's symlinks and indexes, and finds those that a changed path can matter to.
// It never changes, and shares all but its differences with the catalog that it was made from.
type catalog struct {
	root  object.ID
	marks *btreemap.BTreeMap[string, *mark] // by their paths, in tree order
	filed *btreemap.BTreeMap[filing, struct{}]
	// bytes is about its memory, ownBytes the part that it doesn't share, and moved counts the paths of all the moves that led to it.
	bytes, ownBytes, moved int
	// damage, unless nil, has kept the survey out of some folder, so marks may be lacking.
	damage error
}

// A mark is a symlink, or a file with an index's name. A symlink takes about 250 bytes, and an index 700.
type mark struct {
	path string
	// end is the index or folder that a reader finds there, by its real path. It is nil for anything else.
	end     *manifest.Item
	indexes []*index
	// labels are those that it is filed under, of which the first linkLabels come of following it as a symlink.
	labels     []label
	linkLabels int32
	isLink     bool
}

func (m *mark) leadsTo(kind manifest.Kind) bool {
	return m != nil && m.end != nil && m.end.Kind == kind
}

func (m *mark) bytes() int {
	size := 128 + len(m.path) + 48*len(m.labels)
	if m.end != nil {
		size += 160 + len(m.end.Path)
	}
	for _, i := range m.indexes {
		size += 96 + 16*len(i.Bases) + len(i.At)
	}
	return size
}

// An index is one form of one, such as a Packages.gz, as clients read it.
type index struct {
	format indexfile.Format
	indexfile.Reading
	file *manifest.Item // by its real path
	// entry is the path at which clients find its mark. For an rpm list that is the repomd.xml's.
	entry string
}

// sameAs reports whether two indexes name the same files, wherever they lie.
func (i *index) sameAs(other *index) bool {
	return i.content() == other.content() && slices.Equal(i.Bases, other.Bases)
}

func (i *index) content() content { return contentOf(i.format, i.file.Entry) }

// A label is the hash of something that marks are found by. One that clashes only finds too many.
type label uint64

type labelKind uint8

const (
	// watches is for a real path whose entry a mark was worked out from.
	watches labelKind = iota
	// endsAt is for the real path that a symlink leads to.
	endsAt
	// namesBeneath is for a path that an index's names lead through.
	namesBeneath
	// unread is for an index whose summary the catalog has not seen, so that it may name anything.
	unread
	// shelved is for an index whose summary is on the disk.
	shelved
	// reads is for an index's content and bases.
	reads
)

// of gives the same label in every process, and nobody can find a path for a given one.
func (k labelKind) of(path string) label {
	var room [256]byte
	sum := sha256.Sum256(append(room[:0], path...))
	return label(binary.LittleEndian.Uint64(sum[:])) + label(k)
}

func (i *index) label() label {
	top := i.content().top
	return reads.of(i.Bases[len(i.Bases)-1]+"/"+i.Bases[0]+string(top[:])) + label(i.format)
}

type filing struct {
	label label
	path  string
}

func compareFilings(a, b filing) int {
	if a.label != b.label {
		return cmp.Compare(a.label, b.label)
	}
	return strings.Compare(a.path, b.path)
}

const degree = 16

func newCatalog() *catalog {
	return &catalog{marks: btreemap.New[string, *mark](degree, manifest.ComparePaths), filed: btreemap.New[filing, struct{}](degree, compareFilings)}
}

// cloning is held for each Clone, which writes to the map that it copies, though to nothing that readers see.
var cloning sync.Mutex

func clone[K, V any](m *btreemap.BTreeMap[K, V]) *btreemap.BTreeMap[K, V] {
	cloning.Lock()
	defer cloning.Unlock()
	return m.Clone()
}

// draft returns a copy for another tree, which may be changed until it is shared.
func (c catalog) draft(root object.ID) *catalog {
	c.root, c.marks, c.filed, c.ownBytes = root, clone(c.marks), clone(c.filed), 0
	return &c
}

// put replaces a path's mark, or deletes it if the next is nil.
func (c *catalog) put(path string, next *mark) {
	if _, old, found := c.marks.Delete(path); found {
		c.bytes -= old.bytes()
		for _, l := range old.labels {
			c.filed.Delete(filing{l, path})
		}
	}
	if next == nil {
		return
	}
	c.marks.ReplaceOrInsert(next.path, next)
	c.bytes += next.bytes()
	c.ownBytes += next.bytes()
	for _, l := range next.labels {
		c.filed.ReplaceOrInsert(filing{l, next.path}, struct{}{})
	}
}

// mark returns nil if a real path has none.
func (c *catalog) mark(path string) *mark {
	_, m, _ := c.marks.Get(path)
	return m
}

// labelled yields the paths of the marks that are filed under a label.
func (c *catalog) labelled(l label) iter.Seq[string] {
	return func(yield func(string) bool) {
		c.filed.AscendFunc(btreemap.GE(filing{label: l}), btreemap.Max[filing](), func(f filing, _ struct{}) bool { return f.label == l && yield(f.path) })
	}
}

// beneath yields the marks in a real folder, at any depth.
func (c *catalog) beneath(dir string) iter.Seq[*mark] {
	return func(yield func(*mark) bool) {
		c.marks.AscendFunc(btreemap.GT(dir), btreemap.Max[string](), func(path string, m *mark) bool { return manifest.Within(path, dir) && yield(m) })
	}
}

// linksTo is an [indexfile.Links].
func (c *catalog) linksTo(end string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for link := range c.labelled(endsAt.of(end)) {
			if m := c.mark(link); m.end != nil && path.Clean(m.end.Path) == end && !yield(link) {
				return
			}
		}
	}
}

// A pathSet is in tree order. Its zero value is empty, and copies share their memory.
type pathSet struct {
	paths *btreemap.BTreeMap[string, struct{}]
}

// add reports whether the path is new. The set must not have been shared.
func (s *pathSet) add(path string) bool {
	if s.paths == nil {
		s.paths = btreemap.New[string, struct{}](degree, manifest.ComparePaths)
	}
	_, _, had := s.paths.ReplaceOrInsert(path, struct{}{})
	return !had
}

func (s pathSet) has(path string) bool { return s.paths != nil && s.paths.Has(path) }

func (s pathSet) all(yield func(string) bool) {
	if s.paths != nil {
		s.paths.AscendFunc(btreemap.Min[string](), btreemap.Max[string](), func(path string, _ struct{}) bool { return yield(path) })
	}
}

// copy returns a set that may be added to.
func (s pathSet) copy() pathSet {
	if s.paths != nil {
		s.paths = clone(s.paths)
	}
	return s
}

// with returns a copy, in time that follows what it adds.
func (s pathSet) with(more iter.Seq[string]) pathSet {
	s = s.copy()
	for path := range more {
		s.add(path)
	}
	return s
}
