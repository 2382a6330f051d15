package uplink

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

// modelLink is a link with one deep queue, fed by readers who take all they are allowed.
type modelLink struct {
	governor
	capacity units.Rate
	hosts    int
	// foreign is another program's traffic, and the rest are the server's own.
	foreign, relayed, replicated units.Rate

	allowed units.Rate
	queue   float64 // seconds
}

// run returns the readers' mean share of the link, and the longest queue.
func (m *modelLink) run(length time.Duration) (share, longest float64) {
	const deepest = 2
	ticks := int(length / tick)
	for range ticks {
		read := m.allowed
		if read == 0 {
			read = 2 * m.capacity
		}
		load := float64(read+m.foreign+m.relayed+m.replicated) / float64(m.capacity)
		m.queue = min(max(m.queue+(load-1)*tick.Seconds(), 0), deepest)
		passed := 1 / max(load, 1)
		o := observation{responses: 100, sampled: true, relayed: m.relayed, replicated: m.replicated}
		o.delivered = units.Rate(float64(read+m.relayed) * passed)
		if m.queue >= fullQueue.Seconds() {
			for host := range m.hosts {
				o.queued = append(o.queued, hostNumber(host))
			}
		}
		m.allowed = m.observe(o)
		share += float64(read) * passed / float64(m.capacity) / float64(ticks)
		longest = max(longest, m.queue)
	}
	return share, longest
}

func fullLink(t *testing.T) *modelLink {
	m := &modelLink{capacity: 12_500_000, hosts: 50}
	m.run(time.Second)
	if m.allowed != 0 {
		t.Error("a short burst was slowed")
	}
	m.run(10 * time.Second)
	return m
}

func TestReadersFillALinkWithoutAStandingQueue(t *testing.T) {
	m := fullLink(t)
	for _, capacity := range []units.Rate{m.capacity, m.capacity / 10, m.capacity * 10} {
		m.capacity = capacity
		m.run(15 * time.Second)
		if share, queue := m.run(time.Minute); share < 0.85 || queue > 0.08 {
			t.Errorf("at %v readers got %.2f, with a queue of up to %.2f s", capacity, share, queue)
		}
	}
}

func TestReadersGiveWayByRank(t *testing.T) {
	for _, c := range []struct {
		name        string
		start       func(*modelLink)
		least, most float64
	}{
		{"replication", func(m *modelLink) { m.replicated = m.capacity / 10 }, 0.12, 0.13},
		{"relaying", func(m *modelLink) { m.relayed = m.capacity * 8 / 10 }, 0.12, 0.17},
		{"another program", func(m *modelLink) { m.foreign = m.capacity * 7 / 10 }, 0.4, 0.5},
	} {
		m := fullLink(t)
		c.start(m)
		m.run(time.Second)
		if share, _ := m.run(time.Minute); share < c.least || share > c.most {
			t.Errorf("beside %s readers got %.3f", c.name, share)
		}
		*m = modelLink{governor: m.governor, capacity: m.capacity, hosts: m.hosts, allowed: m.allowed}
		if share, _ := m.run(5 * time.Second); share < 0.8 {
			t.Errorf("after %s readers got %.3f", c.name, share)
		}
	}
}

func TestReadersAreLetGoWhenTheQueueOrTheCrowdHasGone(t *testing.T) {
	m := fullLink(t)
	if m.observe(observation{responses: minCrowd - 1}) != 0 || m.link != 0 {
		t.Error("a few readers are still slowed")
	}
	m = fullLink(t)
	for range clearTicks {
		m.allowed = m.observe(observation{responses: 100, sampled: true})
	}
	if m.allowed != 0 || m.link != 0 {
		t.Error("readers are still slowed with no queue")
	}
}

func TestAClientsOwnSlowLinkSlowsNobodyElse(t *testing.T) {
	slow, fast := []time.Duration{time.Second, time.Second, 0}, []time.Duration{time.Millisecond}
	if got := (queueSamples{hostNumber(0): slow, hostNumber(1): slow, hostNumber(2): fast}).queuedHosts(); got != nil {
		t.Errorf("one host has no queue, yet got %v", got)
	}
	if got := (queueSamples{hostNumber(0): slow}).queuedHosts(); len(got) != 1 {
		t.Errorf("a lone host's queue gave %v", got)
	}
	for hosts, wantAll := range map[int]bool{1: false, manyHosts: true} {
		m := &modelLink{capacity: 125_000, hosts: hosts}
		m.run(10 * time.Second)
		l := new(hostPacer)
		l.set(m.allowed, m.governor.hosts)
		if !l.slows(&host{address: hostNumber(0)}) || l.slows(&host{address: netip.IPv6Loopback()}) != wantAll {
			t.Errorf("with %d hosts queued, the slowed are %v", hosts, m.governor.hosts)
		}
	}
}

func TestAStaleSmoothedRoundTripIsNotAQueue(t *testing.T) {
	const ms = time.Millisecond
	state := tcpState{smoothedRTT: 2000 * ms, minRTT: 20 * ms, sinceSent: 90 * ms, sinceAck: 68 * ms}
	if got := state.queueing(); got != 2*ms {
		t.Errorf("got %v", got)
	}
}

func TestAFewStagesThatKeepAQueueMakeWayForAReader(t *testing.T) {
	const queue = 80 * time.Millisecond
	for name, c := range map[string]struct {
		readers int
		reader  tcpState
		slowed  bool
	}{
		"a reader meets it":               {1, tcpState{inFlight: true, smoothedRTT: queue}, true},
		"a reader has never been without": {1, tcpState{inFlight: true, smoothedRTT: queue, minRTT: queue}, true},
		"it is at the other end":          {1, tcpState{inFlight: true, smoothedRTT: time.Millisecond}, false},
		"nobody reads":                    {0, tcpState{inFlight: true, smoothedRTT: queue}, false},
	} {
		waits := newLinkSamples()
		waits.add(hostNumber(1), Staging, tcpState{inFlight: true, smoothedRTT: queue})
		waits.add(hostNumber(2), Reading, c.reader)
		seen := observation{responses: crowdOfStages(minCrowd-1, c.readers), sampled: true, queued: waits.telling.queuedHosts(), delivered: 5e6, relayed: 2e5}
		var stages governor
		var limit units.Rate
		for range 10 * standingTicks {
			limit = stages.observe(seen)
		}
		if (limit > 0) != c.slowed {
			t.Errorf("%s: the stages' limit is %v", name, limit)
		}
	}
}
