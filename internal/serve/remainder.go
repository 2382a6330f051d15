package serve

import (
	"bufio"
	"errors"
	"io/fs"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/disk"
)

// sumBlock is how many bytes of a remainder share a checksum.
const sumBlock = 4 << 10

// errCheckAgain means that a frame has changed since its check, or that its pack has been deleted.
var errCheckAgain = errors.New("the frame must be read again")

// A remainder is what a response has yet to send of a checked piece. If the client must be waited
// for, it keeps only a checksum of each block, and reads the blocks again as the client takes them.
//
// So each byte goes out from memory in which it was checked. With sendfile, the client would
// get whatever the pack held at some later time: see journal/bugs/sendfile-sends-unchecked-bytes.md.
type remainder struct {
	piece  // whose data is nil after Release
	sender *sender
	length int
	free   func()   // gives back data's memory
	sums   []uint32 // by block
}

// Release gives back the memory, once so many bytes have been sent.
func (r *remainder) Release(sent int) {
	if r.data == nil {
		return
	}
	if sent < r.length {
		r.sums = make([]uint32, sent/sumBlock, r.length/sumBlock+1)
		for block := range slices.Chunk(r.data[len(r.sums)*sumBlock:], sumBlock) {
			r.sums = append(r.sums, disk.Checksum(block))
		}
	}
	r.data = nil
	r.free()
	r.free = nil // or it would keep the buffer from the garbage collector
}

// Lend makes it an [uplink.Source].
func (r *remainder) Lend(from, likely int, use func([]byte) (taken int)) error {
	if r.data != nil {
		r.Release(from + use(r.data[from:]))
		return nil
	}
	loads := r.sender.loads()
	if err := loads.Acquire(r.sender.ctx, 1); err != nil {
		return err
	}
	defer loads.Release(1)
	buffer := object.BorrowBuffer()
	defer buffer.Return()
	first, end := from/sumBlock, (from+likely+sumBlock-1)/sumBlock
	data := buffer[:min(end*sumBlock, r.length)-first*sumBlock]
	if err := r.readBlocks(data, first); err != nil {
		return err
	}
	use(data[from%sumBlock:])
	return nil
}

func (r *remainder) readBlocks(data []byte, first int) error {
	if _, err := r.at.Pack.ReadAt(data, r.at.Offset+int64(first*sumBlock)); errors.Is(err, fs.ErrClosed) {
		return errCheckAgain
	} else if err != nil {
		return err
	}
	sums := r.sums[first:]
	for block := range slices.Chunk(data, sumBlock) {
		if disk.Checksum(block) != sums[0] {
			return errCheckAgain
		}
		sums = sums[1:]
	}
	return nil
}

// copyTo fills out's buffer, as fast as the client empties that.
func (r *remainder) copyTo(out *bufio.Writer) (copied int, err error) {
	for err == nil && copied < r.length {
		if err := out.Flush(); err != nil {
			return copied, err
		}
		err = r.Lend(copied, out.Available(), func(data []byte) int {
			n, _ := out.Write(data[:min(len(data), out.Available())]) // only copies
			copied += n
			return n
		})
	}
	return copied, err
}
