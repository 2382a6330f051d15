package cache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func must[T any](value T, err error) T { return testrepo.Must(value, err) }

// site is a cache before a repository's origin, on a simulated clock.
type site struct {
	*testrepo.Repo
	t      *testing.T
	config Config
	cache  *Cache
	url    string
	client *http.Client
	stop   func()
	// prepare, if set, changes a cache before it serves.
	prepare func(*Cache)
}

func simulate(t *testing.T, test func(*testing.T, *site)) {
	testrepo.Simulate(t, func(t *testing.T, r *testrepo.Repo) {
		s := &site{Repo: r, t: t, stop: func() {}}
		s.config = Config{Repo: r.Config, Data: t.TempDir(), Size: MinSize, Timeout: 10 * time.Second, HTTPClient: r.HTTPClient, Logger: slog.New(slog.DiscardHandler)}
		defer func() { s.stop() }()
		test(t, s)
	})
}

// start starts the cache, or restarts it.
func (s *site) start() {
	s.stop()
	network := new(testnet.Network)
	listener := network.Listen()
	s.url = "http://" + listener.Addr().String()
	s.client = &http.Client{Transport: &http.Transport{DialContext: network.Dial, DisableCompression: true}}
	cache := must(Open(s.config))
	s.cache = cache
	if s.prepare != nil {
		s.prepare(cache)
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- cache.Serve(ctx, listener) }()
	s.stop = sync.OnceFunc(func() {
		cancel()
		if err := errors.Join(<-ended, cache.Close()); err != nil {
			s.t.Error(err)
		}
	})
}

// get returns a status and a body. One that is cut off has the status 0.
func (s *site) get(path string, headers ...string) (int, string) {
	request := must(http.NewRequest(http.MethodGet, s.url+path, nil))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := s.client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(body)
}

func (s *site) wantFile(path, content string) {
	s.t.Helper()
	if status, body := s.get(path); status != http.StatusOK || body != content {
		s.t.Errorf("%s gave %d and %d bytes, %.60q; want its %d", path, status, len(body), body, len(content))
	}
}

func (s *site) wantStatus(path string, want int) {
	s.t.Helper()
	if status, body := s.get(path); status != want {
		s.t.Errorf("%s gave %d, %.60q; want %d", path, status, body, want)
	}
}

// settle lets the cache hear of whatever has happened.
func settle() { time.Sleep(3 * askEvery) }

// fetched returns the bytes that the cache fetches during a function.
func (s *site) fetched(during func()) int {
	s.get("/latest")
	before := node{s.cache}.Status().FetchedBytes
	during()
	return int(node{s.cache}.Status().FetchedBytes - before)
}

func (s *site) eachSaved(use func(path string, size int64)) {
	_ = filepath.WalkDir(s.config.Data, func(path string, file fs.DirEntry, err error) error {
		if err != nil {
			return nil //nolint:nilerr // it has been evicted
		}
		if info, err := file.Info(); err == nil && !file.IsDir() {
			use(path, info.Size())
		}
		return nil
	})
}

// onDisk reports whether any file has a stretch of some incompressible content.
func (s *site) onDisk(content string) (found bool) {
	s.eachSaved(func(path string, _ int64) {
		data, _ := os.ReadFile(path)
		found = found || len(data) > 200 && strings.Contains(content, string(data[100:200]))
	})
	return found
}

func (s *site) chunksOf(path string) (ids []object.ID) {
	tree := s.Tree(s.Head)
	for chunk, err := range manifest.Chunks(s.t.Context(), tree.Nodes, must(tree.Lookup(s.t.Context(), path)), 0) {
		ids = append(ids, must(chunk, err).ID)
	}
	return ids
}

func refuse(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	w.WriteHeader(http.StatusServiceUnavailable)
}

func freeze(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}

