package session

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// asked is what an origin has been asked for by hash.
type asked struct {
	mu      sync.Mutex
	objects map[string]bool // whole or in parts
	pieces  map[string]bool // each whole object, and each span of parts
	repeats int
	// small counts the requests whose objects average under smallObject.
	small int
}

const smallObject = 16 << 10

// recordRequests notes each request for objects, and delays every answer.
func recordRequests(repo *testrepo.Repo, latency time.Duration) *asked {
	a := &asked{objects: map[string]bool{}, pieces: map[string]bool{}}
	repo.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		body, _ := io.ReadAll(r.Body) // the server fails what was cut short
		r.Body = io.NopCloser(bytes.NewReader(body))
		var ids []string
		if hex, isPart := strings.CutPrefix(r.URL.Path, wire.PathParts); isPart {
			ids = []string{hex}
		} else if r.URL.Path == wire.PathObjects {
			for _, id := range must(wire.ParseIDs(body)) {
				ids = append(ids, id.String())
			}
		}
		a.note(ids, r.URL.Query().Get("from"))
		time.Sleep(latency)
		sent := 0
		honest.ServeHTTP(testrepo.Tap(w, func(p []byte) []byte { sent += len(p); return p }), r)
		if r.URL.Path == wire.PathObjects && sent < len(ids)*smallObject {
			a.mu.Lock()
			defer a.mu.Unlock()
			a.small++
		}
	})
	return a
}

func (a *asked) note(ids []string, firstPart string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, id := range ids {
		if a.pieces[id+firstPart] {
			a.repeats++
		}
		a.objects[id] = true
		a.pieces[id+firstPart] = true
	}
}

func (a *asked) counts() (objects, repeats, small int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.objects), a.repeats, a.small
}
