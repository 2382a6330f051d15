package session

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// packages returns small files, each in a folder of its own, and their paths.
func packages(n int) (tree files, paths []string) {
	tree = files{}
	for i := range n {
		paths = append(paths, fmt.Sprintf("pool/%d/%d/recipe", i%5, i))
		tree[paths[i]] = testrepo.Text(uint64(i), 100)
	}
	return tree, paths
}

func wantFiles(t *testing.T, s *Session, tree files, paths []string) {
	t.Helper()
	if err := s.Prefetch(t.Context(), paths); err != nil {
		t.Fatal(err)
	}
	for _, path := range paths {
		wantFile(t, s, path, tree[path])
	}
}

func TestExpectedFilesComeWithTheRoot(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		tree, paths := packages(25)
		repo.Publish(tree)
		pinned := pin(t, open(t, repo, repo.Origin), 1, append(paths, "absent")...)
		wantFiles(t, pinned, tree, paths)
		wantKind(t, second(read(t, pinned, "absent")), fail.ErrNotFound)
		repo.Publish(files{paths[0]: "newer"})
		wantFiles(t, must(open(t, repo, repo.Origin).At(t.Context(), 1, paths...)), tree, paths)
		if lookups, more := repo.Origin.Requests(wire.PathLookup), repo.Origin.Requests(wire.PathObjects); lookups != 2*maxConns || more != 0 {
			t.Errorf("%d lookups and %d other requests; want only the early lookups", lookups, more)
		}
	})
}

func TestEarlyAnswerFromAnotherVersionIsNeverRead(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		behind, twoFaced := repo.NewMirror(), repo.NewMirror()
		repo.Publish(files{"a": "1", "gone": "1"}, behind, twoFaced)
		repo.Publish(files{"a": "2", "gone": testrepo.Deleted}, twoFaced)
		twoFaced.Break(on(wire.PathLookup, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			r.URL.RawQuery = "version=1&depth=content"
			honest.ServeHTTP(w, r)
		}))
		for _, first := range []*testrepo.Server{behind, twoFaced} {
			s := pin(t, open(t, repo, first, repo.Origin), 2, "a", "gone")
			wantFile(t, s, "a", "2")
			wantKind(t, second(read(t, s, "gone")), fail.ErrNotFound)
		}
	})
}

func TestServerOfRelease010IgnoresWhatIsNewInLookups(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		tree, paths := packages(25)
		repo.Publish(tree)
		repo.Origin.Break(on(wire.PathLookup, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			body := must(io.ReadAll(r.Body))
			if must(wire.ParseLookup(body)).Tree.IsZero() { // the empty tree, to it
				w.Header().Set(wire.HeaderProtocol, wire.Protocol)
				return
			}
			r.URL.RawQuery, r.Body = "version=1", io.NopCloser(bytes.NewReader(body))
			honest.ServeHTTP(w, r)
		}))
		wantFiles(t, pin(t, open(t, repo, repo.Origin), 1, paths...), tree, paths)
		if lookups := repo.Origin.Requests(wire.PathLookup); lookups != 2*maxConns {
			t.Errorf("%d lookups; want each lane used again", lookups)
		}
	})
}

func TestLookupBringsNothingThatTheClientHas(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		tree, paths := packages(20)
		tree["index"] = testrepo.Text(1, 2<<20)
		repo.Publish(tree)
		o := options(t, repo)
		wantFile(t, pin(t, openWith(t, o, repo.Origin), 1, "index"), "index", tree["index"])

		before := repo.Origin.Sent.Load()
		s := pin(t, openWith(t, o, repo.Origin), 1, "index")
		if wantFile(t, s, "index", tree["index"]); repo.Origin.Sent.Load()-before > 2000 {
			t.Errorf("an unchanged index cost %d bytes", repo.Origin.Sent.Load()-before)
		}
		must(s.Lstat(t.Context(), "pool/0/0"))
		before = repo.Origin.Sent.Load()
		if must(s.Lstat(t.Context(), paths[0])); repo.Origin.Sent.Load()-before > 200 {
			t.Errorf("one more level cost %d bytes", repo.Origin.Sent.Load()-before)
		}
	})
}

func TestOriginGivesNoContentThatAMirrorHas(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		behind, same := repo.NewMirror(), testrepo.Binary(1, 30<<10)
		repo.Publish(files{"a/same": same}, behind)
		repo.Publish(files{"a/new": "2"})
		wantFiles(t, pin(t, open(t, repo, behind, repo.Origin), 2), files{"a/same": same}, []string{"a/same"})
		if sent := repo.Origin.Sent.Load(); sent > 2000 {
			t.Errorf("the origin sent %d bytes", sent)
		}
	})
}
