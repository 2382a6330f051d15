package mirror

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// A stagingSite is a real origin at version 1, and one mirror on a link of 1 MB/s.
type stagingSite struct {
	*flotilla
	mirror *volunteer
	admin  *control.Client
}

func simulateStaging(t *testing.T, diskLimit units.Bytes, test func(*testing.T, stagingSite)) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Retention: time.Minute}, func(t *testing.T, origin *testcluster.Cluster) {
		f := &flotilla{Cluster: origin, t: t, repo: origin.RepoFile}
		f.Publish(map[string]string{"first": "version"})
		m := f.keyed("mirror")
		m.settings.DownloadLimit, m.settings.DiskLimit = 1e6, diskLimit
		m.start(t).await(1)
		test(t, stagingSite{f, m, f.Client(f.AdminKey)})
	})
}

func stagedFile(i int) []byte { return noise(byte(100+i), 1e6) }

// spread adds files of 1 MB to a stage, and spreads it.
func (s stagingSite) spread(name string, from, to int) {
	content := map[string]string{}
	for i := from; i < to; i++ {
		content[fmt.Sprint("secret-path/", i)] = string(stagedFile(i))
	}
	outcome := must(testcluster.Change{Request: control.Request{Stage: name}, Files: content}.Send(s.t.Context(), s.admin))
	must(control.SpreadStage.Do(s.t.Context(), s.admin, *outcome.Staged))
}

func (s stagingSite) land(at control.StageRevision) uint64 {
	return must(testcluster.Change{Request: control.Request{FromStage: at}}.Send(s.t.Context(), s.admin)).Version
}

func (s stagingSite) view(name string) fleet.StageView {
	var view fleet.View
	check(s.t, s.Nodes[0].Reader().Fleet(s.t.Context(), &view))
	stage, _ := view.Stage(name)
	return stage
}

func (s stagingSite) awaitHeld(name string, revision uint64) {
	s.t.Helper()
	eventually(s.t, "the stage to arrive", func() bool { v := s.view(name); return v.Revision == revision && v.Holding == 1 })
}

func (s stagingSite) received() uint64 { return s.mirror.sources.pool.Received() }

func (s stagingSite) awaitStoredBelow(bytes int64) {
	s.t.Helper()
	eventually(s.t, "room to be freed", func() bool { return s.mirror.store.Stats().LiveBytes < bytes })
}

func (s stagingSite) diskHas(piece []byte) bool {
	for _, pack := range must(filepath.Glob(filepath.Join(s.mirror.settings.Data, store.DirName, "packs", "*"))) {
		if data, _ := os.ReadFile(pack); bytes.Contains(data, piece) { // it may just have been removed
			return true
		}
	}
	return false
}

func TestAStageSpreadsBehindAFixAndLandsWithoutContent(t *testing.T) {
	simulateStaging(t, 0, func(t *testing.T, s stagingSite) {
		s.spread("release", 0, 30)
		time.Sleep(12 * time.Second)
		if v := s.view("release"); v.Holding != 0 || v.Done < 0.1 || v.Done > 0.5 || v.AllIn < 15*time.Second || v.AllIn > 40*time.Second {
			t.Errorf("after 12 of 30 s it is %v", v)
		}
		s.mirror.await(s.Publish(map[string]string{"fix": "fix"}))
		if s.received() > 15e6 {
			t.Errorf("the fix came only after %d bytes", s.received())
		}

		s.spread("release", 30, 33)
		s.awaitHeld("release", 2)
		for item, err := range (manifest.Tree{Nodes: s.mirror.store.Nodes(), Root: s.mirror.store.Refs(refs.Stage)[0].Tree}).Walk(t.Context(), "") {
			if check(t, err); strings.Contains(item.Path, "secret") {
				t.Errorf("the mirror has the path %s", item.Path)
			}
		}
		before := s.received()
		for revision, last := range []int{29, 32} {
			version := s.land(control.StageRevision{Name: "release", Revision: uint64(revision + 1)})
			s.mirror.await(version)
			s.mirror.expect(fmt.Sprintf("/v/%d/secret-path/%d", version, last), 200, stagedFile(last))
			time.Sleep(time.Minute)
		}
		if more := s.received() - before; more > 100e3 || len(s.mirror.store.Refs(refs.Stage)) > 0 || len(s.mirror.store.Leases()) > 0 {
			t.Errorf("landing took %d bytes, and left %v and %v", more, s.mirror.store.Refs(refs.Stage), s.mirror.store.Leases())
		}
	})
}

