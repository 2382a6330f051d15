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

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/pack"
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

func TestALongRecountIsAProblemLongBeforeAHungDisk(t *testing.T) {
	dir, log := t.TempDir(), holdingLog{make(chan struct{}, 8), make(chan struct{})}
	s, err := store.Open(dir, store.Options{Logger: slog.New(slog.NewTextHandler(log, nil))})
	check(t, err)
	defer s.Close()
	health := New(store.OS, dir)
	health.probe(s)
	health.probeBegan.Store(new(time.Now().Add(-stalledAfter - time.Millisecond)))
	if errors.Is(health.Problem(), ErrRecounting) {
		t.Error("a mere stall is taken for a recount")
	}

	check(t, errors.Join(s.Put(object.New([]byte("lost"))), s.Sync()))
	check(t, os.Truncate(filepath.Join(dir, "packs", pack.Name(1)), 0))
	var recounting sync.WaitGroup
	defer recounting.Wait()
	defer close(log.released)
	recounting.Go(func() { _ = errors.Join(s.Verify(t.Context(), func(store.Problem) {}), s.Recheck(t.Context())) })
	<-log.held
	if problem := health.Problem(); !errors.Is(problem, ErrRecounting) {
		t.Errorf("the problem is %v", problem)
	}
}
