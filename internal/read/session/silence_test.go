package session

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session/download"
	"github.com/harborline/slipway/internal/read/session/serverset"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func openPatient(t *testing.T, repo *testrepo.Repo, timeout time.Duration, mirrors ...string) *Reader {
	o := options(t, repo)
	o.Mirrors = mirrors
	o.Timeout = timeout
	r := must(Open(o))
	t.Cleanup(func() { _ = r.Close() })
	return r
}

func drain[T any](items func(func(T, error) bool)) (last error) {
	for _, err := range items {
		last = err
	}
	return last
}

func TestEveryReadFromFrozenServersEndsAtItsTimeout(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		repo.Publish(files{"f": testrepo.Binary(1, 2<<20), "d/e/g": "g"}, mirror)
		repo.List(mirror)
		ctx := t.Context()
		top := func(s *Session, name string) manifest.Item { return must(s.Resolve(ctx, name)) }
		for name, do := range map[string]func(*Session) error{
			"pin":      func(s *Session) error { return second(s.reader.Pin(ctx)) },
			"at":       func(s *Session) error { return second(s.reader.At(ctx, 1)) },
			"resolve":  func(s *Session) error { return second(s.Resolve(ctx, "d/e/g")) },
			"prefetch": func(s *Session) error { return s.Prefetch(ctx, []string{"f", "d/e/g"}) },
			"cat":      func(s *Session) error { return second(read(t, s, "f")) },
			"list":     func(s *Session) error { return drain(s.List(ctx, top(s, "d"))) },
			"walk":     func(s *Session) error { return drain(s.Walk(ctx, "")) },
			"get":      func(s *Session) error { return s.Download(ctx, t.TempDir(), s.Walk(ctx, ""), download.Hooks{}) },
		} {
			for timeout, named := range map[time.Duration][]string{3 * time.Second: {mirror.URL}, 100 * time.Second: {mirror.URL}, 7 * time.Second: nil, 30 * time.Second: nil} {
				s := pin(t, openPatient(t, repo, timeout, named...), 1)
				top(s, "d")
				mirror.Break(hang)
				repo.Origin.Break(hang)
				began := time.Now()
				wantKind(t, do(s), fail.ErrUnavailable)
				if took := time.Since(began); took < timeout || took > timeout+time.Second {
					t.Errorf("%s of %q took %v of its %v", name, named, took, timeout)
				}
				mirror.Break(nil)
				repo.Origin.Break(nil)
			}
		}
	})
}

func TestTheShortestTimeoutStillGetsPastFrozenMirrors(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		var mirrors []*testrepo.Server
		for range serverset.SampleSize {
			mirrors = append(mirrors, repo.NewMirror())
		}
		repo.Publish(files{"d/f": "content"}, mirrors...)
		repo.List(mirrors...)
		s := pin(t, open(t, repo), 1)
		for _, m := range mirrors {
			m.Break(hang)
		}
		wantFile(t, s, "d/f", "content")
		pin(t, s.reader, 1)
	})
}

// cutAfter breaks off each reply after so many bytes.
func cutAfter(limit int) testrepo.Fault {
	return func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		whole := httptest.NewRecorder()
		honest.ServeHTTP(whole, r)
		maps.Copy(w.Header(), whole.Header())
		w.Header().Set("Content-Length", strconv.Itoa(whole.Body.Len()))
		time.Sleep(10 * time.Millisecond)
		w.WriteHeader(whole.Code)
		_, _ = w.Write(whole.Body.Next(limit))
	}
}

func TestAReadGoesOnThroughCutRepliesWhileTheyAddUp(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		want := testrepo.Binary(1, 6<<20)
		repo.Publish(files{"f": want})
		for _, limit := range []int{16_000, 100_000} {
			repo.Origin.Break(cutAfter(limit))
			wantFile(t, pin(t, openPatient(t, repo, time.Second, repo.Origin.URL), 1), "f", want)
		}

		repo.Origin.Break(cutAfter(5000)) // less than any part
		began := time.Now()
		wantKind(t, second(read(t, pin(t, openPatient(t, repo, 3*time.Second, repo.Origin.URL), 1), "f")), fail.ErrUnavailable)
		if took := time.Since(began); took < 3*time.Second || took > 4*time.Second {
			t.Errorf("a read that gained nothing ended after %v", took)
		}
	})
}

