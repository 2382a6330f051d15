package mirror

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// hear has a mirror that isn't running learn of the origin's head.
func (u *upstream) hear(m *Mirror) { must(m.Head(u.Context(), time.Minute)) }

// claiming returns a relay that lacks every object, and says that it is fetching some version.
func claiming(t *testing.T, target func() uint64) string {
	return newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(wire.HeaderProtocol, wire.Protocol)
		switch r.URL.Path {
		case wire.PathStatus:
			_ = json.NewEncoder(w).Encode(wire.Status{Progress: &wire.Progress{Target: target()}})
		case wire.PathObjects:
			body, _ := io.ReadAll(r.Body)
			ids, _ := wire.ParseIDs(body)
			for _, id := range ids {
				_, _ = w.Write(object.Record{ID: id, Codec: object.Missing}.Append(nil))
			}
		default:
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})).URL
}

func TestAMirrorMovesToTheVersionOfARelayThatSkippedItsTarget(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		m := must(Open(u.config(), logTo(t)))
		u.publish(files{"file": noise(1, 1<<20)})
		u.hear(m)
		f := m.newFollower()
		f.setTarget(m.board.State().Newest)
		f.saveTarget(f.job)
		held := u.publish(files{"file": noise(2, 2<<20)})
		relay := start(t, u.config())
		relay.await(held)

		u.refuseContent() // as a rationing origin does, which still has the target
		u.publish(files{"file": noise(3, 3<<20)})
		m.sources.advise([]string{relay.url}, nil)
		began := time.Now()
		run(t, m).await(held)
		if took := time.Since(began); took > time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAnIdleMirrorJoinsItsRelaysUnlessTheyAreFarBehind(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		m := must(Open(u.config(), logTo(t)))
		defer m.Close()
		for i := range byte(4) {
			u.publish(files{"file": {i}})
			u.hear(m)
		}
		f := m.newFollower()
		f.lastTook = time.Second
		want := func(version uint64, targets ...uint64) {
			t.Helper()
			frozen := newServer(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
			relays := []string{frozen.URL}
			for _, target := range targets {
				relays = append(relays, claiming(t, func() uint64 { return target }))
			}
			m.sources.advise(relays, nil)
			if got := f.firstTarget(t.Context(), m.board.State()).Version; got != version {
				t.Errorf("with relays on %v it took version %d", targets, got)
			}
		}
		want(3, 2, 3)
		want(4, 0)
		want(4, 99)
		time.Sleep(joinWithin)
		want(4, 2, 3)
	})
}

func TestARelayThatAlwaysSkipsDoesNotKeepASlowMirrorFromFinishing(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.DownloadLimit = 50e3
		m := start(t, c, claiming(t, func() uint64 { return u.board.State().Whole }))
		for i := byte(0); m.version() == 0; i++ {
			if i == 60 {
				t.Fatal("it has no version after a minute")
			}
			u.publish(files{"file": noise(i, 200<<10)})
			time.Sleep(time.Second)
		}
	})
}

func TestAMirrorThatHasOftenMovedKeepsItsTargetWhileObjectsArrive(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		m := must(Open(u.config(), logTo(t)))
		defer m.Close()
		u.publish(files{"file": {1}})
		job := &syncJob{target: u.head, started: time.Now(), moves: 7}
		later := u.publish(files{"file": {2}})
		u.hear(m)
		m.sources.advise([]string{claiming(t, func() uint64 { return later })}, nil)
		ctx, stop := context.WithCancel(t.Context())
		_, w := m.watchForSkips(ctx, job, stop)
		w.refused(ctx, m.sources.relays()[0])
		for range 10 {
			time.Sleep(2 * time.Second) // for each object, on a slow link
			job.fetched.Add(1)
		}
		if ctx.Err() != nil {
			t.Error("it gave up a transfer that was under way")
		}
		time.Sleep(10 * time.Second)
		if stop(); w.close().Version != later {
			t.Error("it never moved")
		}
	})
}

// Only an announcement brings the orders that must be in force before its version is.
func TestAMirrorDoesNotMoveToAVersionThatItHasNotHeardOf(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		m := must(Open(u.config(), logTo(t)))
		defer m.Close()
		u.publish(files{"file": {1}})
		u.publish(files{"file": {2}})
		u.hear(m)
		unheard := u.publish(files{"file": {3}})
		relay := wire.NewClient(claiming(t, func() uint64 { return unheard }), http.DefaultClient)
		w := &skipWatch{Mirror: m, target: 1}
		if _, moves := w.versionInstead(t.Context(), relay); moves || m.board.State().Newest.Version == unheard {
			t.Error("it took the version without asking for takedowns")
		}
		u.hear(m)
		if root, _ := w.versionInstead(t.Context(), relay); root.Version != unheard {
			t.Errorf("once it had heard of it, it moved to version %d", root.Version)
		}
	})
}
