package session

import (
	"fmt"
	"testing"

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
