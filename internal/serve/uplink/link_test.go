package uplink

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

// limitedLink is an uplink with an upload limit, on a simulated clock.
type limitedLink struct {
	uplink  *Link
	writers sync.WaitGroup
	done    atomic.Bool
}

const testLimit = 1_250_000

func onLimitedLink(t *testing.T, test func(t *testing.T, l *limitedLink)) {
	testnet.Bubble(t, func(t *testing.T) {
		l := &limitedLink{uplink: New(Options{})}
		l.uplink.SetLimit(testLimit)
		test(t, l)
		l.done.Store(true)
		l.writers.Wait()
		l.uplink.Stop()
	})
}

// open returns a connection in the middle of a response, whose client reads at once.
func (l *limitedLink) open(host int, class Class) *Flow {
	near, far := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, far) }()
	c := l.uplink.Open(near)
	c.Begin(hostNumber(host), class, false)
	return c
}

// flood keeps a host's connections sending, and returns their count of bytes.
func (l *limitedLink) flood(host, connections int, class Class) *atomic.Int64 {
	return l.floodWith(10_000, host, connections, class)
}

func (l *limitedLink) floodWith(writeSize, host, connections int, class Class) *atomic.Int64 {
	sent := new(atomic.Int64)
	for range connections {
		c := l.open(host, class)
		l.writers.Go(func() {
			defer c.Close()
			for !l.done.Load() {
				sent.Add(int64(must(c.Write(make([]byte, writeSize)))))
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
			got := shares(l.flood(1, relays, Relaying), l.flood(2, 200, Reading))
			if got[0] < 0.85 || got[1] < 0.10 || got[0]+got[1] > 1.01 {
				t.Errorf("%d connections relayed %.3f of the limit, and readers got %.3f", relays, got[0], got[1])
			}
		})
	}
}

func TestManyConnectionsGetAHostLittleMoreOfTheLimit(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		got := shares(l.flood(1, 600, Reading), l.flood(2, 8, Reading))
		if got[1] < 0.49 || got[0]+got[1] < 0.99 || got[0]+got[1] > 1.01 {
			t.Errorf("600 connections got %.3f, and another host's 8 got %.3f", got[0], got[1])
		}
		if rate := units.Rate(l.uplink.lastRate.Load()); rate < testLimit*0.9 || rate > testLimit*1.1 {
			t.Errorf("the rate reads %v", rate)
		}
	})
}

func TestTheMeterCountsEveryByteAndFallsToNothing(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		relayed := l.flood(1, 50, Relaying)
		read := l.flood(2, 1, Reading)
		time.Sleep(10 * time.Second)
		l.done.Store(true)
		l.writers.Wait()
		time.Sleep(time.Minute)
		if sent := uint64(relayed.Load() + read.Load()); l.uplink.Sent() != sent || l.uplink.lastRate.Load() != 0 {
			t.Errorf("of %d bytes it counted %d, and a minute later the rate reads %d", sent, l.uplink.Sent(), l.uplink.lastRate.Load())
		}
	})
}

func TestPingsAreCountedButDoNotKeepAnIdleLinkAwake(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		l.uplink.SetLimit(0)
		answer := func(every time.Duration) {
			for range 100 {
				time.Sleep(every)
				c := l.open(1, Reading)
				must(c.Write(make([]byte, 1000)))
				c.End()
				c.Close()
			}
		}
		answer(250 * time.Millisecond)
		if l.uplink.reviewing.Load() || l.uplink.Sent() != 100_000 {
			t.Errorf("it counted %d bytes, and reviewing is %v", l.uplink.Sent(), l.uplink.reviewing.Load())
		}
		answer(10 * time.Millisecond)
		if rate := l.uplink.Rate(); rate < 90_000 || rate > 110_000 {
			t.Errorf("100 kB/s of short responses read as %v", rate)
		}
	})
}

func TestWriteAllSendsEveryByteInOrderOnAPacedLink(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		want := make([]byte, 100_000)
		must(rand.NewChaCha8([32]byte{}).Read(want))
		near, far := net.Pipe()
		c := l.uplink.Open(near)
		c.Begin(hostNumber(1), Relaying, false)
		l.writers.Go(func() {
			defer c.Close()
			must(0, c.WriteAll([][]byte{want[:4096], nil, want[4096:99_998], want[99_998:]}))
		})
		began := time.Now()
		if got := must(io.ReadAll(far)); !bytes.Equal(got, want) || time.Since(began) < 50*time.Millisecond {
			t.Errorf("%d bytes came in %v, or they were wrong", len(got), time.Since(began))
		}
	})
}

