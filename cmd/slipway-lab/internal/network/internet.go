package network

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	exitDevice = "exit"
	// internetTable routes each host's address into the tunnel that stands for the way to it.
	internetTable = 100
)

// Internet puts delay and loss between hosts, with no need for netem. The hub routes what
// is bound for a host into a TUN device. The lab reads it there, holds or drops it, and writes
// it to another, from which the hub routes it over the host's own link. What the hub itself
// sends or receives is neither held nor dropped.
type Internet struct {
	writer syscall.RawConn // of the exit device
	paths  Paths

	carried sync.Map // a route to its bytes, as an *atomic.Uint64
	timing  timing
}

// A route leads from one host to another.
type route struct{ from, to netip.Addr }

// Paths gives a packet's delay, and its chance of being lost.
type Paths func(from, to netip.Addr) (delay time.Duration, loss float64)

// NewInternet returns one that lasts until ctx ends.
func NewInternet(ctx context.Context, paths Paths) (*Internet, error) {
	exit, err := openTunnel(exitDevice)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { exit.Close() })
	writer, err := exit.SyscallConn()
	if err != nil {
		return nil, err
	}
	return &Internet{writer: writer, paths: paths}, errors.Join(
		os.WriteFile("/proc/sys/net/ipv4/conf/all/rp_filter", []byte("0"), 0),
		os.WriteFile("/proc/sys/net/ipv4/conf/default/rp_filter", []byte("0"), 0),
		os.WriteFile("/proc/sys/net/ipv4/conf/"+exitDevice+"/rp_filter", []byte("0"), 0),
		batch(ctx, nil, "ip", "link set "+exitDevice+" up",
			"rule add pref 32001 iif "+exitDevice+" lookup main", // after the rules of [Drop]
			"rule add pref 32002 iif lo lookup main",
			fmt.Sprint("rule add pref 32003 lookup ", internetTable)))
}

// Join puts a host behind the Internet until ctx ends.
func (n *Internet) Join(ctx context.Context, h *Host) error {
	device := entryDevice(h)
	entry, err := openTunnel(device)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { entry.Close() })
	go n.carry(entry, h.Addr)
	return batch(ctx, nil, "ip", "link set "+device+" txqueuelen 20000 up", routeToEntry(h.Addr, h))
}

func entryDevice(h *Host) string { return "to-" + h.port }

func routeToEntry(address netip.Addr, h *Host) string {
	return fmt.Sprintf("route add %s dev %s table %d", address, entryDevice(h), internetTable)
}

// Carried returns the bytes that one host has sent to another.
func (n *Internet) Carried(from, to *Host) uint64 { return n.counter(route{from.Addr, to.Addr}).Load() }

func (n *Internet) counter(r route) *atomic.Uint64 {
	count, _ := n.carried.LoadOrStore(r, new(atomic.Uint64))
	return count.(*atomic.Uint64)
}

// Late returns the share of packets that the lab has held for over [Tolerance] too long.
func (n *Internet) Late() float64 {
	return float64(n.timing.late.Load()) / float64(max(n.timing.sampled.Load(), 1))
}

// carry takes what is bound for one host, until entry is closed.
func (n *Internet) carry(entry *os.File, to netip.Addr) {
	lines := map[time.Duration]*delayLine{} // each delay needs a queue of its own
	counters := map[netip.Addr]*atomic.Uint64{}
	buffer := make([]byte, 1<<17)
	for {
		size, err := entry.Read(buffer)
		if err != nil {
			return
		}
		p := packet(buffer[:size])
		if !p.isIPv4() {
			continue
		}
		from := ownerOf(p.source())
		if counters[from] == nil {
			counters[from] = n.counter(route{from, to})
		}
		counters[from].Add(uint64(size - virtioSize))
		delay, loss := n.paths(from, to)
		if lines[delay] == nil {
			lines[delay] = newDelayLine(delay, &n.timing, n.deliver)
			defer lines[delay].close()
		}
		for _, survivor := range p.without(func() bool { return rand.Float64() < loss }) {
			lines[delay].add(survivor)
		}
	}
}

// deliver writes without the file's lock, since the kernel takes the packet all the way to
// its socket within the call. One that it refuses is lost.
func (n *Internet) deliver(p []byte) {
	_ = n.writer.Control(func(fd uintptr) { _, _ = syscall.Write(int(fd), p) })
}

// SetCongestionControl chooses the algorithm for the host's new TCP connections.
func (h *Host) SetCongestionControl(name string) error {
	return h.Do(func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte(name), 0) })
}