func TestItAnswersAsAMirrorDoes(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Publish(testrepo.Files{
			"a/small": "hello", "a/empty": "", "a/link": "-> small", "a/b/index": testrepo.Text(1, 400_000),
			"one": testrepo.Binary(1, 70_000), "large": testrepo.Binary(2, 3<<20), "zeros": string(make([]byte, 2<<20)),
		})
		s.start()
		mirror := &site{url: s.Origin.URL, client: s.HTTPClient}
		for _, path := range strings.Fields("/latest /roots/1 /keys/1 /heartbeat /v/2/a/small /v/1/none /v/1/a/none /v/1/ /v/1/a/ /v/1/a/small /v/1/a/empty /v/1/a/link /v/1/a/b/index /v/1/one /v/1/large /v/1/zeros") {
			for _, header := range [][]string{{"Range", "bytes=3-1000000"}, {"Accept-Encoding", "gzip"}, {"Range", "bytes=-9"}, {"Accept-Encoding", "identity"}} {
				status, body := s.get(path, header...)
				if wantStatus, wantBody := mirror.get(path, header...); status != wantStatus || body != wantBody {
					t.Errorf("%s with %v gave %d, %.60q; a mirror gives %d, %.60q", path, header, status, body, wantStatus, wantBody)
				}
			}
		}
		for _, page := range strings.Fields("/ /status /metrics /healthz /versions /changes/1") {
			s.wantStatus(page, http.StatusOK)
		}
	})
}

func TestSlipwaysClientReadsThroughIt(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		files := testrepo.Files{"large": testrepo.Binary(1, 2<<20), "index": testrepo.Text(1, 300_000)}
		for i := range 200 {
			files[fmt.Sprintf("d%d/f%d", i%20, i)] = testrepo.Binary(byte(i), 1000+i)
		}
		s.Publish(files)
		s.start()
		readAll := func() {
			reader := must(session.Open(session.Options{Repo: s.Config, StateDir: t.TempDir(), Mirrors: []string{s.url}, HTTPClient: s.client}))
			defer reader.Close()
			version := must(reader.Pin(t.Context(), "d1/f1", "d2/f2", "large"))
			defer version.Close()
			for path, want := range files {
				var got bytes.Buffer
				file := version.Open(t.Context(), must(version.ResolveToRead(t.Context(), path)))
				if _, err := file.CopyTo(&got, 0); err != nil || got.String() != want {
					t.Errorf("%s: %d bytes, %v", path, got.Len(), err)
				}
				_ = file.Close()
			}
		}
		readAll()
		if again := s.fetched(readAll); again > 0 {
			t.Errorf("a second client cost %d bytes", again)
		}
	})
}

func TestACrowdCostsOneFetchAndANewVersionNone(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		content := testrepo.Binary(1, 2<<20)
		s.Publish(testrepo.Files{"pool/a": content})
		s.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			time.Sleep(20 * time.Millisecond)
			honest.ServeHTTP(w, r)
		})
		s.start()
		fetched := s.fetched(func() {
			var crowd sync.WaitGroup
			for range 20 {
				crowd.Go(func() { s.wantFile("/v/1/pool/a", content) })
			}
			crowd.Wait()
		})
		if fetched < len(content) || fetched > len(content)*11/10 {
			t.Errorf("20 readers of %d bytes cost %d", len(content), fetched)
		}
		s.Publish(testrepo.Files{"pool/b": "new"})
		if fetched := s.fetched(func() { s.wantFile("/v/2/pool/a", content) }); fetched > 2000 {
			t.Errorf("an unchanged file cost %d bytes", fetched)
		}
		if fetched := s.fetched(func() { s.get("/v/1/pool/a", "Range", "bytes=5-9") }); fetched > 0 {
			t.Errorf("a range of it cost %d bytes", fetched)
		}
	})
}

func TestWithItsSourcesDownItGivesWhatItHas(t *testing.T) {
	for name, fault := range map[string]testrepo.Fault{"refusing": refuse, "frozen": freeze} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(_ *testing.T, s *site) {
				files := testrepo.Files{"a/b/read": testrepo.Binary(1, 1<<20), "a/b/unread": "x", "c/unseen": "y", "part": testrepo.Binary(2, 2<<20)}
				for i := range 3000 {
					files[fmt.Sprintf("a/wide-%d", i)] = "w"
				}
				s.Publish(files)
				s.start()
				s.wantFile("/v/1/a/b/read", files["a/b/read"])
				s.wantFile("/v/1/a/wide-2000", "w")
				s.get("/v/1/part", "Range", "bytes=0-1000000")
				// Nobody reads this version before the outage.
				s.Publish(testrepo.Files{"a/b/new": "z", "a/wide-2000-new": "z"})
				settle()
				s.Origin.Break(fault)
				for range 2 {
					s.wantFile("/latest", "2\n")
					s.wantFile("/v/1/a/b/read", files["a/b/read"])
					s.wantFile("/v/2/a/b/read", files["a/b/read"])
					s.wantFile("/v/2/a/wide-2000", "w")
					s.wantStatus("/v/2/a/b/none", http.StatusNotFound)
					for _, path := range []string{"/v/2/a/b/unread", "/v/2/c/unseen", "/v/2/c/none", "/v/2/part", "/v/3/a/b/read", "/objects/" + object.Sum([]byte("x")).String()} {
						s.wantStatus(path, http.StatusServiceUnavailable)
					}
					s.start()
				}
				s.Origin.Break(nil)
				settle()
				s.wantFile("/v/2/part", files["part"])
			})
		})
	}
}

