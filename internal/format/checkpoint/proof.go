package checkpoint

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// ProveTag returns as much of the checkpoint as shows a tag that it has, which is about 2.5 kB:
// the note, the digests of the children of each node above the tag's bucket, and that bucket's records.
func (c *Checkpoint) ProveTag(name string) []byte {
	wanted := newRecord(tags.key()+name, 0, "")
	proof := appendBytes(nil, c.signed.Note)
	n := c.records
	for depth := range levels {
		for _, child := range n.children {
			sum := child.digest()
			proof = append(proof, sum[:]...)
		}
		n = n.children[wanted.child(depth)]
	}
	for _, r := range n.records {
		proof = r.appendTo(proof)
	}
	return proof
}

var errNoProof = fail.As(fail.ErrCorrupt, "the signed checkpoint doesn't bear the tag out")

// OpenTag verifies what [Checkpoint.ProveTag] returned. A retired key may have been stolen, so its word doesn't count.
func OpenTag(chain *trust.Chain, name string, proof []byte) (Tag, error) {
	in := reader{data: proof}
	note := in.bytes()
	if in.err != nil {
		return Tag{}, errNoProof
	}
	signed, err := chain.OpenCheckpoint(note)
	if err != nil {
		return Tag{}, err
	}
	if signed.KeySeq < chain.Seq() {
		return Tag{}, fail.As(fail.ErrUnavailable, "its checkpoint is from before key list %d", chain.Seq())
	}
	wanted := newRecord(tags.key()+name, 0, "")
	digest := signed.Records[:]
	hashesTo := func(data, digest []byte) bool {
		sum := object.Sum(data)
		return bytes.Equal(sum[:], digest)
	}
	for depth := range levels {
		children := in.take(fanout * sha256.Size)
		if in.err != nil || !hashesTo(children, digest) {
			return Tag{}, errNoProof
		}
		digest = children[wanted.child(depth)*sha256.Size:][:sha256.Size]
	}
	if !hashesTo(in.data, digest) {
		return Tag{}, errNoProof
	}
	bucket, err := readRecords(&in, signed.Seq)
	if err != nil {
		return Tag{}, fmt.Errorf("checkpoint %d: %w", signed.Seq, err)
	}
	for _, r := range bucket {
		if r.key == wanted.key {
			return readTag(name, r.value)
		}
	}
	return Tag{}, errNoProof
}
