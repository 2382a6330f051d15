package mirror

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve"
)

// grant signs a checkpoint with so many more mirrors' keys.
func (u *upstream) grant(keys int) {
	held := u.board.State().Checkpoint
	draft := held.Next()
	for i := range keys {
		name := fmt.Sprintf("mirror-%d-%d.example.org", held.Position().Seq, i)
		draft.SetGrant(checkpoint.Grant{Key: checkpoint.HashKey(name), Name: name, Role: "mirror"})
	}
	check(u.T, u.board.AdoptCheckpoint(must(draft.Sign(u.board.Chain(), u.online))))
}

// publishWithID is publish as a real origin does it, with a checkpoint.
func (u *upstream) publishWithID(changed files) uint64 {
	root := u.sign(u.head.Version+1, changed)
	id := root.ID()
	draft := u.board.State().Checkpoint.Next()
	draft.AddVersion(checkpoint.Version{Number: root.Version, Root: id})
	draft.AddID(checkpoint.ID{Name: [checkpoint.NameSize]byte(id[:]), Version: root.Version, Made: true})
	check(u.T, u.board.AdoptCheckpoint(must(draft.Sign(u.board.Chain(), u.online))))
	return u.publish(changed)
}

func (r *running) wantCheckpointOf(u *upstream) {
	r.t.Helper()
	if got, want := r.board.State().Checkpoint.Position(), u.board.State().Checkpoint.Position(); got != want {
		r.t.Fatalf("the mirror has checkpoint %v, and the origin %v", got, want)
	}
}

func TestAPublishsCheckpointCostsNoRequestAndFewBytes(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.grant(2000)
		relay := start(t, u.config())
		leaf := start(t, u.config(), relay.url)
		leaf.await(u.publishWithID(files{"a": noise(1, 100)}))
		leaf.wantCheckpointOf(u)

		time.Sleep(time.Minute)
		var fetches atomic.Int32
		u.intercept.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
			if strings.HasPrefix(r.URL.Path, wire.PathCheckpointNote) {
				fetches.Add(1)
			}
			return false
		}))
		held := leaf.board.State().Checkpoint.Position()
		leaf.await(u.publishWithID(files{"a": noise(2, 100)}))
		leaf.wantCheckpointOf(u)

		with, _ := relay.board.Watch(t.Context(), wire.Watch{After: 1, Checkpoint: &held})
		without := with
		without.Checkpoint, without.CheckpointChanges = checkpoint.Position{}, nil
		cost := len(must(with.Line())) - len(must(without.Line()))
		t.Logf("the announcement has %d bytes more", cost)
		if fetches.Load() > 0 || len(with.CheckpointChanges) == 0 || cost > 1000 {
			t.Errorf("it took %d requests, and %d bytes", fetches.Load(), cost)
		}
	})
}

func TestAFullMirrorKeepsTheCheckpointAndPassesItOn(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.DiskLimit = 15 << 20
		m := start(t, c)
		m.await(u.publishWithID(files{"a": noise(1, 100)}))
		u.publishWithID(files{"b": noise(2, 20<<20)})
		eventually(t, "the complaint", func() bool { return m.status().DiskFull })
		u.grant(2000)
		time.Sleep(time.Second)
		u.refuse()
		m.stop()

		m = start(t, c)
		m.wantCheckpointOf(u)
		leaf := start(t, u.config(), m.url)
		time.Sleep(10 * time.Second)
		leaf.wantCheckpointOf(u)
	})
}

func TestOnceKeepsTheCheckpointEvenIfTheVersionDoesNotFit(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.DiskLimit = 15 << 20
		for i, step := range []func(){
			func() { u.publishWithID(files{"a": noise(1, 100)}) },
			func() { u.grant(1) },
			func() { u.publishWithID(files{"b": noise(2, 20<<20)}) },
		} {
			step()
			m := must(Open(c, logTo(t)))
			if _, err := m.SyncOnce(t.Context(), time.Minute); (err != nil) != (i == 2) {
				t.Fatalf("run %d: %v", i, err)
			}
			check(t, m.Close())
			m = must(Open(c, logTo(t)))
			check(t, m.Close())
			(&running{Mirror: m, t: t}).wantCheckpointOf(u)
		}
	})
}

