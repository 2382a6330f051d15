package session

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownAMirrorThatSkippedTheVersionGivesAnUnchangedFile(t *testing.T) {
	var fault error
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		repo.Publish(files{"pool/same": "1"}, mirror)
		repo.Publish(files{"pool/two": "2"})
		s := pin(t, open(t, repo, repo.Origin, mirror), 2)
		repo.Publish(files{"pool/three": "3"}, mirror)
		repo.Origin.Stop()
		_, fault = read(t, s, "pool/same")
	})
	testbug.Known(t, "091-read-fails-with-live-server", fault)
}

func TestKnownANewClientGetsNoOlderVersionWhileTheOriginIsDown(t *testing.T) {
	var fault error
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		behind := repo.NewMirror()
		repo.Publish(files{"f": "1"}, behind)
		repo.List(behind)
		repo.Config.Mirrors = []string{behind.URL}
		repo.Publish(files{"f": "2"})
		repo.Origin.Stop()
		s := must(open(t, repo).Pin(t.Context()))
		defer s.Close()
		if s.Root().Version != 2 {
			fault = fmt.Errorf("it pinned version %d", s.Root().Version)
		}
	})
	testbug.Known(t, "limit-each-client-has-its-own-floor", fault)
}

// The link carries 20 kbit/s. What a server has queued must pass, even if the request is given up.
func TestKnownAReadFinishesBehindALongQueue(t *testing.T) {
	var fault error
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		tree := files{}
		for i := range 10 {
			tree[fmt.Sprint(i)] = testrepo.Binary(byte(i), 30_000)
		}
		repo.Publish(tree)
		r := must(Open(options(t, repo)))
		defer r.Close()
		s := pin(t, r, 1)
		link := make(chan struct{}, 1)
		repo.Origin.Break(func(w http.ResponseWriter, request *http.Request, honest http.Handler) {
			reply := httptest.NewRecorder()
			honest.ServeHTTP(reply, request)
			maps.Copy(w.Header(), reply.Header())
			w.WriteHeader(reply.Code)
			for reply.Body.Len() > 0 && request.Context().Err() == nil {
				flight := reply.Body.Next(firstFlight)
				link <- struct{}{}
				time.Sleep(time.Duration(len(flight)) * time.Second / 2500)
				<-link
				_, _ = w.Write(flight) // the client has left
				_ = http.NewResponseController(w).Flush()
			}
		})
		fault = s.Prefetch(t.Context(), slices.Sorted(maps.Keys(tree)))
		time.Sleep(time.Hour) // the queue drains
	})
	testbug.Known(t, "reads-fail-behind-a-long-queue", fault)
}
