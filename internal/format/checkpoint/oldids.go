package checkpoint

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"iter"
	"math/bits"
)

const (
	filterSize   = 1 << 20
	filterProbes = 8
	// filterBlock is how many bytes of a filter share a record.
	filterBlock = 64
	// doubted ends a second entry, for a name whose fate a recovery couldn't tell.
	doubted = "?"
)

// A Filter is a Bloom filter of ids whose outcomes are forgotten, by [ID.Key]. It is empty or has
// 1 MiB. After 500,000 ids it mistakes one new one in 2,000 for a used one.
type Filter []byte

// Key returns an id's name as text.
func (id ID) Key() string { return base64.RawStdEncoding.EncodeToString(id.Name[:]) }

// Add notes an id as used.
func (f *Filter) Add(key string, doubtful bool) {
	for at, bit := range probes(key, doubtful) {
		f.merge(at, []byte{bit})
	}
}

// Has reports whether an id may have been added and, with doubtful, whether as such.
func (f Filter) Has(key string, doubtful bool) bool {
	for at, bit := range probes(key, doubtful) {
		if len(f) == 0 || f[at]&bit == 0 {
			return false
		}
	}
	return true
}

// With returns a new filter that has the ids of both.
func (f Filter) With(other Filter) (both Filter) {
	both.merge(0, f)
	both.merge(0, other)
	return both
}

// IsCrowded reports whether it mistakes over one new id in 6,500 for a used one.
func (f Filter) IsCrowded() bool {
	set := 0
	for _, b := range f {
		set += bits.OnesCount8(b)
	}
	return set > 8*filterSize/3
}

func (f *Filter) merge(at int, part []byte) {
	if len(*f) == 0 && len(part) > 0 {
		*f = make(Filter, filterSize)
	}
	for i, b := range part {
		(*f)[at+i] |= b
	}
}

// probes yields the bytes and bits that stand for an id.
func probes(key string, doubtful bool) iter.Seq2[int, byte] {
	entries := []string{key}
	if doubtful {
		entries = append(entries, key+doubted)
	}
	return func(yield func(int, byte) bool) {
		for _, entry := range entries {
			sum := sha256.Sum256([]byte(entry))
			for i := range filterProbes {
				if n := binary.BigEndian.Uint32(sum[4*i:]) % (8 * filterSize); !yield(int(n/8), 1<<(n%8)) {
					return
				}
			}
		}
	}
}

func (f *Filter) readBlock(number uint64, in *reader) {
	if number >= filterSize/filterBlock || len(in.data) > filterBlock {
		in.err = errMalformed
		return
	}
	f.merge(int(number)*filterBlock, in.data)
}

// KeepOldIDs has the ids that this draft displaces go into [Contents.OldIDs]. Release 0.6.0 let them go.
func (d *Draft) KeepOldIDs() { d.keepsOldIDs = true }

// AddOldIDs adds ids that the ring lacks.
func (d *Draft) AddOldIDs(f Filter) {
	for at := 0; at < len(f); at += filterBlock {
		d.mergeOldIDs(at, f[at:at+filterBlock])
	}
}

// HasIDsFrom says that no id is missing from a version on.
func (d *Draft) HasIDsFrom(version uint64) {
	d.setNumber(idsFrom.key(), min(version, asNumber(d.get(idsFrom.key()))))
}

// mergeOldIDs sets bits within one block.
func (d *Draft) mergeOldIDs(at int, part []byte) {
	key := oldIDs.numbered(uint64(at / filterBlock))
	var block [filterBlock]byte
	copy(block[:], d.get(key))
	for i, b := range part {
		block[at%filterBlock+i] |= b
	}
	d.set(key, bytes.TrimRight(block[:], "\x00"))
}
