package origin_test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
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

// publishNested publishes "outer", and its first chunk as "bad".
func publishNested(t *testing.T, c *cluster) (outer string, records []object.Record) {
	outer = noise(7, 900_000)
	records, _, err := change{Files: files{"outer": outer}}.Build()
	check(t, err)
	c.Publish(files{"bad": outer[:records[0].Size], "other": "any file", "outer": outer})
	return outer, records
}

func wantErased(t *testing.T, c *cluster, piece string) {
	t.Helper()
	if contained := wantComplied(t, c).Contained; len(contained) > 0 {
		t.Errorf("orders %v are said not to be erased", contained)
	}
	for _, n := range c.Nodes {
		if packsHave(n, piece) {
			t.Errorf("%s still has the file", n.URL)
		}
	}
}

func TestAContainedFileIsErasedOnceItsContainerIsTakenDown(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		outer, records := publishNested(t, c)
		for range 2 {
			if order := takeDownBad(t, c); order != 1 {
				t.Fatalf("the order is number %d", order)
			}
		}
		if contained := wantComplied(t, c).Contained; !slices.Equal(contained, []uint64{1}) {
			t.Errorf("the orders that are not erased are %v", contained)
		}
		wantFiles(t, follower(c), 1, files{"outer": outer})
		if alone, batched := givesByHash(t, follower(c), records[0].ID); alone || !batched {
			t.Errorf("the container's chunk is given alone: %v, and in a batch: %v", alone, batched)
		}

		testrepo.Must(c.Admin.TakeDown(t.Context(), control.Takedown{Path: "outer", Reason: "leak"}))
		wantErased(t, c, outer[:64])
	})
}

func TestAContainedFileIsErasedWhenItsContainerExpires(t *testing.T) {
	const retention = 10 * time.Second
	testcluster.Simulate(t, testcluster.Options{Retention: retention}, func(t *testing.T, c *cluster) {
		outer, _ := publishNested(t, c)
		takeDownBad(t, c)
		c.Publish(nil, "outer")
		time.Sleep(10 * retention)
		wantErased(t, c, outer[:64])
	})
}

// takeDownPastRot takes down a file whose container's chunk list has rotted on the leader, and
// fails if a node has erased the container's chunk.
func takeDownPastRot(t *testing.T, c *cluster, again bool) error {
	outer, records := publishNested(t, c)
	if again {
		takeDownBad(t, c)
	}
	for _, n := range c.Nodes { // so that none has the list in its cache
		n.AwaitVersion(1)
		n.Stop()
		n.Start()
		n.AwaitVersion(1)
	}
	rot(t, c.Leader(), string(records[len(records)-1].Data))
	takeDownBad(t, c)
	time.Sleep(time.Minute)
	if slices.ContainsFunc(c.Nodes, func(n *testcluster.Node) bool { return !packsHave(n, outer[:64]) }) {
		return errors.New("the container has lost a chunk")
	}
	return nil
}

func TestARottenListOnTheLeaderHidesNoContainer(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) { check(t, takeDownPastRot(t, c, false)) })
}

func TestARepeatedOrderErasesNothingWhileRotHidesAContainer(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) { check(t, takeDownPastRot(t, c, true)) })
}

func TestAnOldEntryWhoseFileIsPartlyBackGives451(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		content, client := files{"bad": noise(7, 900_000)}, c.Client(c.AdminKey)
		c.Publish(content)
		order := takeDownBad(t, c)
		testrepo.Must(c.Admin.Compliance(t.Context(), time.Minute))
		check(t, c.Admin.Lift(t.Context(), order))
		records, _, err := change{Files: content}.Build()
		check(t, err)
		check(t, client.Upload(t.Context(), begin(t, client), slices.Delete(records, 1, 2)))
		if status, body := get(c.Leader().URL + "/v/1/bad"); status != http.StatusUnavailableForLegalReasons {
			t.Fatalf("got %d and %d bytes", status, len(body))
		}
	})
}

func TestALiftOfNoOrderStaysOutOfTheLog(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		wantError(t, c.Admin.Lift(t.Context(), 1), fail.ErrNotFound)
		log, err := os.ReadFile(filepath.Join(c.Leader().Dir, origin.LogPath))
		check(t, err)
		if bytes.Contains(bytes.ToLower(log), []byte(`"lift"`)) {
			t.Fatal("the log has it")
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
