package disk

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

// holdingLog stops whoever logs that a recount has begun, until released.
type holdingLog struct{ held, released chan struct{} }

func (l holdingLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("counting the store's references again")) {
		l.held <- struct{}{}
		<-l.released
	}
	return len(line), nil
}

// openStore returns a store, and a function that begins a recount which lasts until the test ends.
func openStore(t *testing.T, dir string) (_ *store.Store, recount func()) {
	log := holdingLog{make(chan struct{}, 8), make(chan struct{})}
	s, err := store.Open(dir, store.Options{Logger: slog.New(slog.NewTextHandler(log, nil))})
	check(t, err)
	var recounting sync.WaitGroup
	t.Cleanup(func() {
		close(log.released)
		recounting.Wait()
		s.Close()
	})
	return s, func() {
		check(t, errors.Join(s.Put(object.New([]byte("lost"))), s.Sync()))
		check(t, os.Truncate(filepath.Join(dir, "packs", pack.Name(1)), 0))
		recounting.Go(func() { _ = errors.Join(s.Verify(t.Context(), func(store.Problem) {}), s.Recheck(t.Context())) })
		<-log.held
	}
}

func TestALongRecountIsAProblemLongBeforeAHungDisk(t *testing.T) {
	dir := t.TempDir()
	s, recount := openStore(t, dir)
	health := New(store.OS, dir)
	health.probe(s)
	health.probeBegan.Store(new(time.Now().Add(-stalledAfter - time.Millisecond)))
	if errors.Is(health.Problem(), ErrRecounting) {
		t.Error("a mere stall is taken for a recount")
	}

	recount()
	if problem := health.Problem(); !errors.Is(problem, ErrRecounting) {
		t.Errorf("the problem is %v", problem)
	}
}

func TestKnownAStoreTakesWritesDuringARecount(t *testing.T) {
	var writing sync.WaitGroup
	t.Cleanup(writing.Wait)
	s, recount := openStore(t, t.TempDir())
	recount()
	written := make(chan error, 1)
	writing.Go(func() { written <- errors.Join(s.Put(object.New([]byte("new"))), s.Sync()) })
	var fault error
	select {
	case err := <-written:
		check(t, err)
	case <-time.After(time.Second):
		fault = errors.New("a write waits for the recount")
	}
	testbug.Known(t, "leader-keeps-the-lead-while-it-recounts", fault)
}
