package session

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/download"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func get(t *testing.T, s *Session, dir string, paths ...string) error {
	return s.Download(t.Context(), dir, s.Select(t.Context(), pathsOf(paths...)), download.Hooks{})
}

func TestDownloadCopiesExactly(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		tree := files{
			"big": testrepo.Binary(1, 2*batchBytes+1), "twin": testrepo.Binary(1, 2*batchBytes+1), "text": testrepo.Text(1, 1<<20),
			"empty": "", "void": testrepo.Folder, "bin/run": "#!/bin/sh", "link": "-> /etc/passwd", "odd/\xff\n\x1b": "odd",
			strings.Repeat("n", 255): "long",
		}
		for i := range 2500 {
			tree[fmt.Sprintf("many/%d/%d", i%50, i)] = fmt.Sprint(i % 2000)
		}
		root := repo.Publish(tree)
		asked := recordRequests(repo, 0)
		s, dir := pin(t, open(t, repo), 1), t.TempDir()
		var done []manifest.Item
		err := s.Download(t.Context(), dir, s.Walk(t.Context(), ""), download.Hooks{Done: func(item manifest.Item, st *unix.Stat_t) error {
			if done = append(done, item); item.Kind == manifest.File && uint64(st.Size) != item.Size {
				t.Errorf("%s was reported at %d bytes", item.Path, st.Size)
			}
			return nil
		}})
		if want := must(collect(repo.Tree(root).Walk(t.Context(), ""))); err != nil || !slices.Equal(done, want) {
			t.Fatalf("reported %d of %d items: %v", len(done), len(want), err)
		}
		for _, item := range done {
			path := filepath.Join(dir, item.Path)
			info, got := must(os.Lstat(path)), tree[item.Path]
			switch item.Kind {
			case manifest.Symlink:
				got = "-> " + must(os.Readlink(path))
			case manifest.File:
				got = string(must(os.ReadFile(path)))
			}
			if got != tree[item.Path] || info.ModTime().Unix() != root.Stamp || info.Mode().IsRegular() && item.Exec != (info.Mode()&0o100 != 0) {
				t.Errorf("%q has %d bytes, mode %v and time %v", item.Path, len(got), info.Mode(), info.ModTime())
			}
		}
		// A large file's chunks are meant to go over separate connections, 256 KiB or more at a time.
		const largeBytes = 2*2*batchBytes + 1<<20
		_, _, small := asked.counts()
		if large := repo.Origin.Requests(wire.PathObjects) - small; small > 30 || large > largeBytes/(256<<10) {
			t.Errorf("%d requests for small objects, and %d for large ones", small, large)
		}
	})
}

func TestDownloadWritesThroughNoSymlink(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"folder/f": "new", "file": "new"})
		s, dir, outside := pin(t, open(t, repo), 1), t.TempDir(), t.TempDir()
		victim := filepath.Join(outside, "f")
		if err := errors.Join(os.WriteFile(victim, []byte("mine"), 0o600), os.Symlink(outside, dir+"/folder"), os.Symlink(victim, dir+"/file")); err != nil {
			t.Fatal(err)
		}
		for _, path := range []string{"folder", "folder/f"} {
			if err := get(t, s, dir, path); err == nil || !strings.Contains(err.Error(), "in the way") {
				t.Errorf("%s: %v", path, err)
			}
		}
		if err := get(t, s, dir, "file"); err != nil || !must(os.Lstat(dir+"/file")).Mode().IsRegular() {
			t.Errorf("the symlink wasn't replaced: %v", err)
		}
		escape := func(yield func(manifest.Item, error) bool) {
			yield(manifest.Item{Path: "../" + filepath.Base(outside) + "/f", Entry: must(s.Lstat(t.Context(), "file"))}, nil)
		}
		if s.Download(t.Context(), dir, escape, download.Hooks{}) == nil || string(must(os.ReadFile(victim))) != "mine" {
			t.Error("a file outside was written")
		}
	})
}

func TestFailedDownloadLeavesNoPartialFile(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"d/big": testrepo.Binary(1, 3<<20)})
		s, dir := pin(t, open(t, repo), 1), t.TempDir()
		if err := errors.Join(os.Mkdir(dir+"/d", 0o700), os.WriteFile(dir+"/d/big", []byte("old"), 0o600)); err != nil {
			t.Fatal(err)
		}
		intact := func() {
			t.Helper()
			if left := must(os.ReadDir(dir + "/d")); len(left) != 1 || string(must(os.ReadFile(dir+"/d/big"))) != "old" {
				t.Errorf("left %v", left)
			}
		}
		repo.Origin.Break(on(wire.PathObjects, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			honest.ServeHTTP(testrepo.Tap(w, func(p []byte) []byte {
				if repo.Origin.Sent.Load() > 1<<20 {
					panic(http.ErrAbortHandler)
				}
				return p
			}), r)
		}))
		wantKind(t, get(t, s, dir, "d"), fail.ErrUnavailable)
		intact()

		repo.Origin.Break(nil)
		veto := download.Hooks{Before: func(manifest.Item, int, string) error { return fs.ErrExist }}
		if err := s.Download(t.Context(), dir, s.Walk(t.Context(), ""), veto); !errors.Is(err, fs.ErrExist) {
			t.Errorf("a veto gave %v", err)
		}
		intact()
	})
}

func TestDownloadClimbsPastTheFoldersThatItKeepsOpen(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		tree := files{}
		for depth := range 3 * download.KeptOpen {
			tree[strings.Repeat("deep/", depth)+"file"] = fmt.Sprint(depth)
		}
		root, dir := repo.Publish(tree), t.TempDir()
		if err := get(t, pin(t, open(t, repo), 1), dir, "deep", "file"); err != nil {
			t.Fatal(err)
		}
		for path, want := range tree {
			got, folder := must(os.ReadFile(filepath.Join(dir, path))), must(os.Stat(filepath.Join(dir, path, "..")))
			if string(got) != want || path != "file" && folder.ModTime().Unix() != root.Stamp {
				t.Errorf("%s holds %q, in a folder of %v", path, got, folder.ModTime())
			}
		}
	})
}
