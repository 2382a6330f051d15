package mirror

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// distantHolder is a holder that reaches the origin's nodes through proxies that are far away.
type distantHolder struct {
	*volunteer
	origin  *testcluster.Cluster
	proxies []*httptest.Server
	asked   atomic.Int64 // requests for parts
}

// newDistantHolder starts one. intercept may answer in the place of a node, and reports whether it has.
func newDistantHolder(t *testing.T, origin *testcluster.Cluster, intercept func(node int, w http.ResponseWriter, r *http.Request) bool) *distantHolder {
	h := &distantHolder{origin: origin}
	repo := origin.Repo
	for i, node := range origin.Nodes {
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(node.URL)))
		proxy.Transport = http.DefaultClient.Transport
		proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
		far := newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, wire.PathParts) {
				h.asked.Add(1)
			}
			if time.Sleep(150 * time.Millisecond); !intercept(i, w, r) {
				proxy.ServeHTTP(w, r)
			}
		}))
		h.proxies = append(h.proxies, far)
		repo.PublicURLs = append(repo.PublicURLs, far.URL)
	}
	h.volunteer = &volunteer{settings: Config{Repo: filepath.Join(t.TempDir(), "repo.toml"), Data: t.TempDir(), Key: origin.Grant(credential.Mirror, "holder")}}
	check(t, repo.Save(h.settings.Repo))
	h.settings.Advertise = URL(h.proxy(t))
	h.start(t).await(origin.Publish(map[string]string{"file": "first"}))
	return h
}

// publishAfter returns how many requests for parts a new version takes.
func (h *distantHolder) publishAfter(pause time.Duration, seed byte) (requests int64) {
	time.Sleep(pause)
	h.await(h.origin.Publish(map[string]string{"file": string(noise(seed, payload))}))
	return h.asked.Swap(0)
}

func TestADistantHolderIsPushedEachVersionThroughAProxy(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, origin *testcluster.Cluster) {
		var refusing atomic.Bool
		holder := newDistantHolder(t, origin, func(_ int, w http.ResponseWriter, r *http.Request) bool {
			refused := r.URL.Path == wire.PathShreds && refusing.Load()
			if refused {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			return refused
		})
		for seed := range byte(2) {
			if requests := holder.publishAfter(time.Minute, seed); requests > 0 {
				t.Errorf("it made %d requests for parts", requests)
			}
		}
		refusing.Store(true)
		holder.proxies[0].CloseClientConnections()
		if holder.publishAfter(time.Minute, 2) == 0 {
			t.Error("with no push, it still asked for nothing")
		}
	})
}

func TestAHolderMovesItsStreamsOffASilentNode(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, origin *testcluster.Cluster) {
		var silent atomic.Bool
		var streams atomic.Int64 // opened at that node
		holder := newDistantHolder(t, origin, func(node int, _ http.ResponseWriter, r *http.Request) bool {
			if node == 0 && silent.Load() {
				_, _ = io.Copy(io.Discard, r.Body) // or the server wouldn't notice the caller leaving
				<-r.Context().Done()
				return true
			}
			if node == 0 && r.URL.Path == wire.PathShreds {
				streams.Add(1)
			}
			return false
		})
		holder.publishAfter(10*time.Second, 0)
		silent.Store(true)
		holder.proxies[0].CloseClientConnections()
		if requests := holder.publishAfter(10*time.Second, 1); requests > 0 {
			t.Errorf("it made %d requests for parts", requests)
		}
		streams.Store(0)
		silent.Store(false)
		eventually(t, "streams to return to the node", func() bool { return streams.Load() > 0 })
	})
}
