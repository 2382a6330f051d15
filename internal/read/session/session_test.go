package session

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestBadServerCostsSecondsNotCorrectness(t *testing.T) {
	t.Parallel()
	content := testrepo.Binary(1, 1<<20)
	for name, fault := range map[string]testrepo.Fault{
		"hangs": hang, "hangs on content": on(wire.PathObjects, hang), "hangs on lookups": on(wire.PathLookup, hang),
		"trickles": trickle, "trickles content": on(wire.PathObjects, trickle), "trickles lookups": on(wire.PathLookup, trickle),
		"lies": lie, "lies about content": on(wire.PathObjects, lie), "lies in lookups": on(wire.PathLookup, lie),
		"calls it expired": answer(http.StatusGone), "calls it absent": on(wire.PathLookup, answer(http.StatusNotFound)),
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, repo *testrepo.Repo) {
				bad := repo.NewMirror()
				repo.Publish(files{"dir/file": content}, bad)
				bad.Break(fault)
				start := time.Now()
				wantFile(t, pin(t, open(t, repo, bad, repo.Origin), 1), "dir/file", content)
				if took := time.Since(start); took >= hedge.Timeout {
					t.Errorf("took %v: it waited the bad server out", took)
				}
			})
		})
		t.Run(name+" when asked early", func(t *testing.T) {
			simulate(t, func(t *testing.T, repo *testrepo.Repo) {
				bad, small := repo.NewMirror(), content[:20<<10]
				repo.Publish(files{"dir/file": small}, bad)
				bad.Break(fault)
				start := time.Now()
				wantFile(t, pin(t, open(t, repo, bad, repo.Origin), 1, "dir/file"), "dir/file", small)
				if took := time.Since(start); took >= hedge.Timeout {
					t.Errorf("took %v: it waited the bad server out", took)
				}
			})
		})
	}
}

func TestFailoverInsideAFileToAServerThatSkippedTheVersion(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		dying, skipped := repo.NewMirror(), repo.NewMirror()
		content := testrepo.Binary(1, 3<<20)
		repo.Publish(files{"pool/big": content, "index": "1"}, dying)
		repo.Publish(files{"index": "2"}, skipped)
		dying.Break(on(wire.PathObjects, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			honest.ServeHTTP(testrepo.Tap(w, func(p []byte) []byte {
				if dying.Sent.Load() > 1<<20 {
					panic(http.ErrAbortHandler)
				}
				return p
			}), r)
		}))
		s := must(open(t, repo, dying, skipped).At(t.Context(), 1))
		wantFile(t, s, "pool/big", content)
		if sent := skipped.Sent.Load(); sent < 1<<20 || sent > 5<<19 {
			t.Errorf("the second server sent %d bytes; want only the rest of the file", sent)
		}
		wantKind(t, second(read(t, s, "index")), fail.ErrUnavailable)
	})
}

func TestReadTellsItsFailuresApart(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"dir/a": "one", "out": "-> ../etc"})
		r := open(t, repo)
		s := pin(t, r, 1)
		for _, path := range []string{"nothing", "dir/a/b", "out"} {
			wantKind(t, second(read(t, s, path)), fail.ErrNotFound)
		}
		repo.Origin.Break(on(wire.PathObjects, lie))
		wantKind(t, second(read(t, s, "dir/a")), fail.ErrCorrupt)
		repo.Origin.Break(answer(http.StatusNotFound))
		wantKind(t, second(read(t, s, "dir/a")), fail.ErrUnavailable)
		repo.Origin.Break(nil)
		repo.Publish(files{"dir/a": "two"})
		repo.Origin.Expire(1)
		wantKind(t, second(read(t, s, "dir/a")), fail.ErrExpired)
		if _ = s.Close(); !errors.Is(second(read(t, s, "dir/a")), fs.ErrClosed) {
			t.Error("a closed session reads on")
		}
	})
}

func TestActiveSessionHoldsAtTheOriginAndIdleOneExpires(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		repo.Retention = 2 * time.Second
		repo.Publish(files{"same": "always", "a": "1"}, mirror)
		repo.List(mirror)
		active, idle := pin(t, open(t, repo), 1), pin(t, open(t, repo), 1)
		wantFile(t, idle, "same", "always")
		repo.Publish(files{"a": "2"}, mirror)

		for deadline := time.Now().Add(time.Minute); repo.Origin.Requests("/roots/1") < 3 || mirror.Requests("/roots/1") < 3; time.Sleep(10 * time.Millisecond) {
			if wantFile(t, active, "a", "1"); time.Now().After(deadline) {
				t.Fatal("the session never held its version")
			}
		}
		for lapsed := false; !lapsed; time.Sleep(10 * time.Millisecond) {
			idle.hold.mu.Lock()
			lapsed = idle.hold.lapsed
			idle.hold.mu.Unlock()
		}
		repo.Origin.Expire(1)
		mirror.Expire(1)
		// Its bytes are still on every server, but not as part of version 1.
		wantKind(t, second(read(t, idle, "same")), fail.ErrExpired)
	})
}

