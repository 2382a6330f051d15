package serve

import (
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testnet"
	"github.com/harborline/slipway/internal/units"
)

// limitedLink is an uplink with an upload limit, on a simulated clock.
type limitedLink struct {
	limits  *limits
	uplink  *uplink
	writers sync.WaitGroup
	done    atomic.Bool
}

const testLimit = 1_250_000

func onLimitedLink(t *testing.T, test func(t *testing.T, l *limitedLink)) {
	testnet.Bubble(t, func(t *testing.T) {
		l := &limitedLink{limits: newLimits(1000, false)}
		l.uplink = newUplink(l.limits.conns, testLimit, nil)
		test(t, l)
		l.done.Store(true)
		l.writers.Wait()
		l.uplink.stop()
	})
}

// open returns a connection in the middle of a response, whose client reads at once.
func (l *limitedLink) open(host int, class trafficClass) *conn {
	near, far := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, far) }()
	c := newConn(near, l.limits, l.uplink)
	l.limits.conns.add(c, time.Now())
	h, _ := l.limits.conns.begin(c, hostNumber(host), class, time.Now())
	c.sending = sending{host: h, class: class}
	return c
}

// flood keeps a host's connections sending, and returns their count of bytes.
func (l *limitedLink) flood(host, connections int, class trafficClass) *atomic.Int64 {
	sent := new(atomic.Int64)
	for range connections {
		c := l.open(host, class)
		l.writers.Go(func() {
			defer c.Close()
			for !l.done.Load() {
				sent.Add(int64(must(c.Write(make([]byte, 10_000)))))
			}
		})
	}
	return sent
}

// shares returns what part of the limit each count grows by, once things have settled.
func shares(counts ...*atomic.Int64) (parts []float64) {
	const seconds = 30
	time.Sleep(5 * time.Second)
	for _, count := range counts {
		count.Store(0)
	}
	time.Sleep(seconds * time.Second)
	for _, count := range counts {
		parts = append(parts, float64(count.Load())/(seconds*testLimit))
	}
	return parts
}

func TestRelayingGoesFirstAndLeavesReadersAnEighth(t *testing.T) {
	for _, relays := range []int{1, 50} {
		onLimitedLink(t, func(t *testing.T, l *limitedLink) {
			got := shares(l.flood(1, relays, relaying), l.flood(2, 200, reading))
			if got[0] < 0.85 || got[1] < 0.10 || got[0]+got[1] > 1.01 {
				t.Errorf("%d connections relayed %.3f of the limit, and readers got %.3f", relays, got[0], got[1])
			}
		})
	}
}

func TestManyConnectionsGetAHostLittleMoreOfTheLimit(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		got := shares(l.flood(1, 600, reading), l.flood(2, 8, reading))
		if got[1] < 0.19 || got[0]+got[1] < 0.99 || got[0]+got[1] > 1.01 {
			t.Errorf("600 connections got %.3f, and another host's 8 got %.3f", got[0], got[1])
		}
		if rate := units.Rate(l.uplink.lastRate.Load()); rate < testLimit*0.9 || rate > testLimit*1.1 {
			t.Errorf("the rate reads %v", rate)
		}
	})
}

func TestTheMeterCountsEveryByteAndFallsToNothing(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		relayed := l.flood(1, 50, relaying)
		read := l.flood(2, 1, reading)
		time.Sleep(10 * time.Second)
		l.done.Store(true)
		l.writers.Wait()
		time.Sleep(time.Minute)
		if sent := uint64(relayed.Load() + read.Load()); l.uplink.public() != sent || l.uplink.lastRate.Load() != 0 {
			t.Errorf("of %d bytes it counted %d, and a minute later the rate reads %d", sent, l.uplink.public(), l.uplink.lastRate.Load())
		}
	})
}

func TestShortAndUrgentResponsesNeverWaitBehindDownloads(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		for host := range 200 {
			l.flood(host, 1, reading)
		}
		for _, class := range []trafficClass{announcing, relaying, reading} {
			time.Sleep(4 * time.Second)
			c, start := l.open(1000, class), time.Now()
			must(c.Write(make([]byte, 2000)))
			if took := time.Since(start); took > 30*time.Millisecond {
				t.Errorf("class %d waited %v", class, took)
			}
			check(c.Close())
		}
	})
}

// A mirror may share its address with clients, behind a NAT or a proxy.
func TestUrgentResponsesDoNotWaitBehindTheirOwnHostsDownloads(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		l.flood(1, 200, reading)
		for _, class := range []trafficClass{announcing, relaying} {
			time.Sleep(4 * time.Second)
			c := l.open(1, class)
			start := time.Now()
			must(c.Write(make([]byte, 2000)))
			if took := time.Since(start); took > 30*time.Millisecond {
				t.Errorf("class %d waited %v", class, took)
			}
			check(c.Close())
		}
	})
}

// net/http sends the end of a response after its handler has returned.
func TestAResponseKeepsItsClassToItsLastByte(t *testing.T) {
	s := newSite(t)
	s.publish(files{"f": "content"})
	s.want(s.do("/watch?after=0"), 200)
	s.stop()
	if sent := &s.server.uplink.sent; sent[reading].Load() != 0 || sent[announcing].Load() == 0 {
		t.Errorf("%d bytes went as a reader's, and %d as an announcement", sent[reading].Load(), sent[announcing].Load())
	}
}

// Anyone may ask as a mirror.
func TestRelayingGivesAFullLinkToReplication(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		var replicated atomic.Uint64
		l.uplink = newUplink(l.limits.conns, testLimit, func() uint64 { return replicated.Add(testLimit / 100) })
		// A pipe has no queue to measure, so the link starts out known to be full.
		l.uplink.reviewer.relayGovernor = governor{dedicated: true, link: testLimit, hosts: map[netip.Addr]bool{hostNumber(1): true}}
		if got := shares(l.flood(1, 2*minCrowd, relaying)); got[0] < 0.11 || got[0] > 0.13 {
			t.Errorf("relaying got %.3f of the link", got[0])
		}
	})
}
