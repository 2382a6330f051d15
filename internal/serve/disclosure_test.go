package serve_test

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestNoRouteGivesAnEmbargoedOrTakenDownFile(t *testing.T) {
	type event func(c *testcluster.Cluster, n *testcluster.Node, takeDown func())
	for standing, reach := range map[string]event{
		"in touch": func(_ *testcluster.Cluster, _ *testcluster.Node, takeDown func()) { takeDown() },
		"restarted alone, after the order": func(c *testcluster.Cluster, n *testcluster.Node, takeDown func()) {
			takeDown()
			for _, each := range c.Nodes {
				each.Stop()
			}
			n.Start()
		},
		"restarted alone, having missed the order": func(c *testcluster.Cluster, n *testcluster.Node, takeDown func()) {
			n.Stop()
			takeDown()
			c.Nodes[1].Stop()
			c.Nodes[2].Stop()
			n.Start()
		},
		"removed before the order": func(c *testcluster.Cluster, n *testcluster.Node, takeDown func()) {
			testrepo.Must(0, c.Admin.RemoveMember(context.Background(), n.Address))
			takeDown()
		},
	} {
		t.Run(standing, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, c *testcluster.Cluster) {
				n := c.Nodes[0]
				sound, bad, secret := testrepo.Binary(1, 200), testrepo.Binary(2, 200), testrepo.Binary(3, 200)
				c.Publish(map[string]string{"first": "version"})
				n.AwaitVersion(c.Publish(map[string]string{"sound": sound, "bad": bad}))
				staging := testcluster.Change{Request: control.Request{Stage: "s"}, Files: map[string]string{"secret": secret}}
				testrepo.Must(staging.Send(t.Context(), c.Client(c.AdminKey)))
				tree := testrepo.Must(trust.ParseRoot(testrepo.Must(n.Reader().Head(t.Context(), false)).Root)).Tree
				if giving := serve.RoutesGiving(t, n.URL, tree, "sound", sound); len(giving) < 5 {
					t.Fatalf("a sound file is given only by %q", giving)
				}
				reach(c, n, func() {
					testrepo.Must(control.TakeDown.Do(t.Context(), c.Client(c.AdminKey), control.Takedown{Path: "bad", Reason: "bad"}))
					time.Sleep(5 * time.Second)
				})
				for name, content := range map[string]string{"bad": bad, "secret": secret} {
					if giving := serve.RoutesGiving(t, n.URL, tree, name, content); len(giving) > 0 {
						t.Errorf("the file %s is given by %q", name, giving)
					}
				}
			})
		})
	}
}
