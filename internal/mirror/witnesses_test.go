package mirror

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// fallBehind publishes a version that takes the mirror 48 s, and returns the mirror's disk as it is 5 s later.
func (s stagingSite) fallBehind() Config {
	s.Publish(map[string]string{"large": string(noise(1, 6e6))})
	time.Sleep(5 * time.Second)
	s.mirror.stop()
	return copyOf(s.t, s.mirror.settings) // which has no mark
}

func (s stagingSite) awaitSwitch(version uint64) {
	for s.mirror.version() < version {
		time.Sleep(time.Millisecond)
	}
}

func simulateSlowMirror(t *testing.T, test func(*testing.T, stagingSite)) {
	simulateStaging(t, 0, func(t *testing.T, s stagingSite) {
		s.mirror.stop()
		s.mirror.settings.DownloadLimit = 125_000
		s.mirror.start(t)
		test(t, s)
	})
}

func TestAMirrorThatRebootsWhileBehindGivesItsVersion(t *testing.T) {
	simulateSlowMirror(t, func(t *testing.T, s stagingSite) {
		s.mirror.settings = s.fallBehind()
		for range 2 {
			s.mirror.start(t).expect("/latest", http.StatusOK, []byte("1\n"))
			s.mirror.stop()
			s.mirror.settings = copyOf(t, s.mirror.settings)
		}
		s.mirror.start(t).awaitSlowly(2)
		s.mirror.expect("/latest", http.StatusOK, []byte("2\n"))
	})
}

func TestAFullMirrorThatRebootsGivesItsVersion(t *testing.T) {
	simulateStaging(t, smallDisk, func(t *testing.T, s stagingSite) {
		s.replace(smallDisk)
		s.mirror.awaitFull()
		time.Sleep(time.Second)
		s.mirror.stop()
		s.mirror.settings = copyOf(t, s.mirror.settings)
		s.mirror.start(t).expect("/latest", http.StatusOK, []byte("1\n"))
	})
}

func TestASnapshotFromBeforeASwitchIsCaught(t *testing.T) {
	simulateSlowMirror(t, func(t *testing.T, s stagingSite) {
		snapshot := s.fallBehind()
		s.mirror.start(t)
		s.awaitSwitch(2)
		s.mirror.expect("/latest", http.StatusOK, []byte("2\n"))
		s.mirror.stop()
		s.mirror.settings = snapshot
		s.mirror.start(t)
		for range 600 {
			if status, body := s.mirror.get("/latest"); status == http.StatusOK && string(body) != "2\n" {
				t.Fatalf("/latest went back to %s", body)
			}
			if s.mirror.version() < 2 && s.mirror.floor.whyInDoubt(1) == nil {
				t.Fatal("the restored disk counts as proven")
			}
			time.Sleep(100 * time.Millisecond)
		}
		s.mirror.expect("/latest", http.StatusOK, []byte("2\n"))
	})
}

func TestASnapshotFromBeforeARunThatTrustedItsDiskIsCaught(t *testing.T) {
	simulateSlowMirror(t, func(t *testing.T, s stagingSite) {
		snapshot := s.fallBehind()
		s.mirror.settings.TrustOwnDisk = true
		s.mirror.start(t).awaitSlowly(2)
		s.mirror.expect("/latest", http.StatusOK, []byte("2\n"))
		s.mirror.stop()
		start(t, snapshot).expect("/latest", http.StatusServiceUnavailable, nil)
	})
}

func TestAMirrorThatRebootsWhileBehindWithoutItsKeyGivesItsVersion(t *testing.T) {
	simulateSlowMirror(t, func(t *testing.T, s stagingSite) {
		rebooted := s.fallBehind()
		rebooted.Key = ""
		start(t, rebooted).expect("/latest", http.StatusOK, []byte("1\n"))
	})
}

func (s stagingSite) waitCounts(version uint64) bool {
	const within = 3 * time.Second
	_, err := admin.AwaitFleet(s.t.Context(), s.Repo, admin.Goal{Version: version, Deadline: within}, within)
	return err == nil
}

