package manifest

import (
	"encoding/binary"
	"sort"
	"strings"
	"unsafe"

	"github.com/harborline/slipway/internal/format/object"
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
	step.Height = int(p[0])
	step.ChunkList = p.count() == 0
	if step.ChunkList {
		return step
	}
	i := max(0, sort.Search(p.count(), func(i int) bool { return string(p.name(i)) > name })-1)
	switch {
	case step.Height > 0:
		copy(step.Next[:], p.value(i))
	case string(p.name(i)) == name:
		step.Entry = p.entry(i)
		step.Entry.Name = name
	}
	return step
}

// AppendFolderNodes appends the folders' nodes that lie just below this one.
func (p Packed) AppendFolderNodes(ids []object.ID) []object.ID {
	for i := range p.count() {
		switch value := p.value(i); {
		case p[0] > 0:
			ids = append(ids, object.ID(value))
		case value[0] == byte(Dir)|treeFlag:
			ids = append(ids, p.entry(i).Tree)
		}
	}
	return ids
}

func (p Packed) count() int { return int(p[1]) }

// start returns where an item begins.
func (p Packed) start(i int) int {
	return 2 + 2*p.count() + int(binary.LittleEndian.Uint16(p[2+2*i:]))
}

func (p Packed) name(i int) []byte {
	at := p.start(i)
	return p[at+1:][:p[at]]
}

// value returns what follows an item's name.
func (p Packed) value(i int) []byte {
	end := len(p)
	if i+1 < p.count() {
		end = p.start(i + 1)
	}
	return p[p.start(i)+1+len(p.name(i)) : end]
}

func (p Packed) entry(i int) Entry {
	value := p.value(i)
	in := decoder{rest: unsafe.String(&value[0], len(value))} // which was sound when it was packed
	e := in.entry()
	e.Target = strings.Clone(e.Target)
	return e
}
