package wire

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// movedSite serves one object under /new, or under wherever home is changed to,
// and redirects there from /old.
type movedSite struct {
	*Client
	object    object.Object
	home      atomic.Pointer[string]
	redirects atomic.Int64
}

func newMovedSite(t *testing.T, status int) *movedSite {
	s := &movedSite{object: object.New([]byte("content"))}
	s.home.Store(new("/new"))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		home := *s.home.Load()
		if rest, old := strings.CutPrefix(r.URL.Path, "/old"); old {
			s.redirects.Add(1)
			http.Redirect(w, r, home+rest, status) // without the query
			return
		}
		if r.URL.Path != home+PathObjects {
			http.NotFound(w, r)
			return
		}
		if r.Method != http.MethodPost || object.ID(body) != s.object.ID || !r.URL.Query().Has(QueryRelay) {
			t.Errorf("the request became %s %s", r.Method, r.URL)
		}
		w.Header().Set(HeaderProtocol, Protocol)
		_, _ = w.Write(s.object.Append(nil))
	}))
	t.Cleanup(server.Close)
	s.Client = patient(server.URL+"/old", server.Client())
	s.mirror = true
	return s
}

func (s *movedSite) fetch(t *testing.T) error {
	return s.Objects(t.Context(), []object.ID{s.object.ID}, 0, ignore)
}

func TestARedirectKeepsTheRequestAndIsRememberedIfPermanent(t *testing.T) {
	for status, redirects := range map[int]int64{301: 1, 308: 1, 302: 2, 303: 2, 307: 2} {
		s := newMovedSite(t, status)
		if err := errors.Join(s.fetch(t), s.fetch(t)); err != nil || s.redirects.Load() != redirects {
			t.Errorf("%d: %v, after %d redirects", status, err, s.redirects.Load())
		}
	}
}

func TestAServerThatMovesAgainIsFoundAgain(t *testing.T) {
	s := newMovedSite(t, http.StatusMovedPermanently)
	if err := s.fetch(t); err != nil {
		t.Fatal(err)
	}
	s.home.Store(new("/newer"))
	if first, second := s.fetch(t), s.fetch(t); !errors.Is(first, fail.ErrNotFound) || second != nil {
		t.Errorf("%v, and then %v", first, second)
	}
}

func TestARedirectToAnotherPageOrInACircleIsRefused(t *testing.T) {
	for to, most := range map[string]int64{"/another/page": 1, PathStatus: 1 + maxRedirects} {
		var asked atomic.Int64
		c := mock(t, func(w http.ResponseWriter, r *http.Request) {
			asked.Add(1)
			http.Redirect(w, r, to, http.StatusFound)
		})
		if _, err := c.Status(t.Context()); !errors.Is(err, fail.ErrUnavailable) || asked.Load() != most {
			t.Errorf("to %s: %v, after %d requests", to, err, asked.Load())
		}
	}
}

func TestARedirectFromHTTPSToHTTPIsRefused(t *testing.T) {
	plain := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the request went out in the clear") }))
	defer plain.Close()
	secure := httptest.NewTLSServer(http.RedirectHandler(plain.URL+PathTakedowns, http.StatusFound))
	defer secure.Close()
	if _, err := patient(secure.URL, secure.Client()).Takedowns(t.Context()); !errors.Is(err, fail.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}
