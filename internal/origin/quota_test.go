package origin_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// limit gives a node's disk room for so many bytes of packs, and returns its measure.
func limit(n *testcluster.Node, capacity int64) (room func() uint64) {
	room = func() uint64 {
		room := capacity
		packs, _ := os.ReadDir(filepath.Join(n.Dir, store.DirName, "packs"))
		for _, pack := range packs {
			if info, err := pack.Info(); err == nil {
				room -= info.Size()
			}
		}
		return uint64(max(room, 0))
	}
	diskOf(n).measure.Store(&room)
	return room
}

// uploadJunk uploads 100 kB under a new request, which is never published.
func uploadJunk(t *testing.T, client *control.Client, seed int) (object.Record, error) {
	junk := object.New([]byte(noise(byte(seed), 100_000))).Record
	return junk, client.Upload(t.Context(), begin(t, client), []object.Record{junk})
}

func TestAPublisherThatNeverPublishesLeavesRoomForOthers(t *testing.T) {
	onDisks(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		room := limit(node, 5_000_000)
		hog := c.Client(c.Grant(credential.Publisher, "hog"))
		check(t, c.Client(c.AdminKey).Upload(t.Context(), "0.abandoned", nil)) // which would keep all that follows
		time.Sleep(time.Minute)
		first, err := uploadJunk(t, hog, 0)
		taken := 0
		for ; err == nil && room() > 0; taken++ {
			_, err = uploadJunk(t, hog, 1+taken)
		}
		if !strings.Contains(fmt.Sprint(err), "no space left") || taken != 33 {
			t.Fatalf("after %d uploads: %v", taken, err)
		}
		if _, page := get(node.URL + "/metrics"); !strings.Contains(page, `refusals_total{reason="no-room"} 1`) {
			t.Error("the refusal is in no metric")
		}
		want := files{"f": noise(200, 100_000)}
		wantFiles(t, node, c.Publish(want), want)
		time.Sleep(10 * time.Second) // its leases have gone, but not yet its bytes
		_, err = uploadJunk(t, hog, 100)
		wantError(t, err, nil)

		time.Sleep(time.Minute)
		if status := askStore(t, c, node, first.ID); status != http.StatusNotFound {
			t.Errorf("after a minute, a refused upload gives %d", status)
		}
		_, err = change{Files: files{"g": "g"}}.Send(t.Context(), hog)
		check(t, err)
	})
}

func TestForwardedUploadsDoNotFillASmallerDisk(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		leader, small := c.Leader(), follower(c)
		room := limit(small, 3_000_000)
		hog := c.Client(c.Grant(credential.Publisher, "hog"))
		for i := range 40 {
			_, err := uploadJunk(t, hog, i)
			check(t, err)
			if synctest.Wait(); room() == 0 {
				t.Fatalf("%d uploads filled the follower's disk", i+1)
			}
		}
		want := files{"f": "one"}
		wantFiles(t, small, c.Publish(want), want)
		if c.Leader() != leader {
			t.Error("the lead has moved")
		}
	})
}

func TestAPublishersSurplusCallsWaitAndHoldUpNobodyElse(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		hog := c.Client(c.Grant(credential.Publisher, "hog"))
		resume := make(chan struct{})
		var publishing sync.WaitGroup
		for i := range 8 {
			stalled := request{ID: begin(t, hog)}
			publishing.Go(func() {
				_, err := hog.Publish(t.Context(), stalled, func(yield func(manifest.Change, error) bool) {
					for j := range 400 { // enough to leave the client's buffer
						yield(manifest.Change{Path: fmt.Sprintf("%d/%0200d", i, j), New: manifest.Entry{Kind: manifest.Dir}}, nil)
					}
					<-resume
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		surplus := make(chan error, 1)
		go func() {
			_, err := change{Files: files{"ninth": "n"}}.Send(t.Context(), hog)
			surplus <- err
		}()
		time.Sleep(10 * time.Second)
		if version := c.Publish(files{"other": "o"}); version != 1 {
			t.Errorf("another publisher made version %d", version)
		}
		close(resume)
		publishing.Wait()
		check(t, <-surplus)
	})
}

func TestTheUploadLimitHoldsBackReadersAndNotPeers(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		for _, n := range c.Nodes {
			n.Stop()
			settings, err := origin.LoadConfig(n.ConfigFile)
			check(t, err)
			settings.UploadLimit = 100_000
			check(t, settings.Save(n.ConfigFile))
			n.Start()
		}
		c.Leader()
		want, began := files{"f": noise(1, 300_000)}, time.Now()
		version := c.Publish(want)
		published := time.Since(began)
		wantFiles(t, c.Leader(), version, want)
		if read := time.Since(began) - published; published > time.Second || read < 2900*time.Millisecond {
			t.Errorf("3 s worth of bytes were published in %v, and read in %v", published, read)
		}
	})
}
