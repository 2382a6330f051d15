package xz

import "encoding/binary"

// A filter is one that a block's text went through before LZMA2.
type filter struct {
	id         uint64
	properties string
}

// The IDs of filters. All but the first turn a processor's relative jumps into absolute ones, which repeat more.
const (
	deltaFilter   = 3
	x86Filter     = 4
	powerPCFilter = 5
	armFilter     = 7
	thumbFilter   = 8
	sparcFilter   = 9
	arm64Filter   = 10
	lzma2Filter   = 0x21
)

// An unfilter undoes one filter, for one block.
type unfilter struct {
	// step mends the start of text, which has at least width bytes and begins at that place. It returns how many are done.
	step  func(text []byte, at uint32) int
	width int
	at    uint32
	held  []byte
	given int // of held
}

func newUnfilter(f filter) (*unfilter, error) {
	u := &unfilter{width: 4}
	switch {
	case f.id == deltaFilter && len(f.properties) == 1:
		return &unfilter{step: undoDelta(f.properties[0]), width: 1}, nil
	case f.id != deltaFilter && len(f.properties) == 4:
		u.at = binary.LittleEndian.Uint32([]byte(f.properties))
	case f.id == deltaFilter, f.properties != "":
		return nil, ErrFilter
	}
	switch f.id {
	case x86Filter:
		u.step, u.width = undoX86(), 5
	case powerPCFilter:
		u.step = byWord(binary.BigEndian, undoPowerPC)
	case armFilter:
		u.step = byWord(binary.LittleEndian, undoARM)
	case thumbFilter:
		u.step = undoThumb
	case sparcFilter:
		u.step = byWord(binary.BigEndian, undoSPARC)
	case arm64Filter:
		u.step = byWord(binary.LittleEndian, undoARM64)
	default:
		return nil, ErrFilter
	}
	return u, nil
}

// undo takes more of the block, and lends out as much as is certain. A block's last few bytes are never changed.
func (u *unfilter) undo(more []byte, last bool) []byte {
	u.held = append(append(u.held[:0], u.held[u.given:]...), more...)
	for u.given = 0; len(u.held)-u.given >= u.width; {
		u.given += u.step(u.held[u.given:], u.at+uint32(u.given))
	}
	if last {
		u.given = len(u.held)
	}
	u.at += uint32(u.given)
	return u.held[:u.given]
}

func undoDelta(distanceLessOne byte) func([]byte, uint32) int {
	var recent [256]byte
	return func(text []byte, at uint32) int {
		text[0] += recent[byte(at)-distanceLessOne-1]
		recent[byte(at)] = text[0]
		return 1
	}
}

// undoX86 knows a call or a jump by its opcode, and by a highest byte of 0 or 255. Opcodes that it has just passed over may lie in the same bytes.
func undoX86() func([]byte, uint32) int {
	// Bit n of passed is set if one was n bytes back, and bit n+4 if its address had such a highest byte.
	var passed uint32
	isNear := func(highest byte) bool { return highest+1 <= 1 }
	return func(text []byte, at uint32) int {
		passed = (passed & 0x77) << 1
		if text[0]&0xfe != 0xe8 {
			return 1
		}
		overlap := passed >> 1
		if !isNear(text[4]) || overlap > 4 || overlap == 3 {
			if passed |= 1; isNear(text[4]) {
				passed |= 0x10
			}
			return 1
		}
		address := binary.LittleEndian.Uint32(text[1:]) - at - 5
		if shift := [...]uint32{1: 16, 2: 8, 4: 0}[overlap]; overlap != 0 && isNear(byte(address>>shift)) {
			address = address ^ (1<<(shift+8) - 1) - at - 5
		}
		binary.LittleEndian.PutUint32(text[1:], signExtend(address, 25))
		passed = 0
		return 5
	}
}

func signExtend(n uint32, bits int) uint32 { return uint32(int32(n<<(32-bits)) >> (32 - bits)) }

func byWord(order binary.ByteOrder, undo func(word, at uint32) uint32) func([]byte, uint32) int {
	return func(text []byte, at uint32) int {
		order.PutUint32(text, undo(order.Uint32(text), at))
		return 4
	}
}

// within returns word with the bits under mask taken from field.
func within(word, mask, field uint32) uint32 { return word&^mask | field&mask }

func undoPowerPC(word, at uint32) uint32 {
	if word&0xfc000003 != 0x48000001 {
		return word
	}
	return within(word, 0x03fffffc, word-at)
}

func undoARM(word, at uint32) uint32 {
	if word>>24 != 0xeb {
		return word
	}
	return within(word, 0xffffff, word-(at+8)/4)
}

func undoThumb(text []byte, at uint32) int {
	word := binary.LittleEndian.Uint32(text)
	if word&0xf800f800 != 0xf800f000 {
		return 2
	}
	address := word&0x7ff<<11 | word>>16&0x7ff
	address -= (at + 4) / 2
	binary.LittleEndian.PutUint32(text, within(word, 0x07ff07ff, address<<16|address>>11&0x7ff))
	return 4
}

func undoSPARC(word, at uint32) uint32 {
	if word>>22 != 0x100 && word>>22 != 0x1ff {
		return word
	}
	return within(word, 0x3fffffff, signExtend(word-at/4, 23))
}

func undoARM64(word, at uint32) uint32 {
	if word>>26 == 0x25 { // BL
		return within(word, 0x03ffffff, word-at/4)
	}
	page := word>>29&3 | word>>3&0x1ffffc
	if word&0x9f000000 != 0x90000000 || signExtend(page, 18) != signExtend(page, 21) { // ADRP, within 512 MiB
		return word
	}
	page = signExtend(page-at>>12, 18)
	return within(word, 0x60ffffe0, page<<29|page>>2&0x7ffff<<5)
}
