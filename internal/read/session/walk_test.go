package session

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func collect[T any](seq iter.Seq2[T, error]) (all []T, err error) {
	for value, err := range seq {
		if err != nil {
			return all, err
		}
		all = append(all, value)
	}
	return all, nil
}

func pathsOf(paths ...string) *Paths {
	return must(SortPaths(func(yield func(string, error) bool) {
		for _, path := range paths {
			if !yield(path, nil) {
				return
			}
		}
	}))
}

// manyFolders has 3,000 folders, some of them twins, and one wide folder.
func manyFolders() files {
	tree := files{}
	for i := range 3000 {
		tree[fmt.Sprintf("pkg/%d/%d/f%d", i%7, i, i%2900)] = "x"
		tree[fmt.Sprintf("flat/%d", i)] = "x"
	}
	return tree
}

func TestWalkCostsARequestPerLevelNotPerFolder(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		root := repo.Publish(manyFolders())
		got := must(collect(pin(t, open(t, repo), 1).Walk(t.Context(), "")))
		if want := must(collect(repo.Tree(root).Walk(t.Context(), ""))); !slices.Equal(got, want) {
			t.Errorf("walked %d entries, want %d", len(got), len(want))
		}
		if n := repo.Origin.Requests(wire.PathObjects); n > 12 {
			t.Errorf("%d requests", n)
		}
	})
}

func TestDiffFetchesOnlyWhatDiffers(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(manyFolders())
		random := rand.New(rand.NewPCG(3, 4))
		scattered, taller, moved := files{}, files{}, files{"pkg/3": testrepo.Deleted}
		for i := range 300 {
			n := random.IntN(3000)
			scattered[fmt.Sprintf("pkg/%d/%d/new", n%7, n)], scattered[fmt.Sprintf("flat/%d", n)] = "y", testrepo.Deleted
			taller[fmt.Sprintf("pkg/beside-%d", i)] = "y" // so that the two trees' levels don't line up
		}
		for i := 3; i < 3000; i += 7 {
			moved[fmt.Sprintf("moved/%d/f%d", i, i%2900)] = "x"
		}
		for _, change := range []files{{"pkg/1/1/f1": "y"}, scattered, taller, moved} {
			older, newer := repo.Head, repo.Publish(change)
			s := pin(t, open(t, repo, repo.Origin), newer.Version)
			requests, sent := repo.Origin.Requests(wire.PathObjects), repo.Origin.Sent.Load()
			got := must(collect(s.DiffTrees(t.Context(), older.Tree, newer.Tree)))
			requests, sent = repo.Origin.Requests(wire.PathObjects)-requests, repo.Origin.Sent.Load()-sent

			plain := pin(t, open(t, repo, repo.Origin), newer.Version)
			needed := -repo.Origin.Sent.Load()
			want := must(collect(manifest.Diff(t.Context(), plain, older.Tree, newer.Tree)))
			needed += repo.Origin.Sent.Load()
			if !slices.Equal(got, want) || requests > 12 || sent > needed*5/4 {
				t.Errorf("version %d: %d of %d changes, in %d requests and %d bytes where %d are needed", newer.Version, len(got), len(want), requests, sent, needed)
			}
		}
	})
}

func TestWalkReportsAFailureMidway(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		skipped := repo.NewMirror()
		repo.Publish(files{"a/same": "1", "b/changed": "1"})
		repo.Publish(files{"b/changed": "2"}, skipped)
		s := must(open(t, repo, repo.Origin, skipped).At(t.Context(), 1))
		must(s.Lstat(t.Context(), "a"))
		repo.Origin.Stop()
		got, err := collect(s.Walk(t.Context(), ""))
		if wantKind(t, err, fail.ErrUnavailable); len(got) != 3 {
			t.Errorf("walked %v", got)
		}
	})
}

func TestSelect(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"a/b/c": "1", "a/d": "2", "a.txt": "3", "link": "-> a/b"})
		s := pin(t, open(t, repo), 1)
		var got []string
		for _, item := range must(collect(s.Select(t.Context(), pathsOf("link/c", "a.txt", "a/b/c", "a/b", "a.txt")))) {
			got = append(got, item.Path)
		}
		if want := []string{"a/b", "a/b/c", "a.txt", "link/c"}; !slices.Equal(got, want) {
			t.Errorf("selected %q, want %q", got, want)
		}
		wantKind(t, second(collect(s.Select(t.Context(), pathsOf("a", "a/none")))), fail.ErrNotFound)
	})
}

func TestListingsInTreeOrderAreFetchedAhead(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		tree, _ := packages(500)
		repo.Publish(tree)
		s, ctx := pin(t, open(t, repo, repo.Origin), 1), t.Context()
		var descend func(path string) int
		descend = func(path string) (files int) {
			for _, e := range must(collect(s.List(ctx, must(s.ResolveToRead(ctx, path))))) {
				if e.Kind == manifest.Dir {
					files += descend(manifest.Join(path, e.Name))
				} else {
					files++
				}
			}
			return files
		}
		if files, requests := descend("pool/3"), repo.Origin.Requests("/"); files != 100 || requests > 12 {
			t.Errorf("found %d files in %d requests", files, requests)
		}
		if unlisted := must(repo.Tree(repo.Head).Lookup(ctx, "pool/4")); s.recent.has(unlisted.Tree) {
			t.Error("it fetched beyond the folder that was walked")
		}
	})
}
