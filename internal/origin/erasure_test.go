package origin_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// givesByHash reports whether a node's public port gives an object, alone or in a batch.
func givesByHash(t *testing.T, n *testcluster.Node, id object.ID) (alone, batched bool) {
	status, _ := get(fmt.Sprintf("%s/objects/%s", n.URL, id))
	check(t, n.Reader().Objects(t.Context(), []object.ID{id}, 0, func(r object.Record) error {
		batched = r.Codec != object.Missing
		return nil
	}))
	return status == http.StatusOK, batched
}

func TestNoChunkOfATakenDownFileIsGivenOnceItIsUploadedAgain(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		bad, client := noise(7, 900_000), c.Client(c.AdminKey)
		c.Publish(files{"bad": bad})
		takeDownBad(t, c)
		testrepo.Must(c.Admin.Compliance(t.Context(), time.Minute))
		records, _, err := change{Files: files{"bad": bad}}.Build()
		check(t, err)
		expect := func(given bool) {
			t.Helper()
			for _, n := range c.Nodes {
				if alone, batched := givesByHash(t, n, records[0].ID); alone != given || batched != given {
					t.Errorf("%s gives the first chunk: alone %v, in a batch %v", n.URL, alone, batched)
				}
			}
		}
		check(t, client.Upload(t.Context(), begin(t, client), records))
		expect(false)
		time.Sleep(time.Second) // for the followers to get it
		expect(false)

		mended := c.Publish(files{"mended": bad[:len(bad)-1]})
		for _, n := range c.Nodes {
			n.AwaitVersion(mended)
		}
		expect(true)
	})
}

func TestAContainedFileIsErasedOnceNoVersionHasItOrItsContainer(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Retention: 10 * time.Second}, func(t *testing.T, c *cluster) {
		outer := noise(7, 200_000)
		records, _, err := change{Files: files{"outer": outer}}.Build()
		check(t, err)
		// The rest keeps their pack from being worth a compaction.
		c.Publish(files{"bad": outer[:records[0].Size], "outer": outer, "rest": noise(8, 3_000_000)})
		takeDownBad(t, c)
		if len(testrepo.Must(c.Admin.Compliance(t.Context(), time.Minute)).Contained) != 1 {
			t.Fatal("the file is not contained")
		}
		c.Publish(nil, "bad", "outer")
		time.Sleep(5 * time.Minute)
		if packsHave(c.Nodes[0], outer[:64]) {
			t.Error("the file is still in a pack")
		}
	})
}

// wantComplied waits up to a minute for every server to comply.
func wantComplied(t *testing.T, c *cluster) control.Compliance {
	t.Helper()
	report := testrepo.Must(c.Admin.Compliance(t.Context(), time.Minute))
	if slices.ContainsFunc(report.Servers, func(s control.ServerCompliance) bool { return s.State != control.Complied }) {
		t.Fatalf("not all have complied: %+v", report.Servers)
	}
	return report
}

// Nothing ties the chunk in which an unpublished edition differs to the order.
func TestTheReportIsPendingUntilAnAbandonedUploadIsErased(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Retention: 20 * time.Minute}, func(t *testing.T, c *cluster) {
		bad, client, node := noise(7, 900_000), c.Client(c.AdminKey), c.Nodes[0]
		c.Publish(files{"bad": bad})
		records, _, err := change{Files: files{"edition": "x" + bad[1:]}}.Build()
		check(t, err)
		check(t, client.Upload(t.Context(), begin(t, client), records[:1]))
		takeDownBad(t, c)
		began := time.Now()
		report := testrepo.Must(c.Admin.Compliance(t.Context(), 2*time.Second))
		if own := report.Servers[0]; own.State != control.Pending || !own.AwaitsUploads || time.Since(began) > 5*time.Second {
			t.Errorf("after %v the report is %+v", time.Since(began), report.Servers)
		}
		if !packsHave(node, bad[1:64]) || packsHave(node, bad[len(bad)-64:]) {
			t.Error("the erasure took the upload, or waited for it")
		}
		if alone, batched := givesByHash(t, node, records[0].ID); alone || batched {
			t.Error("the piece is given by hash")
		}

		time.Sleep(6 * time.Minute)
		wantComplied(t, c)
		if packsHave(node, bad[1:64]) {
			t.Error("the piece is still in a pack")
		}
	})
}

func TestATakedownEndsAnIdleUpload(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Retention: 48 * time.Hour}, func(t *testing.T, c *cluster) {
		abandoned, client, node := noise(2, 900_000), c.Client(c.AdminKey), c.Nodes[0]
		c.Publish(files{"bad": noise(1, 1000)})
		records, _, err := change{Files: files{"other": abandoned}}.Build()
		check(t, err)
		check(t, client.Upload(t.Context(), begin(t, client), records[:1]))
		time.Sleep(time.Minute + time.Second)
		if !packsHave(node, abandoned[:64]) {
			t.Fatal("the upload ended before any order")
		}
		takeDownBad(t, c)
		wantComplied(t, c)
		if packsHave(node, abandoned[:64]) {
			t.Error("the upload is still in a pack")
		}
	})
}

