package consensus

import (
	"fmt"
	"net"
	"testing"
	"time"
)

func startOnLoopback(b *testing.B) *cluster {
	c := &cluster{TB: b, name: "test"}
	c.listen = func() net.Listener {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		c.must(err)
		return l
	}
	for range 3 {
		c.addMachine()
	}
	c.start(c.machines...)
	c.awaitProven(c.machines...)
	return c
}

// BenchmarkPropose times 256-byte entries on three nodes, over loopback TLS,
// with their logs in the temporary directory.
func BenchmarkPropose(b *testing.B) {
	for _, callers := range []int{1, 64} {
		b.Run(fmt.Sprint("callers=", callers), func(b *testing.B) {
			c := startOnLoopback(b)
			leader, _ := c.commit("first")
			node, entry := leader.node.Load(), make([]byte, 256)
			for _, m := range c.machines {
				m.state.forget.Store(true)
			}
			b.ResetTimer()
			errs := make(chan error)
			for caller := range callers {
				go func() {
					var err error
					for i := caller; i < b.N && err == nil; i += callers {
						_, err = node.Propose(b.Context(), entry)
					}
					errs <- err
				}()
			}
			for range callers {
				c.must(<-errs)
			}
			b.StopTimer()
		})
	}
}

// BenchmarkProposeUntilAllApply also waits for both followers to apply each entry.
func BenchmarkProposeUntilAllApply(b *testing.B) {
	c := startOnLoopback(b)
	for b.Loop() {
		leader, others := c.commit(string(make([]byte, 256)))
		for _, m := range others {
			for m.status().Applied < leader.status().Applied {
				time.Sleep(100 * time.Microsecond)
			}
		}
	}
}
