package serve

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/fleet"
)

// raw sends a request as it is, and returns the reply's head.
func (s *site) raw(c net.Conn, request string) *http.Response {
	go fmt.Fprint(c, request)
	reply := must(http.ReadResponse(bufio.NewReader(c), nil))
	s.t.Cleanup(func() { _ = reply.Body.Close() })
	return reply
}

func TestRequestLinesAreJudgedAsTheRFCSays(t *testing.T) {
	s := newSite(t)
	s.publish(files{"a": "1"})
	const rest = " HTTP/1.1\r\nHost: x\r\n"
	long := strings.Repeat("a", 40_000)
	for request, want := range map[string]int{
		"\r\nGET /latest" + rest + "\r\n":                200,
		"GET /v/1/" + long + rest + "\r\n":               414,
		"GET /latest" + rest + "A: " + long + "\r\n\r\n": 431,
	} {
		if got := s.raw(s.dial(), request).StatusCode; got != want { //nolint:bodyclose // raw does
			t.Errorf("%.40q gave %d, want %d", request, got, want)
		}
	}
}

func TestAWildcardChoosesACodingWhereIdentityIsRefused(t *testing.T) {
	s := newSite(t)
	s.publish(files{"recipe": indexText(20), "text": indexText(1000)})
	s.want(s.do("/v/1/recipe", "Accept-Encoding: *, identity;q=0"), 200, "Content-Encoding: zstd")
	s.want(s.do("/v/1/text", "Accept-Encoding: *, identity;q=0, zstd;q=0"), 200, "Content-Encoding: gzip")
	s.want(s.do("/v/1/text", "Accept-Encoding: *"), 200, "Content-Encoding: ")
}

// wget takes a connection that ends inside a chunk for a success.
func TestAPlainListingStatesItsLength(t *testing.T) {
	s := newSite(t)
	tree := files{}
	for i := range 200 {
		tree[fmt.Sprint("pool/package-", i)] = ""
	}
	s.publish(tree)
	got := s.do("/v/1/pool/")
	s.want(got, 200, fmt.Sprint("Content-Length: ", len(got.body)))
}

func TestAPeersEncodingNeverReachesAStockClient(t *testing.T) {
	s := newSite(t)
	const skippableFrame = "\x50\x2a\x4d\x18\x04\x00\x00\x00peer"
	text := indexText(50)
	record := object.New([]byte(text)).Compress().Record
	record.Data = append([]byte(skippableFrame), record.Data...)
	check(s.store.Put(must(record.Verify())))
	s.publish(files{"index": text})
	if got := s.want(s.do("/v/1/index", "Accept-Encoding: zstd"), 200, "Content-Encoding: zstd"); strings.Contains(got.body, skippableFrame) {
		t.Error("the peer's bytes were passed on")
	}
}

// stalled is a reader that takes nothing of a reply's body.
type stalled struct {
	*httptest.ResponseRecorder
	ctx   context.Context
	wrote func(p []byte)
}

func (s stalled) Write(p []byte) (int, error) {
	s.wrote(p)
	<-s.ctx.Done()
	return 0, s.ctx.Err()
}

// stall makes requests one by one, and returns the lengths of the replies that are under way at once.
func (s *site) stall(n int, target func(i int) string) (lengths []int) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	for i := range n {
		w := stalled{ResponseRecorder: httptest.NewRecorder(), ctx: ctx}
		length := make(chan int, 1)
		w.wrote = func([]byte) {
			var n int
			_, _ = fmt.Sscan(w.Header().Get("Content-Length"), &n)
			length <- n
		}
		requests.Go(func() {
			defer func() { _ = recover() }() // the handler's way to cut a reply off
			defer close(length)
			s.server.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodGet, target(i), nil))
		})
		n, underWay := <-length
		if !underWay {
			break
		}
		lengths = append(lengths, n)
	}
	return lengths
}

func TestSlowWatchersHoldBoundedMemory(t *testing.T) {
	t.Parallel()
	const spans = 12
	s := newSite(t)
	pool := func(nth int) files {
		tree := files{}
		for i := 0; i < 4700; i += nth {
			tree[fmt.Sprint("pool/", object.Sum(fmt.Append(nil, i)))] = fmt.Sprint(i, nth)
		}
		return tree
	}
	s.publish(pool(1))
	for i := range spans {
		s.publish(files{"index": fmt.Sprint(i)})
	}
	s.publish(pool(5)) // only a change that has a short patch is announced whole
	total := func(lengths []int) (sum int) {
		for _, n := range lengths {
			sum += n
		}
		return sum
	}
	if held := total(s.stall(4*spans, func(i int) string { return fmt.Sprint("/watch?nodes&after=", 1+i%spans) })); held > 9<<20 {
		t.Errorf("watchers of different spans hold %d bytes", held)
	}
	if sent := total(s.stall(4*spans, func(int) string { return "/watch?nodes&after=1" })); sent < 4*spans*(256<<10) {
		t.Errorf("watchers who share one set of nodes were offered only %d bytes", sent)
	}
}

func TestSlowReadersOfTheFleetShareOneBodyAndKeepNobodyOut(t *testing.T) {
	t.Parallel()
	var views atomic.Int32
	s := newSite(t, func(c *Config) {
		c.Fleet = func(context.Context) (fleet.View, error) { views.Add(1); return fleet.View{}, nil }
	})
	const readers = 2 * maxPages
	lengths := s.stall(readers, func(i int) string {
		bodies, counted := s.server.limits.fleets.senders, 0
		for _, senders := range bodies {
			counted += senders
		}
		if counted != i || len(bodies) > int(views.Load()) {
			t.Errorf("of %d replies %d are counted, with %d bodies for %d views", i, counted, len(bodies), views.Load())
		}
		return "/fleet"
	})
	if len(lengths) != readers {
		t.Errorf("%d replies were under way", len(lengths))
	}
}

// pausingStore holds up searches through the retained versions.
type pausingStore struct {
	Store
	searches *atomic.Int32
	resume   chan struct{}
}

func (p pausingStore) VersionNumbers() []uint64 {
	if p.searches.Add(1) == 1 {
		<-p.resume
	}
	return p.Store.VersionNumbers()
}

func TestOneHostsSearchesLeaveRoomForAnothers(t *testing.T) {
	store := pausingStore{searches: new(atomic.Int32), resume: make(chan struct{})}
	s := newSite(t, withAliases("/d=/"), func(c *Config) {
		store.Store = c.Store
		c.Store = store
	})
	s.publish(files{"old.deb": "old"})
	s.publish(files{"old.deb": deleted})
	defer close(store.resume)
	const crowd = 8
	for i := range crowd {
		fmt.Fprintf(s.dial(), "GET /d/absent-%d.deb HTTP/1.1\r\nHost: x\r\nX-Forwarded-For: 192.0.2.1\r\n\r\n", i)
	}
	for store.searches.Load() == 0 {
		s.do("/latest")
	}
	s.wantBody(s.do("/d/old.deb"), 200, "old")
	if n := store.searches.Load(); n != 2 {
		t.Errorf("%d searches began while the host's first was under way", n-1)
	}
}

func TestOnlyAWideListingWaitsItsTurnToBeCounted(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	tree := files{"narrow/f": ""}
	for i := range wideListing + 1 {
		tree[fmt.Sprint("wide/", i)] = ""
	}
	s.publish(tree)
	check(s.server.limits.scans.Acquire(t.Context(), 2))
	s.want(s.do("/v/1/narrow/"), 200)
	s.want(s.do("/v/1/wide/"), 503)
	s.server.limits.scans.Release(2)
	s.want(s.do("/v/1/wide/"), 200)
}
