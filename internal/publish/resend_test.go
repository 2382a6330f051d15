package publish

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testindex"
)

// A doomedOrigin loses its first leader with the only copy of an upload.
type doomedOrigin struct {
	Origin
	cluster  *testcluster.Cluster
	leader   *testcluster.Node
	requests int
	uploaded atomic.Bool
}

func (o *doomedOrigin) Upload(ctx context.Context, request string, records []object.Record) error {
	o.uploaded.Store(true)
	if o.requests == 0 {
		o.cluster.Isolate(o.leader)
	}
	return o.Origin.Upload(ctx, request, records)
}

func (o *doomedOrigin) UploadInAnyOrder(ctx context.Context, request string, records []object.Record) error {
	return o.Upload(ctx, request, records)
}

func (o *doomedOrigin) Publish(ctx context.Context, request control.Request, changes changes) (control.Outcome, error) {
	o.requests++
	o.leader.Stop()
	return o.Origin.Publish(ctx, request, changes)
}

func doom(t *testing.T, c *testcluster.Cluster) (u *user, _ *doomedOrigin, head uint64) {
	u = (&rig{c.Repo, c.Client(c.AdminKey)}).user(t)
	head = c.Publish(map[string]string{"first": "1"})
	for _, n := range c.Nodes {
		n.AwaitVersion(head)
	}
	return u, &doomedOrigin{Origin: u.origin, cluster: c, leader: c.Leader()}, head
}

func TestADryRunSendsANewLeaderNoContent(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, c *testcluster.Cluster) {
		u, doomed, _ := doom(t, c)
		_, err := u.tar(makeTar(t, "f=embargoed"), func(p *Publisher) {
			p.Origin = doomed
			p.Request.DryRun = true
			p.Preview = func(changes) error { return nil }
		})
		check(t, err)
		if doomed.uploaded.Load() {
			t.Error("it uploaded")
		}
	})
}

func TestOnlyASmallUploadIsKeptForANewLeader(t *testing.T) {
	for size, requests := range map[int]int{100: 1, 3_000_000: 1, (maxKept + 1) * batchBytes: 2} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, c *testcluster.Cluster) {
				u, doomed, first := doom(t, c)
				outcome, err := u.tar(makeTar(t, "f=x"+string(testindex.Noise(1, size))), func(p *Publisher) { p.Origin = doomed })
				if err != nil || outcome.Version != first+1 || doomed.requests != requests {
					t.Errorf("got version %d and %v, after %d requests", outcome.Version, err, doomed.requests)
				}
			})
		})
	}
}

func TestAnIndexEditedInManyBatchesIsKeptAndFreesThem(t *testing.T) {
	var r resender
	for range 6 {
		if !r.keep([]object.Record{{Data: make([]byte, batchBytes)}}) {
			t.Fatal("a full batch was not kept in place")
		}
	}
	const edits = 16
	memory := make([]byte, object.MaxTextChunk)
	for i := range byte(edits) {
		memory[0] = i
		if r.keep([]object.Record{{Data: memory}}) {
			t.Fatal("one chunk holds on to its batch")
		}
	}
	if len(r.batches) != 6+edits {
		t.Fatalf("%d batches are kept", len(r.batches))
	}
	for i, records := range r.batches[6:] {
		if records[0].Data[0] != byte(i) {
			t.Errorf("edit %d was overwritten", i)
		}
	}
}
