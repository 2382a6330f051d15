package cache

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testrepo"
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

func TestARestartFindsFilesInMemoryBeforeItAsksAnySource(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		files := testrepo.Files{"link": "-> 1/1/file"}
		for i := range 600 {
			files[fmt.Sprint(i%300, "/", i, "/file")] = fmt.Sprint(i)
		}
		root := s.Publish(files)
		s.config.Size, s.config.MostlyLookups = 4*MinSize, true
		s.start()
		s.wantFile("/latest", "1\n")
		if err := s.cache.NewManifests(8<<20).NewWarmer().Warm(t.Context(), root.Root); err != nil {
			t.Fatal(err)
		}
		s.Origin.Break(freeze)
		s.start()
		manifests := s.cache.NewManifests(8 << 20)
		manifests.Preload(t.Context())
		for path, content := range files {
			if entry, found := manifests.FindAtHand(root, path); found != (path != "link") || found && entry.Sum != object.Sum([]byte(content)) {
				t.Fatalf("%s gave %+v, %v", path, entry, found)
			}
		}
	})
}

func TestATakedownLeavesManifestsTheirShare(t *testing.T) {
	o := must(openObjects(t.TempDir(), 1<<20, 5))
	o.forget()
	for i := range 400 {
		o.policy.add(entry{id: object.Sum(fmt.Append(nil, i)), cost: 1, node: i%2 == 0}, false)
	}
	if e := o.policy.evict(time.Now()); e.node {
		t.Error("a node was the first to go")
	}
}
