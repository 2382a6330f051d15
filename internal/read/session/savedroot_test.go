package session

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testrepo"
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

func TestANamedMirrorsExpiryOfAYoungVersionIsDoubtedBesideOneThatIsBehind(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		behind, liar := repo.NewMirror(), repo.NewMirror()
		repo.Retention = time.Minute
		repo.Publish(files{"f": "1"}, behind)
		root := repo.Publish(files{"f": "2"})
		o := options(t, repo)
		pin(t, openWith(t, o), 2)
		liar.Break(answer(http.StatusGone))
		r := openWith(t, o, liar, behind)
		s, err := r.At(t.Context(), 2)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		wantKind(t, second(read(t, s, "f")), fail.ErrUnavailable)

		time.Sleep(repo.Retention)
		wantKind(t, second(r.At(t.Context(), root.Version)), fail.ErrExpired)
	})
}
