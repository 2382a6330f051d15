package swarm

import (
	"bytes"
	"crypto/sha1"
	"fmt"
	"strconv"
	"strings"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
)

const pieceSize = 64 << 10

// nameOf names a publish's torrent, and the folder that it fills.
func nameOf(p lag.Publish) string { return strconv.Itoa(p.Number) }

// versionOf numbers a publish as Slipway would, after the first tree's 1.
func versionOf(p lag.Publish) uint64 { return uint64(p.Number) + 2 }

// Torrent returns the metainfo of a publish's payload, as in BEP 3.
func Torrent(p lag.Publish) []byte {
	text := func(s string) string { return fmt.Sprintf("%d:%s", len(s), s) }
	var files strings.Builder
	var pieces pieceHasher
	for _, f := range p.Payload {
		fmt.Fprintf(&files, "d6:lengthi%de4:pathl", f.Size)
		for part := range strings.SplitSeq(f.Path, "/") {
			files.WriteString(text(part))
		}
		files.WriteString("ee")
		_, _ = f.WriteTo(&pieces) // which never fails
	}
	pieces.hash(pieces.pending.Bytes())
	return fmt.Appendf(nil, "d4:infod5:filesl%se4:name%s12:piece lengthi%de6:pieces%see",
		files.String(), text(nameOf(p)), pieceSize, text(string(pieces.sums)))
}

type pieceHasher struct {
	pending bytes.Buffer // less than a piece
	sums    []byte
}

func (h *pieceHasher) Write(data []byte) (int, error) {
	h.pending.Write(data)
	for h.pending.Len() >= pieceSize {
		h.hash(h.pending.Next(pieceSize))
	}
	return len(data), nil
}

func (h *pieceHasher) hash(piece []byte) {
	if len(piece) > 0 {
		sum := sha1.Sum(piece)
		h.sums = append(h.sums, sum[:]...)
	}
}
