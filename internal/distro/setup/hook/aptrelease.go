package hook

import (
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/read/session"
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
	var lost []string
	for _, list := range lists {
		uri := listURI(list.Name())
		name, ours := strings.CutPrefix(uri, source.Name+"/")
		if !ours || !strings.HasSuffix(name, "Release") {
			continue
		}
		later, err := isLater(ctx, s, path.Join(source.Path, name), filepath.Join(listsDir, list.Name()))
		if err != nil {
			return err
		}
		if later {
			lost = append(lost, uri[:strings.LastIndex(uri, "/")+1])
		}
	}
	// A suite's indexes go with its Release, or apt would offer them unsigned.
	return dropLists(listsDir, lost...)
}

// listURI undoes apt's naming of a list: its escaped URI with no scheme, escaped again, with "_" for each "/".
func listURI(name string) string { return unescape(unescape(strings.ReplaceAll(name, "_", "/"))) }

// dropLists deletes the lists whose URIs have any of some prefixes. Their Releases and signatures go last.
func dropLists(listsDir string, prefixes ...string) error {
	lists, err := os.ReadDir(listsDir)
	if err != nil {
		return err
	}
	var indexes, releases []string
	for _, list := range lists {
		uri := listURI(list.Name())
		switch {
		case !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(uri, prefix) }):
		case strings.Contains(path.Base(uri), "Release"):
			releases = append(releases, list.Name())
		default:
			indexes = append(indexes, list.Name())
		}
	}
	for _, name := range slices.Concat(indexes, releases) {
		if err := os.Remove(filepath.Join(listsDir, name)); err != nil {
			return err
		}
	}
	return nil
}

// isLater reports whether a Release that apt holds is dated after the version's.
func isLater(ctx context.Context, s *session.Session, treePath, heldPath string) (bool, error) {
	published, err := setup.ReadStart(ctx, s, treePath, setup.ReleaseHeadSize)
	if errors.Is(err, fail.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	held, err := os.ReadFile(heldPath)
	return releaseDate(held).After(releaseDate(published)), err
}

// releaseDate is zero for a Release that has none.
func releaseDate(release []byte) time.Time {
	if date := control.ParseIndexDate([]byte("Date: " + setup.ReleaseField(release, "Date"))); date != nil {
		return time.Unix(date.Unix, 0)
	}
	return time.Time{}
}
