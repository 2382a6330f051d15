package manifest

import (
	"encoding/binary"
	"sort"
)

// Packed is a node in a form that is searched where it lies. It has no pointers,
// and takes a third of a decoded node's memory. It is never stored or sent.
//
// After the height, the number of items and a two-byte offset for each come the
// items: a name's length, the name, and an entry or a link's ID. A chunk list
// has none.
type Packed []byte

// Pack appends the node's packed form to dst.
func (n *Node) Pack(dst []byte) Packed {
	count := len(n.Entries) + len(n.Links)
	if n.ChunkList {
		count = 0
	}
	start := len(dst)
	dst = append(append(dst, byte(n.Height), byte(count)), make([]byte, 2*count)...)
	items := len(dst)
	for i := range count {
		binary.LittleEndian.PutUint16(dst[start+2+2*i:], uint16(len(dst)-items)) // no longer than when encoded
		if n.Height > 0 {
			link := &n.Links[i]
			dst = append(append(append(dst, byte(len(link.First))), link.First...), link.ID[:]...)
		} else {
			e := &n.Entries[i]
			dst = appendEntry(append(append(dst, byte(len(e.Name))), e.Name...), e)
		}
	}
	return dst
}

// Search is [Node.Search]. The result shares no memory with p.
func (p Packed) Search(name string) (step Step) {
	count := int(p[1])
	step.Height = int(p[0])
	step.ChunkList = count == 0
	if step.ChunkList {
		return step
	}
	items := p[2+2*count:]
	offset := func(i int) int { return int(binary.LittleEndian.Uint16(p[2+2*i:])) }
	nameAt := func(at int) []byte { return items[at+1:][:items[at]] }
	i := max(0, sort.Search(count, func(i int) bool { return string(nameAt(offset(i))) > name })-1)
	end := len(items)
	found := nameAt(offset(i))
	if i+1 < count {
		end = offset(i + 1)
	}
	rest := items[offset(i)+1+len(found) : end]
	switch {
	case step.Height > 0:
		copy(step.Next[:], rest)
	case string(found) == name:
		in := decoder{rest: string(rest)} // which was sound when it was packed
		step.Entry = in.entry()
		step.Entry.Name = name
	}
	return step
}
