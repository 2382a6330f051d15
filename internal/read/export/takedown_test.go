package export

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func (s *site) wantGone(content string) {
	s.t.Helper()
	if paths := holding(s.Dir, content); len(paths) > 0 {
		s.t.Fatalf("%q is still at %v", content, paths)
	}
}

func TestATakedownReachesEveryTree(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Trees = 3
		s.release(files{"old/x": "bad", "old/y": "bad", "index": "1"})
		s.release(files{"old": testrepo.Deleted, "new": "bad"})
		s.release(files{"new": "fix", "copy": "bad"})
		s.Publish(files{"index": "4"}) // for which no tree is free
		s.Origin.Expire(1)
		s.TakeDown("bad", false)
		if result := must(s.try()); result != (Result{Version: 3, Skipped: 4}) {
			t.Errorf("got %+v", result)
		}
		s.wantGone("bad")
		if len(holding(s.current(), "fix")) != 1 {
			t.Error("another file at the same path is gone")
		}

		// A version that still lists the file is exported without it, also by a new export.
		time.Sleep(2 * s.Grace)
		s.wantTree(s.update(), s.published("copy"))
		s.Dir += "2"
		s.wantTree(s.update(), s.published("copy"))
	})
}

func TestATakedownIsObeyedWhileTheServersAreBehind(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		stale := s.NewMirror()
		s.Publish(files{"x": "bad"}, stale)
		s.release(files{"index": "2"})
		s.TakeDown("bad", false, stale)
		s.Session.Mirrors = []string{stale.URL}
		if _, err := s.try(); err == nil {
			t.Error("it took an older version")
		}
		s.wantGone("bad")
	})
}

func TestALiftedFileReturnsOnceItIsPublishedAnew(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		s.release(files{"x": "bad", "index": "1"})
		s.TakeDown("bad", false)
		s.update()
		s.TakeDown("bad", true)
		s.wantTree(s.release(files{"index": "2"}), s.published("x"))
		s.wantTree(s.release(files{"y": "bad"}), s.published())
	})
}

func TestAFalseOrderIsUndone(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		s.release(files{"d/x": "good"})
		s.TakeDown("good", false)
		s.update()
		s.wantGone("good")
		s.TakeDown("something else", false) // a note without the first order, as after a rotation
		s.wantTree(s.update(), s.published())
	})
}

// follow runs the export until the test ends, and returns the versions that it announces.
func (s *site) follow() <-chan uint64 {
	e := must(Open(s.Options))
	ctx, stop := context.WithCancel(s.t.Context())
	versions := make(chan uint64, 100)
	var following sync.WaitGroup
	following.Go(func() {
		if err := e.Follow(ctx, func(version uint64) { versions <- version }); err != nil {
			s.t.Error(err)
		}
	})
	s.t.Cleanup(func() {
		stop()
		following.Wait()
		_ = e.Close()
	})
	return versions
}

func TestFollowingTakesEachVersionAndOrderAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Publish(files{"x": "bad"})
		versions := s.follow()
		<-versions
		time.Sleep(10 * time.Second)
		if trees := s.trees(); len(trees) != 2 {
			t.Errorf("no tree is ready for the next version: %v", trees)
		}
		published := time.Now()
		s.Publish(files{"index": "2"})
		if version := <-versions; version != 2 || time.Since(published) > time.Second {
			t.Errorf("got version %d after %v", version, time.Since(published))
		}
		s.wantTree(s.current(), s.published())
		time.Sleep(time.Second)
		s.TakeDown("bad", false)
		time.Sleep(time.Second)
		s.wantGone("bad")

		s.Origin.Break(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusBadGateway) })
		time.Sleep(5 * time.Minute)
		s.Publish(files{"index": "3"})
		s.Origin.Break(nil)
		if version := <-versions; version != 3 {
			t.Errorf("after an outage it got version %d", version)
		}
	})
}

func TestATakedownDoesNotWaitForADownload(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		s.Session.Timeout = time.Hour
		s.release(files{"x": "bad"})
		s.Publish(files{"big": "slow"})
		asked := make(chan struct{})
		once := sync.OnceFunc(func() { close(asked) })
		s.withhold("slow", func(r *http.Request) {
			once()
			<-r.Context().Done()
		})
		s.follow()
		<-asked
		s.TakeDown("bad", false)
		time.Sleep(2 * listenEvery)
		s.wantGone("bad")
	})
}

func TestATakedownDuringAFailedUpdateDoesNotWaitForTheRetry(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		s.release(files{"x": "bad"})
		write(s.Dir, files{".slipway/current/obstacle": ""}) // so that each switch fails
		s.Publish(files{"index": "2"})
		s.follow()
		time.Sleep(3 * longestRetry)
		given := make(chan struct{})
		once := sync.OnceFunc(func() {
			s.TakeDown("bad", false)
			s.Origin.Break(nil)
			close(given)
		})
		s.Publish(files{"index": "3"})
		s.withhold("3", func(*http.Request) { once() })
		<-given
		time.Sleep(2 * listenEvery)
		s.wantGone("bad")
	})
}

func TestATakedownDoesNotWaitForASilentServer(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		mirror := s.NewMirror()
		s.Publish(files{"x": "bad"}, mirror)
		s.Session.Mirrors = []string{mirror.URL, s.Origin.URL}
		<-s.follow()
		time.Sleep(time.Second)
		mirror.Break(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() })
		s.TakeDown("bad", false)
		time.Sleep(3 * listenEvery)
		s.wantGone("bad")
	})
}

// This is on the real clock, since a simulated one stands still while a file is read.
func TestNothingWaitsForASearchOfTheAdoptedFolder(t *testing.T) {
	s := newSite(t, testrepo.New(t))
	s.Publish(files{"x": "bad", "y": "worse", "z": "old"})
	s.oldCopy(files{"x": "bad", "y": "worse", "huge": ""})
	s.SetAside = true
	tree := s.update()
	check(os.Truncate(filepath.Join(s.Dir, adoptedName, "huge"), 1<<40))
	awaitGone := func(name string) {
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			if _, err := os.Lstat(filepath.Join(tree, name)); errors.Is(err, fs.ErrNotExist) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("%s is still in service", name)
			}
		}
	}
	s.TakeDown("bad", false)
	s.follow()
	awaitGone("x")
	s.TakeDown("worse", false)
	awaitGone("y")
	s.Publish(files{"z": testrepo.Deleted})
	tree = filepath.Join(s.Dir, currentName)
	awaitGone("z")
}

func TestATakedownRemovesADamagedCopy(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		s.Trees = 3
		s.release(files{"x": "bad", "y": "bad", "index": "1"})
		s.release(files{"y": "fix"})
		for _, path := range holding(s.Dir, "bad") {
			check(os.WriteFile(filepath.Join(s.Dir, path), []byte("baD"), 0))
		}
		s.TakeDown("bad", false)
		s.wantTree(s.update(), s.published("x"))
		s.wantGone("baD")
	})
}
