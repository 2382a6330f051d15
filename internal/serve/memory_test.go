package serve

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

// These tests are of what a reply may hold while its reader takes its time.

// countingStore counts the copies made of its list of versions.
type countingStore struct {
	Store
	copies *atomic.Int32
}

func (c countingStore) VersionsBefore(number uint64, limit int) []trust.SignedRoot {
	c.copies.Add(1)
	return c.Store.VersionsBefore(number, limit)
}

func TestAPageWithNoPlaceGathersNothing(t *testing.T) {
	t.Parallel()
	var copies atomic.Int32
	s := newSite(t, func(c *Config) { c.Store = countingStore{c.Store, &copies} })
	s.publish(files{"a": "1"})
	if n := len(s.stall(2*maxPages, func(int) string { return "/" })); n != maxPages || copies.Load() != maxPages {
		t.Errorf("%d pages were under way, and %d gathered", n, copies.Load())
	}
}

func TestALookupsReplyIsBoundedByItsRequest(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	tree := files{}
	var paths []string
	for i := range 4 {
		path := strings.Repeat(fmt.Sprint(i, "/"), 900) + "f" // a node for every two bytes
		tree[path] = ""
		paths = append(paths, path)
	}
	root := s.publish(tree)
	got := received{}
	check(s.client.Lookup(t.Context(), wire.Lookup{Version: 1, Tree: root.Tree, Paths: paths}, got.add))
	if len(got) < freeLookupRecords || len(got) > 2*freeLookupRecords {
		t.Errorf("the reply had %d records", len(got))
	}
}

func TestATricklerCannotKeepAMirrorListThatHasNoRoom(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	list := trust.MirrorList{Repository: "harborline", Time: time.Unix(firstStamp, 0), Origins: []string{"http://origin.example"}}
	for i := range 200 { // more than net/http buffers
		list.Mirrors = append(list.Mirrors, trust.Mirror{Name: fmt.Sprintf("m%03d", i), URL: fmt.Sprintf("http://m%d.example", i)})
	}
	check(s.board.PostMirrors(must(s.signer.SignMirrors(list))))
	for room, wantCut := range map[int]bool{1 << 20: false, 0: true} {
		testnet.Bubble(t, func(t *testing.T) {
			listener := &onePipe{conns: make(chan net.Conn, 1)}
			near, far := net.Pipe()
			listener.conns <- near
			server := New(Config{Store: s.store, Board: s.board, Node: s})
			server.limits.lists = newSharedBodies(room)
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			go func() { _ = Run(ctx, listener, server) }()
			fmt.Fprint(far, "GET /mirrors HTTP/1.0\r\n\r\n")
			got := 0
			for n, err := 0, error(nil); err == nil; n, err = far.Read(make([]byte, 1)) {
				got += n
				time.Sleep(2500 * time.Millisecond) // often enough not to count as stopped
			}
			check(far.Close())
			time.Sleep(time.Minute)
			if cut := got < len(s.board.State().MirrorsNote); cut != wantCut {
				t.Errorf("with room for %d bytes it got %d", room, got)
			}
		})
	}
}

// onePipe is a listener with connections that are ready.
type onePipe struct {
	conns  chan net.Conn
	closed sync.Once
}

func (p *onePipe) Accept() (net.Conn, error) {
	if c, ok := <-p.conns; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (p *onePipe) Close() error   { p.closed.Do(func() { close(p.conns) }); return nil }
func (p *onePipe) Addr() net.Addr { return nil }