func TestATakedownOutwaitsAnUploadThatWasJustAbandoned(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 3, Retention: 48 * time.Hour}, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		c.Publish(files{"bad": noise(1, 1000)})
		records, _, err := change{Files: files{"other": noise(2, 900_000)}}.Build()
		check(t, err)
		check(t, client.Upload(t.Context(), begin(t, client), records[:1]))
		takeDownBad(t, c)
		wantComplied(t, c)
	})
}

func TestRotInAnAbandonedUploadHoldsUpNoErasure(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Retention: 20 * time.Minute}, func(t *testing.T, c *cluster) {
		bad, abandoned, client, node := noise(1, 1000), noise(2, 900_000), c.Client(c.AdminKey), c.Nodes[0]
		c.Publish(files{"bad": bad})
		records, _, err := change{Files: files{"abandoned": abandoned}}.Build()
		check(t, err)
		check(t, client.Upload(t.Context(), begin(t, client), records))
		node.Stop()
		node.Start()
		node.AwaitVersion(1)
		rot(t, node, abandoned[:64])
		takeDownBad(t, c)
		time.Sleep(25 * time.Second)
		if damaged := testrepo.Must(node.Reader().Status(t.Context())).Damaged; damaged > 0 || packsHave(node, bad) {
			t.Errorf("%d objects are damaged; a pack has the file: %v", damaged, packsHave(node, bad))
		}
		time.Sleep(6 * time.Minute) // the upload's lease
		wantComplied(t, c)
	})
}

func TestAnOrderCoversThePatchOfAVersionThatARecoveryGaveUp(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		kept := c.Publish(files{"bad": "leaked"})
		givenUp := c.Publish(files{"copy": "leaked"})
		node := c.Nodes[0]
		node.Stop()
		recovery := recoveryOf(c, node)
		recovery.UpTo = kept
		done := testrepo.Must(recovery.Run(t.Context()))
		node.Start()
		node.AwaitVersion(done.Version)

		takeDownBad(t, c)
		orders := trust.Takedowns{Orders: testrepo.Must(c.Admin.Compliance(t.Context(), time.Minute)).Orders}
		if !orders.CoversPatch(givenUp) || orders.CoversPatch(done.Version+1) {
			t.Errorf("the orders are %+v", orders)
		}
	})
}

// Each publish writes to the pack that has the piece, so that pack is never idle.
func TestAPieceUploadedAfterTheOrderIsErasedWhilePublishingGoesOn(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Retention: 40 * time.Second}, func(t *testing.T, c *cluster) {
		bad, client, node := noise(7, 900_000), c.Client(c.AdminKey), c.Nodes[0]
		c.Publish(files{"bad": bad})
		takeDownBad(t, c)
		wantComplied(t, c)
		records, _, err := change{Files: files{"again": bad}}.Build()
		check(t, err)
		check(t, client.Upload(t.Context(), begin(t, client), records[:1]))
		if !packsHave(node, bad[:64]) {
			t.Fatal("the piece wasn't stored")
		}
		for i := range 8 {
			time.Sleep(4 * time.Second)
			c.Publish(files{fmt.Sprint("other", i): fmt.Sprint("build ", i)})
		}
		if packsHave(node, bad[:64]) {
			t.Error("the piece is still in a pack")
		}
	})
}

// While a node is down, the others keep an expired version's objects for it.
func TestAnExpiredVersionKeepsNoPieceOfATakenDownFileReadable(t *testing.T) {
	for name, expiresFirst := range map[string]bool{"expiry first": true, "order first": false} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{Nodes: 3, Retention: 20 * time.Second}, func(t *testing.T, c *cluster) {
				bad := noise(7, 900_000)
				records, _, err := change{Files: files{"bad": bad}}.Build()
				check(t, err)
				// The rest keeps their pack from being worth a compaction.
				old := c.Publish(files{"bad": bad, "edition": bad[:len(bad)-1], "rest": noise(8, 12_000_000)})
				leader := c.Leader()
				c.Nodes[(slices.Index(c.Nodes, leader)+1)%3].Stop()
				c.Publish(nil, "edition")
				if !expiresFirst {
					takeDownBad(t, c)
					time.Sleep(5 * time.Second)
					if alone, batched := givesByHash(t, leader, records[0].ID); !alone || !batched {
						t.Fatal("a chunk of a retained file is withheld")
					}
				}
				for status := 0; status != http.StatusGone; time.Sleep(100 * time.Millisecond) {
					status, _ = get(fmt.Sprintf("%s/v/%d/absent", leader.URL, old))
				}
				if expiresFirst {
					takeDownBad(t, c)
				}
				for second := range 10 {
					if alone, batched := givesByHash(t, leader, records[0].ID); alone || batched {
						t.Errorf("after %d s the shared chunk is given: alone %v, in a batch %v", second, alone, batched)
					}
					time.Sleep(time.Second)
				}
				time.Sleep(time.Minute)
				if packsHave(leader, bad[:64]) {
					t.Error("the shared chunk is still in a pack")
				}
			})
		})
	}
}
