package peers

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/visit"
)

// groups answers calls in the process, and notes the longest answer.
type groups struct {
	byHost  map[string]*Group
	longest int
}

func (all *groups) RoundTrip(r *http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	if g := all.byHost[r.URL.Host]; r.URL.Path == PathIdentity {
		g.ServeIdentity(reply, r)
	} else {
		g.ServeMessage(reply, r)
		all.longest = max(all.longest, reply.Body.Len())
	}
	return reply.Result(), nil
}

func TestManyVisitsAreCopiedInParts(t *testing.T) {
	all := &groups{byHost: map[string]*Group{}}
	for name, other := range map[string]string{"a": "b", "b": "a"} {
		dir := t.TempDir()
		floor, err := OpenFloor(filepath.Join(dir, "floor"), 1)
		if err != nil {
			t.Fatal(err)
		}
		all.byHost[name] = New(Config{URLs: []string{"http://" + other}, Floor: floor, VisitsFile: filepath.Join(dir, "visits"), HTTPClient: &http.Client{Transport: all}})
		defer all.byHost[name].links.close()
	}
	const visits = 3000
	a, b := all.byHost["a"], all.byHost["b"]
	trail := visit.Trail{Reads: []visit.Read{{Path: strings.Repeat("p", 4*copyRoom/visits)}}}
	for key := Key(visits); key > 0; key-- {
		a.ledger.merge(key, slot{accepted: ballot{Count: 1}, visit: visit.Visit{Version: uint64(key), Last: time.Now(), Trail: trail}})
	}
	if err := b.copyFrom(t.Context(), b.links.all[0]); err != nil {
		t.Fatal(err)
	}
	for key := Key(1); key <= visits; key++ {
		if got := b.Peek(key).Version; got != uint64(key) {
			t.Fatalf("visit %d has version %d", key, got)
		}
	}
	if all.longest > 2*copyRoom {
		t.Errorf("an answer had %d bytes", all.longest)
	}
}
