package bzip2

import "slices"

// Each byte of a block's text says where the next is, in a table that no fast cache holds. One walk would wait for memory
// at every byte. So lanes walks run together, from every spacing'th row to the next such row that each meets, and their pieces are joined.
const (
	lanes   = 16
	spacing = 512
)

// An unsorter undoes the Burrows-Wheeler transform.
type unsorter struct {
	// links has for each row the next one, above a byte of the text.
	links  []uint32
	pieces []piece
	walked []byte
}

// A piece is a part of walked, and the row that follows it.
type piece struct{ from, to, next uint32 }

// unsort replaces the last column of a text's sorted rotations with the rotation in row first.
func (u *unsorter) unsort(column []byte, first int) (text []byte) {
	u.link(column)
	u.walk()
	row := uint32(first)
	for done := 0; done < len(column); {
		if p := u.pieces[row/spacing]; row%spacing == 0 && p.to > p.from {
			done, row = done+copy(column[done:], u.walked[p.from:p.to]), p.next
		} else {
			column[done] = byte(u.links[row])
			done, row = done+1, u.links[row]>>8
		}
	}
	return column
}

func (u *unsorter) link(column []byte) {
	var place [256]uint32
	for _, b := range column {
		place[b]++
	}
	var before uint32
	for b, count := range place {
		place[b], before = before, before+count
	}
	links := resized(u.links, len(column))
	for row, b := range column {
		links[place[b]] = uint32(row)<<8 | uint32(b)
		place[b]++
	}
	u.links = links
}

// walk makes pieces until a lane finds none left to begin. No row is in two of them, so each lane's share of walked is enough.
func (u *unsorter) walk() {
	size := len(u.links)
	u.pieces, u.walked = resized(u.pieces, (size+spacing-1)/spacing), resized(u.walked, size)
	clear(u.pieces)
	links, pieces, walked, share := u.links, u.pieces, u.walked, uint32(size/lanes)
	if len(pieces) <= lanes {
		return
	}
	var row, making [lanes]uint32
	for lane := range uint32(lanes) {
		row[lane], making[lane], pieces[lane].from = lane*spacing, lane, lane*share
	}
	begun, step := uint32(lanes), uint32(0)
	for ; step < share && int(begun)+lanes <= len(pieces); step++ {
		for lane := range uint32(lanes) {
			link, at := links[row[lane]], lane*share+step
			walked[at], row[lane] = byte(link), link>>8
			if row[lane]%spacing == 0 {
				pieces[making[lane]].to, pieces[making[lane]].next = at+1, row[lane]
				row[lane], making[lane], pieces[begun].from = begun*spacing, begun, at+1
				begun++
			}
		}
	}
	for lane := range uint32(lanes) {
		pieces[making[lane]].to, pieces[making[lane]].next = lane*share+step, row[lane]
	}
}

// resized keeps no content.
func resized[T any](s []T, size int) []T { return slices.Grow(s[:0], size)[:size] }