func TestAWaitLeavesOutARebootedMirrorThatWithholdsLatest(t *testing.T) {
	simulateSlowMirror(t, func(t *testing.T, s stagingSite) {
		s.mirror.settings = s.fallBehind()
		s.restartOrigin() // so that nobody remembers
		s.mirror.start(t)
		time.Sleep(3 * time.Second)
		if s.waitCounts(1) {
			t.Error("the wait counts a mirror whose /latest fails")
		}
		s.mirror.expect("/latest", http.StatusServiceUnavailable, nil)
		s.awaitSwitch(2)
		if !s.waitCounts(2) {
			t.Error("the wait leaves out a mirror that has caught up")
		}
	})
}

func (s stagingSite) restartOrigin() {
	for _, node := range s.Nodes {
		node.Stop()
	}
	for _, node := range s.Nodes {
		node.Start()
	}
	time.Sleep(10 * time.Second)
}

// reboot starts a stopped mirror with no mark.
func (v *volunteer) reboot(t *testing.T) *volunteer {
	v.settings = copyOf(t, v.settings)
	return v.start(t)
}

// simulateThreeNodes has a mirror with a key and a slow link, which holds version 1.
func simulateThreeNodes(t *testing.T, test func(*testing.T, *flotilla, *volunteer)) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, origin *testcluster.Cluster) {
		f := &flotilla{Cluster: origin, t: t, repo: origin.RepoFile}
		f.Publish(map[string]string{"first": "version"})
		m := f.keyed("mirror")
		m.settings.DownloadLimit = 125_000
		m.start(t).await(1)
		test(t, f, m)
	})
}

func TestAMirrorThatWasOffGivesItsVersionUnderANewLeader(t *testing.T) {
	simulateThreeNodes(t, func(t *testing.T, f *flotilla, m *volunteer) {
		m.stop()
		f.Leader().Stop()
		f.Publish(map[string]string{"large": string(noise(1, 6e6))})
		m.reboot(t).expect("/latest", http.StatusOK, []byte("1\n"))
		m.expect("/healthz", http.StatusOK, nil)
	})
}

func TestAKeylessMirrorThatRebootsWhileBehindGivesItsVersion(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m := start(t, c)
		m.await(u.publish(files{"file": {1}}))
		m.stop()
		u.publish(files{"file": noise(2, 1<<20)})
		u.refuseContent()
		start(t, copyOf(t, c)).expect("/latest", http.StatusOK, []byte("1\n"))
	})
}

func TestInAnOutagePeersTellARebootFromARestore(t *testing.T) {
	simulateFleet(t, 1, func(t *testing.T, f *flotilla) {
		leaf := f.leaves[0]
		time.Sleep(5 * time.Second)
		leaf.stop()
		snapshot := copyOf(t, leaf.settings)
		leaf.start(t)
		f.publish()
		f.await()
		for _, node := range f.Nodes {
			node.Stop()
		}
		leaf.stop()
		leaf.reboot(t).expect("/latest", http.StatusOK, []byte("2\n"))
		leaf.stop()

		leaf.settings = snapshot
		leaf.settings.DownloadLimit = 50_000
		leaf.start(t).expect("/latest", http.StatusServiceUnavailable, nil)
		for _, node := range f.Nodes { // which alone may have been told of a third version
			node.Start()
		}
		leaf.awaitSlowly(2)
		leaf.expect("/latest", http.StatusOK, []byte("2\n"))
	})
}

func TestAnOriginThatHasRestartedIsReminded(t *testing.T) {
	simulateSlowMirror(t, func(t *testing.T, s stagingSite) {
		s.restartOrigin()
		time.Sleep(2 * remindEvery)
		for _, node := range s.Nodes {
			if heard := must(node.Reader().ReportWatermark(t.Context(), s.mirror.witnesses.ids(), wire.Watermark{})); heard != (wire.Watermark{Version: 1}) {
				t.Errorf("a node remembers %+v", heard)
			}
		}
	})
}

