package serve

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/conns"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// site is a running server over a real store, with a node and faults that the
// test controls.
type site struct {
	t      testing.TB
	url    string
	dir    string // the store's
	server *Server
	store  *store.Store
	board  *bulletin.Board
	client *wire.Client
	signer trust.Signer
	root   trust.Signer // signs key lists
	head   trust.SignedRoot
	stop   func()

	notReady atomic.Pointer[error]
	status   atomic.Pointer[wire.Status]
	held     sync.Map // versions
}

const firstStamp = 1_700_000_000

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func newSigner() trust.Signer {
	secret, _, err := trust.GenerateKey("test")
	check(err)
	return must(trust.NewSigner(secret))
}

func newSite(t testing.TB, configure ...func(*Config)) *site {
	s := &site{t: t, signer: newSigner(), dir: t.TempDir()}
	s.store = must(store.Open(s.dir, store.Options{}))
	t.Cleanup(func() { check(s.store.Close()) })
	check(s.store.Lease("test"))
	rootKey := newSigner()
	s.root = rootKey
	keys := must(rootKey.SignKeyList(trust.FirstKeyList("harborline", s.signer.Public())))
	s.board = must(bulletin.Open(s.store, must(must(trust.NewChain("harborline", rootKey.Public())).Extend(keys))))
	s.status.Store(&wire.Status{Role: "mirror"})

	c := Config{Store: s.store, Board: s.board, Node: s, ScratchDir: s.dir, Logger: slog.New(slog.DiscardHandler)}
	for _, change := range configure {
		change(&c)
	}
	s.server = New(c)
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	s.url = "http://" + ln.Addr().String()
	if c.HTTPS {
		ln = conns.WithTLS(ln, &tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(testnet.Certificate("first")))}})
		s.url = "https://" + ln.Addr().String()
	}
	s.client = wire.NewClient(s.url, nil)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- Run(ctx, ln, s.server) }()
	s.stop = sync.OnceFunc(func() { plainClient.CloseIdleConnections(); cancel(); check(<-stopped) })
	t.Cleanup(s.stop)
	return s
}

func (s *site) Ready() error {
	if err := s.notReady.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *site) Latest(context.Context, bool) (uint64, error) { return s.board.State().Whole, nil }
func (s *site) Hold(version uint64)                          { s.held.Store(version, true) }
func (s *site) Status() wire.Status                          { return *s.status.Load() }

// damage changes a byte of an object in its pack.
func (s *site) damage(id object.ID) {
	record, err := s.store.Record(id, nil)
	if errors.Is(err, fail.ErrCorrupt) {
		return // a file may have a chunk twice
	}
	frame := record.Append(nil)
	for _, path := range must(filepath.Glob(filepath.Join(s.dir, "packs", "*"))) {
		if at := bytes.Index(must(os.ReadFile(path)), frame); at >= 0 {
			middle := len(frame) - 1 - len(record.Data)/2
			pack := must(os.OpenFile(path, os.O_WRONLY, 0))
			must(pack.WriteAt([]byte{frame[middle] ^ 0x55}, int64(at+middle)))
			check(pack.Close())
			return
		}
	}
	s.t.Fatalf("no pack has %s", id)
}

// files maps paths to contents. "-> TARGET" is a symlink, folder an empty
// folder, and deleted a deletion.
type files map[string]string

const folder, deleted = "(folder)", "(deleted)"

func (s *site) put(o object.Object) error { return s.store.Put(o.Compress()) }

// publish makes the next version, stamped 100 s after the last.
func (s *site) publish(changed files, message ...string) trust.SignedRoot {
	version := s.head.Version + 1
	stamp := firstStamp + 100*int64(version)
	changes := func(yield func(manifest.Change, error) bool) {
		for _, path := range slices.SortedFunc(maps.Keys(changed), manifest.ComparePaths) {
			change := manifest.Change{Path: path}
			if target, ok := strings.CutPrefix(changed[path], "-> "); ok {
				change.New = manifest.Entry{Kind: manifest.Symlink, Target: target}
			} else if changed[path] == folder {
				change.New.Kind = manifest.Dir
			} else if changed[path] != deleted {
				change.New = must(manifest.BuildFile(strings.NewReader(changed[path]), s.put))
			}
			if !yield(change, nil) {
				return
			}
		}
	}
	top := must(s.tree().Apply(s.t.Context(), changes, manifest.ApplyOptions{Stamp: stamp, Overwrite: true, Put: s.put})).Root
	root := trust.Root{
		Repository: "harborline", Version: version, Tree: top.Tree, Size: top.Size, Count: top.Count,
		Stamp: stamp, Retention: 48 * time.Hour, Publisher: "ci", Message: strings.Join(message, ""),
	}
	if version > 1 {
		root.Parent = s.head.ID()
	}
	s.head = must(s.signer.SignRoot(root))
	check(s.store.Commit(s.head))
	s.board.PostWhole(s.head)
	return s.head
}

func (s *site) tree() manifest.Tree { return manifest.Tree{Nodes: s.store.Nodes(), Root: s.head.Tree} }

func (s *site) chunks(path string) (chunks []manifest.Chunk) {
	for chunk, err := range manifest.Chunks(s.t.Context(), s.store.Nodes(), must(s.tree().Lookup(s.t.Context(), path)), 0) {
		chunks = append(chunks, must(chunk, err))
	}
	return chunks
}

// plainClient shows responses as they were sent.
var plainClient = &http.Client{
	Transport:     &http.Transport{DisableCompression: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

type response struct {
	code   int
	header http.Header
	body   string
	err    error // from reading the body
}

// do sends "METHOD /path", or a GET for "/path", with headers as "Name: value".
func (s *site) do(request string, headers ...string) response {
	method, path, ok := strings.Cut(request, " ")
	if !ok {
		method, path = http.MethodGet, request
	}
	r := must(http.NewRequest(method, s.url+path, nil))
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Add(name, value)
	}
	return send(r)
}

func send(r *http.Request) response {
	resp, err := plainClient.Do(r)
	if err != nil {
		return response{err: err}
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return response{resp.StatusCode, resp.Header, string(body), err}
}

// want checks a response's status, and its headers as "Name: value".
func (s *site) want(got response, code int, headers ...string) response {
	s.t.Helper()
	if got.code != code || got.err != nil {
		s.t.Errorf("got %d %.100q, %v; want %d", got.code, got.body, got.err, code)
	}
	for _, header := range headers {
		if name, value, _ := strings.Cut(header, ": "); got.header.Get(name) != value {
			s.t.Errorf("got %s: %q, want %q", name, got.header.Get(name), value)
		}
	}
	return got
}

func (s *site) wantBody(got response, code int, body string, headers ...string) {
	s.t.Helper()
	if s.want(got, code, headers...).body != body {
		s.t.Errorf("got %d bytes, %.80q; want %d, %.80q", len(got.body), got.body, len(body), body)
	}
}

func noise(size int) string {
	return string(must(io.ReadAll(io.LimitReader(rand.NewChaCha8([32]byte{}), int64(size)))))
}

func indexText(lines int) string {
	var text bytes.Buffer
	for i := range lines {
		fmt.Fprintf(&text, "Package: lib%d\nVersion: 1.%d\nSHA256: %s\n\n", i, i%97, object.Sum(fmt.Append(nil, i)))
	}
	return text.String()
}
