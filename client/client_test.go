package client_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/harborline/slipway/client"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func must[T any](value T, err error) T { return testrepo.Must(value, err) }

func pin(t *testing.T, repo *testrepo.Repo, mirrors ...string) *client.Session {
	c := must(client.Open(repo.File(), client.Options{StateDir: t.TempDir(), Mirrors: mirrors, HTTPClient: repo.HTTPClient}))
	s := must(c.Pin(t.Context()))
	t.Cleanup(func() {
		if err := errors.Join(s.Close(), c.Close()); err != nil {
			t.Error(err)
		}
	})
	return s
}

func TestSessionIsAnFS(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(testrepo.Files{
			"index": testrepo.Text(1, 70<<10), "empty": "", "void": testrepo.Folder,
			"pool/a/run": "#!/bin/sh", "pool/a.b": "x", "pool/link": "-> a/run",
		})
		if err := fstest.TestFS(pin(t, repo), "index", "empty", "void", "pool/a/run", "pool/link"); err != nil {
			t.Error(err)
		}
	})
}

func TestNamesLinksAndErrors(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		const odd = "d/caf\xe9"
		repo.Publish(testrepo.Files{odd: "latin", "d/f": "0123456789", "alias": "-> d", "out": "-> /etc/passwd"})
		s := pin(t, repo)
		repo.Publish(testrepo.Files{"d/f": "later"})

		if _, err := s.Open(odd); !errors.Is(err, fs.ErrInvalid) {
			t.Errorf("io/fs opened a name that isn't UTF-8: %v", err)
		}
		if got := must(s.Raw().ReadFile("d/" + must(s.ReadDir("alias"))[0].Name())); string(got) != "latin" {
			t.Errorf("read %q", got)
		}
		if _, err := s.Raw().Open("d/../d/f"); !errors.Is(err, fs.ErrInvalid) {
			t.Errorf("an unclean name: %v", err)
		}
		if _, err := s.Open("out"); !errors.Is(err, client.ErrNotFound) || !errors.Is(err, fs.ErrNotExist) || must(s.ReadLink("out")) != "/etc/passwd" {
			t.Errorf("a link that leaves the tree: %v", err)
		}

		f := must(s.Open("alias/f"))
		defer f.Close()
		must(f.(io.Seeker).Seek(4, io.SeekStart))
		var rest strings.Builder
		if must(io.Copy(&rest, f)); rest.String() != "456789" || len(must(io.ReadAll(f))) != 0 {
			t.Errorf("copied %q", rest.String())
		}
		if must(f.Stat()).(client.Info).SHA256() != sha256.Sum256([]byte("0123456789")) {
			t.Error("wrong hash")
		}

		var walked []string
		for info, err := range s.Walk("alias") {
			walked = append(walked, must(info, err).Path())
		}
		dir := t.TempDir()
		if err := s.Download(dir, "."); err != nil || len(walked) != 2 || string(must(os.ReadFile(dir+"/"+walked[0]))) != "latin" {
			t.Errorf("walked %q, and downloaded with %v", walked, err)
		}
	})
}

const roundTrip = 100 * time.Millisecond

// makeDistant adds a round trip to each of a repository's connections and requests.
func makeDistant(repo *testrepo.Repo) {
	transport := repo.HTTPClient.Transport.(*http.Transport)
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(roundTrip)
		return dial(ctx, network, address)
	}
	repo.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		time.Sleep(roundTrip)
		honest.ServeHTTP(w, r)
	})
}

func TestTwentyFiveFilesTakeFourRoundTrips(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		tree := testrepo.Files{}
		var names []string
		for i := range 2000 {
			name := fmt.Sprintf("pool/%d/pkg%d/file", i%7, i)
			if tree[name] = name; i%80 == 0 {
				tree[name], names = testrepo.Text(uint64(i), 16*i), append(names, name)
			}
		}
		repo.Publish(tree)
		makeDistant(repo)

		for way, fetch := range map[string]func(*client.Session) fs.FS{
			"Prefetch": func(s *client.Session) fs.FS { return must(s, s.Prefetch(names...)) },
			"Download": func(s *client.Session) fs.FS {
				dir := t.TempDir()
				return must(os.DirFS(dir), s.Download(dir, names...))
			},
		} {
			repo.HTTPClient.CloseIdleConnections()
			start := time.Now()
			fetched := fetch(pin(t, repo, repo.Origin.URL))
			for _, name := range names {
				if string(must(fs.ReadFile(fetched, name))) != tree[name] {
					t.Errorf("%s: %s differs", way, name)
				}
			}
			if took := time.Since(start); len(names) != 25 || took > 4*roundTrip {
				t.Errorf("%s: %d files took %v", way, len(names), took)
			}
		}
	})
}

// io/fs allows names that no tree can hold.
func TestImpossibleNamesAreAbsent(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(testrepo.Files{"d/f": "x"})
		s := pin(t, repo)
		for _, name := range []string{"d\x00f", strings.Repeat("n", 2<<20)} {
			_, statErr := s.Stat(name)
			if err := s.Download(t.TempDir(), name); !errors.Is(err, client.ErrNotFound) || !errors.Is(statErr, client.ErrNotFound) {
				t.Errorf("%.20q: Download gave %.80v, and Stat %.80v", name, err, statErr)
			}
		}
	})
}

func TestNoErrorShowsAMirrorsPassword(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		for _, mirror := range []string{"http://me:opensesame@127.0.0.77:9", "ftp://me:opensesame@127.0.0.77:9", "http://me:opensesame@127.0.0.77:x"} {
			c, err := client.Open(repo.File(), client.Options{StateDir: t.TempDir(), Mirrors: []string{mirror}, HTTPClient: repo.HTTPClient})
			if err == nil {
				_, err = c.Pin(t.Context())
				err = errors.Join(err, c.Close())
			}
			if err == nil || strings.Contains(err.Error(), "opensesame") {
				t.Errorf("the error is %v", err)
			}
		}
	})
}