func TestABackupIsCaughtThoughItsDiskOrKeyHasBeenReplacedSince(t *testing.T) {
	for name, replace := range map[string]func(*flotilla, *Config){
		"disk": func(f *flotilla, c *Config) { c.Data = f.t.TempDir() },
		"key":  func(f *flotilla, c *Config) { c.Key = f.keyed("other").settings.Key },
	} {
		t.Run(name, func(t *testing.T) {
			simulateThreeNodes(t, func(t *testing.T, f *flotilla, m *volunteer) {
				m.stop()
				backup := copyOf(t, m.settings)
				f.Publish(map[string]string{"large": string(noise(1, 6e6))})
				replace(f, &m.settings)
				m.start(t).awaitSlowly(2)
				m.stop()
				for _, node := range f.Nodes[1:] { // which leaves a witness, and no leader to tell of the check-ins
					node.Stop()
				}
				time.Sleep(10 * time.Second)
				start(t, backup).expect("/latest", http.StatusServiceUnavailable, nil)
			})
		})
	}
}

// heardBy returns what the origin remembers of a mirror.
func (r *running) heardBy(u *upstream) wire.Watermark {
	return must(wire.NewClient(u.URL, http.DefaultClient).ReportWatermark(r.t.Context(), r.witnesses.ids(), wire.Watermark{}))
}

func TestInABurstTheOriginIsToldLittleAndNeverVouchesForTooLittle(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		var reports atomic.Int32
		u.intercept.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == wire.PathWatermark && r.URL.Query().Get("version") != "0" {
				reports.Add(1)
			}
			return false
		}))
		m := start(t, u.config())
		const versions = 3 * burstReports
		for i := range versions {
			m.await(u.publish(files{"file": {byte(i)}}))
			if heard := m.heardBy(u); !heard.Rising && heard.Version != m.version() {
				t.Fatalf("at version %d the origin has %+v", m.version(), heard)
			}
		}
		time.Sleep(2 * burstEnds)
		if heard := m.heardBy(u); heard != (wire.Watermark{Version: versions}) || reports.Load() > burstReports+2 {
			t.Errorf("after %d reports the origin has %+v", reports.Load(), heard)
		}
	})
}

func TestAMirrorInDoubtDoesNotVouchForItself(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool { // as a release that takes none
			if r.URL.Path == wire.PathWatermark {
				http.NotFound(w, r)
			}
			return r.URL.Path == wire.PathWatermark
		}))
		snapshot := snapshotAtOne(t, u)
		u.refuseContent()
		for range 2 {
			m := start(t, copyOf(t, snapshot))
			time.Sleep(2 * remindEvery)
			m.expect("/latest", http.StatusServiceUnavailable, nil)
			m.stop()
		}
	})
}

func TestAWitnessThatMissedASwitchIsOverruledByASlowerOne(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		peer := start(t, u.config())
		distant := newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != wire.PathWatermark {
				http.NotFound(w, r)
				return
			}
			time.Sleep(2 * time.Second)
			proxyTo(peer.url).ServeHTTP(w, r)
		}))
		c := u.config()
		m := start(t, c, distant.URL)
		m.await(u.publish(files{"file": {1}}))
		time.Sleep(5 * time.Second)
		m.stop()
		snapshot := copyOf(t, c)
		u.refuse(wire.PathWatermark)
		m = start(t, c)
		m.await(u.publish(files{"file": noise(2, 1<<20)}))
		time.Sleep(5 * time.Second)
		m.expect("/latest", http.StatusOK, []byte("2\n")) // though the origin can't be told
		m.stop()

		u.refuseContent()
		start(t, snapshot).expect("/latest", http.StatusServiceUnavailable, nil)
	})
}

func TestAWitnessThatClaimsTooMuchDelaysOnlyUntilTheHead(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m := start(t, c)
		m.await(u.publish(files{"file": {1}}))
		m.stop()
		must(wire.NewClient(u.URL, http.DefaultClient).ReportWatermark(t.Context(), m.witnesses.ids(), wire.Watermark{Version: 1 << 60}))
		u.refuse(wire.PathHead)
		m = start(t, copyOf(t, c))
		m.expect("/latest", http.StatusServiceUnavailable, nil)
		u.intercept.Store(nil)
		time.Sleep(5 * time.Second)
		m.expect("/latest", http.StatusOK, []byte("1\n"))
	})
}

