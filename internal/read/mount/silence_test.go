package mount

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestASilentOriginHoldsUpNoVersionThatAMirrorHas(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		repo.Config.Mirrors = []string{mirror.URL}
		repo.Publish(testrepo.Files{"f": "1"})
		repo.Publish(testrepo.Files{"f": "2"}, mirror)
		k := newKernel(t, repo)
		skipped, _ := k.lookup(versionsInode, "1")
		k.lookup(skipped, "f")
		repo.Origin.Break(func(http.ResponseWriter, *http.Request, http.Handler) { <-t.Context().Done() })
		began := time.Now()
		top, _ := k.lookup(versionsInode, "2")
		if _, status := k.lookup(top, "f"); status != fuse.OK || time.Since(began) > 10*time.Second {
			t.Errorf("got %v after %v", status, time.Since(began))
		}
	})
}

func TestAMirrorThatIsBehindCostsTheMountNoListings(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		behind, current := repo.NewMirror(), repo.NewMirror()
		files := testrepo.Files{"f": "1"}
		for i := range 300 {
			files[fmt.Sprintf("pool/%d/a", i)] = fmt.Sprint(i)
		}
		repo.Publish(files, behind, current)
		repo.Publish(testrepo.Files{"f": "2"}, current)
		var sent atomic.Int64
		for _, mirror := range []*testrepo.Server{behind, current} {
			mirror.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				if mirror == current {
					time.Sleep(100 * time.Millisecond)
				}
				honest.ServeHTTP(testrepo.Tap(w, func(p []byte) []byte { sent.Add(int64(len(p))); return p }), r)
			})
		}
		links := newLinkIndex()
		var costs []int64
		for version := range uint64(2) { // with no cache in common, as when a large tree's nodes have left it
			r := must(session.Open(session.Options{Repo: repo.Config, StateDir: t.TempDir(), HTTPClient: repo.HTTPClient, Mirrors: []string{behind.URL, current.URL}}))
			defer r.Close()
			s := must(r.At(t.Context(), version+1))
			defer s.Close()
			sent.Store(0)
			must(links.timesOf(t.Context(), s))
			costs = append(costs, sent.Load())
		}
		if costs[1] > costs[0]/5 {
			t.Errorf("the versions cost %v bytes", costs)
		}
	})
}

func TestReadersOfLatestShareOneTimeout(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(testrepo.Files{"f": "1"})
		repo.Origin.Break(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() })
		v := newVersions(must(session.Open(session.Options{Repo: repo.Config, StateDir: t.TempDir(), HTTPClient: repo.HTTPClient, Timeout: 3 * time.Second})), 0)
		defer v.reader.Close()
		began := time.Now()
		var readers sync.WaitGroup
		for range 10 {
			readers.Go(func() {
				if _, err := v.latest(t.Context()); err == nil {
					t.Error("it has an answer")
				}
			})
		}
		if readers.Wait(); time.Since(began) > 6*time.Second {
			t.Errorf("the last failed after %v", time.Since(began))
		}
	})
}
