package fleet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
)

// Internet says how the Internet fleet differs from its definition, if at all.
type Internet struct {
	Loss        float64 // what every loss rate is multiplied by
	Congestion  string  // every host's congestion control
	FarOrigin   bool    // the origin has a host in each region, apart from the publisher's
	Redirectors bool    // each region has one, on a host of its own
}

// joinInternet adds a host for each region's clients and origin node, and puts delay and loss between all hosts.
func (s *Site) joinInternet(ctx context.Context, hub *network.Hub) (err error) {
	places := map[netip.Addr]roster.Mirror{s.Origin.Addr: {Region: roster.Origin}}
	for i, m := range s.Roster {
		places[s.Hosts[i].Addr] = m
	}
	hosts := append(slices.Clone(s.Hosts), s.Origin)
	addHost := func(region roster.Region) (*network.Host, error) {
		host, err := hub.AddHost(ctx, len(hosts))
		if err != nil {
			return nil, err
		}
		places[host.Addr] = roster.Mirror{Region: region}
		hosts = append(hosts, host)
		return host, nil
	}
	s.Clients = map[roster.Region]*network.Host{}
	for _, region := range roster.Regions {
		if s.Clients[region], err = addHost(region); err != nil {
			return err
		}
		if s.Internet.FarOrigin {
			host, err := addHost(region)
			if err != nil {
				return err
			}
			s.farOrigins = append(s.farOrigins, host)
		}
		if s.Internet.Redirectors {
			host, err := addHost(region)
			if err != nil {
				return err
			}
			s.redirectors = append(s.redirectors, host)
		}
	}

	s.paths, err = network.NewInternet(ctx, func(from, to netip.Addr) (time.Duration, float64) {
		a := places[from]
		b := places[to]
		path := roster.Between(a.Region, b.Region)
		return (path.RoundTrip + a.Detour() + b.Detour()) / 2, path.Loss * s.Internet.Loss
	})
	if err != nil {
		return err
	}
	s.Congestion = s.Internet.Congestion
	// A namespace may choose only from the machine's net.ipv4.tcp_allowed_congestion_control.
	err = s.Origin.SetCongestionControl(s.Congestion)
	if s.Congestion == "cubic" && (errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist)) {
		s.Congestion = "reno"
	}
	for _, host := range hosts {
		if err := host.SetCongestionControl(s.Congestion); err != nil {
			return fmt.Errorf("choose %s: %w", s.Congestion, err)
		}
		if err := s.paths.Join(ctx, host); err != nil {
			return err
		}
	}
	s.clientAddresses = map[roster.Region][]netip.Addr{}
	for region, host := range s.Clients {
		if s.clientAddresses[region], err = s.paths.AddAliases(ctx, host); err != nil {
			return err
		}
	}
	return s.timeRegions()
}

// timeRegions measures the round trip from the origin's host to a mirror's in each region.
func (s *Site) timeRegions() error {
	s.RoundTrips = map[roster.Region]time.Duration{}
	return s.Origin.Do(func() error {
		for i, m := range s.Roster {
			if _, timed := s.RoundTrips[m.Region]; timed || m.Detour() > 0 {
				continue
			}
			began := time.Now()
			_, err := net.DialTimeout("tcp", netip.AddrPortFrom(s.Hosts[i].Addr, MirrorPort).String(), time.Minute)
			if !errors.Is(err, syscall.ECONNREFUSED) { // nothing listens yet
				return fmt.Errorf("the path to %s didn't bring a refusal: %w", m.Region, err)
			}
			s.RoundTrips[m.Region] = time.Since(began)
		}
		return nil
	})
}

// originHost returns the host of an origin node.
func (s *Site) originHost(node int) *network.Host {
	if len(s.farOrigins) == 0 {
		return s.Origin
	}
	return s.farOrigins[node%len(s.farOrigins)]
}

// originSent returns the bytes that the origin has sent to mirrors and clients.
func (s *Site) originSent() (sent uint64, _ error) {
	if len(s.farOrigins) == 0 {
		return s.Origin.Sent()
	}
	for _, reader := range slices.AppendSeq(slices.Concat(s.Hosts, s.redirectors), maps.Values(s.Clients)) {
		for _, node := range s.farOrigins {
			sent += s.paths.Carried(node, reader)
		}
	}
	return sent, nil
}

// Beside returns a system whose reader of each mirror sits on that mirror's host.
func (s *Site) Beside(publisher lag.Publisher) lag.System {
	beside := lag.Beside{Publisher: publisher}
	for _, host := range s.Hosts {
		beside.Dials = append(beside.Dials, host.Dial)
	}
	return beside
}

// DropSlow takes the slow mirrors out of the site.
func (s *Site) DropSlow() {
	for i := len(s.Roster) - 1; i >= 0; i-- {
		if !s.Roster[i].Fast() {
			s.Roster = slices.Delete(s.Roster, i, i+1)
			s.Hosts = slices.Delete(s.Hosts, i, i+1)
		}
	}
}

// keepBusy is a sideshow that makes every mirror's host a busy one.
func (s *Site) keepBusy(ctx context.Context, _ *lag.Record) error {
	group, ctx := errgroup.WithContext(ctx)
	for i, host := range s.Hosts {
		random := rand.New(rand.NewPCG(s.Tree.Seed, uint64(i)))
		group.Go(func() error { return network.Busy(ctx, random, s.Roster[i].Uplink(), host.LimitUplink) })
	}
	return group.Wait()
}