func TestAPeerThatKeepsFailingIsReplacedAsAWitness(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		gone := start(t, u.config())
		m := start(t, u.config(), gone.url)
		m.await(u.publish(files{"file": {1}}))
		gone.stop()
		others := []string{start(t, u.config()).url, start(t, u.config()).url} // which are enough to vouch
		m.sources.advise(others, nil)
		for _, want := range [][]string{{gone.url, others[0], others[1]}, others} {
			time.Sleep(replaceWitnessAfter * 3 / 4)
			if got := m.witnesses.state().Peers; !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
				t.Errorf("its witnesses are %q, want %q", got, want)
			}
		}
	})
}

// dropDirect has the origin fail every report of a watermark while cut is set, unless it came by way of relayURL.
func dropDirect(u *upstream, relay *running, fail http.HandlerFunc) (relayURL string, cut *atomic.Bool) {
	cut = new(atomic.Bool)
	var passing atomic.Int32
	front := newServer(u.T, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("to") == u.URL {
			time.Sleep(time.Millisecond)
			passing.Add(1)
			defer passing.Add(-1)
		}
		proxyTo(relay.url).ServeHTTP(w, r)
	}))
	u.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		dropped := cut.Load() && r.URL.Path == wire.PathWatermark && passing.Load() == 0
		if dropped {
			fail(w, r)
		}
		return dropped
	}))
	return front.URL, cut
}

func TestARestoreIsCaughtThoughTheMirrorWasCutOffFromTheOnlyWitnessLeft(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"refused": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) },
		"dropped": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, u *upstream) {
				relay := start(t, u.config())
				relayURL, cut := dropDirect(u, relay, fail)
				c := u.config()
				m := start(t, c, relayURL)
				m.await(u.publish(files{"file": {1}}))
				m.stop()
				backup := copyOf(t, c)
				m = start(t, c, relayURL)
				time.Sleep(time.Second)
				cut.Store(true)
				for version, within := range []time.Duration{2 * detourAfter, detourAfter / 2} {
					m.await(u.publish(files{"file": noise(byte(version), 1<<20)}))
					time.Sleep(within)
					cut.Store(false)
					if heard := m.heardBy(u); heard.Version != m.version() {
						t.Errorf("%v after the switch to %d, the origin has %+v", within, m.version(), heard)
					}
					cut.Store(true)
				}
				m.stop()
				relay.stop()
				u.refuseContent()
				start(t, backup).expect("/latest", http.StatusServiceUnavailable, nil)
			})
		})
	}
}

func TestAWitnessThatWasOutOfTouchVouchesForNoBackup(t *testing.T) {
	for name, c := range map[string]struct{ backup, lastHeard uint64 }{
		"before the backup": {backup: 2, lastHeard: 1},
		"after the backup":  {backup: 1, lastHeard: 3},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, u *upstream) {
				settings := u.config()
				var backup Config
				for version := uint64(1); version <= 4; version++ {
					if version > c.lastHeard {
						u.refuse(wire.PathWatermark)
					}
					m := start(t, settings)
					m.await(u.publish(files{"file": noise(byte(version), 1<<20)}))
					m.stop()
					if version == c.backup {
						backup = copyOf(t, settings)
					}
				}
				u.refuseContent()
				m := start(t, backup)
				time.Sleep(time.Minute)
				if bound := m.floor.possible.Load(); bound != 4 {
					t.Errorf("it would give /latest at version %d, after offering 4", bound)
				}
				m.expect("/latest", http.StatusServiceUnavailable, nil)
			})
		})
	}
}

func TestAMirrorPassesWatermarksOnlyToTheRepositorysServers(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		stranger := newServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a stranger was called") }))
		listed, m := start(t, u.config()), start(t, u.config())
		u.list(time.Now(), listed.url)
		eventually(t, "the list", func() bool { return m.lists("0") })
		for to, want := range map[string]bool{u.URL: true, listed.url: true, stranger.URL: false} {
			err := wire.NewClient(m.url, http.DefaultClient).PassOnWatermark(t.Context(), to, []string{"id"}, wire.Watermark{Version: 1})
			if (err == nil) != want {
				t.Errorf("passing one to %s gave %v", to, err)
			}
		}
	})
}

