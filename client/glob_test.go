package client_test

import (
	"errors"
	"io/fs"
	"slices"
	"testing"

	"github.com/harborline/slipway/client"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestGlobTellsAnOutageFromNoMatches(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(testrepo.Files{"pool/a/a.deb": "a", "pool/b/b.deb": "b", "pool/file": "f", "pool/dangling": "-> none"})
		s := pin(t, repo)
		for pattern, want := range map[string][]string{"pool/*/*.deb": {"pool/a/a.deb", "pool/b/b.deb"}, "none/*": nil, "pool/file/x": nil, "/pool": nil} {
			if got, err := fs.Glob(s, pattern); err != nil || !slices.Equal(got, want) {
				t.Errorf("%s: %q, %v", pattern, got, err)
			}
		}
		s = pin(t, repo, repo.Origin.URL)
		repo.Origin.Stop()
		for _, pattern := range []string{"*/*.deb", "a/a.deb"} {
			if got, err := fs.Glob(must(fs.Sub(s, "pool")), pattern); !errors.Is(err, client.ErrUnavailable) {
				t.Errorf("%s with no server: %q, %v", pattern, got, err)
			}
		}
	})
}
