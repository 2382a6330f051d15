package publish

import (
	"bytes"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testindex"
)

func TestAPatchIsSentFromTheTopDown(t *testing.T) {
	older := testindex.Noise(1, 2<<20)
	var newer []byte
	for i, part := range slices.Collect(slices.Chunk(older, 4096)) {
		newer = append(append(newer, part...), testindex.Noise(uint64(i+2), 2000)...)
	}
	records, tree, err := makePatch(t.Context(), bytes.NewReader(older), bytes.NewReader(newer))
	check(t, err)
	if len(records) < 4 {
		t.Fatalf("the patch has only %d objects", len(records))
	}
	sent := slices.Clone(tree[:])
	for i, record := range records {
		if !bytes.Contains(sent, record.ID[:]) {
			t.Fatalf("object %d goes before any that names it", i)
		}
		o, err := record.VerifyInto(object.BorrowBuffer()[:])
		check(t, err)
		sent = append(sent, o.Plain...)
	}
}