func TestShortAndUrgentResponsesNeverWaitBehindDownloads(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		for host := range 200 {
			l.flood(host, 1, Reading)
		}
		for _, class := range []Class{Announcing, Relaying, Reading} {
			time.Sleep(4 * time.Second)
			c, start := l.open(1000, class), time.Now()
			must(c.Write(make([]byte, 2000)))
			if took := time.Since(start); took > 30*time.Millisecond {
				t.Errorf("class %d waited %v", class, took)
			}
			must(0, c.Close())
		}
	})
}

// A mirror may share its address with clients, behind a NAT or a proxy.
func TestUrgentResponsesDoNotWaitBehindTheirOwnHostsDownloads(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		l.flood(1, 200, Reading)
		for _, class := range []Class{Announcing, Relaying} {
			time.Sleep(4 * time.Second)
			c := l.open(1, class)
			start := time.Now()
			must(c.Write(make([]byte, 2000)))
			if took := time.Since(start); took > 30*time.Millisecond {
				t.Errorf("class %d waited %v", class, took)
			}
			must(0, c.Close())
		}
	})
}

// Anyone may ask as a mirror.
func TestRelayingGivesAFullLinkToReplication(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		var replicated atomic.Uint64
		l.uplink = New(Options{Received: func() uint64 { return replicated.Add(testLimit / 100) }})
		l.uplink.SetLimit(testLimit)
		// A pipe has no queue to measure, so the link starts out known to be full.
		l.uplink.reviewer.relayGovernor = governor{dedicated: true, link: testLimit, hosts: map[netip.Addr]bool{hostNumber(1): true}}
		if got := shares(l.flood(1, 2*minCrowd, Relaying)); got[0] < 0.11 || got[0] > 0.13 {
			t.Errorf("relaying got %.3f of the link", got[0])
		}
	})
}

// bytesSource is a Source in memory.
type bytesSource []byte

func (bytesSource) Release(int) {}

func (s bytesSource) Lend(from, _ int, use func([]byte) int) error {
	use(s[from:])
	return nil
}

func TestOnlyAReaderThatStopsIsCut(t *testing.T) {
	wantPatience(t, (*Flow).Write)
	wantPatience(t, func(f *Flow, p []byte) (int, error) { return f.WriteFrom(bytesSource(p), len(p)) })
}

func wantPatience(t *testing.T, write func(*Flow, []byte) (int, error)) {
	for _, crowded := range []bool{false, true} {
		testnet.Bubble(t, func(t *testing.T) {
			near, far := net.Pipe()
			defer far.Close()
			c := New(Options{Crowded: func() bool { return crowded }}).Open(near)
			defer c.link.Stop()
			pause, patience := WritePatience-writeCheck-time.Second, WritePatience
			if crowded {
				pause, patience = writeCheck-time.Second, writeCheck
			}
			const taken = 100
			go func() {
				for range taken {
					time.Sleep(pause)
					must(far.Read(make([]byte, 1)))
				}
			}()
			start := time.Now()
			n, err := write(c, make([]byte, 2*taken))
			if silence := time.Since(start) - taken*pause; n != taken || !errors.Is(err, os.ErrDeadlineExceeded) || silence < patience || silence > patience+writeCheck {
				t.Errorf("crowded %v: cut after %d bytes and %v of silence: %v", crowded, n, silence, err)
			}
		})
	}
}

func TestACampusGetsAThirdOfABusyLink(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		for host := range 200 {
			l.flood(host, 1, Reading)
		}
		if got := shares(l.flood(1000, 600, Reading)); got[0] < 0.3 || got[0] > 0.36 {
			t.Errorf("it got %.3f", got[0])
		}
	})
}

func TestStagesGetWhatOthersLeave(t *testing.T) {
	for _, ahead := range []Class{Reading, Relaying} {
		onLimitedLink(t, func(t *testing.T, l *limitedLink) {
			staged := l.flood(1, 50, Staging)
			if got := shares(staged); got[0] < 0.99 {
				t.Errorf("alone they got %.3f", got[0])
			}
			if got := shares(l.flood(2, 1, ahead), staged); got[0] < 0.85 || got[1] < 0.1 {
				t.Errorf("class %d got %.3f, and stages %.3f", ahead, got[0], got[1])
			}
		})
	}
}