func TestLatestNeverPassesWhatEnoughWitnessesKnow(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m := start(t, c)
		m.await(u.publish(files{"file": {1}}))
		m.stop()
		backup := copyOf(t, c)
		u.refuse(wire.PathWatermark)
		m = start(t, c)
		m.await(u.publish(files{"file": noise(2, 1<<20)}))
		for range 2 { // and after a restart
			time.Sleep(time.Minute)
			m.expect("/v/2/file", http.StatusOK, nil)
			m.expect("/latest", http.StatusOK, []byte("1\n"))
			if problems := m.status().Problems; len(problems) != 1 || m.whyWithheld() == nil {
				t.Errorf("it says %q", problems)
			}
			m.stop()
			m = start(t, c)
		}
		u.intercept.Store(nil)
		time.Sleep(time.Minute)
		m.expect("/latest", http.StatusOK, []byte("2\n"))
		m.stop()
		u.refuseContent()
		start(t, backup).expect("/latest", http.StatusServiceUnavailable, nil)
	})
}

func TestAWitnessThatWasCutOffAtTheBackupDoesNotVouchAlone(t *testing.T) {
	for _, cutOff := range []string{"origin", "peer"} {
		t.Run(cutOff, func(t *testing.T) {
			simulate(t, func(t *testing.T, u *upstream) {
				peer := start(t, u.config())
				var cut atomic.Bool
				front := newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == wire.PathWatermark && (cut.Load() || r.URL.Query().Has("to")) {
						w.WriteHeader(http.StatusBadGateway)
						return
					}
					proxyTo(peer.url).ServeHTTP(w, r)
				}))
				c := u.config()
				m := start(t, c, front.URL)
				m.await(u.publish(files{"file": {1}}))
				time.Sleep(time.Second)
				m.stop()
				backup := copyOf(t, c)

				if cut.Store(cutOff == "peer"); cutOff == "origin" {
					u.refuse(wire.PathWatermark)
				}
				m = start(t, c, front.URL)
				m.await(u.publish(files{"file": noise(2, 1<<20)}))
				m.expect("/latest", http.StatusOK, []byte("2\n"))
				m.stop()

				// Now the one that was cut off answers, and the other doesn't.
				if cut.Store(false); cutOff == "origin" {
					peer.stop()
					u.refuseContent()
				} else {
					u.refuse()
				}
				backup.DownloadLimit = 1000
				m = start(t, backup)
				time.Sleep(time.Minute)
				m.expect("/latest", http.StatusServiceUnavailable, nil)
			})
		})
	}
}

func TestAPledgeFromAnOutageEndsBeforeLatestMoves(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		peer := start(t, u.config())
		c := u.config()
		m := start(t, c, peer.url)
		m.await(u.publish(files{"file": {1}}))
		u.refuse()
		time.Sleep(2 * remindEvery)
		backup := copyOf(t, c) // as a power cut leaves it
		rebooted := start(t, copyOf(t, backup))
		rebooted.expect("/latest", http.StatusOK, []byte("1\n"))
		rebooted.stop()

		u.intercept.Store(nil)
		m.await(u.publish(files{"file": noise(2, 1<<20)}))
		m.expect("/latest", http.StatusOK, []byte("2\n"))
		m.stop()
		u.refuse()
		backup.DownloadLimit = 1000
		start(t, backup).expect("/latest", http.StatusServiceUnavailable, nil)
	})
}

