package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
)

// packTable lists the packs, and keeps their totals. Only get and all may be called without [entryTable.mu].
type packTable struct {
	list      atomic.Pointer[packList]
	last      uint32       // the highest number used
	bytes     atomic.Int64 // the sum of sizes
	objects   atomic.Int64 // the sum of Objects
	live      int64        // the sum of Live
	unindexed atomic.Int64 // bytes added since the last checkpoint
	dropped   []uint32     // since the last checkpoint
	unsynced  []*packFile
	finished  disk.Pool // the packs that are no longer written
	newNames  bool      // the directory needs a sync
}

// A packList is in the order of the numbers. Its elements never change, though a later list may
// extend the same memory.
type packList struct {
	numbers []uint32
	files   []*packFile
}

func (t *packTable) view() packList {
	if list := t.list.Load(); list != nil {
		return *list
	}
	return packList{}
}

func (t *packTable) get(number uint32) *packFile {
	list := t.view()
	if i, found := slices.BinarySearch(list.numbers, number); found {
		return list.files[i]
	}
	return nil
}

// all returns the packs, oldest first, in a slice that must not be changed.
func (t *packTable) all() []*packFile { return t.view().files }

func (t *packTable) add(packs ...*packFile) {
	list := t.view()
	slices.SortFunc(packs, func(a, b *packFile) int { return cmp.Compare(a.Number, b.Number) })
	for _, p := range packs {
		i, _ := slices.BinarySearch(list.numbers, p.Number)
		if i < len(list.numbers) {
			list = packList{slices.Clip(list.numbers), slices.Clip(list.files)} // so that Insert copies
		}
		list = packList{slices.Insert(list.numbers, i, p.Number), slices.Insert(list.files, i, p)}
		t.last = max(t.last, p.Number)
		t.total(p, +1)
	}
	t.list.Store(&list)
}

func (t *packTable) drop(packs ...*packFile) {
	gone := map[*packFile]bool{}
	for _, p := range packs {
		gone[p] = true
		t.dropped = append(t.dropped, p.Number)
		t.total(p, -1)
	}
	var kept packList
	for _, p := range t.all() {
		if !gone[p] {
			kept = packList{append(kept.numbers, p.Number), append(kept.files, p)}
		}
	}
	t.list.Store(&kept)
	t.unsynced = slices.DeleteFunc(t.unsynced, func(p *packFile) bool { return gone[p] })
}

func (t *packTable) total(p *packFile, sign int64) {
	t.bytes.Add(sign * p.Size)
	t.objects.Add(sign * p.Objects)
	t.live += sign * p.Live
}

// packRow and a pack's number are the key of the row that has its state.
const packRow = 'p'

func packKey(number uint32) string {
	return string(binary.BigEndian.AppendUint32([]byte{packRow}, number))
}

// freeze adds to rows what has changed since the last checkpoint. If those are saved, saved must follow.
func (t *packTable) freeze(rows index.Rows) (saved func()) {
	dropped := len(t.dropped)
	for _, number := range t.dropped {
		rows[packKey(number)] = nil
	}
	changed := map[*packFile]packState{}
	for _, p := range t.all() {
		if p.packState != p.saved {
			changed[p] = p.packState
			rows[packKey(p.Number)] = p.encode()
		}
	}
	return func() {
		t.dropped = t.dropped[dropped:]
		for p, state := range changed {
			p.saved = state
		}
	}
}

func (p packState) encode() []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, p) // which takes any struct of numbers and flags
	return encoded
}

func decodePackState(row []byte) (p packState, err error) {
	_, err = binary.Decode(row, binary.LittleEndian, &p)
	return p, err
}

// grow records that a pack is now size bytes long.
func (t *packTable) grow(p *packFile, size int64) {
	if !slices.Contains(t.unsynced, p) {
		t.unsynced = append(t.unsynced, p)
	}
	t.bytes.Add(size - p.Size)
	t.unindexed.Add(size - p.Size)
	p.Size = size
}

// account adds an entry to its pack's totals, or with sign -1 takes it out.
func (t *packTable) account(e index.Entry, sign int64) {
	p := t.get(e.Pack)
	if p == nil {
		return
	}
	p.Live += sign * int64(e.Length)
	t.live += sign * int64(e.Length)
	p.Objects += sign
	if e.Sealed {
		p.Nodes += sign
	}
	t.objects.Add(sign)
	if e.Refs == 0 {
		p.Loose += sign
		if sign > 0 {
			p.seen = max(p.seen, e.Seen)
			p.swept = false
		}
	}
}

func (t *packTable) close() (err error) {
	for _, p := range t.all() {
		err = errors.Join(err, p.file.Close())
	}
	return err
}
