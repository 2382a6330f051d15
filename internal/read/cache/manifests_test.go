package cache

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
)

func TestANodeTableKeepsTheNewestNodesThatFit(t *testing.T) {
	const room, count = 4 * blockBytes, 10_000
	table := newNodeTable(room)
	node := func(i int) []byte { return bytes.Repeat(fmt.Append(nil, i, " "), 1+i%500) }
	table.put(object.Sum(node(0)), node(0))
	taken := table.get(object.Sum(node(0)))
	for i := range count {
		table.put(object.Sum(node(i)), node(i))
	}
	kept, dropped := 0, false
	for i := count - 1; i >= 0; i-- {
		got := table.get(object.Sum(node(i)))
		if got != nil && (dropped || !bytes.Equal(got, node(i))) {
			t.Fatalf("node %d is wrong, or outlasted a newer one", i)
		}
		kept, dropped = kept+len(got), got == nil
	}
	if kept < room/2 || kept > room || !bytes.Equal(taken, node(0)) {
		t.Errorf("it keeps %d bytes, and a node that it has dropped is now %q", kept, taken)
	}
}
