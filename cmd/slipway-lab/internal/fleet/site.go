// Package fleet runs the standard shaped fleet on one machine, for Slipway and
// for its peers alike, and reports lag and cost.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/units"
)

const (
	// MirrorPort is where each mirror listens, on its own host.
	MirrorPort = 8080
	originRate = 1000 * roster.Mbit
	// setUpAtOnce bounds the commands that run together while a fleet is built.
	setUpAtOnce = 16
)

// Options is what a run needs, whichever system it measures.
type Options struct {
	Mirrors  int
	Distant  bool      // each mirror is a random distance from the hub
	Uneven   int       // if set, the slowest rate of a [roster.Uneven] fleet, in place of the standard one
	Internet *Internet // if set, the fleet is the Internet fleet
	Busy     bool      // each mirror's uplink has slow spells
	Tree     standin.State
	Schedule lag.Schedule
	Scratch  string    // a tmpfs, for all data
	Out      string    // a folder for results and logs
	Progress io.Writer // a line for each step and each publish
}

// Site is a fleet's hosts. The origin's nodes and the publisher share one, and
// so one link. Outside the Internet fleet, the lab's readers are in the hub, behind no link of their own.
type Site struct {
	Options
	Origin *network.Host
	Roster []roster.Mirror
	Hosts  []*network.Host // parallel to Roster
	Logs   string

	// These are set only for the Internet fleet.
	Clients         map[roster.Region]*network.Host
	Congestion      string                          // the congestion control in force
	RoundTrips      map[roster.Region]time.Duration // from the origin, as measured
	clientAddresses map[roster.Region][]netip.Addr
	farOrigins      []*network.Host // if there are any, Origin has only the publisher
	redirectors     []*network.Host
	paths           *network.Internet
}

// NewSite makes the hosts, with their links still unshaped.
func NewSite(ctx context.Context, hub *network.Hub, o Options) (*Site, error) {
	s := &Site{Options: o, Roster: roster.Standard(o.Mirrors, o.Tree.Seed), Hosts: make([]*network.Host, o.Mirrors),
		Logs: filepath.Join(o.Out, "logs")}
	if o.Uneven > 0 {
		s.Roster = roster.Uneven(o.Mirrors, o.Uneven, o.Tree.Seed)
	}
	if o.Internet != nil {
		s.Roster = roster.Internet(o.Mirrors, o.Tree.Seed)
	}
	fmt.Fprintf(o.Progress, "seed %d; to look inside: nsenter -t %s -n -m -p, with data in %s\n", o.Tree.Seed, hub.PID, o.Scratch)
	var err error
	if s.Origin, err = hub.AddHost(ctx, 0); err != nil {
		return nil, err
	}
	err = s.Each(ctx, func(_ context.Context, i int) (err error) {
		s.Hosts[i], err = s.addMirrorHost(ctx, hub, i)
		if err == nil {
			s.Roster[i].URL = "http://" + s.Addr(i)
		}
		return err
	})
	if err == nil && o.Internet != nil {
		err = s.joinInternet(ctx, hub)
	}
	return s, errors.Join(err, os.MkdirAll(s.Logs, 0o755), os.WriteFile(s.rosterFile(), roster.Format(s.Roster), 0o644))
}

func (s *Site) rosterFile() string { return filepath.Join(s.Out, "mirrors.txt") }

// addMirrorHost adds a host that lasts until ctx ends. A packet between two
// distant mirrors crosses both of their links.
func (s *Site) addMirrorHost(ctx context.Context, hub *network.Hub, mirror int) (*network.Host, error) {
	if !s.Distant {
		return hub.AddHost(ctx, mirror+1)
	}
	nearest := 5 * time.Millisecond
	farthest := 75 * time.Millisecond
	if !s.Roster[mirror].Fast() {
		farthest = 225 * time.Millisecond
	}
	share := rand.New(rand.NewPCG(s.Tree.Seed, uint64(mirror))).Float64()
	return hub.AddFarHost(ctx, mirror+1, nearest+time.Duration(share*float64(farthest-nearest)))
}

// Addr returns the HOST:PORT of a mirror.
func (s *Site) Addr(mirror int) string { return fmt.Sprintf("%s:%d", s.Hosts[mirror].Addr, MirrorPort) }

// Each calls do for every mirror, several at a time, until one fails.
func (s *Site) Each(ctx context.Context, do func(ctx context.Context, mirror int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setUpAtOnce)
	for i := range s.Roster {
		group.Go(func() error { return do(ctx, i) })
	}
	return group.Wait()
}

// Shape limits every link to its rate.
func (s *Site) Shape(ctx context.Context) error {
	for _, host := range slices.Concat(s.farOrigins, s.redirectors) {
		if err := host.Shape(ctx, originRate, originRate); err != nil {
			return err
		}
	}
	return errors.Join(s.Origin.Shape(ctx, originRate, originRate), s.Each(ctx, func(ctx context.Context, i int) error {
		down := units.Rate(s.Roster[i].Mbit) * roster.Mbit
		if s.Uneven > 0 {
			return s.Hosts[i].ShapeTogether(ctx, down)
		}
		return s.Hosts[i].Shape(ctx, down, s.Roster[i].Uplink())
	}))
}
