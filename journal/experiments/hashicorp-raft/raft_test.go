// Package hashicorp runs the runner-up library on the load that
// internal/consensus is timed on, and shows what an empty disk does to it.
package hashicorp

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	boltdb "github.com/hashicorp/raft-boltdb/v2"
)

type counter struct{ atomic.Int64 }

func (c *counter) Apply(*raft.Log) any               { return c.Add(1) }
func (*counter) Snapshot() (raft.FSMSnapshot, error) { return nil, errors.ErrUnsupported }
func (*counter) Restore(io.ReadCloser) error         { return errors.ErrUnsupported }

type node struct {
	*raft.Raft
	id, addr, dir string
	applied       *counter
	stop          func()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// start uses the library's defaults, plain TCP, and BoltDB behind its log cache.
func (n *node) start() {
	config := raft.DefaultConfig()
	config.LocalID, config.LogOutput, config.SnapshotThreshold = raft.ServerID(n.id), io.Discard, 1<<40
	transport := must(raft.NewTCPTransport(n.addr, nil, 3, 10*time.Second, io.Discard))
	store := must(boltdb.NewBoltStore(filepath.Join(n.dir, "log")))
	n.addr, n.applied = string(transport.LocalAddr()), new(counter)
	n.Raft = must(raft.NewRaft(config, n.applied, must(raft.NewLogCache(512, store)), store, raft.NewDiscardSnapshotStore(), transport))
	n.stop = func() { _, _ = n.Shutdown().Error(), store.Close() }
}

// elect waits for a leader, and moves it to the front.
func elect(nodes []*node) {
	for ; ; time.Sleep(time.Millisecond) {
		for i, n := range nodes {
			if n.State() == raft.Leader && n.Barrier(0).Error() == nil {
				nodes[0], nodes[i] = n, nodes[0]
				return
			}
		}
	}
}

func cluster(t testing.TB) (nodes []*node) {
	var members raft.Configuration
	for i := range 3 {
		n := &node{id: fmt.Sprint(i), addr: "127.0.0.1:0", dir: t.TempDir()}
		n.start()
		t.Cleanup(func() { n.stop() })
		nodes = append(nodes, n)
		members.Servers = append(members.Servers, raft.Server{ID: raft.ServerID(n.id), Address: raft.ServerAddress(n.addr)})
	}
	must(0, nodes[0].BootstrapCluster(members).Error())
	elect(nodes)
	return nodes
}

func BenchmarkPropose(b *testing.B) {
	for _, callers := range []int{1, 64} {
		b.Run(fmt.Sprint("callers=", callers), func(b *testing.B) {
			leader, entry, errs := cluster(b)[0], make([]byte, 256), make(chan error)
			b.ResetTimer()
			for caller := range callers {
				go func() {
					var err error
					for i := caller; i < b.N && err == nil; i += callers {
						err = leader.Apply(entry, 0).Error()
					}
					errs <- err
				}()
			}
			for range callers {
				must(0, <-errs)
			}
			b.StopTimer()
		})
	}
}

func BenchmarkProposeUntilAllApply(b *testing.B) {
	nodes := cluster(b)
	for b.Loop() {
		entry := nodes[0].Apply(make([]byte, 256), 0)
		must(0, entry.Error())
		for _, n := range nodes {
			for n.applied.Load() < entry.Response().(int64) {
				time.Sleep(100 * time.Microsecond)
			}
		}
	}
	b.StopTimer()
}

func TestEmptyDiskLosesAcknowledgedEntries(t *testing.T) {
	nodes := cluster(t)
	leader, laggard, wiped := nodes[0], nodes[1], nodes[2]
	time.Sleep(time.Second) // so that the laggard knows the membership
	laggard.stop()
	for range 10 {
		must(0, leader.Apply([]byte("x"), 0).Error())
	}
	leader.stop()
	wiped.stop()
	wiped.dir = t.TempDir()
	wiped.start()
	laggard.start()
	elect(nodes[1:])
	if got := nodes[1].applied.Load(); got != 0 {
		t.Fatalf("the new leader has %d of the 10 entries, and was expected to have none", got)
	}
}
