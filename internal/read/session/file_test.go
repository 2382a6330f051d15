package session

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/download"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestReadsAtDifferentPlacesWaitTogether(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		content := testrepo.Binary(1, 10<<20)
		repo.Publish(files{"f": content})
		s := pin(t, open(t, repo, repo.Origin), 1)
		file := s.Open(t.Context(), must(s.ResolveToRead(t.Context(), "f")))
		defer file.Close()

		offsets := []int{1 << 20, 5 << 20, 9 << 20}
		var asked atomic.Int32
		all := make(chan struct{})
		repo.Origin.Break(on(wire.PathObjects, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if int(asked.Add(1)) == len(offsets) {
				close(all)
			}
			select {
			case <-all:
				honest.ServeHTTP(w, r)
			case <-t.Context().Done():
			}
		}))
		var readers sync.WaitGroup
		for _, offset := range offsets {
			readers.Go(func() {
				p := make([]byte, 10)
				if _, err := file.ReadAt(p, int64(offset)); err != nil || string(p) != content[offset:offset+len(p)] {
					t.Errorf("at %d: %q, %v", offset, p, err)
				}
			})
		}
		readers.Wait()
	})
}

// Cached chunks pass through buffers that all files share, so one taken back too
// soon would show as another place's bytes.
func TestManyReadersOfACachedFile(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		content := testrepo.Binary(1, 12<<20)
		repo.Publish(files{"index": content})
		o := options(t, repo)
		wantFile(t, pin(t, openWith(t, o, repo.Origin), 1), "index", content)
		content = "first\n" + content[:6<<20] + "middle\n" + content[6<<20:] + "last\n"
		repo.Publish(files{"index": content})
		s := pin(t, openWith(t, o, repo.Origin), 2, "index")
		file := s.Open(t.Context(), must(s.ResolveToRead(t.Context(), "index")))
		defer file.Close()

		const latency = 100 * time.Millisecond
		asked := recordRequests(repo, latency)
		start := time.Now()
		var got strings.Builder
		must(io.Copy(&got, io.NewSectionReader(file, 0, int64(len(content)))))
		if took := time.Since(start); got.String() != content || took != latency {
			t.Errorf("small reads gave %d bytes in %v; want the file, and its changes at once", got.Len(), took)
		}
		const edits = 3 // each changes one chunk
		if n, repeats, _ := asked.counts(); n != edits || repeats > 0 {
			t.Errorf("%d objects were asked for, %d of them again; want the %d that changed", n, repeats, edits)
		}
		var readers sync.WaitGroup
		for seed := range uint64(maxStreams + 4) {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				p, offset := make([]byte, 300<<10), random.IntN(len(content)/2)
				for range 8 {
					if _, err := file.ReadAt(p, int64(offset)); err != nil || string(p) != content[offset:offset+len(p)] {
						t.Errorf("wrong bytes at %d: %v", offset, err)
					}
					offset += len(p)
				}
			})
		}
		readers.Wait()
	})
}

// Text has many chunks to a run, and its edits leave runs of every length.
func TestACachedTextIsCopiedExactlyFromAnyOffset(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		content := []byte(testrepo.Text(1, 10<<20))
		repo.Publish(files{"index": string(content)})
		o := options(t, repo)
		wantFile(t, pin(t, openWith(t, o, repo.Origin), 1), "index", string(content))
		for at := 1000; at < len(content); at += at / 2 {
			content[at] = '!'
		}
		repo.Publish(files{"index": string(content)})
		s := pin(t, openWith(t, o, repo.Origin), 2)
		item := must(s.ResolveToRead(t.Context(), "index"))
		file := s.Open(t.Context(), item)
		defer file.Close()
		before := repo.Origin.Sent.Load()
		for _, offset := range []int{0, 1, 3<<20 + 7, len(content) - 1} {
			var got bytes.Buffer
			if must(file.CopyTo(&got, int64(offset))); !bytes.Equal(got.Bytes(), content[offset:]) {
				t.Errorf("wrong bytes from %d", offset)
			}
		}
		dir := t.TempDir()
		only := func(yield func(manifest.Item, error) bool) { yield(item, nil) }
		if err := s.Download(t.Context(), dir, only, download.Hooks{}); err != nil || !bytes.Equal(must(os.ReadFile(dir+"/index")), content) {
			t.Errorf("a wrong download: %v", err)
		}
		if sent := repo.Origin.Sent.Load() - before; sent > 256<<10 {
			t.Errorf("the edits cost %d bytes", sent)
		}
	})
}

func TestAMirrorThatSlowsDownInsideAFileIsLeft(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		slowing, spare, content := repo.NewMirror(), repo.NewMirror(), testrepo.Binary(1, 4<<20)
		repo.Publish(files{"f": content}, slowing, spare)
		const burst = 4 << 10
		uplink := rate.NewLimiter(0.5e6/8, burst) // a minute for the file
		slowing.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			honest.ServeHTTP(testrepo.Tap(w, func(p []byte) []byte {
				for piece := range slices.Chunk(p, burst) {
					if slowing.Sent.Load() > 512<<10 && uplink.WaitN(r.Context(), len(piece)) != nil {
						break
					}
					_, _ = w.Write(piece)
				}
				return nil
			}), r)
		})
		start := time.Now()
		wantFile(t, pin(t, open(t, repo, slowing, spare), 1), "f", content)
		if took := time.Since(start); took == 0 || took > 5*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestACopyThatWaitsOnItsWriterHoldsUpNoRead(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		content := testrepo.Binary(1, 1<<20)
		repo.Publish(files{"f": content})
		s := pin(t, open(t, repo, repo.Origin), 1)
		file := s.Open(t.Context(), must(s.ResolveToRead(t.Context(), "f")))
		defer file.Close()

		r, w := io.Pipe()
		go func() { w.CloseWithError(second(file.CopyTo(w, 0))) }()
		first, last := make([]byte, 1), make([]byte, 10)
		must(r.Read(first))
		must(file.ReadAt(last, int64(len(content)-len(last))))
		if copied := string(first) + string(must(io.ReadAll(r))); copied != content || !strings.HasSuffix(content, string(last)) {
			t.Errorf("copied %d bytes, and read %q", len(copied), last)
		}
	})
}

func TestAStreamReadsOnAfterItsShareOfReadAheadShrinks(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		const step = 64 << 10
		want := testrepo.Binary(1, 24<<20)
		repo.Publish(files{"big": want})
		s := pin(t, open(t, repo), 1)
		file := s.Open(t.Context(), must(s.Resolve(t.Context(), "big")))
		defer file.Close()
		file.MaxAhead = 8 << 20
		got := make([]byte, len(want))
		for at := 0; at < len(got); at += step {
			if at == 4<<20 {
				file.MaxAhead = minAhead // as when other goroutines begin to read the file
			}
			must(file.ReadAt(got[at:at+step], int64(at)))
		}
		if string(got) != want {
			t.Error("the bytes differ")
		}
	})
}