func TestARelayWithoutCheckpointsCostsOnlyTime(t *testing.T) {
	for name, claimed := range map[string]checkpoint.Position{"release 0.5.0": {}, "a liar": {KeySeq: 1, Seq: 1 << 40}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, u *upstream) {
				reader := serve.New(serve.Config{Store: u.store, Board: u.board, Node: u})
				relay := newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					switch {
					case strings.HasPrefix(r.URL.Path, wire.PathCheckpointNote):
						http.NotFound(w, r)
					case r.URL.Path == wire.PathWatch:
						watch := must(wire.ParseWatch(r.URL.Query()))
						watch.Checkpoint, watch.Nodes = nil, false
						a, _ := u.board.Watch(r.Context(), watch)
						a.Checkpoint = claimed
						w.Header().Set(wire.HeaderProtocol, wire.Protocol)
						_ = json.NewEncoder(w).Encode(a)
					default:
						reader.ServeHTTP(w, r)
					}
				}))
				u.refuse(wire.PathWatch)
				m := start(t, u.config(), relay.URL)
				m.await(u.publishWithID(files{"a": noise(1, 100)}))
				u.grant(1)
				time.Sleep(2 * probeEvery)
				m.wantCheckpointOf(u)

				u.refuse(wire.PathWatch, wire.PathHead) // so only the version tells of the next one
				published := time.Now()
				m.await(u.publishWithID(files{"a": noise(2, 100)}))
				if lag := time.Since(published); lag > time.Second {
					t.Errorf("the version took %v", lag)
				}
				time.Sleep(3 * time.Second)
				m.wantCheckpointOf(u)
			})
		})
	}
}

func TestAGrantReachesEveryMirrorAtOnce(t *testing.T) {
	simulateFleet(t, 2, func(t *testing.T, f *flotilla) {
		time.Sleep(time.Minute)
		f.Grant(credential.Publisher, "builder", "pool")
		time.Sleep(100 * time.Millisecond)
		for _, v := range f.all() {
			all := must(must(wire.NewClient(v.url, http.DefaultClient).Checkpoint(t.Context(), must(f.Repo.Chain()), nil)).Contents())
			if all.Grants[0].Name != "builder" || len(all.Cluster.Members) != len(f.Nodes) {
				t.Errorf("a mirror has %+v", all)
			}
		}
	})
}

func TestANewMirrorTakesItsFirstCheckpointFromARelay(t *testing.T) {
	simulateFleet(t, 0, func(t *testing.T, f *flotilla) {
		sent := func() int { return int(must(f.Nodes[0].Reader().Status(t.Context())).SentBytes) }
		join := func(name string) (cost int) {
			leaf := f.keyed(name)
			time.Sleep(time.Minute)
			before := sent()
			leaf.start(t).await(f.version)
			defer leaf.stop()
			if got, want := leaf.board.State().Checkpoint.Position(), f.relays[0].board.State().Checkpoint.Position(); got != want {
				t.Errorf("it holds the version with checkpoint %v, and not %v", got, want)
			}
			return sent() - before
		}
		small := join("first")
		const keys, bytesEach = 100, 64
		for i := range keys {
			f.Grant(credential.Mirror, fmt.Sprint("unused-", i))
		}
		if large := join("second"); large > small+keys*bytesEach/2 {
			t.Errorf("joining cost the origin %d bytes, and %d with a large checkpoint", small, large)
		}
	})
}

func TestAFixedSourcesVersionNeedsItsCheckpoint(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		disk := newServer(t, serve.New(serve.Config{Store: u.store, Board: u.board, Node: u}))
		c := u.config()
		c.Source = []URL{URL(disk.URL)}
		m := run(t, must(Open(c, logTo(t))))
		m.await(u.publishWithID(files{"a": noise(1, 100)}))
		time.Sleep(time.Minute)
		u.publish(files{"a": noise(2, 100)})
		time.Sleep(5 * time.Minute)
		if held := m.version(); held != 1 {
			t.Errorf("it took version %d", held)
		}
		m.await(u.publishWithID(files{"a": noise(3, 100)}))
	})
}