func TestAHitDoesNotWaitForMisses(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		files := testrepo.Files{"hit": testrepo.Binary(0, 1<<20)}
		for i := range 100 {
			files[fmt.Sprint(i)] = fmt.Sprint(i)
		}
		s.Publish(files)
		s.start()
		s.wantFile("/v/1/hit", files["hit"])
		s.Origin.Break(freeze)
		var misses sync.WaitGroup
		for i := range 100 {
			misses.Go(func() { s.get(fmt.Sprint("/v/1/", i)) })
			misses.Go(func() { s.get("/objects/" + object.Sum(fmt.Append(nil, i)).String()) })
		}
		time.Sleep(time.Second)
		began := time.Now()
		s.wantFile("/v/1/hit", files["hit"])
		if took := time.Since(began); took > time.Second {
			t.Errorf("it took %v", took)
		}
		misses.Wait()
	})
}

func TestWrongBytesNeverPass(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		content := testrepo.Binary(1, 1<<20)
		s.Publish(testrepo.Files{"a": content, "b": testrepo.Binary(2, 50_000)})
		s.start()
		s.wantFile("/v/1/a", content)
		s.stop()
		spoiled := 0
		s.eachSaved(func(path string, size int64) { // as a power cut or a bad disk would
			if filepath.Base(filepath.Dir(path)) == "objects" {
				data := must(os.ReadFile(path))
				data[size-1]++
				spoiled++
				_ = os.WriteFile(path, data[:[]int64{size, size / 2, 0}[spoiled%3]], 0o600)
			}
		})
		s.start()
		s.wantFile("/v/1/a", content)

		s.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			honest.ServeHTTP(testrepo.Tap(w, func(p []byte) []byte {
				if p = bytes.Clone(p); len(p) > 5000 {
					p[len(p)-1]++
				}
				return p
			}), r)
		})
		s.wantStatus("/v/1/b", http.StatusServiceUnavailable)
	})
}

func TestItStaysWithinItsSize(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		files := testrepo.Files{"huge": testrepo.Binary(200, 10<<20)}
		for i := range 20 {
			files[fmt.Sprint(i)] = testrepo.Binary(byte(i), 500_000)
		}
		s.Publish(files)
		s.start()
		for path, content := range files {
			s.wantFile("/v/1/"+path, content)
			var used int64
			s.eachSaved(func(_ string, size int64) { used += costOf(size) })
			if used > int64(s.config.Size) {
				t.Fatalf("it takes %d bytes", used)
			}
		}
	})
}

func TestOneLargeDownloadPushesOutNothingPopular(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		files := testrepo.Files{"huge": testrepo.Binary(200, 16<<20), "popular": testrepo.Binary(201, 1<<20)}
		s.Publish(files)
		s.start()
		s.wantFile("/v/1/popular", files["popular"])
		s.wantFile("/v/1/popular", files["popular"])
		if fetched := s.fetched(func() { s.wantFile("/v/1/huge", files["huge"]) }); fetched > 17<<20 {
			t.Errorf("a file of twice its size cost %d bytes", fetched)
		}
		if fetched := s.fetched(func() { s.wantFile("/v/1/popular", files["popular"]) }); fetched > 0 {
			t.Errorf("one large download pushed out %d bytes of a popular file", fetched)
		}
	})
}

func TestOnAFullDiskItPassesFilesOn(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		files := testrepo.Files{"a": testrepo.Binary(1, 1<<20), "b": testrepo.Binary(2, 1<<20), "c": testrepo.Binary(3, 1<<20)}
		s.Publish(files)
		var full atomic.Bool
		s.prepare = func(c *Cache) {
			c.objects.free = func() int64 {
				if full.Load() {
					return 0
				}
				return 1 << 30
			}
		}
		s.start()
		s.wantFile("/v/1/a", files["a"])
		full.Store(true)
		s.wantFile("/v/1/b", files["b"])
		if problems := (node{s.cache}).Status().Problems; len(problems) != 1 || s.onDisk(files["b"]) {
			t.Errorf("its problems are %q", problems)
		}
		full.Store(false)
		s.wantFile("/v/1/c", files["c"])
		if problems := (node{s.cache}).Status().Problems; len(problems) != 0 || !s.onDisk(files["c"]) {
			t.Errorf("with room again, its problems are %q", problems)
		}
	})
}