func TestAFormerSourceVouchesForNoBackup(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		first, second := start(t, u.config()), start(t, u.config())
		c := u.config()
		c.Source = []URL{URL(first.url)}
		m := run(t, must(Open(c, logTo(t))))
		m.await(u.publish(files{"file": {1}}))
		m.stop()
		backup := copyOf(t, c)
		c.Source = []URL{URL(second.url)}
		m = run(t, must(Open(c, logTo(t))))
		m.await(u.publish(files{"file": noise(2, 1<<20)}))
		m.expect("/latest", http.StatusOK, []byte("2\n"))
		m.stop()
		backup.DownloadLimit = 1000
		run(t, must(Open(backup, logTo(t)))).expect("/latest", http.StatusServiceUnavailable, nil)
	})
}

func TestACopyOfAMirrorsFolderGetsItsOwnName(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		quick := start(t, c)
		quick.await(u.publish(files{"file": {1}}))
		quick.stop()
		copied := copyOf(t, c)
		copied.DownloadLimit = 1000
		quick = start(t, c)
		slow := start(t, copied)
		slow.expect("/latest", http.StatusOK, []byte("1\n"))
		for seed := range byte(2) {
			quick.await(u.publish(files{"file": noise(seed, 1<<20)}))
		}
		time.Sleep(2 * remindEvery)
		slow.stop()
		start(t, copyOf(t, copied)).expect("/latest", http.StatusOK, []byte("1\n"))
	})
}

func TestLatestFollowsAnOriginThatHasShrunkToOneNode(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		repo := must(config.LoadRepo(c.Repo))
		repo.Origins = append(repo.Origins, testcluster.Network.NewAddress(), testcluster.Network.NewAddress())
		check(t, repo.Save(c.Repo))
		m := start(t, c)
		m.await(u.publish(files{"file": {1}}))
		list := trust.MirrorList{Repository: "test", Time: time.Now(), Origins: []string{u.URL}}
		check(t, u.board.PostMirrors(must(u.online.SignMirrors(list))))
		m.await(u.publish(files{"file": {2}}))
		m.expect("/latest", http.StatusOK, []byte("2\n"))
	})
}

// withPublicURLs gives a mirror the origin's address as one of origin_urls, beside so many dead ones.
func withPublicURLs(t *testing.T, u *upstream, dead int) Config {
	c := u.config()
	repo := must(config.LoadRepo(c.Repo))
	repo.PublicURLs = []string{u.URL}
	for range dead {
		repo.PublicURLs = append(repo.PublicURLs, "http://"+testcluster.Network.NewAddress())
	}
	check(t, repo.Save(c.Repo))
	return c
}

func TestLatestFollowsAnOriginThatHasShrunkBehindItsFronts(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		m := start(t, withPublicURLs(t, u, 2))
		m.await(u.publish(files{"file": {1}}))
		list := trust.MirrorList{Repository: "test", Time: time.Now(), Origins: []string{"http://" + testcluster.Network.NewAddress()}}
		check(t, u.board.PostMirrors(must(u.online.SignMirrors(list))))
		m.await(u.publish(files{"file": {2}}))
		m.expect("/latest", http.StatusOK, []byte("2\n"))
	})
}

func TestLatestGoesOnWithoutItsPeersWhileEnoughOfTheOriginIsTold(t *testing.T) {
	for name, dead := range map[string]int{"behind a CDN": 0, "one of two fronts is down": 1} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, u *upstream) {
				peer := start(t, u.config())
				u.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
					refused := dead == 0 && r.Method == http.MethodPost
					if refused {
						w.WriteHeader(http.StatusMethodNotAllowed)
					}
					return refused
				}))
				m := start(t, withPublicURLs(t, u, dead), peer.url)
				m.await(u.publish(files{"file": {1}}))
				time.Sleep(2 * remindEvery)
				peer.stop()
				m.await(u.publish(files{"file": {2}}))
				time.Sleep(2 * burstEnds)
				m.expect("/latest", http.StatusOK, []byte("2\n"))
			})
		})
	}
}

