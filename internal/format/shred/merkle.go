package shred

import (
	"crypto/sha256"

	"github.com/harborline/slipway/internal/format/object"
)

// hashSize is short because a forger needs a second preimage: only the signer could use a collision.
// The tree's depth is fixed by the signed size, so no leaf can pass for a node.
const hashSize = 20

type hash [hashSize]byte

func hashOf(data []byte) hash {
	sum := sha256.Sum256(data)
	return hash(sum[:hashSize])
}

func parent(left, right hash) hash {
	var both [2 * hashSize]byte
	copy(both[:], left[:])
	copy(both[hashSize:], right[:])
	return hashOf(both[:])
}

// rootOf widens the top of a tree to the size that notes have.
func rootOf(top hash) object.ID { return object.Sum(top[:]) }

// follow returns the root to which a proof leads from a leaf.
func follow(leaf hash, index int, proof []byte) object.ID {
	for ; len(proof) > 0; proof, index = proof[hashSize:], index/2 {
		if index%2 == 0 {
			leaf = parent(leaf, hash(proof))
		} else {
			leaf = parent(hash(proof), leaf)
		}
	}
	return rootOf(leaf)
}

// prove writes the proofs of those shreds that aren't nil, and returns the root over all leaves.
func (l Layout) prove(leaves []hash, shreds [][]byte) object.ID {
	level := make([]hash, 1<<l.depth)
	copy(level, leaves)
	for d := range l.depth {
		for i, shred := range shreds {
			if shred != nil {
				copy(shred[indexSize+d*hashSize:], level[i>>d^1][:])
			}
		}
		for i := range len(level) / 2 {
			level[i] = parent(level[2*i], level[2*i+1])
		}
		level = level[:len(level)/2]
	}
	return rootOf(level[0])
}
