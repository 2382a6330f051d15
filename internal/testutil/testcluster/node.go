package testcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/testutil/testfs"
	"github.com/harborline/slipway/internal/testutil/testport"
)

// A Node is one origin node, running or not.
type Node struct {
	Address    string // the public HOST:PORT
	URL        string
	ConfigFile string
	Dir        string // its disk
	MarkDir    string // what a restart of its machine would erase
	FS         vfs.FS // under its store; nil for the real one
	// TrustOwnDisk overrides the config's setting of that name, if true.
	TrustOwnDisk bool
	// ClockError is how many nanoseconds its clock is ahead.
	ClockError atomic.Int64
	// ClockHangs keeps anyone from reading its clock.
	ClockHangs atomic.Bool
	// Dials counts the connections that it has tried to make.
	Dials atomic.Int64
	// StolenPercent is how much of its CPU it finds withheld. That doesn't slow it.
	StolenPercent atomic.Int64

	cluster     *Cluster
	stop        func(cause error)
	running     atomic.Bool
	cuts        sync.Map // the addresses that it can't reach
	stallTo     atomic.Pointer[string]
	stallBefore atomic.Pointer[time.Time]
	// LosesLargeWrites stands for an MTU black hole on the connections that it makes.
	LosesLargeWrites atomic.Bool
	delays           sync.Map                     // of time.Duration, by address
	latency          atomic.Int64                 // the nanoseconds that each read takes
	distance         atomic.Int64                 // see Distance
	perByte          atomic.Int64                 // the nanoseconds that each takes to arrive
	shared           atomic.Pointer[rate.Limiter] // of all that arrives; nil for no limit
}

// NewNode gives a node an address and folders. It has no config yet.
func (c *Cluster) NewNode() *Node {
	c.t.Helper()
	address := Network.NewAddress()
	i := len(c.Nodes)
	if !c.simulated {
		address = testport.Addr(c.t, "127.0.0.1")
	}
	n := &Node{
		Address: address, URL: "http://" + address, ConfigFile: filepath.Join(c.Dir, admin.NodeFile(i)),
		Dir: filepath.Join(c.Dir, fmt.Sprint("origin-", i)), MarkDir: filepath.Join(c.Dir, fmt.Sprint("mark-", i)),
		cluster: c, stop: func(error) {},
	}
	c.Nodes = append(c.Nodes, n)
	c.t.Cleanup(n.Stop)
	return n
}

// Start starts a stopped node, and doesn't wait for it.
func (n *Node) Start() {
	c := n.cluster
	c.t.Helper()
	settings, err := origin.LoadConfig(n.ConfigFile)
	c.must(errors.Join(err, os.MkdirAll(n.MarkDir, 0o700)))
	settings.TrustOwnDisk = settings.TrustOwnDisk || n.TrustOwnDisk
	host := origin.Host{Dir: n.Dir, MarkDir: n.MarkDir, FS: cmp.Or(testfs.Wrap(n.FS), store.OS), Dial: n.dial, Logger: slog.New(slog.NewTextHandler(logOutput{c}, nil)).With("node", n.Address)}
	host.Now = func() time.Time {
		for n.ClockHangs.Load() {
			time.Sleep(time.Second)
		}
		return time.Now().Add(time.Duration(n.ClockError.Load()))
	}
	host.CPUShare = func(time.Duration) float64 { return 1 - float64(n.StolenPercent.Load())/100 }
	host.Listeners, err = n.listen()
	c.must(err)
	ctx, cancel := context.WithCancelCause(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := origin.Run(ctx, settings, host); err != nil {
			c.t.Errorf("origin node %s: %v", n.Address, err)
		}
	})
	n.running.Store(true)
	n.stop = func(cause error) {
		cancel(cause)
		running.Wait()
		n.running.Store(false)
	}
}

// Running reports whether the node has been started, and not stopped since.
func (n *Node) Running() bool { return n.running.Load() }

// Stop stops the node, if it is running, with no word to its peers.
func (n *Node) Stop() { n.stop(errors.New("stopped by the test")) }

// Shutdown stops the node as SIGTERM does.
func (n *Node) Shutdown() { n.stop(context.Canceled) }

// Reboot stops the node, if it is running, and erases what a restart of its machine would.
func (n *Node) Reboot() {
	n.Stop()
	n.cluster.must(os.RemoveAll(n.MarkDir))
}

// Wipe stops the node and empties its disk.
func (n *Node) Wipe() {
	n.Stop()
	n.cluster.must(os.RemoveAll(n.Dir))
}

// PassAsSnapshot makes a stopped node's copied folder look like a snapshot of its volume, which it can't tell from the original.
// It also sets TrustOwnDisk, so that even a sole voter goes on from there.
func (n *Node) PassAsSnapshot() {
	n.TrustOwnDisk = true
	n.cluster.must(disk.WriteIdentity(filepath.Join(n.Dir, filepath.Dir(origin.LogPath), consensus.IdentityFile)))
}

// Reader returns a client for the node's public port.
func (n *Node) Reader() *wire.Client { return wire.NewClient(n.URL, http.DefaultClient) }

// status returns the node's status, and its own place among the members.
func (n *Node) status() (self wire.Member, status wire.Status, err error) {
	ctx, cancel := context.WithTimeout(n.cluster.t.Context(), patience())
	defer cancel()
	status, err = n.Reader().Status(ctx)
	for _, m := range status.Members {
		if m.Address == n.Address {
			self = m
		}
	}
	return self, status, err
}

// AwaitVersion waits until the node answers readers with version or a later one.
func (n *Node) AwaitVersion(version uint64) {
	n.cluster.t.Helper()
	Eventually(n.cluster.t, func() error {
		self, status, err := n.status()
		if err == nil && (status.Version < version || !self.Healthy) {
			err = fmt.Errorf("%s is %q at version %d, not %d: %q", n.Address, self.State, status.Version, version, status.Problems)
		}
		return err
	})
}
