package mirror

import (
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// A balancer passes requests to the URL that it holds.
type balancer struct {
	atomic.Value
	url string
}

func newBalancer(t *testing.T, first string) *balancer {
	b := new(balancer)
	b.Store(first)
	b.url = newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		proxyTo(b.Load().(string)).ServeHTTP(w, r)
	})).URL
	return b
}

func withSource(c Config, url string) Config {
	c.Source = []URL{URL(url)}
	return c
}

func startSite(t *testing.T, c Config) *running { return run(t, must(Open(c, logTo(t)))) }

// A turn takes a site away from the server behind its source, and gives its new settings.
type turn func(c Config, front *balancer, other string) Config

func drain(c Config, front *balancer, other string) Config {
	front.Store(other)
	return c
}

func moveAway(c Config, front *balancer, other string) Config {
	front.Store("http://" + testcluster.Network.NewAddress())
	return withSource(c, other)
}

// restoreBehindFront backs up a site whose source is a front, has it offer version 2 after a turn, and restores it with
// the front as it was. Each source is so many mirrors from the origin. It returns a fault if /latest goes back.
func restoreBehindFront(t *testing.T, u *upstream, depth int, away turn, beforeRestore func()) error {
	first, second := start(t, u.config()), start(t, u.config())
	for range depth - 1 {
		first, second = startSite(t, withSource(u.config(), first.url)), startSite(t, withSource(u.config(), second.url))
	}
	front := newBalancer(t, first.url)
	c := withSource(u.config(), front.url)
	m := startSite(t, c)
	m.await(u.publish(files{"file": {1}}))
	m.stop()
	backup := copyOf(t, c)

	m = startSite(t, away(c, front, second.url))
	m.await(u.publish(files{"file": noise(2, 1<<20)}))
	m.expect("/latest", http.StatusOK, []byte("2\n"))
	first.await(2)
	m.stop()

	front.Store(first.url)
	beforeRestore()
	backup.DownloadLimit = 1000
	m = startSite(t, backup)
	for range 10 {
		if status, body := m.get("/latest"); status == http.StatusOK && string(body) != "2\n" {
			return fmt.Errorf("/latest went from 2 to %s", body)
		}
		time.Sleep(5 * time.Second)
	}
	return nil
}

func TestASourceThatNoLongerHearsFromASiteVouchesForNoBackup(t *testing.T) {
	for name, away := range map[string]turn{"behind a balancer": drain, "left, and never reached again": moveAway} {
		for _, depth := range []int{1, 3} {
			t.Run(fmt.Sprint(name, ", ", depth, " from the origin"), func(t *testing.T) {
				simulate(t, func(t *testing.T, u *upstream) { check(t, restoreBehindFront(t, u, depth, away, func() {})) })
			})
		}
	}
}

func TestKnownASourceThatNoLongerHearsFromASiteVouchesForNoBackupInAnOutage(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		fault := restoreBehindFront(t, u, 1, moveAway, func() { u.refuse() })
		testbug.Known(t, "unreached-former-witness-vouches-for-a-restored-disk", fault)
	})
}

func TestASiteThatIsBehindGivesItsVersionAfterARebootWithOrWithoutTheOrigin(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		source := start(t, u.config())
		c := withSource(u.config(), source.url)
		m := startSite(t, c)
		m.await(u.publish(files{"file": {1}}))
		m.stop()
		source.await(u.publish(files{"file": noise(2, 1<<20)}))
		c.DownloadLimit = 1000
		for range 2 {
			c = copyOf(t, c)
			m = startSite(t, c)
			m.expect("/latest", http.StatusOK, []byte("1\n"))
			m.stop()
			u.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool {
				time.Sleep(time.Minute)
				return true
			}))
		}
	})
}

func TestSitesFromOneImageInTwoNetworksGetTheirOwnNames(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := withSource(u.config(), start(t, u.config()).url)
		m := startSite(t, c)
		m.await(u.publish(files{"file": {1}}))
		name := m.witnesses.ids()[:1]
		u.publish(files{"file": noise(2, 1<<20)})
		must(wire.NewClient(u.URL, http.DefaultClient).ReportWatermark(t.Context(), name, wire.Watermark{Version: 9})) // the twin's
		time.Sleep(3 * remindEvery)
		m.stop()
		u.publish(files{"file": noise(3, 1<<20)})
		c.DownloadLimit = 1000
		startSite(t, copyOf(t, c)).expect("/latest", http.StatusOK, []byte("2\n"))
	})
}

func TestANodeBehindABalancerVouchesForNoBackup(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, origin *testcluster.Cluster) {
		front := newBalancer(t, origin.Nodes[0].Reader().String())
		repo := origin.Repo
		repo.PublicURLs = []string{front.url}
		c := Config{Repo: t.TempDir() + "/repo.toml", Data: t.TempDir()}
		check(t, repo.Save(c.Repo))
		origin.Publish(map[string]string{"file": "1"})
		m := start(t, c)
		m.await(1)
		m.stop()
		backup := copyOf(t, c)

		front.Store(origin.Nodes[1].Reader().String())
		origin.Publish(map[string]string{"file": string(noise(2, 1<<20))})
		m = start(t, c)
		m.await(2)
		m.expect("/latest", http.StatusOK, []byte("2\n"))
		m.stop()

		front.Store(origin.Nodes[0].Reader().String())
		backup.DownloadLimit = 1000
		start(t, backup).expect("/latest", http.StatusServiceUnavailable, nil)
	})
}

