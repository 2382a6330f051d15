package session

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownANewClientThatNamesItsMirrorGetsNoOlderVersion(t *testing.T) {
	var fault error
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		behind := repo.NewMirror()
		repo.Publish(files{"f": "1"}, behind)
		repo.Publish(files{"f": "2"})
		s := must(open(t, repo, behind).Pin(t.Context()))
		defer s.Close()
		if version := s.Root().Version; version != 2 {
			fault = fmt.Errorf("it got version %d", version)
		}
	})
	testbug.Known(t, "limit-each-client-has-its-own-floor", fault)
}
