// Package workload runs publishers and clients against a repository, as the
// manual tells them to behave, and records all that they send and get. It
// judges nothing, and neither starts nor breaks servers.
package workload

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/internal/base/delay"
)

// Options says where a workload runs. The servers are in the recorder's header.
type Options struct {
	// CLI's key may publish in the run's folder. Its State is a scratch folder.
	CLI      cluster.CLI
	Recorder *history.Recorder
	// Settle is how long publishers, and then servers, get to finish at the end.
	Settle time.Duration
	// OldBinary, if set, is an earlier release, which a builder, an editor and a shell user run.
	OldBinary string
	// Unpinned says that the mirrors serve the run's folder at [UnpinnedPath].
	Unpinned bool
	// Takedowns needs the admin's key. ServerURLs has each server's URL, by the name that the origin gives it.
	Takedowns  bool
	ServerURLs map[string]string
	// Lifts has some of the takedowns lifted, and their bytes published again.
	Lifts bool
	// Mounts has two users read through FUSE.
	Mounts bool
	// Farm is how many more builders publish, all at the same moments.
	Farm int
	// Stages adds users of stages, tags, cp and mv. It needs the admin's key.
	Stages bool
	// Archive adds an apt repository that jobs' keys change, and with Stages a prepared landing. It needs the admin's key.
	Archive bool
}

// Workload is a run's publishers and clients.
type Workload struct {
	Options
	// LogSurvives says that a recovery will have the whole log, and so must know every outcome.
	LogSurvives atomic.Bool

	first     uint64        // the version that made the folder
	retention atomic.Int64  // as the roots state it
	lastOwn   atomic.Uint64 // the newest version known to be one of this run's
	longAcked atomic.Uint64 // one acknowledged two retentions ago, so that no hold keeps those below it
	listsIn   atomic.Uint64 // a version that has the last edit of the package lists
	serial    atomic.Uint64 // numbers changes and scratch folders

	archive archive
	imports imports
	farm    farm
	staging staging
	tags    tags

	mu        sync.Mutex
	acked     uint64
	decided   time.Duration            // when the last attempt to get a decision began
	underWay  map[string]time.Duration // when each undecided change was first tried
	withdrawn tree                     // the files whose orders are, or will be, in force
	ordered   []string                 // every name that their bytes have had, lifted or not

	ending                   atomic.Bool // start no new changes
	publishers, readers      sync.WaitGroup
	stopPublishers, stopRest context.CancelFunc
}

// Start publishes the run's folder and sets everyone going.
func Start(ctx context.Context, o Options) (*Workload, error) {
	w := &Workload{Options: o, underWay: map[string]time.Duration{}, withdrawn: tree{}}
	if err := w.found(ctx, (*actor).firstTree); err != nil {
		return nil, err
	}
	var publishing context.Context
	publishing, w.stopPublishers = context.WithCancel(ctx)
	ctx, w.stopRest = context.WithCancel(ctx)
	if o.Archive {
		if err := w.startArchive(publishing); err != nil {
			return nil, err
		}
	}
	for i := range 2 {
		w.publishers.Go(func() { w.actor(fmt.Sprint("builder-", i)).build(publishing, i == 0) })
		w.publishers.Go(func() { w.actor(fmt.Sprint("editor-", i)).edit(publishing) })
	}
	w.publishers.Go(func() { w.actor("reverter").revert(publishing) })
	w.publishers.Go(func() { w.actor("importer").importBulk(publishing) })
	w.publishers.Go(func() { w.actor("indexer").reviseLists(publishing) })
	w.publishers.Go(func() { w.actor("mover").moveSuites(publishing) })
	for i := range o.Farm {
		w.publishers.Go(func() { w.actor(fmt.Sprint("farm-", i)).buildInFarm(publishing, i%2 == 0) })
	}
	if o.Stages {
		w.startStagers(publishing, ctx)
	}
	if o.Takedowns {
		w.publishers.Go(func() { w.actor("withdrawer").withdraw(publishing) })
	}
	if o.Lifts {
		w.publishers.Go(func() { w.actor("lifter").withdrawAndLift(publishing) })
	}
	if o.Mounts {
		w.readers.Go(func() { w.actor("mount").useMount(ctx, "") })
		w.readers.Go(func() { w.actor("mirror's mount").useMount(ctx, w.Recorder.Mirrors[0]) })
	}
	if o.Unpinned {
		for _, server := range w.Recorder.Mirrors {
			w.readers.Go(func() { w.actor("unpinned "+server).readUnpinned(ctx, server) })
		}
	}
	if o.OldBinary != "" {
		w.readers.Go(func() { w.actor("old shell").script(ctx) })
	}
	for _, server := range w.servers() {
		w.readers.Go(func() { w.actor(server).watch(ctx, server) })
		w.readers.Go(func() { w.actor("cache of "+server).revalidate(ctx, server) })
	}
	for i := range 3 {
		w.readers.Go(func() { w.actor(fmt.Sprint("session-", i)).install(ctx, i > 0) })
	}
	w.readers.Go(func() { w.actor("lingerer").linger(ctx) })
	w.readers.Go(func() { w.actor("shell").script(ctx) })
	w.readers.Go(func() { w.noteHiccups(ctx) })
	return w, nil
}

