package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/slipway/internal/object"
)

func TestWriterSharesWritesAndTheyReplay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs := newFaultFS()
		s, tr := open(t, Options{FS: fs}), release(t, 1)
		var writes, bytes int
		fs.onWrites(func(op, name string) error {
			if op == "write" && strings.HasSuffix(name, ".pack") {
				writes++
			}
			return nil
		})
		w := s.NewWriter()
		for _, o := range tr.objects {
			check(t, errors.Join(w.Put(o), w.Put(o)))
			bytes += 2 * len(o.Append(nil))
		}
		check(t, errors.Join(w.Flush(), s.Commit(rootOf(t, 1, tr.id))))
		if most := 2 + bytes/writeSize; writes > most { // one is the header
			t.Fatalf("%d objects took %d writes, want at most %d", len(tr.objects), writes, most)
		}
		wantOnly(t, s, tr)
		kill(s)
		s = open(t, Options{FS: fs})
		defer kill(s)
		wantOnly(t, s, tr)
	})
}

func TestWriterWritesByItselfAndKeepsTheFailure(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs := newFaultFS()
		s, first, second := open(t, roomy(fs)), object.New([]byte("first")), object.New([]byte("second"))
		defer kill(s)
		w := s.NewWriter()
		check(t, errors.Join(w.Put(first), s.Await(ctx, first.ID)))

		fs.onWrites(func(string, string) error { return syscall.EIO })
		check(t, w.Put(second))
		time.Sleep(2 * writeDelay)
		fs.setHook(nil)
		wantErr(t, w.Put(first), syscall.EIO)
		wantErr(t, w.Flush(), syscall.EIO)
		if held, err := s.Has(second.ID); held || err != nil {
			t.Fatalf("an object whose write failed is held: %t, %v", held, err)
		}
	})
}
