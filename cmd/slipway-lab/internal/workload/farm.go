package workload

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/internal/base/delay"
)

const waveEvery = time.Second

// farm is what the farm's builders are doing now.
type farm struct {
	waiting     atomic.Int32
	lastVerdict atomic.Int64 // on the recorder's clock
}

// buildInFarm is one of many builders that publish at the same moments, so that the origin commits
// them together. Most add a file of their own. The rest race for one path with one of two contents, so
// that one commit holds a winner, conflicts, and publishes that change nothing.
func (a *actor) buildInFarm(ctx context.Context, stateless bool) {
	for delay.For(ctx, waveEvery-a.Recorder.Now()%waveEvery) && !a.ending.Load() {
		change := tree{fmt.Sprintf("farm/%s/%d.pkg", a.name, a.serial.Add(1)): a.content()}
		if a.IntN(4) == 0 {
			contested := fmt.Sprintf("farm/wave-%d", a.Recorder.Now()/waveEvery)
			change = tree{contested: fmt.Appendln(nil, contested, "as built by team", a.IntN(2))}
		}
		p := history.Publish{Client: a.name, Change: a.newLastingChange(), New: change.digests()}
		args := []string{"publish", "--tar", "-", "--prefix", a.Recorder.Folder}
		if stateless {
			p.Client = ""
			args = append(args, "--id", p.Change)
		}
		archive, _ := change.tar()
		a.farm.waiting.Add(1)
		a.insist(ctx, p, archive, args...)
		a.farm.waiting.Add(-1)
		a.farm.lastVerdict.Store(int64(a.Recorder.Now()))
	}
}

// MidWave reports whether one of the farm's builders has just had its verdict, while several wait for theirs.
func (w *Workload) MidWave() bool {
	return w.farm.waiting.Load() > 1 && w.Recorder.Now()-time.Duration(w.farm.lastVerdict.Load()) < 50*time.Millisecond
}