type writerFunc func([]byte)

func (w writerFunc) Write(p []byte) (int, error) {
	w(p)
	return len(p), nil
}

func TestTheClockStopsWhileOutputIsBlocked(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		const timeout = 10 * time.Second
		repo.Publish(files{"f": testrepo.Binary(1, 6<<20)})
		for _, blocked := range []time.Duration{timeout - time.Second, 19 * time.Second, 27 * time.Second, time.Hour} {
			var frozenUntil atomic.Pointer[time.Time]
			frozenUntil.Store(new(time.Now()))
			repo.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				time.Sleep(time.Millisecond)
				time.Sleep(time.Until(*frozenUntil.Load()))
				honest.ServeHTTP(w, r)
			})
			s := pin(t, openPatient(t, repo, timeout, repo.Origin.URL), 1)
			file := s.Open(t.Context(), must(s.Resolve(t.Context(), "f")))
			written := 0
			_, err := file.CopyTo(writerFunc(func([]byte) {
				if written++; written == 4 { // read-ahead is under way
					frozenUntil.Store(new(time.Now().Add(blocked + timeout - time.Second)))
					time.Sleep(blocked)
				}
			}), 0)
			if err != nil {
				t.Errorf("blocked for %v: %v", blocked, err)
			}
		}
	})
}

func TestTheChecksBeforeAReadAreOnItsClock(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"f": testrepo.Binary(1, 2<<20), "d/e/g": "g"})
		ctx := t.Context()
		var file manifest.Item
		justFile := func(yield func(manifest.Item, error) bool) { yield(file, nil) }
		for check, makeDue := range map[string]func(*Session){
			"expiry":    func(s *Session) { time.Sleep(s.root.Retention / 2) },
			"takedowns": func(s *Session) { s.reader.takedowns.heard.Store(1) },
		} {
			for name, do := range map[string]func(*Session) error{
				"copy":     func(s *Session) error { return second(s.Open(ctx, file).CopyTo(io.Discard, 0)) },
				"read at":  func(s *Session) error { return second(s.Open(ctx, file).ReadAt(make([]byte, 1), 1)) },
				"prefetch": func(s *Session) error { return s.PrefetchEntries(ctx, []manifest.Entry{file.Entry}) },
				"resolve":  func(s *Session) error { return second(s.Resolve(ctx, "d/e/g")) },
				"walk":     func(s *Session) error { return drain(s.Walk(ctx, "d/e")) },
				"get":      func(s *Session) error { return s.Download(ctx, t.TempDir(), justFile, download.Hooks{}) },
			} {
				for _, timeout := range []time.Duration{3 * time.Second, 30 * time.Second} {
					s := pin(t, openPatient(t, repo, timeout, repo.Origin.URL), 1)
					file = must(s.Resolve(ctx, "f"))
					makeDue(s)
					repo.Origin.Break(hang)
					began := time.Now()
					var reads sync.WaitGroup
					for range 3 {
						reads.Go(func() { wantKind(t, do(s), fail.ErrUnavailable) })
					}
					reads.Wait()
					if took := time.Since(began); took > timeout+time.Second {
						t.Errorf("%s, with a check of %s, took %v of its %v", name, check, took, timeout)
					}
					repo.Origin.Break(nil)
				}
			}
		}
	})
}

func TestAShortTimeoutDoesNotSkipNewTakedowns(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"f": "content"})
		s := pin(t, openPatient(t, repo, time.Second, repo.Origin.URL), 1)
		wantFile(t, s, "f", "content")
		s.reader.takedowns.heard.Store(1)
		repo.Origin.Break(hang)
		for range 2 {
			wantKind(t, second(read(t, s, "f")), fail.ErrUnavailable)
		}
	})
}
