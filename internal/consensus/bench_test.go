package consensus

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkPropose times 256-byte entries on three nodes, over loopback TLS,
// with their logs in the temporary directory.
func BenchmarkPropose(b *testing.B) {
	for _, callers := range []int{1, 64} {
		b.Run(fmt.Sprint("callers=", callers), func(b *testing.B) {
			c := newCluster(b, 3, true)
			c.start(c.machines...)
			c.awaitProven(c.machines...)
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
	c := newCluster(b, 3, true)
	c.start(c.machines...)
	c.awaitProven(c.machines...)
	for b.Loop() {
		leader, others := c.commit(string(make([]byte, 256)))
		for _, m := range others {
			for m.status().Applied < leader.status().Applied {
				time.Sleep(100 * time.Microsecond)
			}
		}
	}
}
