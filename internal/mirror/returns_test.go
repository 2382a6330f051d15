package mirror

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/backup"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/dropped"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// A lossSite is a one-node origin whose recoveries hear no mirror.
type lossSite struct {
	*flotilla
	backup string
	tree   map[string]string // as last published
}

func simulateLoss(t *testing.T, test func(*lossSite)) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 1}, func(t *testing.T, origin *testcluster.Cluster) {
		test(&lossSite{flotilla: &flotilla{Cluster: origin, t: t, repo: origin.RepoFile}, tree: map[string]string{}})
	})
}

// listed returns a stopped mirror that the origin can fetch from.
func (s *lossSite) listed(name string) *volunteer {
	m := s.keyed(name)
	m.settings.Advertise = URL(m.proxy(s.t))
	return m
}

// change publishes files, and deletes those with no content.
func (s *lossSite) change(changes map[string]string) {
	written := map[string]string{}
	var deleted []string
	for path, content := range changes {
		if delete(s.tree, path); content == "" {
			deleted = append(deleted, path)
		} else {
			s.tree[path], written[path] = content, content
		}
	}
	s.version = s.Publish(written, deleted...)
}

// visit has stopped mirrors fetch the newest version, and stop again.
func (s *lossSite) visit(mirrors ...*volunteer) {
	for _, m := range mirrors {
		m.start(s.t).await(s.version)
		m.stop()
	}
}

func (s *lossSite) client() *control.Client { return s.Client(s.AdminKey) }

func (s *lossSite) backUp() {
	s.backup = s.t.TempDir()
	must(backup.Update(s.t.Context(), s.backup, backup.Options{Repo: s.Repo, Origin: s.client(), Timeout: time.Minute, Logger: logTo(s.t)}))
}

// loseDisk recovers the origin from the backup.
func (s *lossSite) loseDisk(without ...string) {
	node := s.Nodes[0]
	node.Wipe()
	source := must(backup.Open(s.backup, logTo(s.t)))
	defer source.Close()
	s.version = must(recovery.Options{
		ConfigFile: node.ConfigFile, DataDir: node.Dir, RootKeyFile: s.RootKey, Sources: []recovery.Source{source}, Logger: logTo(s.t),
		Choices: plan.Choices{Without: append(without, plan.SilentMirrors, plan.AcknowledgedVersions, node.Address)},
	}.Run(s.t.Context())).Version
	node.Start()
	node.AwaitVersion(s.version)
}

// comeBack starts mirrors, and gives the origin time to hear them.
func (s *lossSite) comeBack(mirrors ...*volunteer) {
	for _, m := range mirrors {
		m.start(s.t)
	}
	time.Sleep(2 * time.Minute)
}

func (s *lossSite) stages() []control.Stage {
	return must(control.ListStages.Do(s.t.Context(), s.client(), control.None{}))
}

// landAll lands the returned stages in the order of their numbers.
func (s *lossSite) landAll() {
	s.t.Helper()
	stages := s.stages()
	slices.SortStableFunc(stages, func(a, b control.Stage) int { return len(a.Name) - len(b.Name) })
	for _, stage := range stages {
		must(control.ResumeStage.Do(s.t.Context(), s.client(), stage.StageRevision))
		landed, err := testcluster.Change{Request: control.Request{FromStage: stage.StageRevision, AllowMassDelete: true}}.Send(s.t.Context(), s.client())
		check(s.t, err)
		s.version = landed.Version
	}
}

// wantHead compares the head with a tree, at some paths.
func (s *lossSite) wantHead(want map[string]string, paths ...string) {
	s.t.Helper()
	s.Nodes[0].AwaitVersion(s.version)
	origin := running{t: s.t, url: s.Nodes[0].URL}
	for _, path := range paths {
		status, got := origin.get(fmt.Sprintf("/v/%d/%s", s.version, path))
		if status == http.StatusNotFound {
			got = nil
		}
		if string(got) != want[path] {
			s.t.Errorf("%s has %q, not %q", path, got, want[path])
		}
	}
}

func (s *lossSite) problems() string {
	return strings.Join(must(s.Nodes[0].Reader().Status(s.t.Context())).Problems, "\n")
}

var returnSeeds = flag.Int("return-seeds", 6, "histories that missed mirrors give back")

