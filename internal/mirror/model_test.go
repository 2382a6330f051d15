package mirror

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
)

var modelSeeds = flag.Uint64("seeds", 4, "how many histories TestAMirrorWithRoomForTwoVersionsBecomesCurrent tries")

const (
	largestVersion = 3e6
	// roomForTwo also has the store's reserve and its catalog, but no room for a patch.
	roomForTwo = 2*largestVersion + 6.5e6
)

// Whatever stages, tags, patches and stops have left on its disk, a mirror catches up, and ends with no lease.
func TestAMirrorWithRoomForTwoVersionsBecomesCurrent(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulateStaging(t, roomForTwo, func(_ *testing.T, s stagingSite) {
				h := &randomHistory{stagingSite: s, random: rand.New(rand.NewPCG(seed, 0)), tags: map[string]uint64{}}
				h.replace(largestVersion)
				for range 2 {
					for range 12 {
						h.step()
					}
					h.wantCurrent()
				}
			})
		})
	}
}

type randomHistory struct {
	stagingSite
	random *rand.Rand
	steps  int
	stages []string
	tags   map[string]uint64
}

func (h *randomHistory) step() {
	h.steps++
	name := fmt.Sprint("step-", h.steps)
	kind := h.random.IntN(9)
	h.t.Logf("%s is of kind %d, at version %d", name, kind, h.version)
	switch kind {
	case 0, 1:
		h.replace(largestVersion - h.random.IntN(1e6))
	case 2, 3:
		h.editAllThrough()
	case 4:
		h.spreadStage(5)
	case 5:
		h.dropStages()
	case 6:
		h.tag(name, h.version)
		h.tags[name] = h.version
	case 7, 8:
		h.mirror.stop()
		h.tag(name, h.replace(largestVersion)) // which the mirror skips
		h.tags[name] = h.version
		h.replace(largestVersion)
		h.mirror.settings.KeepTags = h.random.IntN(3) > 0
		if kind == 8 {
			h.runOnce(h.moment())
		}
		h.mirror.start(h.t)
	}
	time.Sleep(h.moment())
}

// moment is usually within a transfer, and sometimes beyond the retention.
func (h *randomHistory) moment() time.Duration { return 150 * time.Millisecond << h.random.IntN(11) }

// editAllThrough publishes a change that travels as a patch.
func (h *randomHistory) editAllThrough() {
	h.content = slices.Clone(h.content)
	edits := noise(byte(200+h.steps), len(h.content))
	for at := 0; at+15_000 < len(h.content); at += 40_000 {
		copy(h.content[at:], edits[at:at+15_000])
	}
	h.version = h.Publish(map[string]string{"file": string(h.content)})
}

func (h *randomHistory) spreadStage(mostMegabytes int) {
	h.steps++
	name := fmt.Sprint("stage-", h.steps)
	h.spread(name, 5*h.steps, 5*h.steps+1+h.random.IntN(mostMegabytes))
	h.stages = append(h.stages, name)
}

func (h *randomHistory) dropStages() {
	for _, name := range h.stages {
		must(control.DropStage.Do(h.t.Context(), h.admin, control.StageDrop{Name: name, Through: 1}))
	}
	h.stages = nil
}

// wantCurrent ends the tags, whose versions are rightly kept, and lets the mirror catch up as a server or from cron.
func (h *randomHistory) wantCurrent() {
	for name, version := range h.tags {
		must(h.admin.Tag(h.t.Context(), control.Tagging{Name: name, Version: version, Delete: true}))
	}
	clear(h.tags)
	if h.random.IntN(2) == 0 {
		time.Sleep(h.moment())
		h.spreadStage(3)
		for end := time.Now().Add(15 * time.Second); !h.mirror.stager.holdsAny() && time.Now().Before(end); {
			time.Sleep(100 * time.Millisecond) // so that the stop comes within its transfer
		}
		h.mirror.stop()
		var version uint64
		for run := range 5 {
			if run < 2 {
				h.replace(largestVersion)
			}
			time.Sleep(3 * time.Minute)
			version, _ = h.runOnce(time.Hour)
		}
		if version != h.version {
			h.t.Fatalf("runs with --once leave it on version %d of %d", version, h.version)
		}
		h.mirror.start(h.t)
	}
	time.Sleep(5 * time.Minute)
	logStore(h.t, h.mirror.store)
	h.mirror.awaitSlowly(h.version)
	h.mirror.expect(fmt.Sprintf("/v/%d/file", h.version), http.StatusOK, h.content)
	h.dropStages()
	eventually(h.t, "the leases to end", func() bool { return len(h.mirror.store.Leases()) == 0 })
}