func TestATakedownIsObeyedAndErased(t *testing.T) {
	for _, running := range []bool{true, false} {
		t.Run(fmt.Sprint("running=", running), func(t *testing.T) {
			simulate(t, func(t *testing.T, s *site) {
				bad, good := testrepo.Binary(1, 1<<20), testrepo.Binary(2, 1<<20)
				s.Publish(testrepo.Files{"bad": bad, "good": good})
				s.start()
				s.wantFile("/v/1/bad", bad)
				s.wantFile("/v/1/good", good)
				if !s.onDisk(bad) {
					t.Fatal("it wasn't kept")
				}
				if !running {
					s.stop()
				}
				s.TakeDown(bad, false)
				if running {
					time.Sleep(time.Second)
				} else {
					s.start()
				}
				s.wantStatus("/v/1/bad", http.StatusUnavailableForLegalReasons)
				settle()
				if s.onDisk(bad) {
					t.Error("its bytes are still on disk")
				}
				s.wantFile("/v/1/good", good)

				s.Origin.Break(refuse)
				s.start()
				s.wantStatus("/v/1/bad", http.StatusUnavailableForLegalReasons)
				s.wantFile("/v/1/good", good) // one order empties the cache once
			})
		})
	}
}

func TestAnOrderThatWasDroppedAndIsGivenAgainIsErasedAgain(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		bad := testrepo.Binary(1, 1<<20)
		s.Publish(testrepo.Files{"bad": bad})
		s.start()
		s.TakeDown(bad, false)
		settle()
		s.DropTakedowns()
		settle()
		s.wantFile("/v/1/bad", bad)
		s.TakeDown(bad, false)
		settle()
		if s.onDisk(bad) {
			t.Error("its bytes are still on disk")
		}
	})
}

func TestExpiredVersionsDoNotPushOutTheOneOnOffer(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		s.Publish(testrepo.Files{"a": "one"})
		s.start()
		s.wantFile("/latest", "1\n")
		for version := range uint64(maxVersions) {
			s.cache.versions.markExpired(version + 2)
		}
		s.wantFile("/v/1/a", "one")
	})
}

func TestNoChunkComesFromAMirrorThatLacksATakedown(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		bad := testrepo.Binary(1, 1<<20)
		behind := s.NewMirror()
		s.Publish(testrepo.Files{"bad": bad}, behind)
		s.config.Sources = []string{behind.URL, s.Origin.URL}
		s.start()
		s.TakeDown(bad, false)
		settle()
		s.Origin.Break(refuse)
		s.wantStatus("/objects/"+s.chunksOf("bad")[1].String(), http.StatusServiceUnavailable)
		if s.onDisk(bad) {
			t.Error("its bytes are back on disk")
		}
	})
}

func TestNoChunkComesFromAMirrorThatShowsATakedownBeforeObeyingIt(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		bad, good := testrepo.Binary(1, 1<<20), testrepo.Binary(2, 1<<20)
		slow := s.NewMirror()
		s.Publish(testrepo.Files{"bad": bad, "good": good}, slow)
		s.config.Sources = []string{slow.URL, s.Origin.URL}
		s.start()
		s.TakeDown(bad, false)
		settle()
		serial := fmt.Sprint(s.cache.takedownSerial.Load())
		slow.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			w.Header().Set(wire.HeaderTakedowns, serial)
			honest.ServeHTTP(w, r)
		})
		s.wantFile("/v/1/good", good)
		s.Origin.Break(refuse)
		s.wantStatus("/objects/"+s.chunksOf("bad")[1].String(), http.StatusServiceUnavailable)
		if s.onDisk(bad) {
			t.Error("its bytes are back on disk")
		}
	})
}

func TestAnObjectOnItsWayDuringATakedownIsNotKept(t *testing.T) {
	o := must(openObjects(t.TempDir(), 1<<20, 1))
	chunk, asked := object.New([]byte("bad")), o.currentGeneration()
	o.forget()
	o.put(chunk, asked, false)
	if err := o.erase(salvage{}); err != nil {
		t.Fatal(err)
	}
	o.put(chunk, asked, false)
	if o.has(chunk.ID, false) || len(must(os.ReadDir(o.dir))) > 0 {
		t.Error("it was kept")
	}
}

