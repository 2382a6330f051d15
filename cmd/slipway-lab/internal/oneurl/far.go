package oneurl

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/internal/testutil/testdistro"
)

// farPackages is how many packages a far client downloads.
const farPackages = 100

// Far times apt's update and download of 100 packages, a round trip away from all servers: through the redirectors, and from nginx on a plain copy, in turn.
func Far(ctx context.Context, hub *network.Hub, o Options, roundTrip time.Duration, repeats int) (door, plain []sample.Seconds, _ error) {
	tool := testdistro.Apt
	r := &run{Options: o, hub: hub, collection: &testdistro.Collection{Dir: filepath.Join(o.Scratch, "tree"), Tools: []testdistro.Tool{tool}, Steady: farPackages - 2, Size: 100_000}}
	r.Stale = 0
	s := &slipway{run: r}
	if err := r.collection.Release(ctx, 1); err != nil {
		return nil, nil, err
	}
	if err := s.start(ctx); err != nil {
		return nil, nil, err
	}
	defer s.cluster.Close()
	host, err := r.addHost(ctx)
	if err != nil {
		return nil, nil, err
	}
	nginx, err := serveFolder(ctx, host, r.collection.Dir, o.Out)
	if err != nil {
		return nil, nil, err
	}
	defer nginx.Kill()
	for i := range 2 * repeats {
		r.hosts++
		far, err := hub.AddFarHost(ctx, r.hosts, roundTrip)
		if err != nil {
			return nil, nil, err
		}
		url, times := s.doors[0].URL, &door
		if i%2 == 1 {
			url, times = "http://"+host.Addr.String(), &plain
		}
		client := newClient(tool, filepath.Join(o.Scratch, fmt.Sprint("user", i)), far)
		if err := client.Point(url); err != nil {
			return nil, nil, err
		}
		began := time.Now()
		if err := errors.Join(client.Update(ctx), client.Run(ctx, "APT_CONFIG=$W/apt.conf apt-get -qy install --download-only app")); err != nil {
			return nil, nil, err
		}
		*times = append(*times, sample.Of(time.Since(began)))
	}
	return door, plain, nil
}
