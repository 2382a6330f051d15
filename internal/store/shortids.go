package store

import (
	"encoding/binary"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/refs"
)

const (
	shortIDSize = 8
	idsPerBatch = 1024
)

// shortIDs is a sorted set of the first 8 bytes of IDs. The catalog keeps one as batches, each under a prefix and its hash.
type shortIDs []uint64

func shortID(id object.ID) uint64 { return binary.BigEndian.Uint64(id[:]) }

func (s shortIDs) has(id object.ID) bool {
	_, found := slices.BinarySearch(s, shortID(id))
	return found
}

func loadShortIDs(catalog refs.Catalog, prefix string) (all shortIDs) {
	for _, batch := range catalog.Under(prefix) {
		for ; len(batch) >= shortIDSize; batch = batch[shortIDSize:] {
			all = append(all, binary.BigEndian.Uint64(batch))
		}
	}
	slices.Sort(all)
	return all
}

func batchesOf(prefix string, ids []uint64) map[string][]byte {
	batches := map[string][]byte{}
	for some := range slices.Chunk(ids, idsPerBatch) {
		var batch []byte
		for _, short := range some {
			batch = binary.BigEndian.AppendUint64(batch, short)
		}
		batches[prefix+object.Sum(batch).String()] = batch
	}
	return batches
}