func TestACacheThatIsEmptiedWhileItRunsKeepsFilesAgain(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Publish(testrepo.Files{"a": "one"})
		s.start()
		s.wantFile("/v/1/a", "one")
		for _, file := range must(os.ReadDir(s.config.Data)) {
			must(file, os.RemoveAll(s.config.Data+"/"+file.Name()))
		}
		s.Publish(testrepo.Files{"a": "two"})
		time.Sleep(time.Minute)
		s.wantFile("/v/2/a", "two")
		if _, err := os.Stat(s.config.Data + "/objects/" + object.Sum([]byte("two")).String()); err != nil {
			t.Error(err)
		}
		s.start()
		s.wantFile("/v/2/a", "two")
	})
}

func TestHitsKeepAVersionHeldAndAnIdleOneExpires(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Retention = 10 * time.Minute
		s.Publish(testrepo.Files{"a": "one"})
		s.start()
		s.wantFile("/v/1/a", "one")
		s.Publish(testrepo.Files{"a": "two"})
		for range 5 {
			holds := s.Origin.Requests(wire.PathRoot + "1")
			time.Sleep(time.Minute)
			s.wantFile("/v/1/a", "one")
			if s.Origin.Requests(wire.PathRoot+"1") == holds {
				t.Fatal("the origin wasn't told for a minute that version 1 is in use")
			}
		}
		time.Sleep(s.Retention / 2)
		holds := s.Origin.Requests(wire.PathRoot + "1")
		time.Sleep(time.Minute)
		if s.Origin.Requests(wire.PathRoot+"1") != holds {
			t.Error("a version that nobody reads is still held")
		}
		s.Origin.Expire(1)
		s.wantStatus("/v/1/a", http.StatusGone)
		s.start()
		s.wantStatus("/v/1/a", http.StatusGone)
	})
}

func TestItFollowsARotationAndNeverGoesBack(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		behind := s.NewMirror()
		s.Publish(testrepo.Files{"a": "one"}, behind)
		s.config.Sources = []string{behind.URL, s.Origin.URL}
		s.start()
		s.Rotate()
		s.Rotate()
		s.Publish(testrepo.Files{"a": "two"})
		settle()
		s.wantFile("/v/2/a", "two")
		s.wantStatus("/keys/2", http.StatusOK)
		s.wantStatus("/keys/3", http.StatusOK)
		s.Origin.Break(refuse)
		s.start()
		settle()
		s.wantFile("/latest", "2\n")
	})
}

func TestAFolderThatIsNotItsOwnIsLeftAlone(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		refused := func(why string, change func(*Config)) {
			config := s.config
			change(&config)
			if _, err := Open(config); !errors.Is(err, fail.ErrUsage) {
				t.Errorf("%s: %v", why, err)
			}
		}
		s.start()
		if _, err := Open(s.config); err == nil {
			t.Error("two caches share a folder")
		}
		s.stop()
		refused("another repository", func(c *Config) { c.Repo.Name = "other" })
		refused("a tiny size", func(c *Config) { c.Size = 1000 })
		refused("a bad source", func(c *Config) { c.Sources = []string{"mirror"} })
		refused("other files", func(c *Config) { c.Data = filepath.Join(c.Data, "state") })
	})
}

func TestACrowdsMissesAreFetchedInBatches(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		files := testrepo.Files{}
		for i := range 400 {
			files[fmt.Sprint(i, "/file")] = "the same"
			files[fmt.Sprint(i, "/", i)] = "makes its folder differ"
		}
		s.Publish(files)
		s.start()
		s.wantFile("/v/1/0/file", "the same")
		s.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			time.Sleep(50 * time.Millisecond)
			honest.ServeHTTP(w, r)
		})
		before := s.Origin.Requests(wire.PathObjects)
		var crowd sync.WaitGroup
		for i := range 400 {
			crowd.Go(func() { s.wantFile(fmt.Sprint("/v/1/", i, "/file"), "the same") })
		}
		crowd.Wait()
		if requests := s.Origin.Requests(wire.PathObjects) - before; requests == 0 || requests > 100 {
			t.Errorf("400 folders took %d requests", requests)
		}
	})
}
