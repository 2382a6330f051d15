package mirror

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testindex"
)

// xzEditions are an xz index of about 200 kB, and what three uploads in turn make of it.
var xzEditions = sync.OnceValue(func() (files [][]byte) {
	for n := range 4 {
		files = append(files, testindex.XZ(testindex.Text(1, 4000, []int{3, 200, 70}[:n]...)))
	}
	return files
})

// slowLink is in bytes a second, and xzPatched is the most that it may carry for an edition.
const (
	slowLink  = 10_000
	xzPatched = 100_000
)

func (a *archive) publishXZ(edition int) {
	a.version = a.Publish(map[string]string{"Packages.xz": string(xzEditions()[edition])})
}

// followSlowly starts a mirror that has a slow link to a server.
func (a *archive) followSlowly(c Config) *running {
	c.DownloadLimit = slowLink
	r := run(a.t, must(Open(c, logTo(a.t))))
	a.awaitOnSlowLink(r)
	return r
}

func (a *archive) awaitOnSlowLink(r *running) {
	a.t.Helper()
	for end := time.Now().Add(2 * time.Minute); r.version() < a.version && time.Now().Before(end); {
		time.Sleep(time.Second)
	}
	r.await(a.version)
}

// receivesXZ returns what a mirror takes in to serve the edition.
func (a *archive) receivesXZ(r *running, edition int) uint64 {
	a.t.Helper()
	before := r.status().FetchedBytes
	a.publishXZ(edition)
	a.awaitOnSlowLink(r)
	r.expect(fmt.Sprintf("/v/%d/Packages.xz", a.version), http.StatusOK, xzEditions()[edition])
	return r.status().FetchedBytes - before
}

func TestASlowMirrorGetsAnXZPatchThroughAFastOne(t *testing.T) {
	simulateArchive(t, testcluster.Options{Nodes: 3, Retention: 3 * time.Minute}, func(a *archive) {
		a.publishXZ(0)
		fast := a.follow(a.behind(a.Nodes[2].URL, nil))
		slow := a.followSlowly(a.behind(fast.url, nil))
		for edition := 1; edition <= 2; edition++ {
			if got := a.receivesXZ(slow, edition); got > xzPatched {
				a.t.Errorf("edition %d took %d bytes", edition, got)
			}
		}
		if kept := fast.store.Refs(refs.SlowPatch); len(kept) != 2 {
			a.t.Fatalf("the fast mirror keeps %v", kept)
		}
		a.Publish(map[string]string{"other": "file"})
		time.Sleep(5 * time.Minute)
		if kept := fast.store.Refs(refs.SlowPatch); len(kept) > 0 {
			a.t.Errorf("%v outlast their versions", kept)
		}
	})
}

func TestAFastMirrorAsksForNoXZPatch(t *testing.T) {
	simulateArchive(t, testcluster.Options{}, func(a *archive) {
		a.publishXZ(0)
		var asked atomic.Int32
		r := a.follow(a.behind(a.Nodes[0].URL, func(_ http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == wire.PathPatches || r.URL.Path == wire.PathSlowPatches {
				asked.Add(1)
			}
			return false
		}))
		a.receivesXZ(r, 1)
		time.Sleep(time.Minute)
		if asked.Load() > 0 {
			a.t.Errorf("it asked %d times", asked.Load())
		}
	})
}

func TestASlowMirrorThatWasDownTakesAChainOfXZPatches(t *testing.T) {
	simulateArchive(t, testcluster.Options{}, func(a *archive) {
		a.publishXZ(0)
		settings := a.behind(a.Nodes[0].URL, nil)
		a.follow(settings).stop()
		a.publishXZ(1)
		a.Publish(map[string]string{"other": "file"})
		a.publishXZ(2)
		a.version = a.Publish(map[string]string{"another": "file"})
		if got := a.followSlowly(settings).status().FetchedBytes; got > xzPatched*3/2 {
			a.t.Errorf("two editions took %d bytes", got)
		}
	})
}

func TestWithoutItsXZPatchAVersionComesWhole(t *testing.T) {
	for name, answer := range map[string]func(http.ResponseWriter, *http.Request) bool{
		"release 0.7.0": func(w http.ResponseWriter, r *http.Request) bool { http.NotFound(w, r); return true },
		"silence":       func(_ http.ResponseWriter, r *http.Request) bool { <-r.Context().Done(); return true },
		"a promise alone": func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Query().Get("wait") == "0s" {
				return false
			}
			w.Header().Set(wire.HeaderProtocol, wire.Protocol)
			_, _ = w.Write(must(wire.Patches{}.Encode()))
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateArchive(t, testcluster.Options{}, func(a *archive) {
				a.publishXZ(0)
				slow := a.followSlowly(a.behind(a.Nodes[0].URL, func(w http.ResponseWriter, r *http.Request) bool {
					return r.URL.Path == wire.PathSlowPatches && answer(w, r)
				}))
				start := time.Now()
				got := a.receivesXZ(slow, 1)
				whole := time.Duration(len(xzEditions()[1])/slowLink) * time.Second
				if took := time.Since(start); got < xzPatched || took > 2*whole {
					a.t.Errorf("%d bytes took %v, where the link needs %v", got, took, whole)
				}
			})
		})
	}
}

func TestATakedownErasesAnXZPatch(t *testing.T) {
	simulateArchive(t, testcluster.Options{}, func(a *archive) {
		a.publishXZ(0)
		slow := a.followSlowly(a.behind(a.Nodes[0].URL, nil))
		a.receivesXZ(slow, 1)
		patch := slow.store.Refs(refs.SlowPatch)[0]
		must(a.Admin.TakeDown(a.t.Context(), control.Takedown{Path: "Packages.xz", Reason: "a leak"}))
		time.Sleep(time.Minute)
		for _, server := range []*wire.Client{a.Nodes[0].Reader(), wire.NewClient(slow.url, http.DefaultClient)} {
			if reply, err := server.SlowPatches(a.t.Context(), wire.PatchQuery{After: patch.Number() - 1, Through: patch.Number(), Wait: time.Second}); err == nil {
				a.t.Errorf("%s gives %q", server, reply.Notes)
			}
			check(a.t, server.Objects(a.t.Context(), []object.ID{patch.Tree}, 0, func(r object.Record) error {
				if r.Codec != object.Missing {
					a.t.Errorf("%s still has the patch", server)
				}
				return nil
			}))
		}
	})
}

func TestARestartedOriginMakesXZPatches(t *testing.T) {
	simulateArchive(t, testcluster.Options{}, func(a *archive) {
		a.publishXZ(0)
		settings := a.behind(a.Nodes[0].URL, nil)
		a.follow(settings).stop()
		a.publishXZ(1)
		time.Sleep(time.Minute)
		a.Nodes[0].Stop()
		a.Nodes[0].Start()
		a.Nodes[0].AwaitVersion(a.version)
		if got := a.followSlowly(settings).status().FetchedBytes; got > xzPatched {
			a.t.Errorf("it took %d bytes", got)
		}
	})
}
