package client_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/harborline/slipway/client"
	"github.com/harborline/slipway/internal/testrepo"
)

func must[T any](value T, err error) T { return testrepo.Must(value, err) }

func pin(t *testing.T, repo *testrepo.Repo, mirrors ...string) *client.Session {
	c := must(client.Open(repo.File(), client.Options{StateDir: t.TempDir(), Mirrors: mirrors}))
	s := must(c.Pin(t.Context()))
	t.Cleanup(func() {
		if err := errors.Join(s.Close(), c.Close()); err != nil {
			t.Error(err)
		}
	})
	return s
}

func TestSessionIsAnFS(t *testing.T) {
	repo := testrepo.New(t)
	repo.Publish(testrepo.Files{
		"index": testrepo.Text(1, 70<<10), "empty": "", "void": testrepo.Folder,
		"pool/a/run": "#!/bin/sh", "pool/a.b": "x", "pool/link": "-> a/run",
	})
	if err := fstest.TestFS(pin(t, repo), "index", "empty", "void", "pool/a/run", "pool/link"); err != nil {
		t.Error(err)
	}
}

func TestNamesLinksAndErrors(t *testing.T) {
	repo := testrepo.New(t)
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
}

// roundTrips is a proxy that delays each reply, and counts the longest chain of
// exchanges that waited for one another, TCP handshakes included.
type roundTrips struct {
	mu    sync.Mutex
	depth int
}

func (c *roundTrips) reach(depth int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.depth = max(c.depth, depth)
	return c.depth
}

func (c *roundTrips) serve(listener net.Listener, target string) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		far, handshake := must(net.Dial("tcp", target)), c.reach(0)+1
		requested := make(chan int, 1)
		go func() {
			defer far.Close()
			_, _ = io.Copy(writerFunc(func(p []byte) (int, error) {
				select {
				case requested <- max(handshake, c.reach(0)) + 1:
				default:
				}
				return far.Write(p)
			}), near)
		}()
		go func() {
			defer near.Close()
			_, _ = io.Copy(writerFunc(func(p []byte) (int, error) {
				select {
				case depth := <-requested:
					time.Sleep(20 * time.Millisecond)
					c.reach(depth)
				default:
				}
				return near.Write(p)
			}), far)
		}()
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestTwentyFiveFilesTakeFourRoundTrips(t *testing.T) {
	repo := testrepo.New(t)
	tree := testrepo.Files{}
	var names []string
	for i := range 2000 {
		name := fmt.Sprintf("pool/%d/pkg%d/file", i%7, i)
		if tree[name] = name; i%80 == 0 {
			tree[name], names = testrepo.Text(uint64(i), 100*i), append(names, name)
		}
	}
	repo.Publish(tree)

	for way, fetch := range map[string]func(*client.Session) fs.FS{
		"Prefetch": func(s *client.Session) fs.FS { return must(s, s.Prefetch(names...)) },
		"Download": func(s *client.Session) fs.FS {
			dir := t.TempDir()
			return must(os.DirFS(dir), s.Download(dir, names...))
		},
	} {
		listener, count := must(net.Listen("tcp", "127.0.0.1:0")), new(roundTrips)
		defer listener.Close()
		go count.serve(listener, repo.Config.Origins[0])
		fetched := fetch(pin(t, repo, "http://"+listener.Addr().String()))
		for _, name := range names {
			if string(must(fs.ReadFile(fetched, name))) != tree[name] {
				t.Errorf("%s: %s differs", way, name)
			}
		}
		if got := count.reach(0); len(names) != 25 || got != 4 {
			t.Errorf("%s: %d files took %d round trips", way, len(names), got)
		}
	}
}

// io/fs allows names that no tree can hold.
func TestImpossibleNamesAreAbsent(t *testing.T) {
	repo := testrepo.New(t)
	repo.Publish(testrepo.Files{"d/f": "x"})
	s := pin(t, repo)
	for _, name := range []string{"d\x00f", strings.Repeat("n", 2<<20)} {
		_, statErr := s.Stat(name)
		if err := s.Download(t.TempDir(), name); !errors.Is(err, client.ErrNotFound) || !errors.Is(statErr, client.ErrNotFound) {
			t.Errorf("%.20q: Download gave %.80v, and Stat %.80v", name, err, statErr)
		}
	}
}
