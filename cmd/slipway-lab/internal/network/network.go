// Package network builds many hosts with shaped links on one Linux machine.
//
// The lab runs in a private network namespace, the hub. Each host is another
// namespace, joined to the hub by a veth pair with a token bucket at both ends,
// and the hub routes between them. No namespace has a name or a way out, so the
// machine's own network is never touched and nothing is left when the lab ends,
// however it ends.
package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/internal/base/units"
)

const (
	// HubAddr is where hosts reach the lab's own namespace.
	HubAddr = "10.0.0.1"
	// Fixed neighbours keep ARP out of the links, and the hosts out of the
	// kernel's neighbour table, which holds 1,024 for all namespaces together.
	hubMAC, hostMAC = "02:00:00:00:00:01", "02:00:00:00:00:02"

	threadNamespace = "/proc/thread-self/ns/net"
)

// Hub is the namespace that the lab itself runs in.
type Hub struct {
	PID       string // the lab's, as the rest of the machine knows it
	namespace *os.File
}

// NewHub makes the process's namespace a router. It must be a new, empty one:
// see [Isolate].
func NewHub(ctx context.Context) (*Hub, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	for _, i := range interfaces {
		if i.Flags&net.FlagUp != 0 {
			return nil, fmt.Errorf("this network namespace is in use: %s is up", i.Name)
		}
	}
	namespace, err := os.Open(threadNamespace)
	if err != nil {
		return nil, err
	}
	return &Hub{namespace: namespace}, errors.Join(
		os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0),
		batch(ctx, nil, "ip", "link set lo up"))
}

// Host is a namespace with one link to the hub.
type Host struct {
	Addr      netip.Addr
	hub       *Hub
	namespace *os.File
	port      string // the link's end in the hub
}

// newHost makes a namespace with no link yet.
func (hub *Hub) newHost(number int) (*Host, error) {
	h := &Host{
		Addr: netip.AddrFrom4([4]byte{10, 1, byte(number / 254), byte(number%254 + 1)}),
		hub:  hub, port: fmt.Sprintf("host%d", number),
	}
	err := hub.away(func() (err error) {
		err = unix.Unshare(unix.CLONE_NEWNET)
		if err == nil {
			h.namespace, err = os.Open(threadNamespace)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("make a namespace: %w", err)
	}
	return h, nil
}

// AddHost adds an unshaped host. Its number, below 65,000, sets its address.
func (hub *Hub) AddHost(ctx context.Context, number int) (*Host, error) {
	h, err := hub.newHost(number)
	if err != nil {
		return nil, err
	}
	link := func(device, local, remote, remoteMAC string) string {
		return fmt.Sprintf(`link set %[1]s addrgenmode none
			link set %[1]s up
			address add %[2]s peer %[3]s dev %[1]s
			neighbour add %[3]s lladdr %[4]s dev %[1]s nud permanent`, device, local, remote, remoteMAC)
	}
	create := fmt.Sprintf("link add %s address %s type veth peer name eth0 address %s netns /proc/%d/fd/%d",
		h.port, hubMAC, hostMAC, os.Getpid(), h.namespace.Fd())
	if err := batch(ctx, nil, "ip", create, link(h.port, HubAddr, h.Addr.String(), hostMAC)); err != nil {
		return nil, err
	}
	return h, batch(ctx, h.Do, "ip", "link set lo up", link("eth0", h.Addr.String(), HubAddr, hubMAC), "route add default via "+HubAddr)
}

// Do calls fn inside the host: the processes that it starts and the sockets that
// it opens belong there. It is a [process.Place].
func (h *Host) Do(fn func() error) error {
	return h.hub.away(func() error {
		if err := unix.Setns(int(h.namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return fn()
	})
}

// Dial connects from the host to an IP address and port.
func (h *Host) Dial(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = h.Do(func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

// away lets fn move its thread to another namespace, and brings the thread back.
// The thread must live on, since its children die with it.
func (hub *Hub) away(fn func() error) error {
	runtime.LockOSThread()
	err := fn()
	if backErr := unix.Setns(int(hub.namespace.Fd()), unix.CLONE_NEWNET); backErr != nil {
		return backErr // still locked, so the stray thread runs nothing else
	}
	runtime.UnlockOSThread()
	return err
}

// Shape limits the host's link in each direction.
func (h *Host) Shape(ctx context.Context, down, up units.Rate) error {
	return errors.Join(batch(ctx, nil, "tc", tokenBucket(h.port, down)), h.LimitUplink(ctx, up))
}

// LimitUplink limits what the host sends.
func (h *Host) LimitUplink(ctx context.Context, rate units.Rate) error {
	return LimitDevice(ctx, h.Do, "eth0", rate)
}

// tokenBucket allows a burst of 12 ms and queues 50 ms. From 50 Mbit/s up that
// burst holds a whole 64 kB offload segment, which keeps shaping cheap.
func tokenBucket(device string, rate units.Rate) string {
	burst := min(max(rate*12/1000, 4<<10), 256<<10)
	return fmt.Sprintf("qdisc replace dev %s root tbf rate %dbit burst %d latency 50ms", device, uint64(rate)*8, uint64(burst))
}

// Sent returns the bytes that have left the host, as its link counted them.
func (h *Host) Sent() (uint64, error) {
	port, err := h.counters()
	return port.RxBytes, err
}

// Received returns the bytes that have got through the link to the host.
func (h *Host) Received() (uint64, error) {
	port, err := h.counters()
	return port.TxBytes, err
}

// Carried returns the bytes that have crossed the host's link in both directions.
func (h *Host) Carried() (uint64, error) {
	port, err := h.counters()
	return port.RxBytes + port.TxBytes, err
}

func (h *Host) counters() (procfs.NetDevLine, error) {
	// /proc/net follows the main thread, which may be away in a host.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread, err := procfs.NewProc(unix.Gettid())
	if err != nil {
		return procfs.NetDevLine{}, err
	}
	devices, err := thread.NetDev()
	return devices[h.port], err
}

func batch(ctx context.Context, place process.Place, tool string, lines ...string) error {
	script := strings.NewReader(strings.Join(lines, "\n") + "\n")
	_, err := process.Command{Path: tool, Args: []string{"-batch", "-"}, Place: place, Stdin: script}.Output(ctx)
	return err
}