func TestHeartbeatsEndTheDoubtOfAMirrorWhoseSpareSourceIsDown(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		const slowBy = 15 * time.Second // the mirror's clock
		beat := func() {
			check(t, u.board.PostHeartbeat(must(u.online.SignHeartbeat(trust.Heartbeat{Repository: "test", Version: 1, KeySeq: 1, Time: time.Now().Add(slowBy)}))))
		}
		live := start(t, u.config())
		c := u.config()
		c.Source = []URL{URL(live.url), URL("http://" + testcluster.Network.NewAddress())}
		m := run(t, must(Open(c, logTo(t))))
		m.await(u.publish(files{"file": {1}}))
		beat()
		m.stop()
		time.Sleep(time.Minute)
		m = run(t, must(Open(copyOf(t, c), logTo(t))))
		time.Sleep(time.Minute)
		for range 2 {
			m.expect("/latest", http.StatusServiceUnavailable, nil)
			beat()
			time.Sleep(time.Minute)
		}
		m.expect("/latest", http.StatusOK, []byte("1\n"))
	})
}

func TestTheRetentionOfWhatLatestNamesBeginsWhenItMovesOn(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.retention = 10 * time.Second
		m := start(t, u.config())
		m.await(u.publish(files{"file": {1}}))
		u.refuse(wire.PathWatermark)
		m.await(u.publish(files{"file": {2}}))
		m.await(u.publish(files{"file": {3}}))
		time.Sleep(3 * u.retention)
		m.expect("/latest", http.StatusOK, []byte("1\n"))
		if held := m.store.VersionNumbers(); !slices.Equal(held, []uint64{1, 3}) {
			t.Fatalf("while /latest gives 1 it holds %v", held)
		}
		u.intercept.Store(nil)
		for m.toldVersion() == 1 {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(u.retention - time.Millisecond)
		if held := m.store.VersionNumbers(); len(held) != 2 {
			t.Errorf("just within the retention it holds %v", held)
		}
		time.Sleep(3 * time.Second)
		if held := m.store.VersionNumbers(); len(held) != 1 {
			t.Errorf("after the retention it holds %v", held)
		}
	})
}

func TestAPowerCutSoonAfterTheOriginWentDownCostsNoLatest(t *testing.T) {
	simulateFleet(t, 1, func(t *testing.T, f *flotilla) {
		leaf := f.leaves[0]
		time.Sleep(5 * time.Second)
		leaf.witnesses.remind() // so that the next is far off
		time.Sleep(time.Second)
		for _, node := range f.Nodes {
			node.Stop()
		}
		time.Sleep(remindEvery / 2)
		cut := copyOf(t, leaf.settings)
		leaf.stop()
		leaf.settings = cut
		leaf.start(t).expect("/latest", http.StatusOK, []byte("1\n"))
	})
}

func TestAMirrorWhosePeersHaveGoneGivesItsVersionAfterAReboot(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		gone, other := start(t, u.config()), start(t, u.config())
		c := u.config()
		m := start(t, c, gone.url, other.url)
		m.await(u.publish(files{"file": {1}}))
		time.Sleep(time.Second)
		gone.stop()
		m.sources.advise([]string{other.url}, nil)
		time.Sleep(replaceNeededAfter + 3*remindEvery)
		m.stop()
		u.publish(files{"file": noise(2, 1<<20)})
		c.DownloadLimit = 1000
		start(t, copyOf(t, c), other.url).expect("/latest", http.StatusOK, []byte("1\n"))
	})
}

func TestARestoredMirrorThatSkipsAheadNeverGivesItsBackupsVersion(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m := start(t, c)
		m.await(u.publish(files{"file": {1}}))
		m.stop()
		backup := copyOf(t, c)
		m = start(t, c)
		m.await(u.publish(files{"file": {2}}))
		m.expect("/latest", http.StatusOK, []byte("2\n"))
		m.stop()

		check(t, errors.Join(os.RemoveAll(c.Data), os.Rename(backup.Data, c.Data))) // the mark stays
		u.publish(files{"file": {3}})
		u.refuse(wire.PathWatermark)
		for range 2 { // and after a restart
			m = start(t, c)
			m.await(3)
			time.Sleep(time.Minute)
			m.expect("/latest", http.StatusServiceUnavailable, nil)
			m.stop()
		}
		u.intercept.Store(nil)
		start(t, c).expect("/latest", http.StatusOK, []byte("3\n"))
	})
}
