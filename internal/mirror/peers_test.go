package mirror

import (
	"bytes"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

func TestABadRelayIsRoutedAround(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func([]byte){
		"lies": func(p []byte) {
			if len(p) > 1000 {
				p[1000] ^= 1
			}
		},
		"trickles": func(p []byte) { time.Sleep(time.Duration(len(p)) * time.Second / 50e3) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateFleet(t, 1, func(t *testing.T, f *flotilla) {
				leaf := f.leaves[0]
				first := leaf.sources.ranked()[0].String()
				bad := f.relays[slices.IndexFunc(f.relays, func(v *volunteer) bool { return string(v.settings.Advertise) == first })]
				bad.spoil.Store(&spoil)
				for f.version < 6 || bad.spoiled.Load() == 0 {
					if f.version > 30 {
						t.Fatal("the bad relay was never asked")
					}
					before := leaf.sources.pool.Received()
					start := time.Now()
					f.originSends(topRelays, func() {
						f.publish()
						f.await()
					})
					wasted := int64(leaf.sources.pool.Received()-before) - payload
					if took := time.Since(start); wasted > payload/2 || took > time.Second {
						t.Errorf("version %d took %v, and the leaf read %d bytes too many", f.version, took, wasted)
					}
					time.Sleep(time.Second)
				}
				time.Sleep(time.Minute) // for its answers to end
			})
		})
	}
}

func TestALiarStaysBehindTheOriginAndLosesItsPlace(t *testing.T) {
	t.Parallel()
	const origin = "http://origin"
	for _, count := range []int{2, 3 * drawnRelays} {
		var relays []trust.Mirror
		for i := range count {
			relays = append(relays, trust.Mirror{URL: "http://relay-" + strconv.Itoa(i), Relay: true})
		}
		s := newSources(config.Repo{PublicURLs: []string{origin}}, 0, logTo(t))
		s.draw(time.Time{}, func() []trust.Mirror { return relays })
		liar := s.ranked()[0]
		s.pool.BackOff(liar, fail.ErrCorrupt)
		for range 5 {
			s.draw(time.Time{}, func() []trust.Mirror { return relays })
			s.pool.ResetBackoffs()
			ranked := s.ranked()
			place := slices.IndexFunc(ranked, named(liar.String()))
			if place >= 0 && place < slices.IndexFunc(ranked, named(origin)) {
				t.Fatalf("with %d relays, %s is back among %v", count, liar, ranked)
			}
		}
	}
}

// front returns the URL of a proxy for a mirror. It answers the requests that
// intercept doesn't.
func front(t *testing.T, m *running, intercept func(http.ResponseWriter, *http.Request, http.Handler)) string {
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(m.url)))
	proxy.Transport = http.DefaultClient.Transport
	proxy.FlushInterval = -1
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	return newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { intercept(w, r, proxy) })).URL
}

func (r *running) verifiedFrom(url string) uint64 {
	stats := r.sources.pool.Stats()
	return stats[slices.IndexFunc(stats, func(s fetch.SourceStats) bool { return s.Source.String() == url })].Verified
}

func TestARelayThatCapsConnectionsIsNotLeftForTheOrigin(t *testing.T) {
	t.Parallel()
	for _, limit := range []int64{2, 3, 6} {
		t.Run(strconv.FormatInt(limit, 10), func(t *testing.T) {
			simulate(t, func(t *testing.T, u *upstream) {
				relay := start(t, u.config())
				var open atomic.Int64
				capped := front(t, relay, func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
					if open.Add(1) > limit {
						open.Add(-1)
						w.WriteHeader(http.StatusServiceUnavailable)
						return
					}
					defer open.Add(-1)
					time.Sleep(10 * time.Millisecond)
					pass.ServeHTTP(w, r)
				})
				leaf := start(t, u.config(), capped)
				for i := range byte(4) {
					time.Sleep(time.Minute)
					leaf.await(u.publish(files{"file": noise(i, payload)}))
				}
				if got := leaf.verifiedFrom(u.URL); got > 0 {
					t.Errorf("%d bytes came from the origin", got)
				}
			})
		})
	}
}

func TestAPeerThatFloodsOffersCostsLittle(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		relay := start(t, u.config())
		var sent atomic.Int64
		const most = 8 << 20
		flooding := front(t, relay, func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
			if r.URL.Path != wire.PathOffers {
				pass.ServeHTTP(w, r)
				return
			}
			w.Header().Set(wire.HeaderProtocol, wire.Protocol)
			offer := bytes.Repeat(wire.Offer{}.Append(nil), 10_000)
			for sent.Add(int64(len(offer))) < 2*most {
				if _, err := w.Write(offer); err != nil {
					return
				}
			}
		})
		start(t, u.config(), flooding)
		time.Sleep(time.Minute)
		if sent.Load() > most { // most of which would be in the connection's buffers
			t.Errorf("it could send %d bytes in a minute", sent.Load())
		}
	})
}

func TestALargeChangeWaitsForARelayThatIsSlowButSteady(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		const size = 8 << 20
		u.publish(files{"big": noise(1, size)})
		c := u.config()
		c.DownloadLimit = 700e3
		relay := start(t, c)
		relay.await(1)
		leaf := start(t, u.config(), relay.url)
		leaf.await(1)
		leaf.await(u.publish(files{"big": noise(2, size)}))
		if got := leaf.verifiedFrom(u.URL); got > 0 {
			t.Errorf("%d bytes came from the origin", got)
		}
	})
}
