package standin

import "fmt"

// Release adds packages that nothing changes afterwards. It is staged, so no flag names it.
const Release Kind = "release"

// releasedMean makes 10,000 released files about 1 GB.
const releasedMean = 105_000

// NextRelease returns a change that adds so many incompressible files.
func (s State) NextRelease(files int) Change {
	s.Released += files
	return Change{Release, s, s.Tree().releasedFiles(s.Released - files)}
}

// Unreleased returns the first file of the next release, which this tree must not have.
func (t *Tree) Unreleased() File { return t.releasedFile(t.Released) }

// releasedFiles returns the released files from a number on.
func (t *Tree) releasedFiles(from int) (files []File) {
	for n := from; n < t.Released; n++ {
		files = append(files, t.releasedFile(n))
	}
	return files
}

func (t *Tree) releasedFile(n int) File {
	r := t.stream('r', n)
	size := r.size(releasedMean, archiveSpread, maxArchive)
	return File{Path: fmt.Sprintf("release/%03x/%s.pkg", n/shardSize, t.name(n)), Size: size, source: r}
}
