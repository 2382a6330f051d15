// Package standin computes a stand-in for a large package collection.
//
// Every name and byte follows from a [State]: a seed, a scale and the number of
// changes of each kind. Each tree holds its state in the file "serial" and in
// the first line of "index", so a reader can check what it was given without a
// copy of the tree and without knowing who published what.
package standin

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// The files at the top of every tree.
const (
	SerialPath  = "serial"
	IndexPath   = "index"
	CatalogPath = "catalog.bin"
)

// A package's directory holds text files, then an archive and a symlink to it.
var textNames = [...]string{"recipe", "build.sh", "checksums", "changelog", "depends", "manifest", "readme",
	"patches/01.patch", "patches/02.patch", "patches/03.patch", "patches/04.patch"}

const (
	archiveSlot  = len(textNames)
	packageFiles = len(textNames) + 2
	shardSize    = 512 // packages in a directory
	maxFlat      = 100_000

	// Sizes are log-normal. These spreads put the median text at 1 kB and about
	// two thirds of all bytes in the largest 1% of files.
	textMean, textSpread       = 1650, 1.0
	archiveMean, archiveSpread = 118_000, 1.8
	maxArchive                 = 128 << 20
	maxRebuiltArchive          = 300_000

	catalogSize = 10_000_000
	imageCount  = 8
	imageSize   = 125_000_000
)

// State names one tree.
type State struct {
	Seed      uint64
	Files     int    // files and symlinks, to within a package
	Bytes     uint64 // about how much the packages hold
	IndexSize uint64 // about how long the index is

	Small, Routine, Large int // changes so far
	Released              int // files that releases have added
}

const (
	stateForm    = "standin v1 seed=%d files=%d bytes=%d index=%d small=%d routine=%d large=%d"
	releasedForm = " released=%d" // follows once there is a release
)

// String returns the line that the serial file holds.
func (s State) String() string {
	line := fmt.Sprintf(stateForm, s.Seed, s.Files, s.Bytes, s.IndexSize, s.Small, s.Routine, s.Large)
	if s.Released > 0 {
		line += fmt.Sprintf(releasedForm, s.Released)
	}
	return line + "\n"
}

// ParseState reads the first line of a tree's serial or index.
func ParseState(text []byte) (State, error) {
	var s State
	line := string(text[:min(len(text), 256)])
	// The line is judged by whether it can be written again.
	_, _ = fmt.Sscanf(line, stateForm+releasedForm, &s.Seed, &s.Files, &s.Bytes, &s.IndexSize, &s.Small, &s.Routine, &s.Large, &s.Released)
	if !strings.HasPrefix(line, s.String()) || min(s.Files, s.Small, s.Routine, s.Large) < 0 {
		return State{}, fmt.Errorf("%.40q is not the serial of a stand-in tree", line)
	}
	return s, nil
}

// Tree lists and computes the files of a State. It is immutable.
type Tree struct {
	State
	packages, flat        int
	textMean, archiveMean float64
	revisions             map[int]int // by package: the last small change to touch it
	edits                 map[int]int // by index line: how often it was rewritten
}

// Tree returns the tree in this state, at a cost that follows its changes.
func (s State) Tree() *Tree {
	t := &Tree{State: s, flat: min(s.Files/20, maxFlat), revisions: map[int]int{}, edits: map[int]int{}}
	t.packages = max((s.Files-t.flat)/packageFiles, packagesPerChange)
	texts := float64(t.packages*len(textNames) + t.flat)
	t.textMean = min(textMean, 0.15*float64(s.Bytes)/texts)
	t.archiveMean = (float64(s.Bytes) - t.textMean*texts) / float64(t.packages)
	for kind, count := range map[Kind]int{Small: s.Small, Routine: s.Routine, Large: s.Large} {
		for n := 1; n <= count; n++ {
			for _, p := range t.touched(kind, n) {
				if kind == Small {
					t.revisions[p] = n
				}
				t.edits[p*t.indexLines()/t.packages]++
			}
		}
	}
	return t
}