func TestTheOriginObjectsThoughTheNodeThatWasToldHasRestarted(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, origin *testcluster.Cluster) {
		front := newBalancer(t, origin.Nodes[0].Reader().String())
		c := withSource(Config{Repo: origin.RepoFile, Data: t.TempDir()}, front.url)
		origin.Publish(map[string]string{"file": "1"})
		m := startSite(t, c)
		m.await(1)
		m.stop()
		backup := copyOf(t, c)

		m = startSite(t, moveAway(c, front, origin.Nodes[1].Reader().String()))
		origin.Publish(map[string]string{"file": string(noise(2, 1<<20))})
		m.await(2)
		m.stop()
		origin.Nodes[1].Stop()
		origin.Nodes[1].Start()

		front.Store(origin.Nodes[0].Reader().String())
		backup.DownloadLimit = 1000
		startSite(t, backup).expect("/latest", http.StatusServiceUnavailable, nil)
	})
}

// restoreAfter backs up a site of a one-node origin, has it offer version 2 after a turn, and restores it once the origin has been through something.
func restoreAfter(t *testing.T, away turn, upset func(*testing.T, *testcluster.Cluster)) {
	judgeRestoreAfter(t, away, upset, func(t *testing.T, fault error) { check(t, fault) })
}

func judgeRestoreAfter(t *testing.T, away turn, upset func(*testing.T, *testcluster.Cluster), judge func(_ *testing.T, fault error)) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, origin *testcluster.Cluster) {
		config := func() Config { return Config{Repo: origin.RepoFile, Data: t.TempDir()} }
		first, second := start(t, config()), start(t, config())
		front := newBalancer(t, first.url)
		c := withSource(config(), front.url)
		origin.Publish(map[string]string{"file": "1"})
		m := startSite(t, c)
		m.await(1)
		m.stop()
		backup := copyOf(t, c)

		m = startSite(t, away(c, front, second.url))
		origin.Publish(map[string]string{"file": string(noise(2, 1<<20))})
		m.await(2)
		m.stop()
		upset(t, origin)

		front.Store(first.url)
		backup.DownloadLimit = 1000
		var fault error
		if status, body := startSite(t, backup).get("/latest"); status != http.StatusServiceUnavailable {
			fault = fmt.Errorf("/latest gave %d %s", status, body)
		}
		judge(t, fault)
	})
}

func TestKnownTheOriginObjectsThoughItHasBeenRecoveredFromAMirror(t *testing.T) {
	judgeRestoreAfter(t, moveAway, func(t *testing.T, origin *testcluster.Cluster) {
		node := origin.Nodes[0]
		source := start(t, Config{Repo: origin.RepoFile, Data: t.TempDir()})
		source.await(2)
		node.Stop()
		node.Wipe()
		o := recovery.Options{ConfigFile: node.ConfigFile, DataDir: node.Dir, RootKeyFile: origin.RootKey, Mirrors: []string{source.url}, Logger: slog.New(slog.DiscardHandler)}
		must(o.Run(t.Context()))
		node.Start()
		node.AwaitVersion(1000000001)
	}, func(t *testing.T, fault error) {
		testbug.Known(t, "moved-or-recovered-origin-lets-a-restored-site-go-back", fault)
	})
}

func TestTheOriginObjectsThoughItsOnlyNodeHasRestarted(t *testing.T) {
	for name, away := range map[string]turn{"behind a balancer": drain, "left, and never reached again": moveAway} {
		t.Run(name, func(t *testing.T) {
			restoreAfter(t, away, func(_ *testing.T, origin *testcluster.Cluster) {
				for range 2 {
					origin.Nodes[0].Stop()
					origin.Nodes[0].Start()
					origin.Nodes[0].AwaitVersion(2)
				}
			})
		})
	}
}

func TestTheOriginObjectsThoughItHasMovedToAnotherNode(t *testing.T) {
	restoreAfter(t, moveAway, func(t *testing.T, origin *testcluster.Cluster) {
		old := origin.Nodes[0]
		origin.AddMember().AwaitVersion(2)
		time.Sleep(10 * time.Second)
		check(t, origin.Admin.RemoveMember(t.Context(), old.Address))
		old.Stop()
		time.Sleep(time.Minute)
	})
}

