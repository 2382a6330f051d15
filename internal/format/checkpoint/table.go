package checkpoint

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/object"
)

// The table is a Merkle tree of fixed shape: three levels of 16 children, above 4,096 buckets.
// A full table has about 8 records in a bucket, so changing one hashes about 2 kB.
const (
	levels    = 3
	levelBits = 4
	fanout    = 1 << levelBits
)

// A record takes 48 bytes in memory besides its key and value: about 3 MB for a full table.
type record struct {
	key    string // its first byte is the section
	value  string
	seq    uint64 // the checkpoint that last changed it
	bucket uint16
}

func newRecord(key string, seq uint64, value string) record {
	sum := sha256.Sum256([]byte(key))
	return record{key: key, value: value, seq: seq, bucket: binary.BigEndian.Uint16(sum[:]) >> (16 - levels*levelBits)}
}

func compareRecords(a, b record) int {
	return cmp.Or(cmp.Compare(a.bucket, b.bucket), strings.Compare(a.key, b.key))
}

func (r record) appendTo(dst []byte) []byte { return append(r.appendHeader(dst), r.value...) }

func (r record) appendHeader(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(appendBytes(dst, r.key), r.seq), uint64(len(r.value)))
}

// size is that of the encoded record.
func (r record) size() uint64 {
	var header [96]byte
	return uint64(len(r.appendHeader(header[:0])) + len(r.value))
}

// child returns the way to the record's bucket from a node at that depth.
func (r record) child(depth int) int {
	return int(r.bucket>>((levels-1-depth)*levelBits)) % fanout
}

// A node is an immutable part of the table. Nil is an empty one.
type node struct {
	sum      object.ID
	size     uint64         // of the encoded records beneath it
	newest   uint64         // the highest seq beneath it
	children *[fanout]*node // nil in a bucket
	records  []record       // only in a bucket, by key
}

func (n *node) digest() object.ID {
	if n == nil {
		return object.ID{}
	}
	return n.sum
}

func (n *node) bytes() uint64 {
	if n == nil {
		return 0
	}
	return n.size
}

// get returns a record's value, which is empty if there is none.
func (n *node) get(key string) string {
	r, _ := n.find(newRecord(key, 0, ""))
	return r.value
}

// find returns the record that has another's key.
func (n *node) find(wanted record) (_ record, found bool) {
	for depth := 0; n != nil && depth < levels; depth++ {
		n = n.children[wanted.child(depth)]
	}
	if n == nil {
		return record{}, false
	}
	i, found := slices.BinarySearchFunc(n.records, wanted, compareRecords)
	if !found {
		return record{}, false
	}
	return n.records[i], true
}

// with returns the table with records added or overwritten. They must be in order.
func (n *node) with(changes []record) *node { return n.update(changes, 0) }

func (n *node) update(changes []record, depth int) *node {
	if len(changes) == 0 {
		return n
	}
	if depth == levels {
		return n.updateBucket(changes)
	}
	next := &node{children: new([fanout]*node)}
	if n != nil {
		*next.children = *n.children
	}
	sums := make([]byte, 0, fanout*sha256.Size)
	for i, child := range next.children {
		end := 0
		for end < len(changes) && changes[end].child(depth) == i {
			end++
		}
		child = child.update(changes[:end], depth+1)
		changes = changes[end:]
		sum := child.digest()
		sums = append(sums, sum[:]...)
		if child != nil {
			next.children[i] = child
			next.size += child.size
			next.newest = max(next.newest, child.newest)
		}
	}
	next.sum = object.Sum(sums)
	return next
}

func (n *node) updateBucket(changes []record) *node {
	var old []record
	if n != nil {
		old = n.records
	}
	records := slices.Concat(changes, old)
	slices.SortStableFunc(records, compareRecords) // so of two with one key, the change is kept
	next := &node{records: slices.CompactFunc(records, func(a, b record) bool { return a.key == b.key })}
	var encoded []byte
	for _, r := range next.records {
		encoded = r.appendTo(encoded)
		next.newest = max(next.newest, r.seq)
	}
	next.sum, next.size = object.Sum(encoded), uint64(len(encoded))
	return next
}

// changedAfter yields, in order, the records that a checkpoint after number seq has changed.
func (n *node) changedAfter(seq uint64) iter.Seq[record] {
	return func(yield func(record) bool) { n.walk(seq, yield) }
}

func (n *node) walk(seq uint64, yield func(record) bool) bool {
	if n == nil || n.newest <= seq {
		return true
	}
	for _, r := range n.records {
		if r.seq > seq && !yield(r) {
			return false
		}
	}
	if n.children == nil {
		return true
	}
	for _, child := range n.children {
		if !child.walk(seq, yield) {
			return false
		}
	}
	return true
}
