package checkpoint

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
)

// PathRecordSize bounds the encoded record of a [SuiteDate] or a [Tombstone], in bytes.
const PathRecordSize = 64

// PathRules say what paths may hold in later versions. They outlive deletion, takedown and expiry.
type PathRules struct {
	Immutable  []Immutable `json:"immutable,omitempty"`
	Tombstones []Tombstone `json:"tombstones,omitempty"`
	SuiteDates []SuiteDate `json:"suite_dates,omitempty"`
}

// A PathHash stands for a path.
type PathHash [16]byte

// HashPath returns the hash of a path.
func HashPath(path string) PathHash {
	sum := sha256.Sum256([]byte(path))
	return PathHash(sum[:])
}

// Immutable says that from version Since on, no path that matches Pattern gets other bytes.
type Immutable struct {
	Pattern string `json:"pattern"`
	Since   uint64 `json:"since"`
}

// A Tombstone has the SHA-256 of the file that an immutable path held when it was deleted.
type Tombstone struct {
	Path PathHash  `json:"path"`
	Sum  object.ID `json:"sha256"`
}

// A SuiteDate is the Date that apt has last been given in a folder, by the path that it reads.
type SuiteDate struct {
	Folder PathHash `json:"folder"`
	Unix   int64    `json:"t"`
}

// AddPathRules adds rules. A path's record replaces its earlier one, and a known pattern stays as it is.
func (d *Draft) AddPathRules(rules PathRules) {
	for _, added := range rules.Immutable {
		list := d.get(immutable.key())
		known := readImmutable(&reader{data: []byte(list)})
		if !slices.ContainsFunc(known, func(i Immutable) bool { return i.Pattern == added.Pattern }) {
			d.set(immutable.key(), binary.AppendUvarint(appendBytes([]byte(list), added.Pattern), added.Since))
		}
	}
	for _, t := range rules.Tombstones {
		d.set(tombstones.ofPath(t.Path), t.Sum[:])
	}
	for _, s := range rules.SuiteDates {
		d.setSuiteDate(s)
	}
}

func (s section) ofPath(path PathHash) string { return s.key() + string(path[:]) }

// Immutable returns the write-once patterns, oldest first.
func (c *Checkpoint) Immutable() []Immutable {
	return readImmutable(&reader{data: []byte(c.table().get(immutable.key()))})
}

// Tombstone returns the SHA-256 of the file that was deleted from an immutable path.
func (c *Checkpoint) Tombstone(path string) (sum object.ID, found bool) {
	return c.TombstoneOf(HashPath(path))
}

// TombstoneOf is Tombstone for a path's hash.
func (c *Checkpoint) TombstoneOf(path PathHash) (sum object.ID, found bool) {
	found = copy(sum[:], c.table().get(tombstones.ofPath(path))) > 0
	return sum, found
}

// NewPaths counts the tombstones and dates that would replace no record.
func (c *Checkpoint) NewPaths(rules PathRules) (count int) {
	for _, t := range rules.Tombstones {
		if c.table().get(tombstones.ofPath(t.Path)) == "" {
			count++
		}
	}
	for _, s := range rules.SuiteDates {
		if c.table().get(suiteDates.ofPath(s.Folder)) == "" {
			count++
		}
	}
	return count
}

// Lacking returns the tombstones of paths that have none in c, and the dates that are later than c's.
func (c *Checkpoint) Lacking(rules PathRules) (lacking PathRules) {
	for _, t := range rules.Tombstones {
		if _, found := c.TombstoneOf(t.Path); !found {
			lacking.Tombstones = append(lacking.Tombstones, t)
		}
	}
	for _, s := range rules.SuiteDates {
		if known, _ := c.suiteDateOf(s.Folder); s.Unix > known {
			lacking.SuiteDates = append(lacking.SuiteDates, s)
		}
	}
	return lacking
}

// IsEmpty reports whether there is no rule.
func (p PathRules) IsEmpty() bool { return len(p.Immutable)+len(p.Tombstones)+len(p.SuiteDates) == 0 }

func readImmutable(in *reader) (all []Immutable) {
	for len(in.data) > 0 {
		if i := (Immutable{string(in.bytes()), in.number()}); in.err == nil {
			all = append(all, i)
		}
	}
	return all
}

// read takes in a record of one of the rules' sections.
func (p *PathRules) read(key string, in *reader) {
	var path PathHash
	copy(path[:], key[1:])
	switch section(key[0]) {
	case tombstones:
		t := Tombstone{Path: path}
		in.fill(t.Sum[:])
		p.Tombstones = append(p.Tombstones, t)
	case suiteDates:
		p.SuiteDates = append(p.SuiteDates, SuiteDate{path, int64(in.number())})
	default:
		p.Immutable = readImmutable(in)
	}
}
