package hook

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestPacmanWaitsOnceWhenOffline(t *testing.T) {
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(testrepo.Files{"h.db": "1"})
		db := pacmanDB{source: setup.Source{Name: "h", Repo: repo.Config}, dir: t.TempDir()}
		options := db.source.ReaderOptions()
		options.StateDir, options.HTTPClient = t.TempDir(), repo.HTTPClient
		folder := testrepo.Must(pin.Open(options, pinlist.PacmanWrapper, ""))
		defer folder.Close()
		testrepo.Must(0, movePin(db.source, folder, db.pinFile(), testrepo.Must(folder.List(t.Context(), folder.Newest(session.Needs{})))))
		testrepo.Must(0, pinlist.MakeFolder(db.file(".db")))
		testrepo.Must(0, os.WriteFile(db.file(".db"), []byte("1"), 0o644))

		repo.Origin.Stop()
		began := time.Now()
		list, err := db.renew(t.Context(), folder, io.Discard)
		if took := time.Since(began); err != nil || list.Version != 1 || took > options.Timeout {
			t.Errorf("got version %d and %v after %v", list.Version, err, took)
		}
	})
}