// Finish lets the publishers settle their changes, reads the newest version in
// full from each of the servers, and stops.
func (w *Workload) Finish(ctx context.Context, servers []string) {
	var last sync.WaitGroup
	othersDone := make(chan struct{})
	last.Go(func() { w.publishMeanwhile(ctx, othersDone) })
	w.finish(ctx, func(ctx context.Context) {
		close(othersDone)
		last.Wait()
		w.audit(ctx, servers)
	})
}

// publishMeanwhile keeps publishing until the others are done. One of them may long wait for
// a takedown before its last publish, and the judge takes any time without one for a stall.
func (w *Workload) publishMeanwhile(ctx context.Context, done <-chan struct{}) {
	ctx, cancel := context.WithTimeout(ctx, w.Settle)
	defer cancel()
	for a := w.actor("last publisher"); ctx.Err() == nil; {
		select {
		case <-done:
			return
		case <-time.After(publishEvery):
			a.publishLasting(ctx, tree{fmt.Sprint("last/", a.serial.Add(1)): noise(a.Rand, 100)})
		}
	}
}

func (w *Workload) finish(ctx context.Context, audit func(context.Context)) {
	w.ending.Store(true)
	giveUp := time.AfterFunc(w.Settle, w.stopPublishers)
	w.publishers.Wait()
	if !giveUp.Stop() {
		w.Recorder.Incident("publishers were still retrying %v after the end", w.Settle)
	}
	ctx, cancel := context.WithTimeout(ctx, w.Settle)
	defer cancel()
	audit(ctx)
	w.stopPublishers()
	w.stopRest()
	w.readers.Wait()
}

// Acked returns the highest version acknowledged so far.
func (w *Workload) Acked() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.acked
}

// Resumed reports whether every change tried before a time has been decided, and
// an attempt begun after it too.
func (w *Workload) Resumed(since time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, began := range w.underWay {
		if began < since {
			return false
		}
	}
	return w.decided >= since
}

func (w *Workload) servers() []string {
	return slices.Concat(w.Recorder.Origins, w.Recorder.Spares, w.Recorder.Mirrors)
}

func (w *Workload) scratch(kind string) string {
	return filepath.Join(w.CLI.State, fmt.Sprint(kind, "-", w.serial.Add(1)))
}

// noteHiccups records when a little work, due every 20 ms, is over 10 ms late.
func (w *Workload) noteHiccups(ctx context.Context) {
	const every, allowance = 20 * time.Millisecond, 10 * time.Millisecond
	work := make([]byte, 256<<10)
	for due := w.Recorder.Now() + every; delay.For(ctx, every); due = w.Recorder.Now() + every {
		sha256.Sum256(work)
		if now := w.Recorder.Now(); now-due > allowance {
			w.Recorder.Hiccup(history.Hiccup{Start: due, End: now})
		}
	}
}

// command returns a slipway command that doesn't spread over a large machine's cores.
func command(cli cluster.CLI, args ...string) process.Command {
	cmd := cli.Command(args...)
	cmd.Env = append(cmd.Env, "GOMAXPROCS=2")
	return cmd
}

// An actor is one publisher or client, with its own state folder and choices.
type actor struct {
	*Workload
	*rand.Rand
	name string
	cli  cluster.CLI
	// pipeTakes is how long its publishes wait for their standard input.
	pipeTakes time.Duration
}

func (w *Workload) actor(name string) *actor {
	a := &actor{Workload: w, Rand: Choices(w.Recorder.Seed, name), name: name, cli: w.CLI}
	a.cli.State = w.scratch("state")
	if w.OldBinary != "" && slices.Contains([]string{"builder-1", "editor-1", "old shell"}, name) {
		a.cli.Binary = w.OldBinary
	}
	return a
}

// Choices returns the random choices that a seed gives to one named party.
func Choices(seed uint64, name string) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed, " ", name))))
}

// rest sleeps for about the given time, and reports false if ctx ended.
func (a *actor) rest(ctx context.Context, mean time.Duration) bool {
	return delay.For(ctx, mean/2+time.Duration(a.Int64N(int64(mean))))
}
