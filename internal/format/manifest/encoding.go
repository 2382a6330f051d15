package manifest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// docs/reference/formats/tree.md specifies the encoding.
const (
	formatVersion = 1
	directoryNode = 'd'
	chunkListNode = 'c'
	headerSize    = 3 // format version, node type, height

	maxNodeSize  = 64 << 10
	maxNodeItems = 128
	maxHeight    = 16

	kindBits = 0x0f
	execFlag = 0x10
	treeFlag = 0x20
)

func appendText(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

// appendEntry encodes all of an entry but its name.
func appendEntry(dst []byte, e *Entry) []byte {
	tag := byte(e.Kind)
	if e.Kind == Absent {
		return append(dst, tag)
	}
	if e.Exec {
		tag |= execFlag
	}
	if e.Kind != Symlink && !e.Tree.IsZero() {
		tag |= treeFlag
	}
	dst = binary.AppendUvarint(append(dst, tag), uint64(e.Stamp))
	switch e.Kind {
	case File:
		dst = append(binary.AppendUvarint(dst, e.Size), e.Sum[:]...)
	case Symlink:
		dst = appendText(dst, e.Target)
	case Dir:
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, e.Size), e.Count)
	}
	if tag&treeFlag != 0 {
		dst = append(dst, e.Tree[:]...)
	}
	return dst
}

func appendLink(dst []byte, link Link, chunkList bool) []byte {
	dst = binary.AppendUvarint(append(dst, link.ID[:]...), link.Size)
	if chunkList {
		return dst
	}
	return appendText(binary.AppendUvarint(dst, link.Count), link.First)
}

// Decode parses a node. Only the one canonical spelling of a node is accepted.
func Decode(data []byte) (*Node, error) {
	n, err := decode(data)
	if err != nil {
		return nil, fail.As(fail.ErrCorrupt, "malformed manifest: %w", err)
	}
	return n, nil
}

func decode(data []byte) (*Node, error) {
	switch {
	case len(data) <= headerSize || len(data) > maxNodeSize:
		return nil, fmt.Errorf("a node of %d bytes is outside the limits", len(data))
	case data[0] != formatVersion:
		return nil, fmt.Errorf("unknown format version %d", data[0])
	case data[1] != directoryNode && data[1] != chunkListNode, data[2] > maxHeight:
		return nil, errors.New("unknown node type or height")
	}
	n := &Node{ChunkList: data[1] == chunkListNode, Height: int(data[2])}
	in := decoder{rest: string(data[headerSize:])} // names share this one copy
	const typicalItem = 48
	items := min(len(data)/typicalItem+1, maxNodeItems)
	previous := ""
	leaf := !n.ChunkList && n.Height == 0
	if leaf {
		n.Entries = make([]Entry, 0, items)
	} else {
		n.Links = make([]Link, 0, items)
	}
	for in.err == nil && in.rest != "" {
		var name string
		if leaf {
			name = in.text()
			e := in.entry()
			e.Name = name
			in.require(e.Kind != Absent, "an entry has no kind")
			n.Entries = append(n.Entries, e)
		} else {
			link := in.link(n.ChunkList)
			name = link.First
			in.require(n.Height > 0 || link.Size <= object.MaxSize, "a chunk is oversized")
			n.Links = append(n.Links, link)
		}
		in.require(n.ChunkList || (name > previous && nameFault(name) == ""), "a name is illegal or out of order")
		in.require(len(n.Entries)+len(n.Links) <= maxNodeItems, "too many items")
		previous = name
	}
	return n, in.err
}

// decoder reads fields in turn and keeps the first fault.
type decoder struct {
	rest string
	err  error
}

func (d *decoder) require(ok bool, fault string) {
	if !ok && d.err == nil {
		d.err = errors.New(fault)
	}
}

func (d *decoder) take(n uint64) string {
	d.require(n <= uint64(len(d.rest)), "cut short")
	if d.err != nil {
		return ""
	}
	field := d.rest[:n]
	d.rest = d.rest[n:]
	return field
}

func (d *decoder) number() uint64 {
	n, size := binary.Uvarint([]byte(d.rest[:min(len(d.rest), binary.MaxVarintLen64)]))
	d.require(size == 1 || (size > 1 && d.rest[size-1] != 0), "a number is cut short or padded")
	d.require(n <= math.MaxInt64, "a number is too large")
	d.take(uint64(size))
	return n
}

func (d *decoder) text() string { return d.take(d.number()) }

func (d *decoder) id() (id object.ID) {
	copy(id[:], d.take(uint64(len(id))))
	d.require(!id.IsZero(), "a hash is zero")
	return id
}

func (d *decoder) entry() (e Entry) {
	tag := d.number()
	if tag == uint64(Absent) {
		return e
	}
	e.Kind = Kind(tag & kindBits)
	e.Exec = tag&execFlag != 0
	e.Stamp = int64(d.number())
	switch tag &^ execFlag {
	case uint64(File), uint64(File) | treeFlag:
		e.Size = d.number()
		e.Sum = d.id()
	case uint64(Symlink):
		e.Target = d.text()
	case uint64(Dir), uint64(Dir) | treeFlag:
		e.Size = d.number()
		e.Count = d.number()
	default:
		d.require(false, "unknown entry type")
	}
	if tag&treeFlag != 0 {
		e.Tree = d.id()
	}
	if d.err == nil {
		d.err = e.checkContent()
	}
	return e
}

func (d *decoder) link(chunkList bool) Link {
	link := Link{ID: d.id(), Size: d.number()}
	if chunkList {
		d.require(link.Size > 0 && link.Size <= MaxFileSize, "a chunk's size is outside the limits")
	} else {
		link.Count = d.number()
		link.First = d.text()
	}
	return link
}
