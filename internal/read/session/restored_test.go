package session

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/download"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAnOutageIsNotBlamedOnALiftedOrder(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		content := testrepo.Binary(1, 2<<20)
		repo.Publish(files{"pkg": content})
		repo.TakeDown(content, true)
		repo.Publish(files{"again": content, "other": "1"})
		s := pin(t, open(t, repo), 2)
		wantFile(t, s, "other", "1")
		must(s.Resolve(t.Context(), "pkg"))
		repo.Origin.Stop()
		if _, err := read(t, s, "pkg"); !errors.Is(err, fail.ErrUnavailable) || errors.Is(err, fail.ErrTakenDown) {
			t.Errorf("the read: %v", err)
		}
	})
}

func TestOnlyAServerThatHoldsTheVersionShowsThatALiftedFileIsErased(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		content := testrepo.Binary(1, 2<<20)
		mirror, wiped := repo.NewMirror(), repo.NewMirror()
		repo.Publish(files{"other": "1"}, mirror, wiped)
		repo.Publish(files{"pkg": content}, mirror)
		repo.TakeDown(content, true, mirror, wiped)
		repo.Publish(files{"again": content}, mirror)
		s := pin(t, open(t, repo, mirror), 3)
		item := must(s.Resolve(t.Context(), "pkg"))
		want := func(kind error) {
			t.Helper()
			_, readErr := read(t, s, "pkg")
			one := func(yield func(manifest.Item, error) bool) { yield(item, nil) }
			for _, err := range []error{readErr, s.Download(t.Context(), t.TempDir(), one, download.Hooks{})} {
				if !errors.Is(err, kind) {
					t.Errorf("got %v, want %v", err, kind)
				}
			}
		}
		mirror.Break(func(w http.ResponseWriter, r *http.Request, _ http.Handler) { wiped.ServeHTTP(w, r) })
		want(fail.ErrUnavailable)

		mirror.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if !strings.HasPrefix(r.URL.Path, wire.PathRoot) {
				honest = wiped
			}
			honest.ServeHTTP(w, r)
		})
		want(fail.ErrTakenDown)
	})
}

func TestAReaderThatMissedALiftAsksBeforeItRefuses(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"pkg": "content"})
		s := pin(t, open(t, repo), 1)
		item := must(s.Resolve(t.Context(), "pkg"))
		repo.TakeDown("content", false)
		s.Listen(t.Context())
		if err := s.CheckOrders(t.Context(), item.Entry); !errors.Is(err, fail.ErrTakenDown) {
			t.Fatalf("under the order: %v", err)
		}
		repo.Origin.Break(hang)
		if err := s.CheckOrders(t.Context(), item.Entry); !errors.Is(err, fail.ErrTakenDown) {
			t.Fatalf("with a silent server: %v", err)
		}
		repo.Origin.Break(nil)
		repo.TakeDown("content", true)
		if err := s.CheckOrders(t.Context(), item.Entry); err != nil {
			t.Errorf("after the lift: %v", err)
		}
	})
}

func TestASilentServerHoldsUpOnlyOneRefusalOfMany(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		well, frozen := repo.NewMirror(), repo.NewMirror()
		repo.Publish(files{"pkg": "content"}, well, frozen)
		repo.List(well, frozen)
		s := pin(t, open(t, repo), 1)
		item := must(s.Resolve(t.Context(), "pkg"))
		repo.TakeDown("content", false, well, frozen)
		s.Listen(t.Context())
		frozen.Break(hang)
		began := time.Now()
		for range 20 {
			if err := s.CheckOrders(t.Context(), item.Entry); !errors.Is(err, fail.ErrTakenDown) {
				t.Fatalf("under the order: %v", err)
			}
		}
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("they took %v", took)
		}
		repo.TakeDown("content", true, well)
		if err := s.CheckOrders(t.Context(), item.Entry); err != nil {
			t.Errorf("after the lift: %v", err)
		}
	})
}
