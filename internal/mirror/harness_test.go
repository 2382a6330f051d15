package mirror

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// upstream is an origin's public face, without consensus, for a test to script.
type upstream struct {
	*testing.T
	*httptest.Server
	repo      string // the path of repo.toml
	retention time.Duration

	store           *store.Store
	storeDir        string
	board           *bulletin.Board
	offline, online trust.Signer
	head            trust.SignedRoot

	// intercept, if set, may answer a request itself.
	intercept atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	holds     sync.Map // versions named by a read
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSigner(t *testing.T, name string) trust.Signer {
	secret, _, err := trust.GenerateKey(name)
	check(t, err)
	return must(trust.NewSigner(secret))
}

// simulate runs a test on a simulated clock and network. Time passes only while
// every goroutine waits, so a slow machine sets off none of a mirror's timers.
func simulate(t *testing.T, test func(*testing.T, *upstream)) {
	t.Parallel()
	testnet.Bubble(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for the timers that outlast a mirror
		test(t, newUpstream(t))
	})
}

func newServer(t *testing.T, handler http.Handler) *httptest.Server {
	server := &httptest.Server{Listener: testcluster.Network.Listen(), Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func newUpstream(t *testing.T) *upstream {
	u := &upstream{T: t, retention: 48 * time.Hour, offline: newSigner(t, "root"), online: newSigner(t, "online")}
	u.storeDir = t.TempDir()
	u.store = must(store.Open(u.storeDir, store.Options{}))
	t.Cleanup(func() { u.store.Close() })
	keys := must(u.offline.SignKeyList(trust.FirstKeyList("test", u.online.Public())))
	repo := config.Repo{Name: "test", RootKey: u.offline.Public(), KeyList: string(keys)}
	u.board = must(bulletin.Open(u.store, must(repo.Chain())))
	reader := serve.New(serve.Config{Store: u.store, Board: u.board, Node: u})
	u.Server = newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if intercept := u.intercept.Load(); intercept == nil || !(*intercept)(w, r) {
			reader.ServeHTTP(w, r)
		}
	}))
	repo.Origins, u.repo = []string{u.Listener.Addr().String()}, filepath.Join(t.TempDir(), "repo.toml")
	check(t, repo.Save(u.repo))
	return u
}

func (u *upstream) Ready() error        { return nil }
func (u *upstream) Hold(version uint64) { u.holds.Store(version, true) }
func (u *upstream) Status() wire.Status { return wire.Status{} }

func (u *upstream) Latest(context.Context, bool) (uint64, error) { return u.board.State().Whole, nil }

type files = map[string][]byte

// publish makes the next version. Nil content deletes a file.
func (u *upstream) publish(changed files) uint64 {
	u.head = u.sign(u.head.Version+1, changed)
	check(u.T, u.store.Commit(u.head))
	u.board.PostWhole(u.head)
	return u.head.Version
}

// sign stores a change to the head, and returns its root without announcing it.
func (u *upstream) sign(version uint64, changed files) trust.SignedRoot {
	changes := func(yield func(manifest.Change, error) bool) {
		for _, path := range slices.SortedFunc(maps.Keys(changed), manifest.ComparePaths) {
			change := manifest.Change{Path: path}
			if changed[path] != nil {
				change.New = must(manifest.BuildFile(bytes.NewReader(changed[path]), u.store.Put))
			}
			if !yield(change, nil) {
				return
			}
		}
	}
	root := trust.Root{Repository: "test", Version: version, Stamp: max(u.head.Stamp+1, 1e9), Retention: u.retention, Publisher: "test"}
	if root.Version > 1 {
		root.Parent = u.head.ID()
	}
	tree := manifest.Tree{Nodes: u.store.Nodes(), Root: u.head.Tree}
	top := must(tree.Apply(u.Context(), changes, manifest.ApplyOptions{Stamp: root.Stamp, Overwrite: true, Put: u.store.Put})).Root
	root.Tree, root.Size, root.Count = top.Tree, top.Size, top.Count
	return must(u.online.SignRoot(root))
}

func (u *upstream) rotate() {
	u.online = newSigner(u.T, "online")
	next := u.board.Chain().Latest().Rotate(u.online.Public(), u.head.Version)
	check(u.T, u.board.PostKeyList(must(u.offline.SignKeyList(next))))
}

// refuse answers 503 to requests for the given paths, or for all if none is given.
func (u *upstream) refuse(paths ...string) {
	u.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		refused := len(paths) == 0 || slices.Contains(paths, r.URL.Path)
		if refused {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return refused
	}))
}

// running is a mirror that is serving.
type running struct {
	*Mirror
	t    *testing.T
	url  string
	stop func()
}

func (u *upstream) config() Config { return Config{Repo: u.repo, Data: u.TempDir()} }

func logTo(t *testing.T) *slog.Logger { return slog.New(slog.NewTextHandler(t.Output(), nil)) }

func start(t *testing.T, c Config, sources ...string) *running {
	m, err := Open(c, logTo(t))
	check(t, err)
	m.sources.advise(sources, nil)
	return run(t, m)
}

func run(t *testing.T, m *Mirror) *running { return runOn(t, m, testcluster.Network.Listen()) }

func runOn(t *testing.T, m *Mirror, listener net.Listener) *running {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- m.Serve(ctx, listener) }()
	r := &running{m, t, "http://" + listener.Addr().String(), sync.OnceFunc(func() {
		cancel()
		check(t, <-ended)
		check(t, m.Close())
	})}
	t.Cleanup(r.stop)
	return r
}

func (r *running) get(path string) (int, []byte) {
	response, err := http.Get(r.url + path)
	check(r.t, err)
	defer response.Body.Close()
	if response.ContentLength < 0 {
		return response.StatusCode, must(io.ReadAll(response.Body))
	}
	body := make([]byte, response.ContentLength) // growing one is most of a test's time under the race detector
	must(io.ReadFull(response.Body, body))
	return response.StatusCode, body
}

func (r *running) status() wire.Status {
	return must(wire.NewClient(r.url, http.DefaultClient).Status(r.t.Context()))
}

func (r *running) await(version uint64) {
	r.t.Helper()
	eventually(r.t, "version "+strconv.FormatUint(version, 10), func() bool { return r.version() >= version })
}

func (r *running) expect(path string, status int, body []byte) {
	r.t.Helper()
	if gotStatus, got := r.get(path); gotStatus != status || body != nil && !bytes.Equal(got, body) {
		r.t.Fatalf("GET %s gave %d and %.60q", path, gotStatus, got)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting for %s", what)
		}
	}
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}
