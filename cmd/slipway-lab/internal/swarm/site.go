package swarm

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/fleet"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/internal/base/delay"
)

// ConnectTime is what mirrors are given to connect to each other, before the first publish.
const ConnectTime = 5 * time.Second

// Run measures the swarm on a site's fast mirrors.
func Run(ctx context.Context, site *fleet.Site, report *fleet.Report, python string) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	site.DropSlow()
	if err := site.Shape(ctx); err != nil {
		return err
	}
	node := func(name, url string, host *network.Host) (Node, error) {
		address, err := Address(ctx, url)
		return Node{Python: python, Place: host.Do, Addr: address, Dir: filepath.Join(site.Scratch, name)}, err
	}

	publishes := site.Schedule.Plan(site.Tree)
	var torrents [][]byte // worked out once, since the mirrors share this machine's cores
	for _, p := range publishes {
		torrents = append(torrents, Torrent(p))
	}
	var ready sync.WaitGroup
	for i, member := range site.Roster {
		n, err := node(member.Name, member.URL, site.Hosts[i])
		if err != nil {
			return err
		}
		mirror := &Mirror{Node: n, Neighbours: Neighbours(site.Roster, member, site.Tree.Seed), First: site.Tree,
			Publishes: publishes, Torrent: func(p lag.Publish) []byte { return torrents[p.Number] }}
		var listener net.Listener
		err = n.Place(func() (err error) {
			listener, err = net.Listen("tcp", site.Addr(i))
			return err
		})
		if err != nil {
			return err
		}
		defer listener.Close()
		go func() { fail(http.Serve(listener, mirror.Handler())) }()
		ready.Add(1)
		done := sync.OnceFunc(ready.Done)
		go func() {
			defer done()
			fail(mirror.Run(ctx, done))
		}()
	}
	ready.Wait()

	origin, err := node("seed", fmt.Sprintf("http://%s:%d", site.Origin.Addr, fleet.MirrorPort), site.Origin)
	if err != nil {
		return err
	}
	seed, err := StartSeed(ctx, origin, FirstHops(site.Roster, site.Tree.Seed))
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	delay.For(ctx, ConnectTime)
	err = site.Measure(ctx, report, site.Beside(seed), nil)
	return cmp.Or(context.Cause(ctx), err)
}
