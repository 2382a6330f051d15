package state

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/harborline/slipway/internal/manifest"
)

// AnyPublisher stands for the maker of a change that only the difference across missing versions shows.
const AnyPublisher = ""

// ChangeDigest stands for a publisher, a path and what its change leaves there.
func ChangeDigest(publisher string, c manifest.Change) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %v %v %v %q", publisher, c.Path, c.New.Kind, c.New.Exec, c.New.Sum, c.New.Target))
	return binary.BigEndian.Uint64(sum[:])
}

// A digestSet holds digests in order, at 8 bytes each: 16 MB if a recovery takes all of 2 million files from mirrors.
type digestSet []byte

const digestSize = 8

func (d digestSet) len() int        { return len(d) / digestSize }
func (d digestSet) at(i int) uint64 { return binary.BigEndian.Uint64(d[i*digestSize:]) }

func (d digestSet) has(digest uint64) bool {
	_, found := sort.Find(d.len(), func(i int) int { return cmp.Compare(digest, d.at(i)) })
	return found
}

func (d digestSet) with(more []uint64) (union digestSet) {
	all := slices.Clone(more)
	for i := range d.len() {
		all = append(all, d.at(i))
	}
	slices.Sort(all)
	for _, digest := range slices.Compact(all) {
		union = binary.BigEndian.AppendUint64(union, digest)
	}
	return union
}

// MadeNamelessly reports whether the publisher may have made the change in a request whose name a recovery lost.
func (s *State) MadeNamelessly(publisher string, c manifest.Change) bool {
	return len(s.Nameless) > 0 && (s.Nameless.has(ChangeDigest(publisher, c)) || s.Nameless.has(ChangeDigest(AnyPublisher, c)))
}
