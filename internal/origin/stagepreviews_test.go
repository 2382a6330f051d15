package origin_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// countingReads makes disks that count the reads of their packs.
func countingReads(reads *atomic.Int64) func() vfs.FS {
	return func() vfs.FS {
		return newDisk(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".pack") {
				reads.Add(1)
			}
			return nil
		})))
	}
}

func TestATakeOutMakesNoAdditionReadEveryRevision(t *testing.T) {
	t.Parallel()
	var reads atomic.Int64
	testcluster.Simulate(t, testcluster.Options{FS: countingReads(&reads)}, func(t *testing.T, c *cluster) {
		const jobs = 100
		client := c.Client(c.AdminKey)
		c.Publish(files{"replaced": "old"})
		testrepo.Must(change{Request: request{Stage: "s", Overwrite: true}, Files: files{"replaced": "new"}}.Send(t.Context(), client))
		for i := range jobs {
			stageFiles(t, client, "s", files{fmt.Sprint("pool/", i): fmt.Sprint(i)})
		}
		before := reads.Load()
		testrepo.Must(takeOut("s", "replaced").Send(t.Context(), client))
		stageFiles(t, client, "s", files{"next": "next"})
		if made := reads.Load() - before; made >= jobs/2 {
			t.Errorf("it and the next addition read the packs %d times", made)
		}
	})
}

func TestALargeStageThatIsIdleStaysReadyAndKeepsNoExpiredFile(t *testing.T) {
	t.Parallel()
	var reads atomic.Int64
	testcluster.Simulate(t, testcluster.Options{Retention: time.Minute, FS: countingReads(&reads)}, func(t *testing.T, c *cluster) {
		const jobs = 100
		client := c.Client(c.AdminKey)
		c.Publish(files{"old": "replaced", "kept": "kept"})
		for i := range jobs {
			stageFiles(t, client, "rebuild", files{fmt.Sprint("pool/", i): fmt.Sprint(i)})
		}
		wantCheap := func(when string, job change) {
			t.Helper()
			before := reads.Load()
			testrepo.Must(job.Send(t.Context(), client))
			if made := reads.Load() - before; made >= jobs/2 {
				t.Errorf("%s it read the packs %d times", when, made)
			}
		}
		job := func(name string) change {
			return change{Request: request{Stage: "rebuild", Name: name}, Files: files{name: name}}
		}
		c.Publish(files{"old": "new"})
		time.Sleep(time.Hour)
		if status, _ := get(c.Nodes[0].URL + "/objects/" + object.Sum([]byte("replaced")).String()); status != http.StatusNotFound {
			t.Errorf("an expired file gave %d", status)
		}
		wantCheap("after an idle hour", job("a"))
		dryRun := job("b")
		dryRun.DryRun = true
		wantCheap("for a dry run", dryRun)

		c.Nodes[0].Stop()
		c.Nodes[0].Start()
		time.Sleep(time.Hour)
		wantCheap("after a restart", job("c"))
		testrepo.Must(landStage(t, client, stageFiles(t, client, "rebuild", files{"last": "last"})))
		for path, want := range (files{"old": "new", "pool/99": "99", "a": "a", "c": "c"}) {
			if _, got := get(c.Nodes[0].URL + "/v/3/" + path); got != want {
				t.Errorf("%s has %q", path, got)
			}
		}
	})
}

func TestKnownNoTakeOutOfADeletionMakesAnAdditionReadEveryRevision(t *testing.T) {
	t.Parallel()
	var reads atomic.Int64
	testcluster.Simulate(t, testcluster.Options{FS: countingReads(&reads)}, func(t *testing.T, c *cluster) {
		const jobs = 100
		client := c.Client(c.AdminKey)
		c.Publish(files{"deleted": "old", "kept": "old"})
		testrepo.Must(change{Request: request{Stage: "s", Overwrite: true, AllowMassDelete: true}, Delete: []string{"deleted"}}.Send(t.Context(), client))
		for i := range jobs {
			stageFiles(t, client, "s", files{fmt.Sprint("pool/", i): fmt.Sprint(i)})
		}
		before := reads.Load()
		testrepo.Must(takeOut("s", "deleted").Send(t.Context(), client))
		stageFiles(t, client, "s", files{"next": "next"})
		var fault error
		if made := reads.Load() - before; made >= jobs/2 {
			fault = fmt.Errorf("it and the next addition read the packs %d times, for %d revisions", made, jobs)
		}
		testbug.Known(t, "take-out-reads-every-revision", fault)
	})
}
