package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
)

func (s stagingSite) tag(name string, version uint64) {
	must(s.admin.Tag(s.t.Context(), control.Tagging{Name: name, Version: version}))
}

// replace publishes so many bytes in place of the last that it published.
func (s stagingSite) replace(size int) uint64 {
	s.content = noise(byte(s.version), size)
	s.version = s.Publish(map[string]string{"file": string(s.content)})
	return s.version
}

// runOnce is a run with --once that is killed after that long. It returns the version and the bytes that it leaves.
func (s stagingSite) runOnce(killAfter time.Duration) (version uint64, stored int64) {
	ctx, kill := context.WithCancel(s.t.Context())
	defer time.AfterFunc(killAfter, kill).Stop()
	c := s.mirror.settings
	c.Once = true
	m := must(Open(c, logTo(s.t)))
	defer func() { check(s.t, m.Close()) }()
	m.expirer.clock = func() uptime { return uptime{"simulated", time.Since(time.Unix(0, 0))} }
	if _, err := m.SyncOnce(ctx, time.Minute); err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrFull) {
		s.t.Fatal(err)
	}
	logStore(s.t, m.store)
	return m.version(), m.store.Stats().LiveBytes
}

func logStore(t *testing.T, s *store.Store) {
	t.Logf("versions %v, leases %v, %d other refs, %+v", s.VersionNumbers(), s.Leases(), len(s.Refs(refs.Stage, refs.Patch)), s.Stats())
}

func TestATargetThatIsTooLargeGivesWayToARepair(t *testing.T) {
	simulateStaging(t, 24e6, func(t *testing.T, s stagingSite) {
		s.mirror.await(s.replace(12e6))
		served := s.content
		s.replace(20e6)
		s.mirror.awaitFull()
		s.mirror.stop()
		check(t, os.Remove(filepath.Join(s.mirror.settings.Data, store.DirName, "packs", "00000002.pack")))
		s.mirror.settings.DiskLimit -= 4e6 // as if the target had taken the pack's room
		s.mirror.start(t)
		time.Sleep(5 * time.Minute)
		s.mirror.expect("/v/2/file", http.StatusOK, served)
	})
}

func TestATagThatIsTooLargeKeepsOutNoOther(t *testing.T) {
	simulateStaging(t, smallDisk, func(t *testing.T, s stagingSite) {
		s.mirror.stop()
		s.tag("small", s.replace(10))
		s.tag("large", s.replace(smallDisk))
		s.replace(10)
		s.mirror.settings.KeepTags = true
		s.mirror.start(t)
		time.Sleep(time.Minute)
		s.mirror.expect("/v/small/file", http.StatusOK, nil)
		if problems := fmt.Sprint(s.mirror.status().Problems); !strings.Contains(problems, "tag large") {
			t.Errorf("its problems are %s", problems)
		}
	})
}

func TestATagThatNoSourceHasStopsNoCleanUp(t *testing.T) {
	simulateStaging(t, 0, func(t *testing.T, s stagingSite) {
		s.tag("missing", 1)
		s.mirror.await(s.replace(10))
		time.Sleep(5 * time.Minute)
		s.tag("held", 2)
		s.mirror.await(s.replace(10))
		site := start(t, Config{Repo: s.repo, Data: t.TempDir(), Source: []URL{URL(s.mirror.url)}, KeepTags: true})
		eventually(t, "the tag", func() bool { return site.store.Kept().Count == 2 })
		for _, size := range []int{2e6, 10} {
			site.await(s.replace(size))
		}
		time.Sleep(5 * time.Minute)
		if stored := site.store.Stats().LiveBytes; stored > 1e6 {
			t.Errorf("it still has %d bytes", stored)
		}
	})
}

func TestOnceFreesAnUnfinishedTagForItsTarget(t *testing.T) {
	simulateStaging(t, smallDisk, func(t *testing.T, s stagingSite) {
		s.mirror.stop()
		s.tag("large", s.replace(smallDisk))
		s.replace(10)
		s.mirror.settings.KeepTags = true
		s.runOnce(6 * time.Second)
		head := s.replace(5e6)
		if version, _ := s.runOnce(time.Hour); version != head {
			t.Errorf("it is on version %d of %d", version, head)
		}
	})
}

func TestOnceFreesAnUnfinishedStage(t *testing.T) {
	simulateStaging(t, 0, func(t *testing.T, s stagingSite) {
		s.spread("release", 0, 10)
		eventually(t, "the stage to begin", func() bool { return s.received() > 2e6 })
		s.mirror.stop()
		s.replace(2e6)
		s.runOnce(time.Hour)
		s.replace(10)
		if _, stored := s.runOnce(time.Hour); stored > 1e6 {
			t.Errorf("it still has %d bytes", stored)
		}
	})
}

func TestASmallStageOvertakesALargeOne(t *testing.T) {
	simulateStaging(t, 0, func(t *testing.T, s stagingSite) {
		s.spread("release", 0, 30)
		eventually(t, "the stage to begin", func() bool { return s.received() > 1e6 })
		s.spread("urgent", 30, 31)
		s.awaitHeld("urgent", 1)
		if s.received() > 20e6 {
			t.Errorf("its first revision came only after %d bytes", s.received())
		}
		s.spread("urgent", 31, 32)
		s.awaitHeld("urgent", 2)
		if s.received() > 30e6 {
			t.Errorf("it came only after %d bytes", s.received())
		}
	})
}

func TestADownloadKeepsOnlyItsFileOfAnExpiredVersion(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.retention = time.Minute
		disc := noise(1, 4<<20)
		m := start(t, u.config())
		m.await(u.publish(files{"disc": disc, "nightly": noise(2, 4<<20)}))
		response := must(http.Get(m.url + "/v/1/disc")) //nolint:bodyclose // it is closed below
		defer response.Body.Close()
		m.await(u.publish(files{"disc": nil, "nightly": {2}}))
		var got bytes.Buffer
		for range 30 {
			must(io.CopyN(&got, response.Body, 64<<10))
			time.Sleep(10 * time.Second)
		}
		stored := m.store.Stats().LiveBytes
		if _, err := io.Copy(&got, response.Body); !bytes.Equal(got.Bytes(), disc) || stored > 5<<20 {
			t.Errorf("%d bytes came, while %d were stored: %v", got.Len(), stored, err)
		}
		eventually(t, "the file to be freed", func() bool { return m.store.Stats().LiveBytes < 1<<20 })
	})
}

func TestHalfATagOutlastsARestartWithoutTheOrigin(t *testing.T) {
	simulateStaging(t, 0, func(t *testing.T, s stagingSite) {
		s.mirror.stop()
		s.tag("large", s.replace(10e6))
		s.replace(10)
		s.mirror.settings.KeepTags = true
		s.runOnce(6 * time.Second)
		s.Nodes[0].Stop()
		s.mirror.start(t)
		time.Sleep(2 * time.Minute)
		if stored := s.mirror.store.Stats().LiveBytes; stored < 3e6 {
			t.Errorf("only %d bytes are left", stored)
		}
	})
}
