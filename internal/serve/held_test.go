package serve

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testnet"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// These tests are of what a reply may hold while its reader takes its time.

// countingStore counts the copies made of its list of versions.
type countingStore struct {
	Store
	copies *atomic.Int32
}

func (c countingStore) Versions() []trust.SignedRoot {
	c.copies.Add(1)
	return c.Store.Versions()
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
	check(s.board.PostMirrors(must(s.signer.SignMirrors(list))))
	for room, wantCut := range map[int]bool{1 << 20: false, 0: true} {
		s.server.limits.lists = newSharedBodies(room)
		testnet.Bubble(t, func(t *testing.T) {
			near, far := net.Pipe()
			defer far.Close()
			l := newLimits(8, false)
			c := newConn(near, l, newUplink(l.conns, 0, nil))
			defer c.uplink.stop()
			go func() { // often enough not to count as stopped
				for err := error(nil); err == nil; _, err = far.Read(make([]byte, 1)) {
					time.Sleep(writeCheck / 2)
				}
			}()
			w := &piped{ResponseRecorder: httptest.NewRecorder(), to: c}
			r := httptest.NewRequestWithContext(context.WithValue(t.Context(), connKey{}, c), http.MethodGet, "/mirrors", nil)
			_ = s.server.mirrors(&reply{ResponseWriter: w, status: http.StatusOK}, r, "")
			if cut := w.err != nil; cut != wantCut || errors.Is(w.err, os.ErrDeadlineExceeded) {
				t.Errorf("with room for %d bytes: %v", room, w.err)
			}
			c.reset()
			time.Sleep(writeCheck)
		})
	}
}

// piped sends a reply's body down a connection.
type piped struct {
	*httptest.ResponseRecorder
	to  net.Conn
	err error
}

func (p *piped) Write(b []byte) (n int, _ error) {
	n, p.err = p.to.Write(b)
	return n, p.err
}
