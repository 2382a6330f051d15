package slow

import (
	"fmt"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// copying is how a first copy went.
type copying struct {
	version  uint64
	took     time.Duration
	fetched  uint64
	tree     uint64 // what that version takes as stored
	floor    time.Duration
	progress []wire.Progress // as last shown before each kill
	killed   []time.Duration
}

// copyWithKills starts a mirror, and kills and restarts it at even steps, until
// it offers a version. stored is the size of version 1 as stored.
func (s *stage) copyWithKills(m *server, stored uint64, rate units.Rate, kills int) (c copying) {
	floor := timeFor(stored, rate)
	start := time.Now()
	before := m.received()
	m.start()
	s.until("the first copy", func() bool {
		status := m.status()
		if n := len(c.progress); n < kills && status.Progress != nil && time.Since(start) > floor*time.Duration(n+1)/time.Duration(kills+1) {
			c.progress = append(c.progress, *status.Progress)
			c.killed = append(c.killed, time.Since(start))
			m.Kill()
			m.start()
		}
		c.version = status.Version
		return c.version > 0
	})
	c.took = time.Since(start)
	c.fetched = m.received() - before
	c.tree = stored + s.treeBytes(c.version) - s.treeBytes(1) // changes hardly compress
	c.floor = timeFor(c.tree, rate)
	m.checkWhole(c.version)
	return c
}

func firstCopy(s *stage) {
	const intervals, kills = 288, 4
	s.found(1, 4*time.Minute, s.levelTree(500e6))
	m := s.addMirror("mirror")
	tree := s.storedTree()
	rate := m.shape(37)
	s.churn(standin.Small, timeFor(tree, rate)/intervals*9/10) // the changes may shrink the tree
	c := s.copyWithKills(m, tree, rate, kills)
	tree = c.tree
	floor := c.floor

	s.expect(s.head() > intervals, "%d publishes and %d kills during the copy of %v at 37 Mbit/s", s.head()-1, len(c.progress), units.Bytes(tree))
	s.expect(c.took <= floor*11/10, "whole after %.1f s, %.3f times the floor", c.took.Seconds(), c.took.Seconds()/floor.Seconds())
	s.expect(c.fetched <= tree*11/10, "its link carried %.3f times the tree", float64(c.fetched)/float64(tree))
	midway := c.progress[1]
	left := (c.took - c.killed[1]).Seconds()
	s.expect(midway.Target > 0 && midway.SecondsLeft > left*0.8 && midway.SecondsLeft < left*1.25,
		"/status said version %d, %v and %.0f s to go, when it was %.0f s", midway.Target, units.Bytes(midway.BytesLeft), midway.SecondsLeft, left)

	start := time.Now()
	s.until("the mirror to catch up", func() bool { return m.status().Version+1 >= s.head() })
	caughtUp := time.Since(start)
	behind := uint64(0)
	for range 100 {
		s.sleep(100 * time.Millisecond)
		behind = max(behind, s.head()-min(s.head(), m.status().Version))
	}
	s.expect(behind <= 5, "caught up %.0f s later, and then stayed within %d versions of the head", caughtUp.Seconds(), behind)
}

// shrinking is held to the tree that it began on, since a mirror can't know
// which of the files that it fetches will be replaced.
func shrinking(s *stage) {
	s.found(1, 4*time.Minute, s.tree(500e6))
	m := s.addMirror("mirror")
	tree := s.storedTree()
	rate := m.shape(37)
	floor := timeFor(tree, rate)
	s.churn(standin.Small, floor/320)
	c := s.copyWithKills(m, tree, rate, 4)

	s.expect(c.took <= floor*11/10 && c.fetched <= tree*11/10, "%.3f times the floor and %.3f times the bytes of the %v that it began on",
		c.took.Seconds()/floor.Seconds(), float64(c.fetched)/float64(tree), units.Bytes(tree))
	s.expect(c.version > 0, "%.3f and %.3f times those of the %v that it served, after %d publishes",
		c.took.Seconds()/c.floor.Seconds(), float64(c.fetched)/float64(c.tree), units.Bytes(c.tree), s.head()-1)
	m.checkWhole(m.await(s.head()).Version)
}

func outlast(s *stage) {
	const retention = 12 * time.Second
	s.found(1, retention, s.tree(90e6))
	m := s.addMirror("mirror")
	tree := s.storedTree()
	unforeseen := s.watchReplacements(m)
	s.churn(standin.Small, 2*time.Second)
	c := s.copyWithKills(m, tree, m.shape(10), 3)
	tree = c.tree
	floor := c.floor

	s.expect(c.version > 1 && c.took > 4*retention, "the copy of %v at 10 Mbit/s took %.1f retentions, and ended at version %d of %d",
		units.Bytes(tree), c.took.Seconds()/retention.Seconds(), c.version, s.head())
	var churn uint64
	for version := uint64(1); version < c.version; version++ {
		churn += uint64(s.state(version).Next(standin.Small).Size())
	}
	s.expect(c.fetched <= (tree+churn)*11/10, "%.3f times the floor; its link carried %.3f times the tree, and %.3f times the tree plus its changes",
		c.took.Seconds()/floor.Seconds(), float64(c.fetched)/float64(tree), float64(c.fetched)/float64(tree+churn))
	lost := unforeseen(c.version)
	s.expect(c.fetched <= (tree+lost)*11/10, "that is %.3f times the tree plus the %v that was replaced after it had been fetched",
		float64(c.fetched)/float64(tree+lost), units.Bytes(lost))
	s.expect(c.progress[0].CannotKeepUp, "/status said that the target was out of reach")
	m.checkWhole(m.await(s.head()).Version)
	s.until("the all-clear", func() bool { return len(m.status().Problems) == 0 })
	s.expect(true, "then it caught up, and /status showed no problem")
}

func outpaced(s *stage) {
	const versions = 8
	s.found(1, 20*time.Second, s.tree(1e6))
	m := s.addMirror("mirror")
	m.start()
	status := m.await(1)
	floor := timeFor(uint64(s.state(1).Next(standin.Routine).Size()), m.shape(10))
	s.churn(standin.Routine, floor/4)

	var served []uint64
	var start time.Time
	for len(served) <= versions {
		status = m.await(status.Version + 1)
		served = append(served, status.Version)
		if start.IsZero() {
			start = time.Now()
		}
		m.checkWhole(status.Version)
	}
	each := time.Since(start) / versions
	s.expect(each <= floor*12/10, "it served versions %v, one each %.1f s, %.2f times the floor", served, each.Seconds(), each.Seconds()/floor.Seconds())
	s.until("the next target", func() bool { status = m.status(); return status.Progress != nil })
	s.expect(status.Progress.CannotKeepUp, "/status said %q", status.Problems)
}

// lone has a mirror that starts on each link, and one whose link was fast until then.
func lone(s *stage) {
	s.found(3, 48*time.Hour, s.tree(1e6))
	for i := range 3 {
		s.addMirror(fmt.Sprint("relay-", i)).start()
	}
	rates := map[*server]units.Rate{}
	for _, mbit := range []units.Rate{10, 1} {
		for _, name := range []string{"restarted", "slowed"} {
			m := s.addMirror(fmt.Sprintf("%s-%d", name, uint64(mbit)), "--no-relay")
			m.start()
			m.await(1)
			rates[m] = m.shape(mbit)
			if name == "restarted" {
				m.Kill()
				m.start()
			}
		}
	}
	s.sleep(15 * time.Second) // the relays measure their links
	size := uint64(s.state(1).Next(standin.Routine).Size())
	version := s.head() + 1
	var waits []func()
	for m, rate := range rates {
		before := m.status()
		start := time.Now()
		waits = append(waits, s.beside(func() {
			fetched := m.await(version).FetchedBytes - before.FetchedBytes
			took := time.Since(start)
			floor := timeFor(size, rate)
			s.expect(took <= floor*12/10+5*time.Second && fetched <= size*11/10, "%s Mbit/s, %d sources: %.1f s for a floor of %.0f s, and %.2f times the bytes",
				m.Name, len(before.Sources), took.Seconds(), floor.Seconds(), float64(fetched)/float64(size))
			m.checkWhole(version)
		}))
	}
	s.publish(standin.Routine)
	for _, wait := range waits {
		wait()
	}
}

// mistake replaces bytes and adds none, so no size gives the revert away.
func mistake(s *stage) {
	s.found(1, 48*time.Hour, s.tree(1e6))
	m := s.addMirror("mirror")
	m.start()
	m.await(1)
	floor := timeFor(uint64(s.state(1).Next(standin.Routine).Size()), m.shape(1))
	wrong := s.publish(standin.Routine)
	s.sleep(5 * time.Second)
	start := time.Now()
	reverted := s.makeVersion(s.state(1), s.cluster.Command("revert", fmt.Sprint(wrong)))
	s.until("word of the revert", func() bool { return m.status().NewestKnown == reverted })
	heard := time.Since(start)
	m.await(reverted)
	took := time.Since(start)
	s.expect(took < floor/4 && m.answer(wrong) == 409, "the mistake needed %.0f s; its revert was heard of in %.1f s and served in %.1f s", floor.Seconds(), heard.Seconds(), took.Seconds())
	m.checkWhole(s.head())
}
