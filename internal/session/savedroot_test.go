package session

import (
	"net/http"
	"testing"

	"github.com/harborline/slipway/internal/testrepo"
	"github.com/harborline/slipway/internal/wire"
)

func TestOneMirrorsFalseExpiryKeepsNobodyFromAMirrorThatSkippedTheVersion(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		skipper, liar := repo.NewMirror(), repo.NewMirror()
		repo.Publish(files{"pool/f": "1", "index": "first"})
		repo.List(skipper, liar)
		o := options(t, repo)
		pin(t, openWith(t, o), 1, "").SaveTop(t.Context())
		repo.Publish(files{"index": "2"}, skipper)
		liar.Break(on(wire.PathRoot, answer(http.StatusGone)))
		repo.Origin.Stop()

		s, err := openWith(t, o).At(t.Context(), 1)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		wantFile(t, s, "pool/f", "1")
	})
}