// Mirrors skip versions and come back in any order, between landings and further recoveries.
// Few paths and contents make for many reverts and deletions.
func TestTheHeadEndsAsTheNewestVersionThatAnyMirrorHad(t *testing.T) {
	paths := []string{"a", "b", "dir/c", "dir/d", "deep/er/e"}
	for seed := range uint64(*returnSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulateLoss(t, func(s *lossSite) {
				random := rand.New(rand.NewPCG(seed, 0))
				mirrors := []*volunteer{s.listed("m0"), s.listed("m1"), s.listed("m2")}
				backedUp := 1 + random.IntN(3)
				for step := range 9 {
					changes := map[string]string{"index": fmt.Sprint(step)}
					for range 2 {
						changes[paths[random.IntN(len(paths))]] = []string{"", "x", "y"}[random.IntN(3)]
					}
					s.change(changes)
					if step == backedUp {
						s.backUp()
					}
					for i, m := range mirrors {
						if step == 4+2*i || (step < 4+2*i && random.IntN(3) == 0) {
							s.visit(m)
						}
					}
				}
				s.loseDisk()
				for _, i := range random.Perm(len(mirrors)) {
					s.comeBack(mirrors[i])
					switch random.IntN(4) {
					case 0:
						s.landAll()
						s.backUp()
					case 1:
						s.backUp()
						fallthrough
					case 2:
						s.loseDisk()
						s.comeBack()
					}
				}
				s.landAll()
				s.wantHead(s.tree, append(paths, "index")...)
				time.Sleep(offerFor + time.Minute)
				for _, m := range mirrors {
					if tars := dropped.Tars(m.settings.Data); len(tars) > 0 || m.awaitsSaving(m.store.VersionsBefore(trust.EpochSize, 1)[0].Version) {
						s.t.Errorf("a mirror wasn't released, and wrote %q", tars)
					}
				}
			})
		})
	}
}

func TestAMissedVersionReturnsWithTheRevertThatItsMirrorSkipped(t *testing.T) {
	simulateLoss(t, func(s *lossSite) {
		m := s.listed("m")
		s.change(map[string]string{"app": "good"})
		s.visit(m)
		s.change(map[string]string{"app": "bad", "leaked": "secret"})
		s.backUp()
		s.change(map[string]string{"app": "good", "leaked": "", "notes": "3"})
		s.visit(m)
		s.loseDisk()
		s.comeBack(m)
		s.landAll()
		s.wantHead(s.tree, "app", "leaked", "notes")
	})
}

// missOne has only one mirror get version 2, which comes after the backup.
func (s *lossSite) missOne() *volunteer {
	m := s.listed("m")
	s.change(map[string]string{"a": "1"})
	s.backUp()
	s.visit(m)
	s.change(map[string]string{"fix": "only in version 2"})
	s.visit(m)
	return m
}

func TestAMirrorKeepsAReturnedVersionUntilItsStageHasLanded(t *testing.T) {
	simulateLoss(t, func(s *lossSite) {
		m := s.missOne()
		s.loseDisk()
		s.comeBack(m)
		for range 2 {
			time.Sleep(offerFor + time.Minute)
			if len(s.stages()) != 1 || !m.awaitsSaving(2) || len(dropped.Tars(m.settings.Data)) > 0 {
				s.t.Fatalf("with the stages %v, the mirror doesn't wait", s.stages())
			}
			s.loseDisk()
			s.comeBack()
		}
		s.landAll()
		s.wantHead(s.tree, "fix")
		eventually(s.t, "the mirror to let go", func() bool { return !m.awaitsSaving(2) })
	})
}

func TestVersionsFromBeforeARotationReturn(t *testing.T) {
	simulateLoss(t, func(s *lossSite) {
		m := s.missOne()
		must(s.Admin.Rotate(s.t.Context(), s.RootKey))
		s.loseDisk()
		s.comeBack(m)
		s.landAll()
		s.wantHead(s.tree, "fix")
	})
}

func TestAMirrorWhoseAddressLeadsToAnotherWritesItsTar(t *testing.T) {
	simulateLoss(t, func(s *lossSite) {
		m := s.missOne()
		s.loseDisk()
		other := start(s.t, Config{Repo: s.repo, Data: s.t.TempDir()})
		other.await(s.version)
		m.start(s.t).address.Store(must(url.Parse(other.url)))
		s.comeBack()
		if !strings.Contains(s.problems(), "another server") {
			s.t.Errorf("the origin says %q", s.problems())
		}
		time.Sleep(offerFor)
		if tars := dropped.Tars(m.settings.Data); len(tars) != 1 || filesInTar(s.t, tars[0])["fix"] != s.tree["fix"] {
			s.t.Errorf("it wrote %q", tars)
		}
	})
}

