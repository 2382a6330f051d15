package mount

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func must[T any](value T, err error) T { return testrepo.Must(value, err) }

func sampleTree() testrepo.Files {
	tree := testrepo.Files{
		"big": testrepo.Binary(1, 3<<20), "empty": "", "void": testrepo.Folder,
		"bin/run": "#!/bin/sh", "link": "-> bin/run", "odd\xff\n": "odd",
	}
	for i := range 1500 {
		tree[fmt.Sprintf("wide/%d", i)] = fmt.Sprint(i)
		tree[fmt.Sprintf("wide/%d.d/%d/f", i%200, i%3)] = "nested"
	}
	return tree
}

func TestRanksAreTreeOrder(t *testing.T) {
	repo := testrepo.New(t)
	tree := repo.Tree(repo.Publish(sampleTree()))
	r, root := ranks{t.Context(), tree.Nodes}, ranked{Entry: manifest.Entry{Kind: manifest.Dir, Tree: tree.Root}}
	dirs, rank := map[string]ranked{".": root}, uint64(0)
	for item, err := range tree.Walk(t.Context(), "") {
		rank++
		want := ranked{must(item, err).Entry, rank}
		dirs[item.Path] = want
		byRank, path, err := r.at(root, rank)
		byName := must(r.child(dirs[filepath.Dir(item.Path)], item.Name))
		if must(byRank, err) != want || byName != want || path != item.Path {
			t.Fatalf("%q has rank %d; got %+v at %q, and %+v", item.Path, rank, byRank, path, byName)
		}
	}
	beyond, _, err := r.at(root, rank+1)
	if must(beyond, err).Kind != manifest.Absent || must(r.child(dirs["wide"], "none")).Kind != manifest.Absent {
		t.Error("found what isn't there")
	}
}

// mounted is a real mount, on a real clock. Its patience outlasts any pause of the machine.
func mounted(t *testing.T, repo *testrepo.Repo, state string) string {
	return mountedWith(t, session.Options{Repo: repo.Config, StateDir: state, Timeout: time.Hour})
}

func mountedWith(t *testing.T, reader session.Options) string {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		testhost.Lacks(t, err)
	}
	device.Close()
	dir, ready, listed, ended := t.TempDir(), make(chan struct{}), make(chan struct{}), make(chan error)
	ctx, stop := context.WithCancel(context.Background())
	o := Options{Session: reader, Ready: func() { close(ready) }, readsItself: true, evictEvery: time.Second}
	paths, lister := io.Pipe()
	o.Lister = lister
	go func() {
		ListAhead(paths)
		close(listed)
	}()
	go func() { ended <- Run(ctx, dir, o) }()
	select {
	case <-ready:
	case err := <-ended:
		t.Fatal(err)
	}
	t.Cleanup(func() {
		lister.Close()
		<-listed
		if stop(); <-ended != nil || len(must(os.ReadDir(dir))) != 0 {
			t.Error("it is still mounted")
		}
	})
	return dir
}

// newest returns the folder of the version that a mount's latest names.
func newest(dir string) string {
	return dir + "/v/" + strings.TrimSuffix(string(must(os.ReadFile(dir+"/latest"))), "\n")
}

func TestNoFileCanBeReadThroughLatest(t *testing.T) {
	repo := testrepo.New(t)
	repo.Publish(testrepo.Files{"index": "content"})
	dir := mounted(t, repo, t.TempDir())
	if got := must(os.ReadFile(dir + "/latest")); string(got) != "1\n" {
		t.Errorf("latest holds %q", got)
	}
	if _, err := os.ReadFile(dir + "/latest/index"); !errors.Is(err, syscall.ENOTDIR) {
		t.Errorf("a path through it gave %v", err)
	}
	if listed := must(os.ReadDir(dir))[0]; !listed.Type().IsRegular() {
		t.Errorf("it is listed as %v", listed)
	}
}

func TestMountShowsWholeVersions(t *testing.T) {
	repo := testrepo.New(t)
	want := sampleTree()
	root := repo.Publish(want)
	dir := mounted(t, repo, t.TempDir())
	pinned := newest(dir)
	repo.Publish(testrepo.Files{"big": "small now", "wide": testrepo.Deleted})

	seen := uint64(0)
	err := filepath.Walk(pinned, func(path string, info fs.FileInfo, err error) error {
		if err != nil || path == pinned {
			return err
		}
		seen++
		name := path[len(pinned)+1:]
		got := want[name]
		if info.Mode().IsRegular() {
			got = string(must(os.ReadFile(path)))
		} else if !info.IsDir() {
			got = "-> " + must(os.Readlink(path))
		}
		if got != want[name] || info.ModTime().Unix() != root.Stamp || name == "bin/run" && info.Mode() != 0o755 {
			t.Errorf("%q has %d bytes, mode %v and time %v", name, len(got), info.Mode(), info.ModTime())
		}
		return nil
	})
	if err != nil || seen != root.Count {
		t.Errorf("saw %d of %d entries: %v", seen, root.Count, err)
	}

	must(os.ReadDir(dir + "/v"))
	time.Sleep(latestFor)
	if got := must(os.ReadFile(newest(dir) + "/big")); string(got) != "small now" {
		t.Errorf("latest has %d bytes", len(got))
	}
	if got := must(filepath.Glob(dir + "/v/*")); !slices.Equal(got, []string{dir + "/v/1", dir + "/v/2"}) {
		t.Errorf("listed %q", got)
	}
	if err := os.WriteFile(pinned+"/empty", nil, 0o600); !errors.Is(err, syscall.EROFS) {
		t.Errorf("a write gave %v", err)
	}
}

func TestOnlyAbsenceIsENOENT(t *testing.T) {
	repo := testrepo.New(t)
	repo.Publish(testrepo.Files{"d/f": "1"})
	repo.Publish(testrepo.Files{"d/f": "2"})
	repo.Origin.Expire(1)
	state := t.TempDir()
	dir := mounted(t, repo, state)
	want := func(path string, errno syscall.Errno) {
		t.Helper()
		if _, err := os.ReadFile(dir + path); !errors.Is(err, errno) {
			t.Errorf("%s: got %v, want %v", path, err, errno)
		}
	}
	want("/v/2/none", syscall.ENOENT)
	want("/v/3/d/f", syscall.ENOENT)
	want("/v/02/d/f", syscall.ENOENT)
	want("/v/1/d/f", syscall.ESTALE)

	// This failure isn't retried, so it needs no timeout to end it.
	repo.Publish(testrepo.Files{"d/f": "3"})
	for _, floor := range must(filepath.Glob(state + "/repos/*/roots/*")) {
		if err := os.WriteFile(floor, []byte("torn"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	want("/v/3/d/f", syscall.EIO)
}

func TestListAheadReadsWhatItIsGiven(t *testing.T) {
	repo := testrepo.New(t)
	repo.Publish(testrepo.Files{"odd\xff\n/f": "1", "other/f": "2"})
	dir := mounted(t, repo, t.TempDir()) + "/v/1/"
	must(os.Lstat(dir + "other"))
	before := repo.Origin.Requests("/objects")
	ListAhead(strings.NewReader(dir + "none/\x00" + dir + "other\x00\x00" + dir + "odd\xff\n/\x00\x00" + dir + "other/"))
	listed := repo.Origin.Requests("/objects")
	must(os.ReadDir(dir + "odd\xff\n"))
	if after := repo.Origin.Requests("/objects"); listed == before || after != listed {
		t.Errorf("requests: %d, then %d after listing ahead, and %d after listing", before, listed, after)
	}
}
