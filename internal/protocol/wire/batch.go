package wire

import (
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
)

// IDSize is the bytes that one id takes in a request.
const IDSize = len(object.ID{})

func appendIDs(dst []byte, ids ...object.ID) []byte {
	dst = slices.Grow(dst, len(ids)*IDSize)
	for _, id := range ids {
		dst = append(dst, id[:]...)
	}
	return dst
}

// ParseIDs reads the body of a request to /objects: ids, end to end.
func ParseIDs(body []byte) ([]object.ID, error) {
	if len(body)%IDSize != 0 || len(body) > MaxBatch*IDSize {
		return nil, fmt.Errorf("the body must be at most %d ids of %d bytes", MaxBatch, IDSize)
	}
	ids := make([]object.ID, 0, len(body)/IDSize)
	for id := range slices.Chunk(body, IDSize) {
		ids = append(ids, object.ID(id))
	}
	return ids, nil
}