// All lists every file, a directory at a time.
func (t *Tree) All() iter.Seq[File] {
	return func(yield func(File) bool) {
		each := func(files []File) bool {
			return !slices.ContainsFunc(files, func(f File) bool { return !yield(f) })
		}
		for p := range t.flat {
			if !yield(t.info(p)) {
				return
			}
		}
		for p := range t.packages {
			if !each(t.packageFiles(p)) {
				return
			}
		}
		each(slices.Concat(t.releasedFiles(0), t.images(), []File{t.catalog(), t.Index(), t.Serial()}))
	}
}

// Popular draws a package's file as readers would: a few packages get most reads.
// Once there is a release, half of the reads are of its files.
func (t *Tree) Popular(r *rand.Rand) File {
	files := t.popular(r)
	return files[r.IntN(len(files))]
}

// PopularArchive is [Tree.Popular] for a package manager, which reads only archives.
func (t *Tree) PopularArchive(r *rand.Rand) File {
	files := t.popular(r)
	return files[len(files)-1]
}

// popular draws a package, and returns its files with the archive last.
func (t *Tree) popular(r *rand.Rand) []File {
	if t.Released > 0 && r.IntN(2) == 0 {
		return []File{t.releasedFile(t.zipf(r.Float64(), t.Released))}
	}
	return t.packageFiles(t.zipf(r.Float64(), t.packages))[:archiveSlot+1]
}

// Serial returns the file that holds the tree's state.
func (t *Tree) Serial() File {
	line := t.String()
	return File{Path: SerialPath, Size: int64(len(line)), fixed: []byte(line)}
}

// zipf maps a uniform number to one of n. Rank r has weight about 1/r, and a
// prime stride scatters the ranks over the tree.
func (t *Tree) zipf(uniform float64, n int) int {
	rank := uint64(math.Pow(float64(n+1), uniform)) - 1
	return int((rank*2_147_483_647 + mix(t.Seed)>>1) % uint64(n))
}

func (t *Tree) name(p int) string {
	r := t.stream('n', p)
	return fmt.Sprintf("%s-%s-%d", r.word(), r.word(), p)
}

func (t *Tree) packageFiles(p int) []File {
	name := t.name(p)
	dir := fmt.Sprintf("packages/%03x/%s/", p/shardSize, name)
	files := make([]File, 0, packageFiles)
	for slot, base := range textNames {
		files = append(files, t.text(dir+base, p, slot))
		files[slot].Exec = base == "build.sh"
	}
	revision := t.revisions[p]
	mean := t.archiveMean
	limit := maxArchive
	if revision > 0 {
		mean = archiveMean
		limit = maxRebuiltArchive
	}
	r := t.stream('a', p, revision)
	size := r.size(mean, archiveSpread, limit)
	return append(files,
		File{Path: dir + name + ".pkg", Size: size, source: r},
		File{Path: dir + "latest", Target: name + ".pkg"})
}

// info returns a package's entry in the one wide directory.
func (t *Tree) info(p int) File { return t.text("by-name/"+t.name(p), p, packageFiles) }

func (t *Tree) text(path string, p, slot int) File {
	revision := t.revisions[p]
	mean := t.textMean
	if revision > 0 {
		mean = textMean // changes are full size at any scale
	}
	r := t.stream('t', p, slot, revision)
	size := r.size(mean, textSpread, 64<<10)
	return File{Path: path, Size: size, source: r, text: true}
}

func (t *Tree) catalog() File {
	return File{Path: CatalogPath, Size: catalogSize, source: t.stream('c', t.Routine)}
}

// images returns the files of the last large change, if there was one.
func (t *Tree) images() (files []File) {
	for i := 0; t.Large > 0 && i < imageCount; i++ {
		files = append(files, File{Path: fmt.Sprintf("images/%d.img", i), Size: imageSize, source: t.stream('i', i, t.Large)})
	}
	return files
}
