package export

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

func TestATakedownIsHeardPastAMirrorThatIsCutOff(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		cutOff := s.NewMirror()
		s.Publish(files{"x": "bad", "y": "worse"}, cutOff)
		s.List(cutOff)
		s.Session.Mirrors = nil
		s.update()
		s.TakeDown("bad", false)
		s.update()
		s.wantGone("bad")
		<-s.follow()
		time.Sleep(time.Second)
		s.TakeDown("worse", false)
		time.Sleep(3 * listenEvery)
		s.wantGone("worse")
	})
}

func TestATakedownUnderANewKeyIsObeyedThoughTheKeyCannotBeSaved(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		s.release(files{"x": "bad"})
		<-s.follow()
		folder := must(filepath.Glob(filepath.Join(s.Session.StateDir, "repos", "*")))[0]
		check(os.Rename(folder, folder+".gone"))
		check(os.Symlink("nowhere", folder))
		s.Rotate()
		s.Publish(files{"y": "under the new key"})
		s.TakeDown("bad", false)
		time.Sleep(3 * listenEvery)
		s.wantGone("bad")
	})
}

func TestTheAdoptedFolderIsSweptThoughTheStateCannotBeSaved(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Publish(files{"x": "bad"})
		s.oldCopy(files{"x": "bad", "extra": "kept"})
		s.SetAside = true
		s.update()
		s.TakeDown("bad", false)
		block := sync.OnceFunc(func() {
			state := filepath.Join(s.Dir, privateName, "state")
			check(errors.Join(os.Remove(state), os.Mkdir(state, 0o700)))
		})
		s.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			block()
			honest.ServeHTTP(w, r)
		})
		if _, err := s.try(); err == nil {
			t.Fatal("the state was saved")
		}
		s.wantGone("bad")
	})
}