func TestOnceTakesALargeCheckpointAgainOnASlowLink(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.Source, c.Once, c.DownloadLimit = []URL{URL(u.URL)}, true, 10e3
		u.grant(3000)
		for i := range byte(2) {
			version := u.publishWithID(files{"a": {i}})
			m := must(Open(c, logTo(t)))
			synced, err := m.SyncOnce(t.Context(), 10*time.Second)
			if check(t, errors.Join(err, m.Close())); synced.Version != version {
				t.Fatalf("it has version %d", synced.Version)
			}
			u.rotate()
		}
	})
}

// cutCheckpoints ends each reply after a quarter of the checkpoint's size.
func (u *upstream) cutCheckpoints() (size int, sent *atomic.Int64) {
	size = len(u.board.State().Checkpoint.Encode(0))
	reader := serve.New(serve.Config{Store: u.store, Board: u.board, Node: u})
	sent = new(atomic.Int64)
	u.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasPrefix(r.URL.Path, wire.PathCheckpoint) {
			return false
		}
		whole := httptest.NewRecorder()
		reader.ServeHTTP(whole, r)
		w.Header().Set("Content-Length", fmt.Sprint(whole.Body.Len()))
		n, _ := w.Write(whole.Body.Next(size / 4))
		sent.Add(int64(n))
		if whole.Body.Len() > 0 {
			u.grant(1) // it moves on meanwhile
		}
		return true
	}))
	return size, sent
}

func TestACheckpointThatIsCutShortIsResumed(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.grant(3000)
		size, sent := u.cutCheckpoints()
		m := start(t, u.config())
		time.Sleep(time.Minute)
		if m.wantCheckpointOf(u); sent.Load() > int64(size+size/10) {
			t.Errorf("a checkpoint of %d bytes took %d", size, sent.Load())
		}
	})
}

func TestOnceGoesOnWithACheckpointWhileItKeepsArriving(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.Source, c.Once, c.DownloadLimit = []URL{URL(u.URL)}, true, 10e3
		syncOnce := func() error {
			m := must(Open(c, logTo(t)))
			_, err := m.SyncOnce(t.Context(), 5*time.Second)
			return errors.Join(err, m.Close())
		}
		u.grant(3000)
		for i := range byte(2) { // with no checkpoint, and with one that is of no use
			u.publishWithID(files{"a": {i}})
			u.cutCheckpoints()
			check(t, syncOnce())
			u.rotate()
		}

		c.Data = t.TempDir()
		u.publishWithID(files{"a": {2}})
		u.refuse(wire.PathCheckpoint + "0")
		if began := time.Now(); syncOnce() == nil || time.Since(began) > time.Minute {
			t.Errorf("with no progress it should fail soon, and took %v", time.Since(began))
		}
	})
}

func TestAFrozenSourceHoldsUpNoOtherSourcesCheckpoint(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		frozen := newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, wire.PathCheckpoint) {
				<-r.Context().Done()
				return
			}
			proxyTo(u.URL).ServeHTTP(w, r)
		}))
		c := u.config()
		c.Source = []URL{URL(u.URL)}
		m := run(t, must(Open(c, logTo(t))))
		m.await(u.publishWithID(files{"a": {1}}))
		go func() { _ = m.board.FetchCheckpoint(t.Context(), wire.NewClient(frozen.URL, http.DefaultClient)) }()
		time.Sleep(time.Second)

		u.grant(3000) // too much for an announcement
		began := time.Now()
		m.await(u.publishWithID(files{"a": {2}}))
		if m.wantCheckpointOf(u); time.Since(began) > 5*time.Second {
			t.Errorf("the version took %v", time.Since(began))
		}
	})
}
