package consensus

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testnet"
)

// list is a state machine that keeps every entry.
type list struct {
	mu          sync.Mutex
	entries     []string
	forget      atomic.Bool // so that a benchmark's snapshots stay small
	fetch       func(ctx context.Context, data string) error
	snapshotErr error // of FetchSnapshot
}

func (l *list) Apply(_ uint64, data []byte) (any, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.forget.Load() {
		l.entries = append(l.entries, string(data))
	}
	return len(l.entries), nil
}

func (l *list) all() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.entries)
}

func (l *list) Snapshot() ([]byte, error) { return json.Marshal(l.all()) }

func (l *list) Restore(_ uint64, snapshot []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = nil
	return json.Unmarshal(snapshot, &l.entries)
}

func (l *list) FetchEntries(ctx context.Context, _ Member, entries []Entry) error {
	if l.fetch == nil {
		return nil
	}
	for _, e := range entries {
		if err := l.fetch(ctx, string(e.Data)); err != nil {
			return err
		}
	}
	return nil
}

func (l *list) FetchSnapshot(context.Context, Member, uint64, []byte) error { return l.snapshotErr }
func (*list) FetchLogged(context.Context, []Member, []byte) error           { return nil }
func (*list) FetchRetained(context.Context, []Member) error                 { return nil }

// A machine is one node's address, disk and memory, across its restarts.
type machine struct {
	Member
	dir, markDir string
	node         atomic.Pointer[Node]
	wire         *wire
	state        *list
	fetch        func(ctx context.Context, data string) error
}

// A cluster is real nodes that speak TLS.
type cluster struct {
	testing.TB
	name     string
	machines []*machine
	listed   []Member
	founded  bool // until then, each start is given the admin's word
	trusting bool // see [Config.TrustOwnDisk]
	tls      *tls.Config
	listen   func() net.Listener
	dial     func(ctx context.Context, network, address string) (net.Conn, error)
}

const nodeHeader = "Test-Node"

// simulate runs a test on stopped nodes, with a simulated clock and network. Time
// passes only while every goroutine waits, so a slow machine deposes no leader.
func simulate(t *testing.T, size int, test func(*testing.T, *cluster)) {
	t.Parallel()
	testnet.Bubble(t, func(t *testing.T) {
		network := new(testnet.Network)
		c := &cluster{TB: t, name: "test", listen: network.Listen, dial: network.Dial}
		for range size {
			c.addMachine()
		}
		test(t, c)
	})
}

// onCluster is simulate with every node started and proven.
func onCluster(t *testing.T, size int, test func(*testing.T, *cluster)) {
	simulate(t, size, func(t *testing.T, c *cluster) {
		c.start(c.machines...)
		c.awaitProven(c.machines...)
		test(t, c)
	})
}

// onTrustingNode is onCluster for one node that trusts its own disk, and so has only its own evidence to stop it.
func onTrustingNode(t *testing.T, test func(*testing.T, *cluster)) {
	onCluster(t, 1, func(t *testing.T, c *cluster) {
		c.trusting = true
		test(t, c)
	})
}

func (c *cluster) addMachine() *machine {
	m := &machine{dir: filepath.Join(c.TempDir(), "raft"), markDir: filepath.Join(c.TempDir(), "marks")}
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		node := m.node.Load()
		if node == nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		node.Handler(func(r *http.Request) (uint64, bool) {
			id, err := strconv.ParseUint(r.Header.Get(nodeHeader), 10, 64)
			return id, err == nil
		}).ServeHTTP(w, r)
	})
	m.wire = &wire{Listener: c.listen()}
	server := &httptest.Server{Listener: m.wire, Config: &http.Server{Handler: handler}}
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	startTLS(server)
	c.tls = server.Client().Transport.(*http.Transport).TLSClientConfig
	c.tls.ServerName = "127.0.0.1"                                        // as in the certificate
	c.tls.Time = func() time.Time { return certificate().Leaf.NotBefore } // however long a test simulates
	m.Member = Member{ID: uint64(len(c.machines) + 1), Addr: server.Listener.Addr().String()}
	c.machines, c.listed = append(c.machines, m), append(c.listed, m.Member)
	c.Cleanup(func() {
		c.stop(m)
		server.Close()
	})
	return m
}

// certificate replaces httptest's, whose RSA key is slow to sign.
var certificate = sync.OnceValue(func() tls.Certificate {
	pair, _ := tls.X509KeyPair(testnet.Certificate("node"))
	return pair
})

func startTLS(server *httptest.Server) {
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate()}}
	server.StartTLS()
}

type signingTransport struct {
	http.RoundTripper
	id uint64
}

func (s signingTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set(nodeHeader, fmt.Sprint(s.id))
	return s.RoundTripper.RoundTrip(r)
}

func (c *cluster) config(m *machine) Config {
	return Config{
		ID: m.ID, Members: c.listed, Cluster: c.name, Dir: m.dir, MarkDir: m.markDir, TrustOwnDisk: c.trusting, Logger: slog.New(slog.DiscardHandler),
		Client: &http.Client{Transport: signingTransport{&http.Transport{DialContext: c.dial, TLSClientConfig: c.tls.Clone()}, m.ID}},
	}
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) start(machines ...*machine) {
	c.Helper()
	for _, m := range machines {
		m.state = &list{fetch: m.fetch}
		node, err := Start(c.config(m), m.state)
		c.must(err)
		m.node.Store(node)
		if !c.founded {
			node.Found()
		}
	}
}

func (c *cluster) stop(machines ...*machine) {
	for _, m := range machines {
		if node := m.node.Swap(nil); node != nil {
			c.must(node.Close())
		}
	}
}

// reboot stops nodes and takes their marks.
func (c *cluster) reboot(machines ...*machine) {
	c.stop(machines...)
	for _, m := range machines {
		c.must(os.RemoveAll(m.markDir))
	}
}

func (m *machine) status() Status { return m.node.Load().Status() }

func (c *cluster) await(what string, done func() bool) {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, m := range c.machines {
				if m.node.Load() != nil {
					c.Logf("%+v", m.status())
				}
			}
			c.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (c *cluster) awaitProven(machines ...*machine) {
	c.Helper()
	for _, m := range machines {
		c.await("a node to be proven", func() bool { return m.status().Proven })
	}
	c.founded = true
}

// onLeader calls f on the leader until it is not told to go elsewhere.
func (c *cluster) onLeader(f func(*Node) error) (leader *machine, err error) {
	c.Helper()
	c.await("a leader", func() bool {
		for _, leader = range c.machines {
			if node := leader.node.Load(); node != nil && node.Status().Leading {
				err = f(node)
				_, elsewhere := errors.AsType[*NotLeaderError](err)
				return !elsewhere
			}
		}
		return false
	})
	return leader, err
}

// commit returns the leader that took the last entry, and the other machines.
func (c *cluster) commit(entries ...string) (leader *machine, others []*machine) {
	c.Helper()
	for _, entry := range entries {
		var err error
		leader, err = c.onLeader(func(n *Node) error {
			_, err := n.Propose(c.Context(), []byte(entry))
			return err
		})
		c.must(err)
	}
	return leader, slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m == leader })
}

// expect checks what a linearizable read sees on every running node.
func (c *cluster) expect(want ...string) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	for _, m := range c.machines {
		if node := m.node.Load(); node != nil {
			c.must(node.ReadBarrier(ctx))
			if got := m.state.all(); !slices.Equal(got, want) {
				c.Fatalf("node %d has %.20q, want %.20q", m.ID, got, want)
			}
		}
	}
}
