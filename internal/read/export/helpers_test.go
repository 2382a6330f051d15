package export

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/read/symlinks"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

type files = testrepo.Files

func must[T any](value T, err error) T { return testrepo.Must(value, err) }

func check(err error) { must(0, err) }

// A site is a repository, and the options of an export of it.
type site struct {
	*testrepo.Repo
	t *testing.T
	Options
}

func simulate(t *testing.T, test func(*testing.T, *site)) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) { test(t, newSite(t, repo)) })
}

func newSite(t *testing.T, repo *testrepo.Repo) *site {
	booted := time.Now()
	return &site{repo, t, Options{
		Dir:     filepath.Join(must(filepath.EvalSymlinks(t.TempDir())), "export"),
		Session: session.Options{Repo: repo.Config, StateDir: t.TempDir(), HTTPClient: repo.HTTPClient, Mirrors: []string{repo.Origin.URL}},
		Trees:   DefaultTrees,
		Grace:   DefaultGrace,
		uptime:  func() time.Duration { return time.Since(booted) },
	}}
}

// try updates the export, as a run of the command does.
func (s *site) try() (Result, error) {
	e, err := Open(s.Options)
	if err != nil {
		return Result{}, err
	}
	defer e.Close()
	return e.Update(s.t.Context())
}

// update expects the head to enter service, and returns its tree.
func (s *site) update() string {
	s.t.Helper()
	if result, err := s.try(); err != nil || result != (Result{Version: s.Head.Version}) {
		s.t.Fatalf("got %+v, %v; want version %d", result, err, s.Head.Version)
	}
	return s.current()
}

func (s *site) release(changed files) string {
	s.t.Helper()
	s.Publish(changed)
	return s.update()
}

func (s *site) current() string { return must(filepath.EvalSymlinks(filepath.Join(s.Dir, "current"))) }

func (s *site) trees() (paths []string) {
	for _, entry := range must(os.ReadDir(filepath.Join(s.Dir, "trees"))) {
		if entry.IsDir() {
			paths = append(paths, filepath.Join(s.Dir, "trees", entry.Name()))
		}
	}
	return paths
}

// A listing describes each path of a tree, with its time.
type listing map[string]string

func describe(e manifest.Entry) string {
	return fmt.Sprint(e.Kind, " ", e.Exec, " ", e.Sum.String()[:8], " ", e.Target, " ", e.Stamp)
}

// published lists the head, less the paths that are left out and all beneath them.
func (s *site) published(leftOut ...string) listing {
	want := listing{}
	for path, entry := range s.entries(leftOut) {
		want[path] = describe(entry)
	}
	return want
}

// entries is what a new export of the head would hold.
func (s *site) entries(leftOut []string) map[string]manifest.Entry {
	all, links := map[string]manifest.Entry{}, symlinks.Set{}
	for item, err := range s.Tree(s.Head).Walk(s.t.Context(), "") {
		check(err)
		if slices.ContainsFunc(leftOut, func(path string) bool { return manifest.Within(item.Path, path) }) {
			continue
		}
		all[item.Path] = item.Entry
		if item.Kind == manifest.Symlink {
			links.Add(item.Path, item.Entry)
		}
	}
	times := links.Times()
	for path, entry := range all {
		if entry.Kind == manifest.File {
			entry.Stamp = max(entry.Stamp, times.At(path))
			all[path] = entry
		}
	}
	return all
}

// publishedAfter is published, except that a file may keep the later time that it had in the tree before.
func (s *site) publishedAfter(before listing, leftOut []string) listing {
	want := listing{}
	for path, entry := range s.entries(leftOut) {
		want[path] = describe(entry)
		if info, err := os.Lstat(filepath.Join(s.current(), path)); err == nil && entry.Kind == manifest.File {
			if entry.Stamp = max(entry.Stamp, info.ModTime().Unix()); describe(entry) == before[path] {
				want[path] = before[path]
			}
		}
	}
	return want
}

func onDisk(dir string) listing {
	got := listing{}
	check(filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil || path == dir {
			return err
		}
		info := must(d.Info())
		e := manifest.Entry{Kind: manifest.Dir, Stamp: info.ModTime().Unix()}
		if info.Mode().IsRegular() {
			e.Kind, e.Exec, e.Sum = manifest.File, info.Mode()&0o100 != 0, object.Sum(must(os.ReadFile(path)))
		} else if !d.IsDir() {
			e.Kind, e.Target = manifest.Symlink, must(os.Readlink(path))
		}
		got[path[len(dir)+1:]] = describe(e)
		return nil
	}))
	return got
}

func (s *site) wantTree(dir string, want listing) {
	s.t.Helper()
	if diff := cmp.Diff(want, onDisk(dir)); diff != "" {
		s.t.Fatalf("%s (-want +got):\n%s", dir, diff)
	}
}

// holding returns the files beneath dir that have some content.
func holding(dir, content string) (paths []string) {
	for path, text := range onDisk(dir) {
		if strings.Contains(text, object.Sum([]byte(content)).String()[:8]) {
			paths = append(paths, path)
		}
	}
	return paths
}

func inodeOf(path ...string) uint64 {
	return must(os.Lstat(filepath.Join(path...))).Sys().(*syscall.Stat_t).Ino
}

func write(dir string, all files) {
	for name, content := range all {
		path := filepath.Join(dir, name)
		check(os.MkdirAll(filepath.Dir(path), 0o755))
		check(os.WriteFile(path, []byte(content), 0o644))
	}
}

// withhold makes the origin fail each request for the object with some content, until the fault is changed.
func (s *site) withhold(content string, asked func(*http.Request)) {
	id := object.Sum([]byte(content))
	s.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		body, _ := io.ReadAll(r.Body)
		if strings.Contains(string(body), string(id[:])) || strings.Contains(r.URL.String(), id.String()) {
			asked(r)
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		r.Body = io.NopCloser(strings.NewReader(string(body)))
		honest.ServeHTTP(w, r)
	})
}

// refuse is withhold for a test that fails if the content is asked for.
func (s *site) refuse(content string) {
	s.withhold(content, func(*http.Request) { s.t.Errorf("fetched %.20q, which is on the disk", content) })
}
