package mirror

import (
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/transfer"
)

func TestAVersionOvertakesATreeThatSpreadsBehindIt(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		limited := func(sources ...string) *running {
			c := u.config()
			c.DownloadLimit = 2e6
			return start(t, c, sources...)
		}
		relay := limited()
		leaf := limited(relay.url)
		leaf.await(u.publish(files{"first": []byte("version")}))

		check(t, u.store.Lease("stage"))
		stage := u.sign(2, files{"release": noise(1, 24<<20)}).Tree
		var staging sync.WaitGroup
		for _, m := range []*running{leaf, relay} {
			check(t, m.store.Lease("stage"))
			staging.Go(func() {
				if err := transfer.Sync(t.Context(), m.store, m.sources.pool, stage, transfer.SyncOptions{Priority: fetch.Staging}); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(3 * time.Second)
		published := time.Now()
		leaf.await(u.publish(files{"fix": noise(2, 1e6)}))
		if took := time.Since(published); took > 1500*time.Millisecond || must(leaf.store.Whole(stage)) {
			t.Errorf("half a second of bytes took %v over two hops", took)
		}
		staging.Wait()
		if got := leaf.verifiedFrom(u.URL); got > 0 || !must(leaf.store.Whole(stage)) {
			t.Errorf("%d bytes came from the origin", got)
		}
	})
}
