package indexguard

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A summary is the little that is needed to tell whether a change can matter to an index. It never changes.
// The exported fields are those that a [shelf] keeps.
type summary struct {
	// Recognized, Blank and Unended are as in [indexfile.Info], and Compression as in [indexfile.Plain].
	Recognized, Blank, Unended bool
	Compression                string
	// Problem, unless empty, is why it can't be read. Undecoded says that its compression is at fault, and Foreign that it is of a kind which isn't read.
	Problem            string
	Undecoded, Foreign bool
	// Flaw, unless empty, is why its package manager would refuse it, although it can be read.
	Flaw      string
	Primaries indexfile.Primaries
	// Packages is as in [indexfile.Info].
	Packages string
	// First has its first names, and Pools the [indexfile.Pool] of them all, unless there are many.
	First, Pools []string
	// Above is set if there are many, to the steps up that the farthest of them takes.
	Above string
	// HasOtherSums says that it gives some file a hash, but no SHA-256.
	HasOtherSums bool
	// Memory is what reading it has taken.
	Memory int
	// NamesID stands for the steps of its paths.
	NamesID object.ID

	names     indexfile.Names // unless it is shelved
	isShelved bool
	list      listKey // zero if this process has not read it
}

// withdrawn is the summary of any file that has been taken down.
var withdrawn = &summary{}

const maxPools = 64

func newSummary(format indexfile.Format, list *indexfile.List, problem error, meter *indexfile.Meter) (*summary, error) {
	s := &summary{Recognized: list.Recognized, Blank: list.Blank, Unended: list.Unended, Primaries: list.Primaries, Packages: list.Packages}
	if problem != nil {
		s.Problem, s.Foreign = fmt.Sprintf("%.300v", problem), errors.Is(problem, indexfile.ErrCompression)
	}
	if list.Flaw != nil {
		s.Flaw = fmt.Sprintf("%.300v", list.Flaw)
	}
	isForApt := format == indexfile.Release || format == indexfile.AptList
	above, hasMany := "", false
	for r := range list.Records() {
		if len(r.Name) > manifest.MaxPath {
			continue
		}
		if len(s.First) < indexfile.BaseProbes {
			s.First = append(s.First, strings.Clone(r.Name))
		}
		algorithm, _, given := r.Sum()
		if isForApt && s.Flaw == "" && (!given || algorithm < indexfile.SHA256 || r.Size == indexfile.UnknownSize) {
			s.Flaw = fmt.Sprintf("it gives no size or no strong hash for %.200q", r.Name)
		}
		s.HasOtherSums = s.HasOtherSums || (given && algorithm != indexfile.SHA256)
		for strings.HasPrefix(r.Name[min(len(above), len(r.Name)):], "../") && strings.HasPrefix(r.Name, above) {
			above += "../"
		}
		if pool := indexfile.Pool(r.Name); !hasMany && !slices.Contains(s.Pools, pool) {
			s.Pools, hasMany = append(s.Pools, strings.Clone(pool)), len(s.Pools) == maxPools
		}
	}
	if hasMany {
		s.Above = above + "."
	}
	var err error
	s.names, err = list.Names(meter)
	return s, err
}

// isReadable reports whether clients can use the file as an index, be it one of nothing.
func (s *summary) isReadable() bool { return s.Problem == "" && (s.Recognized || s.Blank) }

// folders returns some that all of its names lead through, from their base.
func (s *summary) folders() []string {
	if s.Above != "" {
		return []string{s.Above}
	}
	if s.Packages != "" {
		return append(slices.Clip(s.Pools), s.Packages)
	}
	return s.Pools
}

func (s *summary) bytes() int {
	p := s.Primaries
	size := 2*entryBytes + 8*cap(s.names) + len(s.Problem) + len(s.Flaw) + len(s.Packages) + len(p.XML) + len(p.Zchunk) + len(p.Database) + len(p.Sum)
	for _, name := range slices.Concat(s.First, s.Pools) {
		size += 24 + len(name)
	}
	return size
}

func encodeNames(names indexfile.Names) []byte {
	encoded := make([]byte, 0, 8*len(names))
	for _, name := range names {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(name))
	}
	return encoded
}

// remember keeps a new summary, and returns it as it is kept.
func (g *Guard) remember(key content, s summary, isSlow bool) *summary {
	encoded := encodeNames(s.names)
	if s.NamesID = sha256.Sum256(encoded); isSlow || len(s.names) > g.fewNames {
		earlier, _ := g.summaries.get(key)
		s.isShelved = (earlier != nil && earlier.isShelved && g.shelf.size(key) > 0) || g.shelf.putSummary(key, &s, encoded) == nil
		if s.isShelved { // or else they stay in memory
			g.filters.add(s.NamesID, newFilter(s.names))
			s.names = nil
		}
	}
	g.summaries.add(key, &s)
	return &s
}

// knownSummary reads no index.
func (g *Guard) knownSummary(key content) (*summary, bool) {
	if s, found := g.summaries.get(key); found {
		return s, true
	}
	s, _, found := g.shelf.summary(key)
	if found {
		g.summaries.add(key, s)
	}
	return s, found
}

// mayName reports whether an index may have one of some steps in its paths.
func (v view) mayName(ctx context.Context, i *index, known *summary, names indexfile.Names) (may bool, _ error) {
	if !known.isShelved || len(names) == 0 {
		return known.names.Intersects(names), nil
	}
	f, hasFilter := v.filters.get(known.NamesID)
	if hasFilter && !slices.ContainsFunc(names, f.mayHave) {
		return false, nil
	}
	err := v.budget.run(ctx, v.Key, 0, func(meter *indexfile.Meter) error {
		if err := meter.Take(2 * v.shelf.size(i.content())); err != nil {
			return err
		}
		_, all, found := v.shelf.summary(i.content())
		if found && !hasFilter {
			v.filters.add(known.NamesID, newFilter(all))
		}
		may = !found || all.Intersects(names)
		return nil
	})
	return may, err
}

// A filter is a Bloom filter of two bytes a name, each in one word. It is wrong for about one in 200.
type filter []uint64

func newFilter(names indexfile.Names) filter {
	f := make(filter, 1+len(names)/4)
	for _, name := range names {
		word, mask := f.place(name)
		*word |= mask
	}
	return f
}

func (f filter) place(name indexfile.Name) (word *uint64, mask uint64) {
	at, _ := bits.Mul64(uint64(name), uint64(len(f)))
	return &f[at], 1<<(name&63) | 1<<(name>>6&63) | 1<<(name>>12&63) | 1<<(name>>18&63) | 1<<(name>>24&63)
}

func (f filter) mayHave(name indexfile.Name) bool {
	word, mask := f.place(name)
	return *word&mask == mask
}
