package cache

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestATakedownIsHeardPastAMirrorThatIsCutOff(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		cutOff := s.NewMirror()
		s.Publish(testrepo.Files{"x": "bad"}, cutOff)
		s.List(cutOff)
		s.start()
		s.wantFile("/v/1/x", "bad")
		settle()
		s.TakeDown("bad", false)
		settle()
		s.wantStatus("/v/1/x", http.StatusUnavailableForLegalReasons)
	})
}

func TestACDNsOldRepliesDoNotStopIt(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		s.Publish(testrepo.Files{"x": "bad", "y": "good", "z": "better"})
		s.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			switch {
			case r.Method == http.MethodPost:
				w.WriteHeader(http.StatusMethodNotAllowed)
			case strings.HasPrefix(r.URL.Path, wire.PathObject) && r.URL.RawQuery == "":
				honest.ServeHTTP(withoutSerial{w}, r)
			default:
				honest.ServeHTTP(w, r)
			}
		})
		s.Rotate()
		s.Publish(testrepo.Files{"w": "under the new key"})
		s.DropTakedowns()
		s.start()
		s.wantFile("/v/1/y", "good")
		s.TakeDown("bad", false)
		settle()
		s.wantFile("/v/1/z", "better")
	})
}

// withoutSerial replies as a server did before any note of orders.
type withoutSerial struct{ http.ResponseWriter }

func (w withoutSerial) WriteHeader(status int) {
	w.Header().Del(wire.HeaderWithheld)
	w.ResponseWriter.WriteHeader(status)
}

func (w withoutSerial) Write(p []byte) (int, error) {
	w.Header().Del(wire.HeaderWithheld)
	return w.ResponseWriter.Write(p)
}

func TestAVersionThatNoMirrorFetchesIsTakenFromTheOrigin(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		resting := s.NewMirror()
		s.Publish(testrepo.Files{"x": "one"}, resting)
		s.List(resting)
		s.start()
		s.wantFile("/latest", "1\n")
		resting.HearOf(s.Publish(testrepo.Files{"x": "two"}))
		time.Sleep(mirrorsGet - time.Second)
		s.wantFile("/latest", "1\n")
		settle()
		s.wantFile("/latest", "2\n")
		s.wantFile("/v/2/x", "two")
	})
}
