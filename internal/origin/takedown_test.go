package origin_test

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testcluster"
)

// rot flips a bit wherever a node's packs have the given bytes.
func rot(t *testing.T, n *testcluster.Node, content string) {
	t.Helper()
	packs, err := filepath.Glob(filepath.Join(n.Dir, store.DirName, "packs", "*"))
	check(t, err)
	found := false
	for _, pack := range packs {
		data, err := os.ReadFile(pack)
		check(t, err)
		if at := bytes.Index(data, []byte(content)); at >= 0 {
			found = true
			data[at] ^= 1
			check(t, os.WriteFile(pack, data, 0o600))
		}
	}
	if !found {
		t.Fatal("no pack has those bytes")
	}
}

// The leader has announced a version that its store has yet to take, so the call is made again.
func TestATakedownThatIsRetriedKeepsToTheVersionThatItBeganWith(t *testing.T) {
	onDisks(t, 1, func(t *testing.T, c *cluster) {
		base, node := c.Publish(files{"f": "malware"}), c.Leader()
		diskOf(node).onWrite(func() error { return syscall.EIO })
		_, err := change{Request: control.Request{Base: base, AllowMassDelete: true}, Delete: []string{"f"}}.Send(t.Context(), c.Client(c.AdminKey))
		check(t, err)
		ended := make(chan error, 1)
		go func() {
			_, err := c.Admin.TakeDown(t.Context(), control.Takedown{Path: "f", Reason: "malware"})
			ended <- err
		}()
		time.Sleep(time.Second)
		diskOf(node).mend()
		mended := files{"f": "mended"}
		version := c.Publish(mended)
		wantError(t, <-ended, fail.ErrNotFound)
		wantFiles(t, node, version, mended)
	})
}

func TestALiftOfNoOrderStaysOutOfTheLog(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		wantError(t, c.Admin.Lift(t.Context(), 1), fail.ErrNotFound)
		log, err := os.ReadFile(filepath.Join(c.Leader().Dir, origin.LogPath))
		check(t, err)
		if bytes.Contains(bytes.ToLower(log), []byte(`"lift"`)) {
			t.Fatal("the log has an entry that release 0.3.0 can't read")
		}
	})
}

func TestTheRecordHasTheRealPathOfATakedown(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"pool/a": "malware"})
		_, err := c.Admin.TakeDown(t.Context(), control.Takedown{Path: "./pool/../pool//a", Reason: "malware"})
		check(t, err)
		wantActs(t, c, control.RecordQuery{Path: "pool/a"}, `admin publish 1 "" [pool/a]`, `admin takedown 0 "order 1 o" [pool/a]`)
	})
}

func TestALostFolderHoldsUpNoTakedown(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Leader()
		c.Publish(files{"bad": "malware", "lost/a-name-to-find": "x"})
		c.Publish(nil, "lost/a-name-to-find")
		node.Stop()
		rot(t, node, "a-name-to-find")
		node.Start()
		takeDownBad(t, c)
	})
}

func TestNoPublishIsAcknowledgedOverARottenObject(t *testing.T) {
	large, small := noise(1, 12<<20), noise(2, 1000)
	for name, again := range map[string]files{"appended to": {"large": large + "more"}, "copied": {"copy": small}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				node := c.Leader()
				c.Publish(files{"large": large, "small": small})
				for _, part := range []string{large[:32], large[1<<20:][:32], small[:32]} {
					rot(t, node, part)
				}
				wantFiles(t, node, c.Publish(again), again)
			})
		})
	}
}
