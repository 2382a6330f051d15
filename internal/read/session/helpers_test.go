package session

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

type files = testrepo.Files

func must[T any](value T, err error) T { return testrepo.Must(value, err) }

func simulate(t *testing.T, test func(*testing.T, *testrepo.Repo)) {
	t.Parallel()
	testrepo.Simulate(t, test)
}

// options are those of a new client.
func options(t *testing.T, repo *testrepo.Repo) Options {
	return Options{Repo: repo.Config, StateDir: t.TempDir(), HTTPClient: repo.HTTPClient}
}

// open returns a reader with its own state that tries the origin only once.
func open(t *testing.T, repo *testrepo.Repo, mirrors ...*testrepo.Server) *Reader {
	return openWith(t, options(t, repo), mirrors...)
}

func openWith(t *testing.T, o Options, mirrors ...*testrepo.Server) *Reader {
	o.Timeout = time.Nanosecond
	for _, m := range mirrors {
		o.Mirrors = append(o.Mirrors, m.URL)
	}
	r := must(Open(o))
	t.Cleanup(func() { _ = r.Close() })
	return r
}

func pin(t *testing.T, r *Reader, want uint64, expected ...string) *Session {
	t.Helper()
	s, err := r.Pin(t.Context(), expected...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	if s.Root().Version != want {
		t.Fatalf("pinned version %d, want %d", s.Root().Version, want)
	}
	return s
}

func read(t *testing.T, s *Session, path string) (string, error) {
	item, err := s.Resolve(t.Context(), path)
	if err != nil {
		return "", err
	}
	file := s.Open(t.Context(), item)
	defer file.Close()
	var content strings.Builder
	_, err = file.CopyTo(&content, 0)
	return content.String(), err
}

func wantFile(t *testing.T, s *Session, path, want string) {
	t.Helper()
	if got, err := read(t, s, path); err != nil || got != want {
		t.Fatalf("%s: read %d bytes, %.40q, %v; want %d, %.40q", path, len(got), got, err, len(want), want)
	}
}

// wantKind checks that err is of one of the four kinds and of no other.
func wantKind(t *testing.T, err, want error) {
	t.Helper()
	for _, kind := range []error{fail.ErrNotFound, fail.ErrExpired, fail.ErrUnavailable, fail.ErrCorrupt} {
		if errors.Is(err, kind) != errors.Is(want, kind) {
			t.Fatalf("got %v; want just the kind %q", err, want)
		}
	}
}

func second[T any](_ T, err error) error { return err }

// on limits a fault to the paths with a prefix.
func on(prefix string, fault testrepo.Fault) testrepo.Fault {
	return func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if strings.HasPrefix(r.URL.Path, prefix) {
			fault(w, r, honest)
		} else {
			honest.ServeHTTP(w, r)
		}
	}
}

func hang(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, r.Body) // or the server wouldn't notice the client leave
	<-r.Context().Done()
}

// lie changes the last byte of everything written.
func lie(w http.ResponseWriter, r *http.Request, honest http.Handler) {
	honest.ServeHTTP(testrepo.Tap(w, func(p []byte) []byte {
		if p = bytes.Clone(p); len(p) > 0 {
			p[len(p)-1] ^= 1
		}
		return p
	}), r)
}

func trickle(w http.ResponseWriter, r *http.Request, honest http.Handler) {
	honest.ServeHTTP(testrepo.Tap(w, func(p []byte) []byte {
		for i := 0; i < len(p) && r.Context().Err() == nil; i++ {
			_, _ = w.Write(p[i : i+1])
			_ = http.NewResponseController(w).Flush()
			time.Sleep(50 * time.Millisecond)
		}
		return nil
	}), r)
}

func answer(status int) testrepo.Fault {
	return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(status) }
}