func TestTheLimitMayChange(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		read := l.flood(1, 5, Reading)
		shares(read)
		l.uplink.SetLimit(testLimit / 2)
		if got := shares(read); got[0] < 0.49 || got[0] > 0.51 {
			t.Errorf("readers got %.3f of the old limit", got[0])
		}
	})
}

func hostNumber(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Slow clients take their bytes in bursts, between which the link carries next to nothing.
func TestSlowClientsBehindAProxyDoNotPaceAnIdleLink(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		l.uplink.SetLimit(0)
		var reader *Flow
		for host := range minCrowd {
			reader = l.open(host, Reading)
			defer reader.Close()
			reader.sending.proxied = true
		}
		news := l.open(100, Announcing)
		defer news.Close()
		const ticks = 3 * standingTicks
		began := time.Now()
		for range ticks {
			must(reader.Write(make([]byte, 10)))
			must(news.Write(make([]byte, 100)))
			time.Sleep(tick)
		}
		must(reader.Write(make([]byte, 200_000)))
		if waited := time.Since(began) - ticks*tick; waited > 0 {
			t.Errorf("a reader waited %v", waited)
		}
	})
}

func TestACampusGetsItsThirdWithSmallWritesToo(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		for host := range 16 {
			l.flood(host, minTurns, Reading)
		}
		if got := shares(l.floodWith(2000, 1000, 100, Reading)); got[0] < 0.3 || got[0] > 0.36 {
			t.Errorf("it got %.3f", got[0])
		}
	})
}

func TestAnAbandonedResponseWaitsForNoTurn(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		l.flood(1, 600, Reading)
		time.Sleep(time.Second)
		last := l.open(1, Reading)
		defer last.Close()
		time.AfterFunc(time.Second, last.Abandon)
		if n, err := last.Write(make([]byte, 10_000)); n > 0 || !errors.Is(err, net.ErrClosed) {
			t.Errorf("it sent %d bytes: %v", n, err)
		}
	})
}

func TestAMirrorWithNoPassGoesAheadOfReaders(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		if got := shares(l.flood(1, 4, Unproven), l.flood(2, 200, Reading)); got[0] < 0.85 || got[1] < 0.10 {
			t.Errorf("it got %.3f of the limit, and readers %.3f", got[0], got[1])
		}
	})
}

func TestNoCrowdWithoutPassesTakesMoreThanAMirrorThatHasOne(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		for host := range 50 {
			l.flood(100+host, 2, Unproven)
		}
		if got := shares(l.flood(1, 1, Relaying), l.flood(2, 200, Reading)); got[0] < 0.42 || got[1] < 0.10 {
			t.Errorf("the mirror got %.3f of the limit, and readers %.3f", got[0], got[1])
		}
	})
}

func TestKnownAFalseClaimTakesNoMoreThanReadersGet(t *testing.T) {
	var fault error
	onLimitedLink(t, func(_ *testing.T, l *limitedLink) {
		if got := shares(l.flood(1, 50, Unproven), l.flood(2, 200, Reading)); got[1] < 0.49 {
			fault = fmt.Errorf("the claim got %.3f of the limit, and readers %.3f", got[0], got[1])
		}
	})
	testbug.Known(t, "113-anyone-can-ask-as-a-mirror", fault)
}

func TestNewsForAMirrorWithNoPassWaitsBehindNoCrowd(t *testing.T) {
	onLimitedLink(t, func(t *testing.T, l *limitedLink) {
		for host := range 500 {
			l.writers.Go(func() {
				for !l.done.Load() {
					f := l.open(host, Reading)
					must(f.Write(make([]byte, 6000)))
					f.End()
					must(0, f.Close())
				}
			})
		}
		for host := range 50 {
			l.flood(1000+host, 4, Unproven)
		}
		time.Sleep(3 * time.Second)
		news, began := l.open(2000, Unproven), time.Now()
		defer news.Close()
		if must(news.Write(make([]byte, 1000))); time.Since(began) > 100*time.Millisecond {
			t.Errorf("it waited %v", time.Since(began))
		}
	})
}
