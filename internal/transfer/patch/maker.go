package patch

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	// maxJobs bounds the versions that wait for their patches, and the patches that
	// are begun early. In a burst that outruns the maker, the others get none.
	maxJobs = 4
	// commitWait is how long a patch that was begun early waits for its version.
	commitWait = 30 * time.Second
)

// makerWorkers takes every core. That delays another publish by some 50 ms, and that version would wait behind this one at the mirrors anyway.
func makerWorkers() int { return min(runtime.GOMAXPROCS(0), 16) }

// A Maker makes an origin node's patches, beside publishing and never in its way.
// Every node of one release makes the same objects, so a mirror may mix sources.
type Maker struct {
	patchStore
	log *slog.Logger
	// Signer returns the current key, for slow patches. It is set before the Maker is used.
	Signer func() trust.Signer
	// lease shields what is put from now until release.
	lease func() (release func())

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	turn    *semaphore.Weighted // for one patch at a time, which bounds the memory

	slow                     *slowSupply
	slowPlanning, slowMaking *semaphore.Weighted

	forecasts chan Forecast

	mu     sync.Mutex
	jobs   []*job
	spread Spread
}

// A job is the work on the patch between two trees.
type job struct {
	from, to  object.ID
	spread    Spread
	cancel    context.CancelFunc
	landed    chan struct{} // unless nil, holds up the making until it is committed
	planned   chan struct{} // closed once plan is set
	plan      plan
	made      chan struct{} // closed once result is set
	result    trust.Patch   // its Replaces, Tree, Size and Work
	committed bool          // guarded by Maker.mu
	expiry    *time.Timer   // cancels the job, unless it is committed first
}

// NewMaker returns a Maker, which must be closed before the store.
func NewMaker(s *store.Store, board *bulletin.Board, lease func() (release func()), log *slog.Logger) (*Maker, error) {
	patches, err := openPatchStore(s, board)
	if err != nil {
		return nil, err
	}
	m := &Maker{patchStore: patches, log: log, lease: lease, forecasts: make(chan Forecast, 1), turn: semaphore.NewWeighted(1)}
	m.slowPlanning, m.slowMaking = semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	m.slow = newSlowSupply(patches, m.runSlow)
	m.ctx, m.stop = context.WithCancel(context.Background())
	return m, nil
}

// Close abandons the work under way.
func (m *Maker) Close() {
	m.mu.Lock()
	m.stop()
	m.mu.Unlock()
	m.slow.close()
	m.running.Wait()
}

// Prepare begins the patch to a tree that is whole in the store, and likely to be
// the next version. It returns at once.
func (m *Maker) Prepare(from, to object.ID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.jobFor(from, to, false)
}

// Committed sees that a new version gets its patch and notes, if a patch pays.
// It returns at once, and must come before the root is posted.
func (m *Maker) Committed(from object.ID, root trust.Root, signer trust.Signer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	j := m.jobFor(from, root.Tree, true)
	for _, other := range m.jobs {
		if other != j && !other.committed && other.from != root.Tree {
			other.cancel() // its publish will be judged again, on this version
		}
	}
	if j == nil {
		return
	}
	if !j.committed && j.landed != nil {
		close(j.landed)
	}
	j.committed = true
	j.expiry.Stop()
	decided := m.board.Deciding(root.Version)
	m.running.Go(func() {
		defer j.cancel()
		if err := m.announce(j, root, signer, decided); err != nil && m.ctx.Err() == nil {
			m.log.Warn("a version has no patch", "version", root.Version, "error", err)
		}
	})
}

// jobFor finds or starts a job, or returns nil if there can be none. It needs mu.
func (m *Maker) jobFor(from, to object.ID, committed bool) *job {
	if m.ctx.Err() != nil || from.IsZero() || to.IsZero() {
		return nil
	}
	if i := slices.IndexFunc(m.jobs, func(j *job) bool { return j.from == from && j.to == to }); i >= 0 {
		return m.jobs[i]
	}
	alike := slices.DeleteFunc(slices.Clone(m.jobs), func(j *job) bool { return j.committed != committed })
	if len(alike) >= maxJobs {
		return nil
	}
	ctx, cancel := context.WithCancel(m.ctx)
	j := &job{from: from, to: to, spread: m.spread, cancel: cancel, planned: make(chan struct{}), made: make(chan struct{}), expiry: time.AfterFunc(commitWait, cancel)}
	if !committed && runtime.GOMAXPROCS(0) == 1 { // the commit needs the core
		j.landed = make(chan struct{})
	}
	m.jobs = append(m.jobs, j)
	m.running.Go(func() {
		m.work(ctx, j)
		cancel()
		j.expiry.Stop()
		m.mu.Lock()
		defer m.mu.Unlock()
		m.jobs = slices.DeleteFunc(m.jobs, func(other *job) bool { return other == j })
	})
	return j
}

