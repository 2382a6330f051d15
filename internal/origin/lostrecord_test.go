package origin_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/operate/backup"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestANodeJoinsThreeThatAllHaveADamagedRecord(t *testing.T) {
	withShortRetention(t, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		c.Publish(files{"f": "two"})
		time.Sleep(time.Minute)
		for _, n := range c.Nodes {
			rot(t, n, string(topOfRecord(t, n).Data))
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		added := c.AddMember()
		time.Sleep(time.Minute)
		if status, _ := get(added.URL + "/v/2/f"); status != http.StatusOK {
			t.Errorf("the new node answers %d", status)
		}
	})
}

// withRottenSegment runs a test on one node, whose record has lost the first of two segments. Nothing has met that yet.
func withRottenSegment(t *testing.T, test func(*testing.T, *cluster)) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		for segment := range 2 {
			for i := range 64 {
				c.Publish(files{fmt.Sprint("in-segment-", segment+1): fmt.Sprint(i)})
			}
			time.Sleep(5 * time.Minute)
		}
		top := topOfRecord(t, node).ID
		objects := testrepo.Must(store.Open(filepath.Join(node.Dir, store.DirName), store.Options{}))
		first := testrepo.Must(manifest.Tree{Nodes: objects.Nodes(), Root: top}.Lookup(t.Context(), "000000000001"))
		stored := string(testrepo.Must(objects.Record(first.Sum, nil)).Data)
		check(t, objects.Close())
		rot(t, node, stored)
		node.Start()
		test(t, c)
	})
}

func wantAllButOneSegment(t *testing.T, c *cluster) {
	t.Helper()
	acts := fmt.Sprint(testrepo.Must(control.SearchRecord.Do(t.Context(), c.Client(c.AdminKey), control.RecordQuery{})).Acts)
	if !strings.Contains(acts, "the record is damaged here") || !strings.Contains(acts, "in-segment-2") {
		t.Errorf("the record has %.500s", acts)
	}
}

func TestARottenSegmentClosesItsVolumeThoughNoSegmentIsDue(t *testing.T) {
	withRottenSegment(t, wantAllButOneSegment)
}

func TestABackupKeepsWhatCanBeReadOfAClosedVolume(t *testing.T) {
	withRottenSegment(t, func(t *testing.T, c *cluster) {
		wantAllButOneSegment(t, c)
		dir, quiet := t.TempDir(), slog.New(slog.DiscardHandler)
		for range 2 {
			testrepo.Must(backup.Update(t.Context(), dir, backup.Options{Repo: c.Repo, Origin: c.Client(c.AdminKey), Timeout: time.Minute, Logger: quiet}))
		}
		saved := testrepo.Must(backup.Open(dir, quiet))
		defer saved.Close()
		check(t, saved.Verify(t.Context(), func(p store.Problem) { t.Error(p) }))
		c.Nodes[0].Wipe()
		options := recoveryOf(c, c.Nodes[0])
		options.Sources = []recovery.Source{saved}
		testrepo.Must(options.Run(t.Context()))
		c.Nodes[0].Start()
		wantAllButOneSegment(t, c)
	})
}
