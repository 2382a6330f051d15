package workload

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// farmStage is shared by builders and indexers. It is never spread.
const farmStage = "incoming"

// startStagers sets going all who use stages, tags, copies and moves.
func (w *Workload) startStagers(publishing, reading context.Context) {
	founder := w.actor("founder of stages")
	founder.publishLasting(publishing, tree{founder.stagedName(): founder.content()}) // so that no revert removes the folder
	for i := range 2 {
		w.publishers.Go(func() { w.actor(fmt.Sprint("stager-", i)).buildIntoStage(publishing, farmStage) })
		w.publishers.Go(func() { w.actor(fmt.Sprint("lander-", i)).indexStage(publishing) })
		w.publishers.Go(func() { w.actor(fmt.Sprint("releaser-", i)).release(publishing) })
		w.publishers.Go(func() { w.actor(fmt.Sprint("tagger-", i)).tagVersions(publishing, true) })
	}
	w.publishers.Go(func() { w.actor("promoter").promote(publishing) })
	w.publishers.Go(func() { w.actor("restorer").copyExpiring(publishing) })
	if w.Archive {
		w.publishers.Go(func() { w.actor("preparer").landPrepared(publishing) })
	}
	w.startPrying(reading)
}

func (w *Workload) startPrying(ctx context.Context) {
	for _, server := range w.servers() {
		w.readers.Go(func() { w.actor("prying "+server).pry(ctx, server) })
		w.readers.Go(func() { w.actor("tags of "+server).readTags(ctx, server) })
	}
}

func (a *actor) buildIntoStage(ctx context.Context, stage string) {
	for a.carryOn(ctx, publishEvery) {
		a.addToStage(ctx, stage, "", a.newBuild([]int{100, 100, 5 << 10, 200 << 10}[a.IntN(4)]))
	}
}

// indexStage reads the farm's stage and lands it, while builders add to it and another indexer does the same.
func (a *actor) indexStage(ctx context.Context) {
	for a.carryOn(ctx, 3*publishEvery) {
		read := a.getStage(ctx, farmStage)
		if read.Outcome != history.OK {
			continue
		}
		a.rest(ctx, publishEvery/2) // to make the index
		p := history.Publish{Change: a.newChange(), Stage: farmStage, Revision: read.Revision}
		if a.IntN(3) == 0 {
			p.Revision = 0
		}
		if a.land(ctx, p) == history.OK && a.IntN(2) == 0 {
			a.misland(ctx, farmStage, read.Revision)
		}
	}
}

// release makes one stage after another, each of which deletes the files of the last that landed.
// Half are spread. Most meet a mishap on the way.
func (a *actor) release(ctx context.Context) {
	mishaps := []func(context.Context, string) (mayLand bool){a.callOff, a.outrun, a.takeDownStaged, a.revokeBuilder, func(context.Context, string) bool { return true }}
	var last tree
	for a.carryOn(ctx, publishEvery) {
		stage := fmt.Sprint("release-", a.serial.Add(1))
		files := a.newBuild(300 << 10)
		change := maps.Clone(files)
		for name := range last {
			change[name] = nil
		}
		if a.addToStage(ctx, stage, "", change) == 0 || (a.IntN(2) == 0 && !a.spreadStage(ctx, stage)) {
			return
		}
		if !mishaps[a.IntN(len(mishaps))](ctx, stage) {
			continue
		}
		// Its base may expire meanwhile.
		for pauses := []int{0, 10, 40}[a.IntN(3)]; pauses > 0 && a.carryOn(ctx, 100*time.Millisecond); {
			pauses--
		}
		a.getStage(ctx, stage)
		if a.land(ctx, history.Publish{Change: a.newLastingChange(), Stage: stage}) == history.OK {
			last = files
		}
	}
}

// callOff drops a stage that has grown by more than a slow mirror can fetch meanwhile.
func (a *actor) callOff(ctx context.Context, stage string) (mayLand bool) {
	revision := a.addToStage(ctx, stage, "", a.newBuild(6<<20))
	a.rest(ctx, time.Second)
	if a.onStage(ctx, history.StageAct{Stage: stage, Verb: history.Drop}, "stage", "drop", stage) {
		a.misland(ctx, stage, revision)
	}
	return false
}

// outrun spreads a stage that the slow mirror needs seconds for, and so often lacks when it lands. Only the stage has the large file.
func (a *actor) outrun(ctx context.Context, stage string) (mayLand bool) {
	name := a.stagedName()
	return a.addToStage(ctx, stage, "", tree{name: noise(a.Rand, 6<<20)}) != 0 && a.takeOut(ctx, stage, name) != 0 &&
		a.addToStage(ctx, stage, "", a.newBuild(300<<10)) != 0 && a.spreadStage(ctx, stage)
}

// takeDownStaged takes down a file of a stage, perhaps lifts the order, and takes the file out of the stage.
func (a *actor) takeDownStaged(ctx context.Context, stage string) (mayLand bool) {
	f := a.newStaged()
	if a.IntN(2) == 0 {
		f = stagedFile{a.stagedName(), noise(a.Rand, 600<<10)}
	}
	revision := a.addToStage(ctx, stage, "", tree{f.name: f.content})
	order, id := a.takeDown(ctx, f.name, f.content, "--stage", stage)
	if id == 0 {
		return false
	}
	if a.IntN(2) == 0 {
		order.Lifted = a.Recorder.Now()
		a.lift(ctx, id)
	} else {
		a.NoteWithdrawn(f.name, f.content)
	}
	a.Recorder.Takedown(order)
	a.misland(ctx, stage, revision)
	return a.takeOut(ctx, stage, f.name) != 0
}

// revokeBuilder has a new key add to a stage, revokes it, and drops its changes.
func (a *actor) revokeBuilder(ctx context.Context, stage string) (mayLand bool) {
	name, key := stage+"-builder", a.scratch("key")
	if a.try(ctx, nil, "grant", "publisher", name, "--prefix", a.inFolder(stagedDir), "-o", key).outcome != history.OK {
		return true
	}
	revision := a.actor(name).addToStage(ctx, stage, name, a.newBuild(100), "--key", key)
	if a.retry(ctx, "revoke", name).outcome != history.OK {
		a.Recorder.Incident("%s was never revoked", name)
		return false
	}
	a.misland(ctx, stage, revision)
	defer a.misland(ctx, stage, revision)
	return a.onStage(ctx, history.StageAct{Stage: stage, Verb: history.Drop, Key: name}, "stage", "drop", stage, "--revoked")
}

// drillStages grow throughout a drill, and land at its end. The second is spread.
var drillStages = []string{"embargoed", "spreading"}

func (l *Ledger) startStagers(publishing, reading context.Context) {
	for i, stage := range drillStages {
		a := l.actor("stager of " + stage)
		a.addToStage(publishing, stage, "", a.newBuild(200<<10))
		if i > 0 {
			a.spreadStage(publishing, stage)
		}
		l.publishers.Go(func() { a.buildIntoStage(publishing, stage) })
	}
	l.publishers.Go(func() { l.actor("tagger").tagVersions(publishing, false) })
	l.startPrying(reading)
}

// landStages lands whatever a disaster has left of them.
func (l *Ledger) landStages(ctx context.Context) {
	a := l.actor("lander")
	for _, stage := range drillStages {
		if read := a.getStage(ctx, stage); read.Outcome == history.OK {
			a.onStage(ctx, history.StageAct{Stage: stage, Verb: history.Resume}, "stage", "resume", stage)
			a.land(ctx, history.Publish{Change: a.newChange(), Stage: stage, Revision: read.Revision, New: read.Files})
		}
	}
}
