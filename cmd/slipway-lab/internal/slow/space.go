package slow

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// distinctBytes returns a function that adds up the different files in a run of
// the versions so far, which small changes made.
func (s *stage) distinctBytes() func(oldest, newest uint64) uint64 {
	added := make([]uint64, s.head()+1) // by all changes up to each version
	for version := 2; version < len(added); version++ {
		added[version] = added[version-1]
		for _, file := range s.state(uint64(version - 1)).Next(standin.Small).Files() {
			added[version] += uint64(file.Size)
		}
	}
	return func(oldest, newest uint64) uint64 { return s.treeBytes(oldest) + added[newest] - added[oldest] }
}

// The disk is measured often. Bytes can be freed only after their version has expired, so no server
// can keep every sample within the limit for the versions that are readable at that moment. Each must
// be within it for those that were readable collectWithin before, and those that aren't within it for
// their own moment may last for collectWithin in the whole run.
const (
	sampleEvery   = 25 * time.Millisecond
	collectWithin = 250 * time.Millisecond
)

type diskSample struct {
	wire.Status
	used  uint64
	taken time.Time
}

func disk(s *stage) {
	const retained, every, turns, limit = 576, 110 * time.Millisecond, 2.5, 1.3
	s.found(1, (retained+20)*every, s.tree(100e6))
	m := s.addMirror("mirror")
	m.start()
	m.await(1)
	s.churn(standin.Small, every)

	servers := append(s.originNodes(), m)
	samples := map[*server][]diskSample{}
	for s.head() < turns*retained {
		s.sleep(sampleEvery)
		for _, server := range servers {
			if status := server.status(); status.Oldest > 1 || status.Freeing > 0 {
				samples[server] = append(samples[server], diskSample{status, server.diskUse("."), time.Now()})
			}
		}
	}
	head := s.head()
	distinct := s.distinctBytes()
	for _, server := range servers {
		var worst, peak float64
		var most uint64
		var span, over time.Duration
		earlier := samples[server] // from collectWithin ago
		recentOldest := uint64(1)
		fewest := retained * 2
		for i, at := range samples[server] {
			for ; at.taken.Sub(earlier[0].taken) >= collectWithin; earlier = earlier[1:] {
				recentOldest = earlier[0].Oldest + uint64(earlier[0].Freeing)
			}
			worst = max(worst, float64(at.used)/float64(distinct(max(at.Oldest, recentOldest), at.Version)))
			ratio := float64(at.used) / float64(distinct(at.Oldest+uint64(at.Freeing), at.Version))
			if ratio > limit {
				over += max(at.taken.Sub(samples[server][max(i-1, 0)].taken), sampleEvery)
			}
			peak = max(peak, ratio)
			most = max(most, at.used)
			fewest = min(fewest, at.Retained-at.Freeing)
			span = at.taken.Sub(samples[server][0].taken)
		}
		s.expect(span > 40*time.Second && fewest >= retained && worst <= limit,
			"%s retained %d versions or more in at most %v, at worst %.2f times their distinct bytes in %d samples over %.0f s; %v were published",
			server.Name, fewest, units.Bytes(most), worst, len(samples[server]), span.Seconds(), units.Bytes(distinct(1, head)))
		s.expect(over <= collectWithin, "without the versions that it was freeing, that is at worst %.2f times, and over %v for %v in all",
			peak, limit, over.Round(time.Millisecond))
		server.checkWhole(server.await(head).Version)
	}
}

func abandoned(s *stage) {
	s.found(1, 20*time.Second, s.tree(1e6))
	m := s.addMirror("mirror")
	origin := s.originNodes()[0]
	tree := s.storedTree()
	m.start()
	m.await(1)
	m.shape(10)
	// giveUp runs once the server has stored half a tree too much.
	freed := func(what string, server *server, giveUp func()) {
		var most uint64
		s.until(what, func() bool { most = server.diskUse("store/packs"); return most > tree*3/2 })
		giveUp()
		start := time.Now()
		s.until("the freeing of "+what, func() bool { return server.diskUse("store/packs") <= tree*11/10 })
		s.expect(time.Since(start) < time.Minute, "%.0f s after %s was given up, %s was down from %v to %v",
			time.Since(start).Seconds(), what, server.Name, units.Bytes(most), units.Bytes(server.diskUse("store/packs")))
	}

	publishing, kill := context.WithCancel(s.ctx)
	defer kill()
	ended := s.beside(func() {
		_, err := s.cluster.Import(publishing, slices.Values(s.state(1).Next(standin.Large).Payload))
		s.expect(err != nil && publishing.Err() != nil, "the publish of a gigabyte ran until it was killed (%v)", err)
	})
	freed("an upload", origin, func() { kill(); ended() })
	newest, err := s.cluster.Version(s.ctx, "pin", "--origin")
	s.must(err)
	s.expect(newest == 1, "the origin is then at version %d", newest)
	wrong := s.publish(standin.Routine)
	freed("a target", m, func() { m.await(s.makeVersion(s.state(1), s.cluster.Command("revert", fmt.Sprint(wrong)))) })
	m.checkWhole(s.head())
}

func limits(s *stage) {
	const down, up, room = 20 * roster.Mbit, 8 * roster.Mbit, 40e6
	s.found(1, 20*time.Second, s.tree(1e6))
	m := s.addMirror("mirror", "--download-limit", "20Mbit", "--upload-limit", "8Mbit", "--disk-limit", "40MB")
	tree := s.storedTree()
	near := func(what string, bytes uint64, limit units.Rate, move func()) {
		start := time.Now()
		move()
		share := timeFor(bytes, limit).Seconds() / time.Since(start).Seconds()
		s.expect(share > 0.8 && share <= 1.02, "%s ran at %.2f of its limit of %v", what, share, limit)
	}
	m.start()
	s.until("the target", func() bool { return m.status().Progress != nil })
	near("the download", tree, down, func() { m.await(1) })
	catalog := s.catalog(1)
	near("sending to two readers", 2*uint64(catalog.Size), up, func() {
		read := func() { m.checkServed(1, catalog) }
		other := s.beside(read)
		read()
		other()
	})

	var status wire.Status
	for !status.DiskFull {
		version := s.publish(standin.Routine)
		s.until("a switch or a full disk", func() bool { status = m.status(); return status.DiskFull || status.Version == version })
	}
	m.checkServed(status.Version, s.state(status.Version).Tree().Serial())
	status = m.status()
	used := m.diskUse(".")
	s.expect(used <= room*101/100, "at its disk limit of %v it used %v, and went on serving version %d of %d", units.Bytes(room), units.Bytes(used), status.Version, status.NewestKnown)
	says := func(words string) bool { return strings.Contains(strings.Join(status.Problems, ""), words) }
	s.expect(says("disk limit"), "/status said %q", status.Problems)
	// That may be the store's sentence, from its first refused write. The mirror's comes once its sync has ended.
	const stopped = "syncing has stopped for want of disk space; serving goes on: the store has reached its disk limit"
	deadline := time.Now().Add(time.Second)
	s.until("the sync to end", func() bool { status = m.status(); return says(stopped) || time.Now().After(deadline) })
	s.expect(says(stopped), "within a second it said %q", status.Problems)
	m.await(s.head())
	s.until("the all-clear", func() bool { status = m.status(); return !status.DiskFull && len(status.Problems) == 0 })
	s.expect(status.Oldest > 1, "once older versions had expired it caught up by itself")
}
