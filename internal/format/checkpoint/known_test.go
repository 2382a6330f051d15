package checkpoint

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownNoNewIDIsTakenForAUsedOne(t *testing.T) {
	const used, fresh = 500_000, 20_000
	key := func(job int) string {
		var id ID
		sum := object.Sum(fmt.Append(nil, job))
		copy(id.Name[:], sum[:])
		return id.Key()
	}
	var spent Filter
	for job := range used {
		spent.Add(key(job), false)
	}
	var fault error
	for job := used; job < used+fresh && fault == nil; job++ {
		if spent.Has(key(job), false) {
			fault = fmt.Errorf("job %d would be refused", job)
		}
	}
	testbug.Known(t, "099-read-only-disk-and-old-id", fault)
}
