package mirror

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

const (
	// topRelays is how many mirrors the origin feeds.
	topRelays = 3
	payload   = 2 << 20
)

// flotilla is a real origin, the relays that it feeds, and leaves behind NAT.
type flotilla struct {
	*testcluster.Cluster
	t              *testing.T
	repo           string // as the volunteers got it
	relays, leaves []*volunteer
	version        uint64
	content        []byte // of that version's one file
}

// volunteer is a mirror that keeps its address across restarts, behind a proxy
// that can spoil its objects.
type volunteer struct {
	*running
	settings Config
	address  atomic.Pointer[url.URL]
	spoil    atomic.Pointer[func(p []byte)]
	spoiled  atomic.Int64 // bytes
	silent   atomic.Bool  // it passes on objects, but no news
}

// simulateFleet is [simulate] with a flotilla that serves its first version.
func simulateFleet(t *testing.T, leaves int, test func(*testing.T, *flotilla)) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, origin *testcluster.Cluster) { test(t, newFlotilla(t, origin, leaves)) })
}

func newFlotilla(t *testing.T, origin *testcluster.Cluster, leaves int) *flotilla {
	f := &flotilla{Cluster: origin, t: t, repo: filepath.Join(t.TempDir(), "repo.toml")}
	check(t, f.Repo.Save(f.repo))
	f.publish()
	for range topRelays {
		relay := f.keyed(fmt.Sprint("relay-", len(f.relays)))
		relay.settings.Advertise = URL(relay.proxy(t))
		f.relays = append(f.relays, relay.start(t))
	}
	eventually(t, "the relays to be listed", func() bool {
		note, err := f.Nodes[0].Reader().Mirrors(t.Context())
		return err == nil && len(must(must(f.Repo.Chain()).OpenMirrors(note)).Mirrors) == topRelays
	})
	for range leaves {
		f.leaves = append(f.leaves, f.keyed(fmt.Sprint("leaf-", len(f.leaves))).start(t))
	}
	f.await()
	return f
}

func (f *flotilla) keyed(name string) *volunteer {
	return &volunteer{settings: Config{Repo: f.repo, Data: f.t.TempDir(), Key: f.Grant(credential.Mirror, name)}}
}

func (f *flotilla) all() []*volunteer { return slices.Concat(f.relays, f.leaves) }

func (f *flotilla) publish() {
	f.version++
	f.content = noise(byte(f.version), payload)
	f.Publish(map[string]string{"file": string(f.content)})
}

// await waits until every mirror serves the last publish.
func (f *flotilla) await() {
	f.t.Helper()
	for _, v := range f.all() {
		v.await(f.version)
		v.expect(fmt.Sprintf("/v/%d/file", f.version), 200, f.content)
	}
}

// originSends fails the test if the origin sends more than that many copies of
// a publish, and half of one for everything else, while work runs.
func (f *flotilla) originSends(copies int, work func()) {
	f.t.Helper()
	sent := func() uint64 { return must(f.Nodes[0].Reader().Status(f.t.Context())).SentBytes }
	before := sent()
	work()
	if got := float64(sent()-before) / payload; got > float64(copies)+0.5 {
		f.t.Errorf("the origin sent %.1f copies, not %d", got, copies)
	}
}

// watching names the announcer.
func (v *volunteer) watching() string {
	v.sources.mu.Lock()
	defer v.sources.mu.Unlock()
	return v.sources.watched
}

func (v *volunteer) start(t *testing.T) *volunteer {
	m, err := Open(v.settings, logTo(t))
	check(t, err)
	v.running = run(t, m)
	v.address.Store(must(url.Parse(v.url)))
	return v
}

func (v *volunteer) proxy(t *testing.T) string {
	proxy := &httputil.ReverseProxy{
		Rewrite:       func(r *httputil.ProxyRequest) { r.SetURL(v.address.Load()) },
		Transport:     http.DefaultClient.Transport,
		FlushInterval: -1,
		ErrorLog:      log.New(io.Discard, "", 0),
		ModifyResponse: func(r *http.Response) error {
			if path := r.Request.URL.Path; path == wire.PathObjects || strings.HasPrefix(path, wire.PathParts) {
				r.Body = spoiledBody{r.Body, v, new(sync.Once)}
			} else if v.silent.Load() {
				<-r.Request.Context().Done()
			} else if path == wire.PathShreds {
				r.Body = spoiledBody{r.Body, v, new(sync.Once)}
			}
			return nil
		},
	}
	front := newServer(t, http.MaxBytesHandler(proxy, 1<<20)) // nginx's default limit
	v.address.Store(new(url.URL))
	return front.URL
}

type spoiledBody struct {
	io.ReadCloser
	from  *volunteer
	first *sync.Once
}

func (b spoiledBody) Read(p []byte) (int, error) {
	// The proxy's first flush must come first. It would wait for a blocked write's mutex, and so stop the clock.
	b.first.Do(func() { time.Sleep(time.Nanosecond) })
	spoil := b.from.spoil.Load()
	if spoil == nil {
		return b.ReadCloser.Read(p)
	}
	n, err := b.ReadCloser.Read(p[:min(len(p), 4096)])
	(*spoil)(p[:n])
	b.from.spoiled.Add(int64(n))
	return n, err
}
