package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/testbug"
	"github.com/harborline/slipway/internal/testrepo"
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

func TestKnownANewClientGetsTheNewestVersion(t *testing.T) {
	var fault error
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		behind := repo.NewMirror()
		repo.Publish(files{"f": "1"}, behind)
		repo.List(behind)
		repo.Publish(files{"f": "2"})
		s := must(open(t, repo).Pin(t.Context()))
		defer s.Close()
		if s.Root().Version != 2 {
			fault = fmt.Errorf("it pinned version %d", s.Root().Version)
		}
	})
	testbug.Known(t, "limit-each-client-has-its-own-floor", fault)
}

func TestKnownAReadFromAFrozenMirrorEndsAtItsTimeout(t *testing.T) {
	var fault error
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		repo.Publish(files{"f": testrepo.Binary(1, 1<<20)}, mirror)
		o := options(t, repo)
		o.Mirrors = []string{mirror.URL}
		o.Timeout = 3 * time.Second
		r := must(Open(o))
		defer r.Close()
		s := pin(t, r, 1)
		mirror.Break(hang)
		began := time.Now()
		wantKind(t, second(read(t, s, "f")), fail.ErrUnavailable)
		if took := time.Since(began); took > 4*o.Timeout {
			fault = fmt.Errorf("it took %v", took)
		}
	})
	testbug.Known(t, "new-frozen-server-outlasts-timeout", fault)
}
