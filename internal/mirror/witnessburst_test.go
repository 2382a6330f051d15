package mirror

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
)

// A watchedPeer is a mirror behind a front that counts the watermarks, and can leave them unanswered.
type watchedPeer struct {
	url     string
	reports atomic.Int32
	frozen  atomic.Bool
}

// startWatchedPeers returns a full jury, whose members are 10, 20, 30 and 40 ms away.
func startWatchedPeers(t *testing.T, u *upstream) (peers []*watchedPeer, urls []string) {
	for i := range peerWitnesses {
		behind, peer := start(t, u.config()), &watchedPeer{}
		peer.url = newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != wire.PathWatermark {
				http.NotFound(w, r)
				return
			}
			if peer.reports.Add(1); peer.frozen.Load() {
				<-r.Context().Done()
				return
			}
			time.Sleep(time.Duration(i+1) * 10 * time.Millisecond)
			proxyTo(behind.url).ServeHTTP(w, r)
		})).URL
		peers, urls = append(peers, peer), append(urls, peer.url)
	}
	return peers, urls
}

// burst publishes ten versions a second, and returns the longest that /latest has trailed a switch.
func (r *running) burst(u *upstream, versions int) (longest time.Duration) {
	for range versions {
		r.await(u.publish(files{"file": {byte(r.version())}}))
		began := time.Now()
		if latest, err := (node{r.Mirror}).StockLatest(r.t.Context()); latest != r.version() {
			r.t.Fatalf("at version %d /latest gives %d, %v", r.version(), latest, err)
		}
		longest = max(longest, time.Since(began))
		time.Sleep(100*time.Millisecond - time.Since(began))
	}
	return longest
}

func TestInABurstOnlyTheQuickestPeersHearOfEachVersion(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		peers, urls := startWatchedPeers(t, u)
		c := u.config()
		m := start(t, c, urls...)
		m.burst(u, 2*burstReports)
		for _, peer := range peers {
			peer.reports.Store(0)
		}
		began := time.Now()
		if longest := m.burst(u, 20); longest > 25*time.Millisecond {
			t.Errorf("/latest waited %v", longest)
		}
		for _, far := range peers[2:] {
			if got, took := far.reports.Load(), time.Since(began); got > int32(took/peerReportEvery)+1 {
				t.Errorf("a far peer had %d reports in %v", got, took)
			}
		}

		peers[0].frozen.Store(true)
		if longest := m.burst(u, 2); longest > 2*peerStandsBy+50*time.Millisecond {
			t.Errorf("when the nearest froze, /latest waited %v", longest)
		}
		if longest := m.burst(u, 5); longest > 35*time.Millisecond {
			t.Errorf("after that it waited %v", longest)
		}
		// A power cut in the burst is no reason to withhold /latest.
		if bound, ok := m.witnesses.vouch(t.Context(), m.version()); !ok || bound != m.version() {
			t.Errorf("at version %d the witnesses vouch for %d, %v", m.version(), bound, ok)
		}
	})
}

func TestPeersThatMissedTheEndOfABurstVouchForNoBackup(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		peers, urls := startWatchedPeers(t, u)
		freeze := func(frozen bool) {
			for _, peer := range peers {
				peer.frozen.Store(frozen)
			}
		}
		m := start(t, u.config(), urls...)
		m.burst(u, 2*burstReports)
		freeze(true)
		for !m.heardBy(u).Rising {
			m.burst(u, 1)
		}
		freeze(false)
		m.burst(u, 1)
		backup := m.version()
		for _, url := range urls { // as when they are in reach for a moment
			must(wire.NewClient(url, http.DefaultClient).ReportWatermark(t.Context(), m.witnesses.ids(), wire.Watermark{Version: backup}))
		}
		freeze(true)
		m.burst(u, 3)
		freeze(false)
		if _, ok := m.witnesses.vouch(t.Context(), backup); ok {
			t.Errorf("they vouch for version %d, though /latest has given %d", backup, m.version())
		}

		// Once the peers are back, the origin stands by again, and a reboot passes though the burst goes on.
		for began := time.Now(); time.Since(began) < reportTimeout+2*burstEnds; time.Sleep(time.Second) {
			m.burst(u, 1)
		}
		if _, ok := m.witnesses.vouch(t.Context(), m.version()); !ok {
			t.Errorf("they don't vouch for the sound disk; the origin has %+v", m.heardBy(u))
		}
	})
}
