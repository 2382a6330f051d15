package serve_test

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// probes has a request for each route that can give a file's bytes. NAME and HASH stand for the file's.
var probes = map[string]string{
	"/v/":            "2/NAME",
	"/latest/":       "NAME",
	wire.PathObject:  "HASH",
	wire.PathObjects: "",
	wire.PathParts:   "HASH?from=0&to=1&of=1",
	wire.PathLookup:  "?version=2&depth=content",
	wire.PathWatch:   "?after=1&nodes&patch&wait=1ms",
	wire.PathPatches: "?after=0&through=2&objects",
	"/changes/":      "2",
}

// unprobed are the routes that read no file, and two more. A push gives only what a version makes public
// while it is open. /slipway-files/ is off by default, and sends a version's file as /v/ does.
var unprobed = []string{
	wire.PathOffers, wire.PathPush, wire.PathHead, wire.PathRoot, wire.PathKeyList, wire.PathHeartbeat, wire.PathMirrors, wire.PathTakedowns,
	wire.PathCheckpointNote, wire.PathCheckpoint, wire.PathTag, wire.PathGaps, wire.PathDisplacedNote, wire.PathDisplaced,
	wire.PathStatus, wire.PathFleet, "/latest", "/robots.txt", "/healthz", "/metrics", "/", "/versions", "/slipway-files/",
}

func TestEveryRouteIsClassified(t *testing.T) {
	for path := range serve.Routes() {
		if _, probed := probes[path]; probed == slices.Contains(unprobed, path) {
			t.Errorf("%s must be in either probes or unprobed", path)
		}
	}
}

// routesGiving returns those whose reply has a small file's bytes, which don't compress.
func routesGiving(t *testing.T, url string, tree object.ID, name, content string) (giving []string) {
	sum := object.Sum([]byte(content))
	bodies := map[string]string{wire.PathObjects: string(sum[:]), wire.PathLookup: string(tree[:]) + "\x00\x00" + name + "\x00"}
	for path, rest := range probes {
		rest = strings.NewReplacer("NAME", name, "HASH", sum.String()).Replace(rest)
		request := testrepo.Must(http.NewRequestWithContext(t.Context(), serve.Routes()[path], url+path+rest, strings.NewReader(bodies[path])))
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(reply.Body) // a reply may be cut off
		reply.Body.Close()
		if strings.Contains(string(body), content) {
			giving = append(giving, path)
		}
	}
	slices.Sort(giving)
	return giving
}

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
				if giving := routesGiving(t, n.URL, tree, "sound", sound); len(giving) < 5 {
					t.Fatalf("a sound file is given only by %q", giving)
				}
				reach(c, n, func() {
					testrepo.Must(control.TakeDown.Do(t.Context(), c.Client(c.AdminKey), control.Takedown{Path: "bad", Reason: "bad"}))
					time.Sleep(5 * time.Second)
				})
				for name, content := range map[string]string{"bad": bad, "secret": secret} {
					if giving := routesGiving(t, n.URL, tree, name, content); len(giving) > 0 {
						t.Errorf("the file %s is given by %q", name, giving)
					}
				}
			})
		})
	}
}
