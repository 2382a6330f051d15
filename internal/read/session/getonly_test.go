package session

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/download"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAMirrorThatTakesOnlyGETIsRead(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		const roundTrip = 20 * time.Millisecond
		tree := files{"d/e/big": testrepo.Binary(1, 3<<20), "index": testrepo.Text(1, 1<<20)}
		for i := range 1000 {
			tree[fmt.Sprintf("pool/%d/%d", i%30, i)] = fmt.Sprint("package ", i)
		}
		mirror := repo.NewMirror()
		repo.Publish(tree, mirror)
		repo.List(mirror)
		for _, status := range []int{http.StatusForbidden, http.StatusMethodNotAllowed, http.StatusRequestEntityTooLarge} {
			mirror.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				time.Sleep(roundTrip)
				if r.Method == http.MethodPost {
					w.WriteHeader(status)
					return
				}
				honest.ServeHTTP(w, r)
			})
			began, dir := time.Now(), t.TempDir()
			s := pin(t, open(t, repo), 1, "d/e/big")
			wantFile(t, s, "d/e/big", tree["d/e/big"])
			must(dir, s.Download(t.Context(), dir, s.Walk(t.Context(), ""), download.Hooks{}))
			for path, want := range tree {
				if got := must(os.ReadFile(dir + "/" + path)); string(got) != want {
					t.Errorf("%s differs", path)
				}
			}
			took := time.Since(began) / roundTrip
			if n := repo.Origin.Requests(wire.PathObjects) + repo.Origin.Requests(wire.PathParts); n > 0 || took > 150 {
				t.Errorf("it took %d round trips, and %d requests to the origin", took, n)
			}
		}

		repo.Publish(files{"news": "only at the origin"})
		wantFile(t, pin(t, open(t, repo, mirror, repo.Origin), 2), "news", "only at the origin")
	})
}

func TestANodeWithATakenDownFilesBytesIsReadByGET(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		root := repo.Publish(files{"f": "sound"})
		repo.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			switch {
			case r.Method == http.MethodPost:
				w.WriteHeader(http.StatusMethodNotAllowed)
			case r.URL.Path == wire.PathObject+root.Tree.String():
				w.WriteHeader(http.StatusUnavailableForLegalReasons)
			default:
				honest.ServeHTTP(w, r)
			}
		})
		wantFile(t, pin(t, open(t, repo, repo.Origin), 1), "f", "sound")
	})
}

// A second request for an object that a CDN is still fetching costs its mirror a second copy.
func TestOnlyALateObjectIsAskedForTwiceByGET(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		repo.Publish(files{"pool/package": testrepo.Binary(1, 3<<20), "index": "package"}, mirror)
		for _, lateBy := range []time.Duration{0, 2 * time.Second} {
			var mu sync.Mutex
			var late string
			asked := map[string]int{}
			mirror.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				if r.Method == http.MethodPost {
					w.WriteHeader(http.StatusMethodNotAllowed)
					return
				}
				delay := 20 * time.Millisecond
				mu.Lock()
				if strings.HasPrefix(r.URL.Path, wire.PathObject) {
					if asked[r.URL.Path]++; len(asked) == 8 && late == "" {
						late, delay = r.URL.Path, delay+lateBy
					}
				}
				mu.Unlock()
				time.Sleep(delay)
				honest.ServeHTTP(w, r)
			})
			s := pin(t, open(t, repo, mirror), 1)
			must(0, s.Download(t.Context(), t.TempDir(), s.Walk(t.Context(), ""), download.Hooks{}))
			time.Sleep(lateBy)
			mu.Lock()
			for path, times := range asked {
				if again := lateBy > 0 && path == late; late == "" || (times > 1) != again {
					t.Errorf("with %q late by %v, %s was asked for %d times", late, lateBy, path, times)
				}
			}
			mu.Unlock()
		}
	})
}
