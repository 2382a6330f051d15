package testcluster

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

// Network carries the traffic of every simulated cluster. Servers that run beside
// one listen on it too.
var Network testnet.Network

// The product's clients all dial as the default transport does.
func init() {
	transport := http.DefaultTransport.(*http.Transport)
	socket := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.HasPrefix(address, testnet.Host+":") {
			return Network.Dial(ctx, network, address)
		}
		return socket(ctx, network, address)
	}
	unpooled := transport.Clone()
	unpooled.DisableKeepAlives = true // a connection must not outlive its bubble
	http.DefaultClient.Transport = unpooled
}

// Simulate runs a test on a cluster with a simulated clock and network. Time passes
// only while every goroutine waits, so a slow machine deposes no leader, and a
// wait costs nothing. Waiting for a mutex doesn't count: a disk that sleeps or
// hangs under the store's locks would stop the clock, and needs [Start].
func Simulate(t *testing.T, o Options, test func(*testing.T, *Cluster)) {
	testnet.Bubble(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for the timers that outlast a node
		test(t, start(t, o, true))
	})
}

func (n *Node) listen() (origin.Listeners, error) {
	if !n.cluster.simulated {
		return origin.Listen(n.Address)
	}
	return origin.Listeners{Public: Network.ListenAt(n.Address), Control: Network.ListenAt(config.ControlAddr(n.Address))}, nil
}

// Cut loses, for good, all that this node sends on its own connections to
// another. Those that the other opens go on working.
func (n *Node) Cut(to *Node) {
	n.cuts.Store(to.Address, true)
	n.cuts.Store(config.ControlAddr(to.Address), true)
}

// Throttle slows what this node receives on each connection that it opens to another.
func (n *Node) Throttle(bytesPerSecond int) {
	n.perByte.Store(int64(time.Second) / int64(bytesPerSecond))
}

// ThrottleAll is [Node.Throttle] with one rate for all of those connections together.
func (n *Node) ThrottleAll(bytesPerSecond int) {
	n.shared.Store(rate.NewLimiter(rate.Limit(bytesPerSecond), packet))
}

// Delay holds up each read on the connections that this node makes, as distance would each reply.
func (n *Node) Delay(roundTrip time.Duration) { n.latency.Store(int64(roundTrip)) }

// Distance is [Node.Delay] that holds up what the node sends too, without making the sender wait.
func (n *Node) Distance(oneWay time.Duration) {
	n.Delay(oneWay)
	n.distance.Store(int64(oneWay))
}

// DelayFrom is [Node.Delay] for its calls to one other node.
func (n *Node) DelayFrom(other *Node, roundTrip time.Duration) {
	n.delays.Store(config.ControlAddr(other.Address), roundTrip)
}

// StallLargeWrites holds up each write of over a packet for 2 s, as a loss would, on the connections that this node made before a time.
func (n *Node) StallLargeWrites(madeBefore time.Time) { n.stallBefore.Store(&madeBefore) }

// StallLargeWritesTo is that for all of its connections to one other node.
func (n *Node) StallLargeWritesTo(other *Node) {
	n.stallTo.Store(new(config.ControlAddr(other.Address)))
}

// packet is the most that a shared link lets through at once.
const packet = 1500

func (n *Node) dial(ctx context.Context, network, address string) (net.Conn, error) {
	n.Dials.Add(1)
	conn, err := http.DefaultTransport.(*http.Transport).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &link{Conn: conn, from: n, to: address, made: time.Now()}, nil
}

// A link is a connection that can be cut or throttled.
type link struct {
	net.Conn
	from *Node
	to   string
	made time.Time
	last atomic.Pointer[sync.WaitGroup] // for the latest write that was held up
}

func (l *link) Read(b []byte) (int, error) {
	n, err := l.Conn.Read(b)
	time.Sleep(time.Duration(l.from.latency.Load() + int64(n)*l.from.perByte.Load()))
	if delay, set := l.from.delays.Load(l.to); set {
		time.Sleep(delay.(time.Duration))
	}
	if shared := l.from.shared.Load(); shared != nil {
		for part := range slices.Chunk(b[:n], packet) {
			time.Sleep(shared.ReserveN(time.Now(), len(part)).Delay())
		}
	}
	return n, err
}

func (l *link) stalls() bool {
	before, to := l.from.stallBefore.Load(), l.from.stallTo.Load()
	return (before != nil && l.made.Before(*before)) || (to != nil && *to == l.to)
}

func (l *link) Write(b []byte) (int, error) {
	if _, cut := l.from.cuts.Load(l.to); cut || (l.from.LosesLargeWrites.Load() && len(b) > 2*packet) {
		return len(b), nil
	}
	if len(b) > packet && l.stalls() {
		time.Sleep(2 * time.Second)
	}
	distance := time.Duration(l.from.distance.Load())
	if distance == 0 {
		return l.Conn.Write(b)
	}
	b = slices.Clone(b)
	writing := new(sync.WaitGroup)
	before := l.last.Swap(writing)
	writing.Go(func() {
		time.Sleep(distance)
		if before != nil {
			before.Wait()
		}
		_, _ = l.Conn.Write(b) // the next read tells of a closed connection
	})
	return len(b), nil
}
