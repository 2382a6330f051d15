package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownASnapshotDoesNotGrowWithItsRoots(t *testing.T) {
	const versions, messageSize = 100, 4000
	f := newFixture(t)
	for i := range versions {
		command := f.change(admin, fmt.Sprint("change-", i))
		command.Publish.Next.Message = strings.Repeat("m", messageSize)
		f.must(command)
	}
	f.Record = Record{} // as once it has been archived
	snapshot, err := f.Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	var fault error
	if len(snapshot) > versions*messageSize {
		fault = fmt.Errorf("%d versions take %d bytes", versions, len(snapshot))
	}
	testbug.Known(t, "115-memory-and-slow-peers", fault)
}