func TestAFarSiteWaitsForAnObjectionThatASilentServerHoldsUp(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		silent := newServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(4 * time.Second) }))
		c := u.config()
		c.Source = []URL{URL(u.URL), URL(silent.URL)}
		source := startSite(t, c)
		far := newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(time.Second)
			proxyTo(source.url).ServeHTTP(w, r)
		}))
		c = withSource(u.config(), far.URL)
		m := startSite(t, c)
		m.awaitSlowly(u.publish(files{"file": {1}}))
		time.Sleep(5 * time.Second)
		m.stop()
		must(wire.NewClient(u.URL, http.DefaultClient).ReportWatermark(t.Context(), m.witnesses.ids(), retraction))
		startSite(t, copyOf(t, c)).expect("/latest", http.StatusServiceUnavailable, nil)
	})
}

func TestAFarSiteTakesItsSourcesWordBesideASilentOrigin(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		source := start(t, u.config())
		far := newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(1500 * time.Millisecond)
			proxyTo(source.url).ServeHTTP(w, r)
		}))
		c := u.config()
		m := start(t, c) // so that the source remembers nothing
		source.await(u.publish(files{"file": {1}}))
		m.await(1)
		m.stop()
		u.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool {
			time.Sleep(4 * time.Second)
			return true
		}))
		m = startSite(t, withSource(copyOf(t, c), far.URL))
		time.Sleep(15 * time.Second)
		m.expect("/latest", http.StatusOK, []byte("1\n"))
	})
}

func TestASiteWhoseSpareSourceIsDownAsksTheOriginThroughTheOther(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, origin *testcluster.Cluster) {
		live := start(t, Config{Repo: origin.RepoFile, Data: t.TempDir()})
		c := Config{Repo: origin.RepoFile, Data: t.TempDir(), Source: []URL{URL(live.url), URL("http://" + testcluster.Network.NewAddress())}}
		origin.Publish(map[string]string{"file": "1"})
		m := startSite(t, c)
		m.await(1)
		m.stop()
		startSite(t, copyOf(t, c)).expect("/latest", http.StatusOK, []byte("1\n"))
	})
}

func TestWhatIsDatedAheadOfAMirrorsClockIsNoNews(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		stale := start(t, u.config())
		c := u.config()
		c.Source = []URL{URL(stale.url), URL("http://" + testcluster.Network.NewAddress())} // which gave it a third version
		m := startSite(t, c)
		m.await(u.publish(files{"file": {1}}))
		m.stop()
		u.head.Stamp = time.Now().Add(time.Hour).Unix()
		stale.await(u.publish(files{"file": {2}}))
		u.refuse()
		m = startSite(t, copyOf(t, c))
		for range 3 { // as from several stale sources
			old := trust.Heartbeat{Repository: "test", Version: 2, KeySeq: 1, Time: time.Now().Add(time.Minute)}
			check(t, m.board.PostHeartbeat(must(u.online.SignHeartbeat(old))))
			time.Sleep(2 * time.Second)
		}
		time.Sleep(2 * time.Minute)
		m.expect("/latest", http.StatusServiceUnavailable, nil)
	})
}

func TestAStaleSourceThatASiteHasLeftEndsNoDoubt(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		uplink := start(t, u.config())
		stale, other := startSite(t, withSource(u.config(), uplink.url)), start(t, u.config())
		c := withSource(u.config(), stale.url)
		m := startSite(t, c)
		m.await(u.publish(files{"file": {1}}))
		m.stop()
		backup := copyOf(t, c)
		uplink.stop()

		m = startSite(t, withSource(c, other.url))
		m.await(u.publish(files{"file": {2}}))
		m.expect("/latest", http.StatusOK, []byte("2\n"))
		m.stop()
		m = startSite(t, backup)
		time.Sleep(10 * time.Second)
		m.expect("/latest", http.StatusServiceUnavailable, nil)
	})
}

func TestASingleRunEndsNoDoubtOnOneSourcesWord(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		stale := start(t, u.config())
		c := u.config()
		c.Source = []URL{URL(stale.url), URL("http://" + testcluster.Network.NewAddress())} // which gave it a third version
		m := startSite(t, c)
		m.await(u.publish(files{"file": {1}}))
		m.stop()
		stale.await(u.publish(files{"file": {2}}))
		u.refuse()
		c = copyOf(t, c)
		c.Once = true
		once := must(Open(c, logTo(t)))
		must(once.SyncOnce(t.Context(), time.Minute))
		check(t, once.Close())
		c.Once = false
		m = startSite(t, c)
		m.expect("/v/2/file", http.StatusOK, nil)
		m.expect("/latest", http.StatusServiceUnavailable, nil)
	})
}

func TestAWatermarkIsNotCarriedInCircles(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		var carried atomic.Int32
		var self atomic.Value
		loop := newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !slices.Contains(r.URL.Query()["id"], "stranger") {
				http.NotFound(w, r)
				return
			}
			carried.Add(1)
			proxyTo(self.Load().(string)).ServeHTTP(w, r)
		}))
		m := startSite(t, withSource(u.config(), loop.URL))
		self.Store(m.url)
		wire.CarryWatermark(t.Context(), []*wire.Client{wire.NewClient(m.url, http.DefaultClient)}, wire.Trip{ID: 1, Hops: 1000}, []string{"stranger"}, wire.Watermark{})
		if carried.Load() != 1 {
			t.Errorf("it was passed on %d times", carried.Load())
		}
	})
}
