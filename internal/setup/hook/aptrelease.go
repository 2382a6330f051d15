package hook

import (
	"context"
	"errors"
	"net/mail"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/session"
	"github.com/harborline/slipway/internal/setup"
	"github.com/harborline/slipway/internal/trust"
)

// dropLostReleases prepares apt's lists for a pin that moves from one version to another. A recovery in
// between may have lost a Release that apt holds, and apt would keep that over one with an earlier Date.
// At any other time apt's guard against an older Release stays in force.
func dropLostReleases(ctx context.Context, r *session.Reader, source setup.Source, listsDir string, from, to uint64) error {
	if trust.Epoch(to) <= trust.Epoch(from) {
		return nil
	}
	lists, err := os.ReadDir(listsDir)
	if err != nil {
		return err
	}
	s, err := r.At(ctx, to)
	if err != nil {
		return err
	}
	defer s.Close()
	for _, list := range lists {
		// apt names a list for its escaped URI, escaped again, with "_" for each "/".
		uri := unescape(unescape(strings.ReplaceAll(list.Name(), "_", "/")))
		name, ours := strings.CutPrefix(uri, source.Name+"/")
		if !ours || !strings.HasSuffix(name, "Release") {
			continue
		}
		if err := dropIfLater(ctx, s, path.Join(source.Path, name), filepath.Join(listsDir, list.Name())); err != nil {
			return err
		}
	}
	return nil
}

func dropIfLater(ctx context.Context, s *session.Session, treePath, heldPath string) error {
	published, err := setup.ReadStart(ctx, s, treePath, setup.ReleaseHeadSize)
	if errors.Is(err, fail.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	held, err := os.ReadFile(heldPath)
	if err != nil {
		return err
	}
	if !releaseDate(held).After(releaseDate(published)) {
		return nil
	}
	return os.Remove(heldPath)
}

func releaseDate(release []byte) time.Time {
	date, _ := mail.ParseDate(setup.ReleaseField(release, "Date")) // zero if it has none
	return date
}
