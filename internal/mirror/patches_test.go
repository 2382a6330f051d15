package mirror

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testindex"
)

// editions are a gzip index of about 600 kB, and what three uploads in turn make of it.
var editions = sync.OnceValue(func() (files [][]byte) {
	for n := range 4 {
		files = append(files, testindex.Gzip(testindex.Text(1, 10_000, []int{3, 5000, 700}[:n]...)))
	}
	return files
})

// patched is the most that a mirror may receive for one of those edits.
const patched = 40_000

// archive is a real origin that publishes the editions.
type archive struct {
	*testcluster.Cluster
	t       *testing.T
	version uint64
	edition int
}

func simulateArchive(t *testing.T, o testcluster.Options, test func(*archive)) {
	t.Parallel()
	testcluster.Simulate(t, o, func(t *testing.T, origin *testcluster.Cluster) {
		a := &archive{Cluster: origin, t: t}
		a.publish(0)
		test(a)
	})
}

func (a *archive) publish(edition int) {
	a.edition = edition
	a.version = a.Publish(map[string]string{"Packages.gz": string(editions()[edition]), "Release": fmt.Sprint(a.version)})
}

// behind returns the settings of a mirror that knows of no server but the one
// given, and reaches it through intercept, which reports whether it has answered.
func (a *archive) behind(server string, intercept func(http.ResponseWriter, *http.Request) bool) Config {
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(server)))
	proxy.Transport = http.DefaultClient.Transport
	proxy.FlushInterval = -1
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	front := newServer(a.t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == wire.PathMirrors {
			http.NotFound(w, r)
		} else if intercept == nil || !intercept(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	repo := a.Repo
	repo.Origins = []string{front.Listener.Addr().String()}
	c := Config{Repo: filepath.Join(a.t.TempDir(), "repo.toml"), Data: a.t.TempDir()}
	check(a.t, repo.Save(c.Repo))
	return c
}

func (a *archive) follow(c Config) *running {
	r := run(a.t, must(Open(c, logTo(a.t))))
	a.served(r)
	return r
}

// served waits until the mirrors serve the last edition.
func (a *archive) served(mirrors ...*running) {
	a.t.Helper()
	for _, r := range mirrors {
		r.await(a.version)
		r.expect(fmt.Sprintf("/v/%d/Packages.gz", a.version), http.StatusOK, editions()[a.edition])
	}
}

// receives returns what a mirror takes in to serve the edition.
func (a *archive) receives(r *running, edition int) uint64 {
	a.t.Helper()
	before := r.status().FetchedBytes
	a.publish(edition)
	a.served(r)
	return r.status().FetchedBytes - before
}

func TestAPatchIsPassedFromMirrorToMirror(t *testing.T) {
	simulateArchive(t, testcluster.Options{Nodes: 3}, func(a *archive) {
		first := a.follow(a.behind(a.Nodes[2].URL, nil))
		second := a.follow(a.behind(first.url, nil))
		for edition := 1; edition <= 2; edition++ {
			if got := a.receives(second, edition); got > patched {
				a.t.Errorf("edition %d took %d bytes", edition, got)
			}
		}
		time.Sleep(time.Second)
		query := wire.PatchQuery{After: a.version - 1, Through: a.version}
		want := must(a.Nodes[0].Reader().Patches(a.t.Context(), query)).Notes
		for _, node := range a.Nodes {
			if got := must(node.Reader().Patches(a.t.Context(), query)).Notes; len(got) != 1 || string(got[0]) != string(want[0]) {
				a.t.Errorf("origin nodes made different patches: %s and %s", got, want)
			}
		}
	})
}

// The origin has often made a patch by the time that it announces the version.
func TestAPatchIsPassedOnThoughItsNoteOutrunsIt(t *testing.T) {
	simulateArchive(t, testcluster.Options{}, func(a *archive) {
		delays := map[string]time.Duration{wire.PathWatch: time.Second, wire.PathPatches: 100 * time.Millisecond}
		first := a.follow(a.behind(a.Nodes[0].URL, func(_ http.ResponseWriter, r *http.Request) bool {
			if r.URL.Query().Get("after") == "1" {
				time.Sleep(delays[r.URL.Path])
			}
			return false
		}))
		second := a.follow(a.behind(first.url, nil))
		if got := a.receives(second, 1); got > patched {
			a.t.Errorf("it took %d bytes", got)
		}
	})
}

func TestAMirrorThatWasDownTakesAChainFromOneThatRestarted(t *testing.T) {
	simulateArchive(t, testcluster.Options{}, func(a *archive) {
		settings := a.behind(a.Nodes[0].URL, nil)
		first := a.follow(settings)
		late := a.behind(first.url, nil)
		a.follow(late).stop()
		for edition := 1; edition <= 3; edition++ {
			a.receives(first, edition)
			a.Publish(map[string]string{"other": fmt.Sprint(edition)})
		}
		a.receives(first, 3)
		first.stop()
		late.Repo = a.behind(a.follow(settings).url, nil).Repo
		if got := a.follow(late).status().FetchedBytes; got > 3*patched {
			a.t.Errorf("three editions took %d bytes", got)
		}
	})
}

func TestOneSyncUsesAPatch(t *testing.T) {
	simulateArchive(t, testcluster.Options{}, func(a *archive) {
		settings := a.behind(a.Nodes[0].URL, nil)
		settings.Once = true
		var received uint64
		for edition := range 2 {
			a.publish(edition)
			m := must(Open(settings, logTo(a.t)))
			must(m.SyncOnce(a.t.Context(), time.Minute))
			received = m.sources.pool.Received()
			check(a.t, m.Close())
		}
		if received > patched {
			a.t.Errorf("it took %d bytes", received)
		}
	})
}

func TestAChangeThatNoPatchWouldShrinkCostsNoRequest(t *testing.T) {
	simulateArchive(t, testcluster.Options{}, func(a *archive) {
		var asked atomic.Int32
		r := a.follow(a.behind(a.Nodes[0].URL, func(_ http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == wire.PathPatches {
				asked.Add(1)
			}
			return false
		}))
		a.receives(r, 1)
		asked.Store(0)
		for i := range 3 {
			r.await(a.Publish(map[string]string{"catalog": string(noise(byte(i), 2<<20)), "index": string(testindex.Text(1, 10_000, i, 4000+i, 8000+i))}))
		}
		if asked.Load() > 0 {
			a.t.Errorf("it asked for patches %d times", asked.Load())
		}
	})
}

func TestWithoutItsPatchAVersionComesWhole(t *testing.T) {
	for name, answer := range map[string]http.HandlerFunc{
		"release 0.3.0": http.NotFound,
		"silence":       func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"a forged note": func(w http.ResponseWriter, _ *http.Request) {
			note := must(newSigner(t, "forger").SignPatch(trust.Patch{Repository: "test", Version: 2, Replaces: 1e12, Tree: object.Sum(nil)}))
			w.Header().Set(wire.HeaderProtocol, wire.Protocol)
			_, _ = w.Write(must(wire.Patches{Notes: []wire.Note{note}}.Encode()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateArchive(t, testcluster.Options{}, func(a *archive) {
				r := a.follow(a.behind(a.Nodes[0].URL, func(w http.ResponseWriter, r *http.Request) bool {
					if r.URL.Path == wire.PathPatches {
						answer(w, r)
					}
					return r.URL.Path == wire.PathPatches
				}))
				start := time.Now()
				a.receives(r, 1)
				if took := time.Since(start); took > 2*time.Second {
					a.t.Errorf("it took %v", took)
				}
			})
		})
	}
}

func TestPatchesAreFreedWithTheirVersions(t *testing.T) {
	simulateArchive(t, testcluster.Options{Retention: time.Minute}, func(a *archive) {
		r := a.follow(a.behind(a.Nodes[0].URL, nil))
		a.receives(r, 1)
		query := wire.PatchQuery{Through: a.version}
		servers := []*wire.Client{a.Nodes[0].Reader(), wire.NewClient(r.url, http.DefaultClient)}
		tree := r.board.State().Patches.Last().Tree
		a.Publish(map[string]string{"other": "file"})
		for _, held := range []bool{true, false} {
			time.Sleep(20 * time.Second)
			for _, server := range servers {
				check(a.t, server.Objects(a.t.Context(), []object.ID{tree}, 0, func(record object.Record) error {
					notes := must(server.Patches(a.t.Context(), query)).Notes
					if (record.Codec != object.Missing) != held || (len(notes) == 1) != held {
						a.t.Errorf("%s: %d notes, and codec %d; want held %t", server, len(notes), record.Codec, held)
					}
					return nil
				}))
			}
			time.Sleep(5 * time.Minute)
		}
	})
}

func TestAFullMirrorFreesThePatchThatLedToItsVersion(t *testing.T) {
	simulateArchive(t, testcluster.Options{Retention: time.Minute}, func(a *archive) {
		image := noise(1, 8e6)
		a.version = a.Publish(map[string]string{"image": string(image)})
		c := a.behind(a.Nodes[0].URL, nil)
		c.DiskLimit, c.DownloadLimit = 27e6, 1e6
		r := a.follow(c)
		for at, edits := 0, noise(2, len(image)); at < len(image); at += 40_000 {
			copy(image[at:], edits[at:at+20_000])
		}
		r.awaitSlowly(a.Publish(map[string]string{"image": string(image)}))
		if len(r.store.Refs(refs.Patch)) == 0 {
			a.t.Fatal("the version came without a patch")
		}
		r.awaitSlowly(a.Publish(map[string]string{"image": string(noise(3, 11e6))}))
	})
}

// edited returns an image with a fifth of its bytes changed, all through.
func edited(image []byte, seed byte) []byte {
	image = slices.Clone(image)
	for at, edits := 0, noise(seed, len(image)); at < len(image); at += 40_000 {
		copy(image[at:], edits[at:at+8_000])
	}
	return image
}

func TestARevertDoesNotWaitForTheMistakesPatch(t *testing.T) {
	simulateArchive(t, testcluster.Options{}, func(a *archive) {
		image := noise(1, 8e6)
		a.version = a.Publish(map[string]string{"discs/image": string(image)})
		c := a.behind(a.Nodes[0].URL, nil)
		c.DownloadLimit = 40e3
		r := start(a.t, c)
		r.awaitSlowly(a.version)
		a.Publish(map[string]string{"discs/image": string(edited(image, 2))})
		time.Sleep(5 * time.Second)
		reverted := time.Now()
		r.await(a.Publish(map[string]string{"discs/image": string(image)}))
		if took := time.Since(reverted); took > 20*time.Second {
			a.t.Errorf("it took %v", took)
		}
	})
}

func TestAMirrorLearnsThatItsLinkIsSlowFromAPatchThatCameLate(t *testing.T) {
	simulateArchive(t, testcluster.Options{}, func(a *archive) {
		image := noise(1, 4e6)
		a.version = a.Publish(map[string]string{"image": string(image)})
		c := a.behind(a.Nodes[0].URL, nil)
		a.follow(c).stop()
		c.DownloadLimit = 125e3
		r := a.follow(c)
		var before uint64
		for edit := range byte(2) {
			image, before = edited(image, 2+edit), r.status().FetchedBytes
			r.awaitSlowly(a.Publish(map[string]string{"image": string(image)}))
		}
		if got := r.status().FetchedBytes - before; got > 2e6 {
			a.t.Errorf("the second edit took %d bytes", got)
		}
	})
}

// missEdits has a mirror miss some edits of an image that it holds, after what prepare makes of that. It returns its settings.
func (a *archive) missEdits(edits int, prepare func(image []byte) []byte) (_ Config, size int) {
	image := noise(1, 2e6)
	a.version = a.Publish(map[string]string{"image": string(image)})
	c := a.behind(a.Nodes[0].URL, nil)
	a.follow(c).stop()
	image = prepare(image)
	for edit := range edits {
		image = slices.Clone(image)
		for at, bytes := 0, noise(byte(10+edit), len(image)); at < len(image); at += 20_000 {
			copy(image[at:], bytes[at:at+500])
		}
		a.version = a.Publish(map[string]string{"image": string(image)})
		time.Sleep(time.Second)
	}
	c.DownloadLimit = 100e3
	return c, len(image)
}

func TestAChainWhoseBaseWasRewrittenIsSoonGivenUp(t *testing.T) {
	simulateArchive(t, testcluster.Options{}, func(a *archive) {
		c, size := a.missEdits(12, func([]byte) []byte {
			other := noise(99, 2e6)
			a.Publish(map[string]string{"image": string(other)})
			return other
		})
		if got := a.follow(c).status().FetchedBytes; got > uint64(size+size/10) {
			a.t.Errorf("a file of %d bytes took %d", size, got)
		}
	})
}

func TestAChainThatWouldFillTheDiskIsNotTaken(t *testing.T) {
	simulateArchive(t, testcluster.Options{}, func(a *archive) {
		c, size := a.missEdits(12, func(image []byte) []byte { return image })
		c.DiskLimit = 24e6
		m := must(Open(c, logTo(a.t)))
		var most int64
		for r := run(a.t, m); r.version() < a.version; time.Sleep(10 * time.Millisecond) {
			most = max(most, m.store.Stats().LiveBytes)
		}
		if most > 3*int64(size) {
			a.t.Errorf("two versions of %d bytes took %d", size, most)
		}
	})
}

func TestAVersionThatAPollBringsHasItsPatch(t *testing.T) {
	simulateArchive(t, testcluster.Options{}, func(a *archive) {
		r := a.follow(a.behind(a.Nodes[0].URL, func(_ http.ResponseWriter, r *http.Request) bool {
			frozen := r.URL.Path == wire.PathWatch && r.URL.Query().Get("after") == "1"
			if frozen {
				<-r.Context().Done()
			}
			return frozen
		}))
		if got := a.receives(r, 1); got > patched {
			a.t.Errorf("it took %d bytes", got)
		}
	})
}