func TestAFileThatAMirrorCouldNotReadReturnsOnceItCan(t *testing.T) {
	simulateLoss(t, func(s *lossSite) {
		m := s.missOne()
		s.loseDisk()
		objects := filepath.Join(m.settings.Data, store.DirName)
		rotInPacks(s.t, objects, []byte(s.tree["fix"]))
		s.comeBack(m)
		if !strings.Contains(s.problems(), "could not give 1") || !m.awaitsSaving(2) {
			s.t.Errorf("the origin says %q, and the mirror waits: %v", s.problems(), m.awaitsSaving(2))
		}
		check(s.t, m.store.Put(object.New([]byte(s.tree["fix"]))))
		s.comeBack()
		s.landAll()
		s.wantHead(s.tree, "fix")
	})
}

func TestAReturnThatMayLackADeletionSaysSoAndItsMirrorWritesATar(t *testing.T) {
	simulateLoss(t, func(s *lossSite) {
		skipper := s.listed("skipper")
		m := s.missOne()
		s.change(map[string]string{"fix": "", "other": "3"})
		s.visit(skipper)
		s.loseDisk()
		s.comeBack(m)
		first := s.stages()[0]
		must(control.DropStage.Do(s.t.Context(), s.client(), control.StageDrop{Name: first.Name, Through: first.Revision}))
		s.comeBack(skipper)
		if !strings.Contains(s.problems(), "perhaps without some deletions") {
			s.t.Errorf("the origin says %q", s.problems())
		}
		time.Sleep(offerFor)
		if len(dropped.Tars(skipper.settings.Data)) != 1 {
			s.t.Error("the mirror wrote no tar")
		}
	})
}

func TestReturnedStagesLandInOrderThoughTheLastOnesDateIsInForce(t *testing.T) {
	simulateLoss(t, func(s *lossSite) {
		const index = "dists/stable/InRelease"
		dated := func(day int) map[string]string {
			return map[string]string{index: fmt.Sprintf("Date: %02d Jan 1999 00:00:00 UTC\n", day)}
		}
		mirrors := []*volunteer{s.listed("m0"), s.listed("m1")}
		s.change(dated(1))
		s.backUp()
		for i, m := range mirrors {
			s.change(dated(10 + 10*i))
			s.visit(m)
		}
		s.loseDisk()
		for _, m := range mirrors {
			s.comeBack(m)
		}
		s.landAll()
		s.wantHead(s.tree, index)
	})
}

func TestAMirrorGivesBackAFileThatTheRecoveryLeftOutOfAVersion(t *testing.T) {
	simulateLoss(t, func(s *lossSite) {
		m := s.listed("m")
		s.change(map[string]string{"a": "1", "large": "only on the mirror"})
		s.backUp()
		s.visit(m)
		rotInPacks(s.t, s.backup, []byte(s.tree["large"]))
		s.loseDisk(plan.DamagedFiles)
		s.wantHead(nil, "large")
		s.comeBack(m)
		s.landAll()
		s.wantHead(s.tree, "a", "large")
	})
}

func TestARecoveryAsksAboutAMirrorThatAnnouncesAVersionAndGivesNoObjects(t *testing.T) {
	simulateLoss(t, func(s *lossSite) {
		m, node := s.missOne().start(s.t), s.Nodes[0]
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(m.url)))
		proxy.Transport = http.DefaultClient.Transport
		spent := newServer(s.t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, wire.PathObjects) {
				http.Error(w, "this month's traffic is spent", http.StatusServiceUnavailable)
				return
			}
			proxy.ServeHTTP(w, r)
		}))
		m.address.Store(new(url.URL))
		node.Wipe()
		source := must(backup.Open(s.backup, logTo(s.t)))
		defer source.Close()
		for _, without := range [][]string{{plan.SilentMirrors}, {plan.SilentMirrors, plan.DamagedFiles}} {
			_, err := recovery.Options{
				ConfigFile: node.ConfigFile, DataDir: node.Dir, RootKeyFile: s.RootKey, Mirrors: []string{spent.URL},
				Sources: []recovery.Source{source}, Choices: plan.Choices{Without: without}, Logger: logTo(s.t),
			}.Run(s.t.Context())
			if err == nil || !strings.Contains(err.Error(), "--without "+spent.URL) {
				s.t.Errorf("without %s: %v", without, err)
			}
		}
	})
}
