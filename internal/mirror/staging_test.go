package mirror

import (
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/fetch"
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

func TestAStageIsLeftOutOfTheReportThatRatesRelays(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.DownloadLimit = 1e6
		relay := start(t, c)
		leaf := start(t, u.config(), relay.url)
		leaf.await(u.publish(files{"first": []byte("version")}))
		// The mirror has no key, so this membership is the test's own.
		reporter := &Mirror{sources: leaf.sources, server: leaf.server, fleet: new(membership)}
		report := func() (r fleet.Report) {
			reporter.describeLink(&r)
			return r
		}
		report()

		check(t, u.store.Lease("stage"))
		stage := u.sign(2, files{"release": noise(1, 4<<20)}).Tree
		var staging sync.WaitGroup
		for _, m := range []*running{leaf, relay} {
			check(t, m.store.Lease("stage"))
			staging.Go(func() {
				if err := transfer.Sync(t.Context(), m.store, m.sources.pool, stage, transfer.SyncOptions{Priority: fetch.Staging}); err != nil {
					t.Error(err)
				}
			})
		}
		staging.Wait()
		if r := report(); leaf.verifiedFrom(relay.url) < 1<<20 || r.Received[relay.url] > 0 || len(r.Waited)+len(r.PassedOver) > 0 {
			t.Errorf("after %d bytes of a stage it reported %+v", leaf.verifiedFrom(relay.url), r)
		}

		leaf.await(u.publish(files{"fix": noise(2, 1e6)}))
		if r := report(); r.Received[relay.url] == 0 || r.Waited[relay.url] == 0 {
			t.Errorf("after a version it reported %+v", r)
		}
	})
}