// work does a job, and shields its patch until the job is cancelled.
func (m *Maker) work(ctx context.Context, j *job) {
	ctx, end := m.board.BeginTransfer(ctx)
	defer end()
	var spread []object.ID
	if j.spread != nil {
		spread = j.spread(ctx)
	}
	var err error
	j.plan, err = planPatch(ctx, m.store, j.from, j.to, spread...)
	close(j.planned)
	if err == nil {
		m.forecast(j)
	}
	if j.landed != nil {
		select {
		case <-j.landed:
		case <-ctx.Done():
		}
	}
	if len(j.plan.pairs) > 0 {
		w := m.beginWriting()
		defer w.end()
		if err = m.turn.Acquire(ctx, 1); err == nil {
			j.result, err = w.write(ctx, func(patch io.Writer) (delta.Stats, error) {
				return delta.Make(ctx, m.store, j.plan.pairs, makerWorkers(), patch)
			})
			m.turn.Release(1)
		}
	}
	close(j.made)
	// A node that replays its log meets versions that have expired, and a base may have been taken down.
	if err != nil && ctx.Err() == nil && !errors.Is(err, fail.ErrNotFound) {
		m.log.Warn("making a patch failed", "error", err)
	}
	<-ctx.Done()
}

// announce posts a job's notes as it gets on.
func (m *Maker) announce(j *job, root trust.Root, signer trust.Signer, decided func()) error {
	post := func(p trust.Patch) (trust.SignedPatch, error) {
		note, err := signer.SignPatch(j.plan.describe(p, root))
		if err != nil {
			return trust.SignedPatch{}, err
		}
		return m.board.PostPatch(note)
	}
	<-j.planned
	if len(j.plan.pairs) == 0 {
		decided()
		return nil
	}
	_, err := post(j.plan.pendingNote(makerWorkers()))
	decided()
	if err != nil {
		return err
	}
	<-j.made
	m.store.Disclose(j.result.Tree)
	outcome, err := post(j.result)
	if err != nil {
		return err
	}
	if outcome.Tree.IsZero() {
		return nil
	}
	return m.keep(outcome)
}

// A writing shields the objects of one patch until it ends.
type writing struct {
	*Maker
	release func()
	erased  uint64 // the board's, at the start
	written []object.ID
}

func (m *Maker) beginWriting() *writing {
	return &writing{Maker: m, release: m.lease(), erased: m.board.State().Erased}
}

func (w *writing) end() {
	defer w.release()
	// An order can't find a patch that it broke off, since the folder is written last.
	if len(w.written) > 0 && w.board.State().Takedowns.Serial > w.erased {
		if err := w.store.PurgeLoose(w.written); err != nil {
			w.log.Warn("an unused patch can't be erased", "error", err)
		}
	}
}

// write puts a patch's tree in the store. The result is zero if the patch is empty.
func (w *writing) write(ctx context.Context, makePatch func(io.Writer) (delta.Stats, error)) (trust.Patch, error) {
	var p trust.Patch
	var compressor object.Compressor
	put := func(o object.Object) error {
		w.written = append(w.written, o.ID)
		o = compressor.Compress(o)
		p.Size += uint64(object.MaxHeaderSize + len(o.Data))
		return w.store.Put(o)
	}
	reader, writer := io.Pipe()
	var stats delta.Stats
	var making sync.WaitGroup
	making.Go(func() {
		var err error
		stats, err = makePatch(writer)
		writer.CloseWithError(err)
	})
	tree, err := delta.WriteTree(ctx, reader, put)
	reader.CloseWithError(errors.New("the patch can't be stored"))
	making.Wait()
	if err != nil {
		return trust.Patch{}, err
	}
	if tree.IsZero() {
		return trust.Patch{}, nil
	}
	p.Tree = tree
	p.Replaces = stats.Replaces
	p.Work = stats.Work
	return p, nil
}
