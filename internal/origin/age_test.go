package origin_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// allocations stands for work, without a clock.
func allocations(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.Mallocs - before.Mallocs
}

func numbered(pattern string, count int) files {
	all := files{}
	for i := range count {
		all[fmt.Sprintf(pattern, i)] = fmt.Sprintf(pattern+" has this content, which is too long to be kept in its entry%200s", i, "")
	}
	return all
}

func TestADryRunReadsEachTagOnce(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Retention: time.Minute}, func(t *testing.T, c *testcluster.Cluster) {
		const tags, packages = 10, 600
		client, old := c.Client(c.AdminKey), numbered("old/p%d", packages)
		c.Publish(old)
		for day := range tags {
			_, err := client.Tag(t.Context(), control.Tagging{Name: fmt.Sprint("day-", day), Version: c.Publish(files{"news": fmt.Sprint(day)})})
			check(t, err)
		}
		c.Publish(numbered("new/p%d", packages), "old")
		time.Sleep(5 * time.Minute)
		wantUnpublished := func(want int) {
			got, err := client.Unpublished(t.Context(), []object.ID{object.Sum([]byte(old["old/p0"]))})
			if check(t, err); len(got) != want {
				t.Errorf("mirrors would fetch %d objects, not %d", len(got), want)
			}
		}
		first := allocations(func() { wantUnpublished(1) })
		for want, head := range []files{{"back": old["old/p0"]}, {"back": "gone again"}} {
			c.Publish(head)
			if later := allocations(func() { wantUnpublished(want) }); later > first/4 {
				t.Errorf("the first dry run made %d allocations, and one after a small change %d", first, later)
			}
		}
	})
}

func TestManyNewFoldersAreNotLookedUpInEveryVersion(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, c *testcluster.Cluster) {
		client := c.Client(c.AdminKey)
		cost := func(pattern string) uint64 {
			head := c.Publish(files{"src/README": pattern})
			records, changes, err := change{Files: numbered(pattern, 3000)}.Build()
			check(t, err)
			id := begin(t, client)
			check(t, client.Upload(t.Context(), id, records))
			return allocations(func() {
				_, err = client.Publish(t.Context(), request{ID: id, Base: head, KeepTimes: true}, testcluster.Sequence(changes))
				check(t, err)
			})
		}
		young := cost("src/a%d/recipe")
		for i := range 100 {
			c.Publish(files{"news": fmt.Sprint(i)})
		}
		if old := cost("src/b%d/recipe"); old > 2*young {
			t.Errorf("it made %d allocations on a new origin, and %d after 100 versions", young, old)
		}
	})
}

func TestKnownKeepTimesCostsNoMoreBesideALongAuditLog(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Retention: time.Minute}, func(t *testing.T, c *testcluster.Cluster) {
		client := c.Client(c.AdminKey)
		cost := func(folder string, keepTimes bool) uint64 {
			return allocations(func() {
				_, err := change{Request: request{KeepTimes: keepTimes}, Files: files{folder + "/file": "new"}}.Send(t.Context(), client)
				check(t, err)
			})
		}
		const logged = 30_000
		many := files{}
		for i := range logged {
			many[fmt.Sprint("old/", i)] = ""
		}
		c.Publish(many)
		c.Publish(files{"news": "so that the first version expires"})
		time.Sleep(5 * time.Minute)
		var fault error
		if plain, kept := min(cost("a", false), cost("b", false)), cost("c", true); kept > plain+logged/4 {
			fault = fmt.Errorf("after %d changed paths it made %d allocations, and a plain publish %d", logged, kept, plain)
		}
		testbug.Known(t, "keep-times-reads-the-whole-audit-log", fault)
	})
}