func TestNamingAnOldButNewestVersionSparesTheOrigin(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		repo.Now = func() time.Time { return time.Now().AddDate(0, 0, -7) }
		repo.Publish(files{"a": "1"}, mirror)
		repo.List(mirror)
		repo.Now = time.Now
		mirror.Beat()
		session := func() {
			r := open(t, repo)
			wantFile(t, must(r.At(t.Context(), 1)), "a", "1")
			r.background.Wait()
		}
		if session(); repo.Origin.Requests("/roots/") != 0 {
			t.Error("the origin was asked to hold its newest version")
		}
		repo.Publish(files{"a": "2"}, mirror)
		if session(); repo.Origin.Requests("/roots/1") != 1 {
			t.Error("a short session on an old version didn't hold it")
		}
	})
}

func TestReturningClientFetchesOnlyWhatChanged(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		index := testrepo.Text(1, 8<<20)
		repo.Publish(files{"index": index})
		o := options(t, repo)
		wantFile(t, pin(t, openWith(t, o, repo.Origin), 1), "index", index)

		index = index[:1<<20] + "a new line\n" + index[1<<20:]
		repo.Publish(files{"index": index})
		before := repo.Origin.Sent.Load()
		r := openWith(t, o, repo.Origin)
		wantFile(t, pin(t, r, 2), "index", index)
		if sent := repo.Origin.Sent.Load() - before; sent > 40<<10 {
			t.Errorf("one new line cost %d bytes", sent)
		}

		cache := must(os.ReadFile(r.state.path("cache-1")))
		for i := 0; i < len(cache); i += 5003 {
			cache[i] ^= 0x55
		}
		if err := os.WriteFile(r.state.path("cache-1"), cache, 0o600); err != nil {
			t.Fatal(err)
		}
		wantFile(t, pin(t, openWith(t, o, repo.Origin), 2), "index", index)
	})
}

func TestReadAtMatchesTheFile(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		zeros := string(make([]byte, 2<<20)) // one chunk, many times
		content := testrepo.Text(1, 3<<20) + zeros + testrepo.Binary(2, 3<<20)
		repo.Publish(files{"f": content})
		s := pin(t, open(t, repo), 1)
		file := s.Open(t.Context(), must(s.Resolve(t.Context(), "f")))
		defer file.Close()

		before := repo.Origin.Sent.Load()
		must(file.ReadAt(make([]byte, 10), 6<<20))
		if sent := repo.Origin.Sent.Load() - before; sent > 2*object.MaxSize {
			t.Errorf("ten bytes cost %d", sent)
		}
		random, offset := rand.New(rand.NewPCG(1, 1)), 0
		for range 300 {
			if random.IntN(4) == 0 {
				offset = random.IntN(len(content) + 1000)
			}
			p := make([]byte, random.IntN(300<<10))
			n, err := file.ReadAt(p, int64(offset))
			want := content[min(offset, len(content)):min(offset+len(p), len(content))]
			if string(p[:n]) != want || (err != nil) != (n < len(p)) || err != nil && !errors.Is(err, io.EOF) {
				t.Fatalf("%d bytes at %d: got %d, %v", len(p), offset, n, err)
			}
			offset += n
		}
	})
}

func TestFailedReadCanBeRepeated(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"f": "content"})
		s := pin(t, open(t, repo), 1)
		ctx, cancel := context.WithCancel(t.Context())
		file, p := s.Open(ctx, must(s.Resolve(ctx, "f"))), make([]byte, 7)
		repo.Origin.Break(answer(http.StatusBadGateway))
		wantKind(t, second(file.ReadAt(p, 0)), fail.ErrUnavailable)
		repo.Origin.Break(nil)
		if must(file.ReadAt(p, 0)); string(p) != "content" {
			t.Errorf("read %q", p)
		}
		if cancel(); !errors.Is(second(file.ReadAt(p, 0)), context.Canceled) {
			t.Error("it reads on after its context ended")
		}
	})
}

func TestLookupIsOnlyAShortcut(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		tree := files{}
		var paths []string
		for i := range 200 {
			paths = append(paths, fmt.Sprintf("a/%d/%d/f", i%10, i))
			tree[paths[i]] = paths[i]
		}
		repo.Publish(tree)
		var refused atomic.Bool
		repo.Origin.Break(on(wire.PathLookup, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			refused.Store(true)
			w.WriteHeader(http.StatusMethodNotAllowed)
		}))
		s := pin(t, open(t, repo), 1)
		if err := s.Prefetch(t.Context(), paths); err != nil {
			t.Fatal(err)
		}
		for _, path := range paths {
			wantFile(t, s, path, path)
		}
		if n := repo.Origin.Requests(wire.PathObjects); !refused.Load() || n > 5+1 {
			t.Errorf("%d requests; want one for each level and one for the files", n)
		}
	})
}

func TestLookupGoesToAServerThatHoldsTheVersion(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		behind := repo.NewMirror()
		repo.Publish(files{"a/b/same": "1"}, behind)
		repo.Publish(files{"a/b/new": "2"})
		wantFile(t, pin(t, open(t, repo, behind, repo.Origin), 2), "a/b/same", "1")
		if repo.Origin.Requests(wire.PathLookup) != 1 || repo.Origin.Requests(wire.PathObjects) != 0 {
			t.Error("want the manifests from the holder at once, and the content from the first server")
		}
	})
}
