package xz

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"slices"
)

// A check is the checksum that ends a block.
type check struct {
	kind byte
	sum  []byte
}

// newHash returns nil for a kind that xz doesn't compare either.
func newHash(kind byte) hash.Hash {
	switch kind {
	case 1:
		return crc32.NewIEEE()
	case 4:
		return crc64.New(crc64.MakeTable(crc64.ECMA))
	case 10:
		return sha256.New()
	}
	return nil
}

// compare takes the hash of the block's text, which may be nil.
func (c check) compare(text hash.Hash) error {
	if text == nil {
		return nil
	}
	sum := text.Sum(nil)
	if len(sum) < sha256.Size { // a CRC is stored lowest byte first
		slices.Reverse(sum)
	}
	if !bytes.Equal(sum, c.sum) {
		return unfit("an xz block's checksum is wrong")
	}
	return nil
}