func TestProgressOnAStageOutlastsRestartsAndItsLanding(t *testing.T) {
	simulateStaging(t, 0, func(t *testing.T, s stagingSite) {
		s.spread("release", 0, 30)
		var total uint64
		for _, meanwhile := range []func(){func() {}, func() { s.land(control.StageRevision{Name: "release"}) }} {
			eventually(t, "a third to arrive", func() bool { return s.received() > 10e6 })
			total += s.received()
			s.mirror.stop()
			meanwhile()
			s.mirror.start(t)
		}
		s.mirror.await(2)
		if total += s.received(); total > 33e6 {
			t.Errorf("30 MB took %d bytes", total)
		}
	})
}

func TestADroppedStageIsFreedWhetherOrNotItHasArrived(t *testing.T) {
	simulateStaging(t, 0, func(t *testing.T, s stagingSite) {
		s.spread("a", 0, 3)
		s.awaitHeld("a", 1)
		s.spread("b", 3, 30)
		time.Sleep(5 * time.Second)
		for _, name := range []string{"a", "b"} {
			must(control.DropStage.Do(t.Context(), s.admin, control.StageDrop{Name: name, Through: 1}))
		}
		s.awaitStoredBelow(10e3)
		if s.received() > 12e6 {
			t.Errorf("the mirror went on to %d bytes", s.received())
		}
	})
}

func TestAVersionTakesAStagesRoom(t *testing.T) {
	simulateStaging(t, 16<<20, func(t *testing.T, s stagingSite) {
		s.spread("release", 0, 10)
		s.awaitHeld("release", 1)
		s.mirror.await(s.Publish(map[string]string{"fix": string(noise(1, 8e6))}))
		eventually(t, "the origin to hear of it", func() bool { return s.view("release").NoRoom == 1 })

		s.Publish(nil, "fix")
		time.Sleep(firstShortageWait)
		s.awaitHeld("release", 1)
	})
}

func TestAStageThatCannotFitIsNotFetchedAndHoldsNoOtherUp(t *testing.T) {
	simulateStaging(t, 16<<20, func(t *testing.T, s stagingSite) {
		s.spread("huge", 0, 20)
		eventually(t, "the origin to hear of it", func() bool { return s.view("huge").NoRoom == 1 })
		s.spread("small", 20, 22)
		s.awaitHeld("small", 1)
		if status := s.mirror.status(); s.received() > 3e6 || status.DiskFull || len(status.Problems) > 0 {
			t.Errorf("after %d bytes the mirror says %+v", s.received(), status)
		}
	})
}

func TestAMirrorThatNeverFinishesAStageStillFollowsAndCleansUp(t *testing.T) {
	simulateStaging(t, 0, func(t *testing.T, s stagingSite) {
		s.mirror.stop()
		s.mirror.settings.DownloadLimit = 50e3
		s.mirror.start(t)
		s.spread("release", 0, 30)
		time.Sleep(10 * time.Second)
		passing := noise(1, 20e3)
		s.mirror.await(s.Publish(map[string]string{"fix": string(passing)}))
		s.mirror.await(s.Publish(nil, "fix"))
		time.Sleep(5 * time.Minute)
		if live := s.mirror.store.Stats().LiveBytes; s.mirror.store.Holds(object.Sum(passing)) || live < 12e6 || live > 20e6 {
			t.Errorf("the mirror has %d bytes; an expired file among them: %v", live, s.mirror.store.Holds(object.Sum(passing)))
		}
	})
}

func TestATakedownReachesAStageOnItsWay(t *testing.T) {
	simulateStaging(t, 0, func(t *testing.T, s stagingSite) {
		s.spread("release", 0, 10)
		arrived, coming := stagedFile(0)[1000:1064], stagedFile(9)[1000:1064]
		eventually(t, "the first file to arrive", func() bool { return s.diskHas(arrived) })
		for _, path := range []control.Path{"secret-path/0", "secret-path/9"} {
			must(s.Admin.TakeDown(t.Context(), control.Takedown{Path: path, Reason: "bad", Stage: control.StageRevision{Name: "release"}}))
		}
		s.awaitHeld("release", 1)
		for _, server := range must(s.Admin.Compliance(t.Context(), time.Minute)).Servers {
			if server.State != control.Complied || s.diskHas(arrived) || s.diskHas(coming) {
				t.Errorf("%+v; the mirror's disk has them: %v, %v", server, s.diskHas(arrived), s.diskHas(coming))
			}
		}
	})
}
