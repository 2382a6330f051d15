package mirror

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/testcluster"
	"github.com/harborline/slipway/internal/wire"
)

func TestADistantHolderIsPushedEachVersionThroughAProxy(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, origin *testcluster.Cluster) {
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(origin.Nodes[0].URL)))
		proxy.Transport = http.DefaultClient.Transport
		proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
		var asked atomic.Int64
		var refusing atomic.Bool
		far := newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, wire.PathParts) {
				asked.Add(1)
			}
			time.Sleep(150 * time.Millisecond)
			if r.URL.Path == wire.PathPush && refusing.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			proxy.ServeHTTP(w, r)
		}))
		repo := origin.Repo
		repo.PublicURLs = []string{far.URL}
		holder := &volunteer{settings: Config{Repo: filepath.Join(t.TempDir(), "repo.toml"), Data: t.TempDir(), Key: origin.Grant(credential.Mirror, "holder")}}
		check(t, repo.Save(holder.settings.Repo))
		holder.settings.Advertise = URL(holder.proxy(t))
		holder.start(t).await(origin.Publish(map[string]string{"file": "first"}))

		publish := func(seed byte) (requests int64) {
			time.Sleep(time.Minute)
			content := noise(seed, payload)
			holder.await(origin.Publish(map[string]string{"file": string(content)}))
			return asked.Swap(0)
		}
		for seed := range byte(2) {
			if requests := publish(seed); requests > 0 {
				t.Errorf("it made %d requests for parts", requests)
			}
		}
		refusing.Store(true)
		far.CloseClientConnections()
		if publish(2) == 0 {
			t.Error("with no push, it still asked for nothing")
		}
	})
}
