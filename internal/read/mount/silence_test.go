package mount

import (
	"net/http"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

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
