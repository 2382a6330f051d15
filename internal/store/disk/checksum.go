package disk

import (
	"encoding/binary"
	"hash/crc32"
)

// ChecksumSize is the length of the CRC-32C that follows every stored unit.
const ChecksumSize = crc32.Size

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// ChecksumOfBoth returns the bytes that [AppendChecksum] would add to two slices that were joined.
func ChecksumOfBoth(first, second []byte) []byte {
	return binary.LittleEndian.AppendUint32(nil, crc32.Update(Checksum(first), castagnoli, second))
}

// AppendChecksum appends the checksum of data to it.
func AppendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, Checksum(data))
}

// CutChecksum undoes [AppendChecksum] and reports whether the checksum held.
func CutChecksum(unit []byte) (data []byte, ok bool) {
	end := len(unit) - ChecksumSize
	if end < 0 {
		return nil, false
	}
	return unit[:end], Checksum(unit[:end]) == binary.LittleEndian.Uint32(unit[end:])
}
