package oneurl

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/internal/testutil/testdistro"
)

// farPackages is how many packages a far client downloads.
const farPackages = 100

// farRepeats is how many new machines go each way.
const farRepeats = 5

// setUpApt replaces a client's sources with those of "slipway setup apt". It takes the program and the repository's file.
const setUpApt = `mkdir -p bin empty; ln -s %q bin/slipway; : >sources.list
	bin/slipway setup apt lab --root try --repo %q --path apt --suite apps --suite libs --unsigned
	sed -i "s#/etc/#$W/try/etc/#" try/etc/apt/apt.conf.d/*
	echo "Dir::Etc { SourceParts \"$W/try/etc/apt/sources.list.d\"; Parts \"$W/try/etc/apt/apt.conf.d\"; };" >>apt.conf`

// Far times apt's update and then its download of 100 packages, a round trip away from all servers:
// through the redirectors, through "setup apt", and from nginx on a plain copy, in turn.
func Far(ctx context.Context, hub *network.Hub, o Options, roundTrip time.Duration, size int, out io.Writer) error {
	tool := testdistro.AptInFolders()
	r := &run{Options: o, hub: hub, collection: &testdistro.Collection{Dir: filepath.Join(o.Scratch, "tree"), Tools: []testdistro.Tool{tool}, Steady: farPackages - 2, Size: size}}
	r.Stale = 0
	s := &slipway{run: r}
	if err := r.collection.Release(ctx, 1); err != nil {
		return err
	}
	if err := s.start(ctx); err != nil {
		return err
	}
	defer s.cluster.Close()
	host, err := r.addHost(ctx)
	if err != nil {
		return err
	}
	nginx, err := serveFolder(ctx, host, r.collection.Dir, o.Out)
	if err != nil {
		return err
	}
	defer nginx.Kill()
	ways := []struct {
		name, url, prepare string
		updates, downloads []sample.Seconds
	}{
		{name: "through a redirector", url: s.doors[0].URL},
		{name: "through setup apt", prepare: fmt.Sprintf(setUpApt, o.Binary, s.cluster.Repo)},
		{name: "from nginx", url: "http://" + host.Addr.String()},
	}
	for i := range len(ways) * farRepeats {
		way := &ways[i%len(ways)]
		r.hosts++
		far, err := hub.AddFarHost(ctx, r.hosts, roundTrip)
		if err != nil {
			return err
		}
		client := newClient(tool, filepath.Join(o.Scratch, fmt.Sprint("user", i)), far)
		run := client.Run
		client.Run = func(ctx context.Context, script string) error {
			return run(ctx, "export PATH=$W/bin:$PATH SLIPWAY_STATE=$W/state; "+script)
		}
		if err := errors.Join(client.Point(way.url), client.Run(ctx, way.prepare)); err != nil {
			return err
		}
		began := time.Now()
		if err := client.Update(ctx); err != nil {
			return err
		}
		updated := time.Now()
		if err := client.Run(ctx, "APT_CONFIG=$W/apt.conf apt-get -qy install --download-only app"); err != nil {
			return err
		}
		way.updates, way.downloads = append(way.updates, sample.Of(updated.Sub(began))), append(way.downloads, sample.Of(time.Since(updated)))
	}
	for _, way := range ways {
		fmt.Fprintf(out, "%s: updates %v, downloads %v\n", way.name, way.updates, way.downloads)
	}
	return nil
}
