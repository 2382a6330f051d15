// Package e2e drives the built program together with the stock tools that it
// must serve. A test is skipped when its tool isn't installed.
package e2e

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testport"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// binDir holds the program under test.
var binDir string

func TestMain(m *testing.M) {
	binDir = must(os.MkdirTemp("", "slipway-e2e"))
	defer os.RemoveAll(binDir)
	build := exec.Command("go", "build", "-o", binDir, "../cmd/slipway")
	build.Env = append(os.Environ(), "CGO_ENABLED=0") // as it is released
	if out, err := build.CombinedOutput(); err != nil {
		log.Panicf("%v: %s", err, out)
	}
	m.Run()
}

func must[T any](value T, err error) T { return testrepo.Must(value, err) }

func need(t *testing.T, programs ...string) {
	for _, program := range programs {
		_, err := exec.LookPath(program)
		if err != nil && (program == "dnf5" || program == "wget2" || program == "micromamba") {
			t.Skip("too new for Debian 12: ", err)
		} else if err != nil {
			testhost.Lacks(t, err)
		}
	}
	t.Parallel()
}

// site is an origin, two mirrors in the signed list, and a folder to work in.
type site struct {
	t       *testing.T
	dir     string
	env     []string
	origin  *testcluster.Cluster
	mirrors []string
	// fatal ends the path whose download kills the mirror that is first asked for it.
	fatal  atomic.Pointer[string]
	deaths atomic.Int32
}

// newShell is a site with no servers.
func newShell(t *testing.T) *site {
	s := &site{t: t, dir: must(filepath.EvalSymlinks(t.TempDir()))}
	s.env = []string{"PATH=" + binDir + ":" + os.Getenv("PATH"), "HOME=" + s.dir, "LC_ALL=C", "W=" + s.dir, "SLIPWAY_PRUNE=1"}
	return s
}

// newLoneSite has no mirrors yet.
func newLoneSite(t *testing.T, retention time.Duration) *site {
	s := newShell(t)
	s.origin = testcluster.Start(t, testcluster.Options{Nodes: 1, Retention: retention})
	s.env = append(s.env, "SLIPWAY_REPO="+s.origin.RepoFile, "SLIPWAY_KEY="+s.origin.AdminKey)
	s.sh("mkdir tree")
	return s
}

func newSite(t *testing.T, retention time.Duration) *site {
	s := newLoneSite(t, retention)
	for i := range 2 {
		// apt gives up on a whole host when one of its ports fails.
		s.addMirror(fmt.Sprint("mirror", i), fmt.Sprint("127.0.0.", i+2))
	}
	return s
}

// isDownload is false for a redirector's samples.
func isDownload(r *http.Request) bool { return r.Method == http.MethodGet && r.Header["Range"] == nil }

// addMirror starts a mirror behind a proxy that can play its death.
func (s *site) addMirror(name, host string) {
	front := httptest.NewUnstartedServer(nil)
	front.Listener.Close()
	front.Listener = must(net.Listen("tcp", testport.Addr(s.t, host))) // which stays closed after its death
	addr := testport.Addr(s.t, host)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: addr})
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	var dead atomic.Bool
	front.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if dead.Load() {
			panic(http.ErrAbortHandler)
		}
		if fatal := s.fatal.Load(); fatal != nil && isDownload(r) && strings.HasSuffix(r.URL.Path, *fatal) && s.fatal.CompareAndSwap(fatal, nil) {
			sent, plain := 0, w
			w = testrepo.Tap(w, func(p []byte) []byte {
				if sent += len(p); sent > payloadSize/2 {
					_ = http.NewResponseController(plain).Flush()
					dead.Store(true)
					s.deaths.Add(1)
					front.Listener.Close()
					panic(http.ErrAbortHandler)
				}
				return p
			})
		}
		proxy.ServeHTTP(w, r)
	})
	front.Start()
	s.t.Cleanup(front.Close)
	s.sh("slipway grant mirror %s -o %[1]s.key", name)
	s.serve("slipway mirror --data %s --key %[1]s.key --listen %s --advertise %s", name, addr, front.URL)
	s.mirrors = append(s.mirrors, front.URL)
}

func (s *site) command(ctx context.Context, script string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "sh", "-ec", script)
	cmd.Dir, cmd.Env, cmd.WaitDelay = s.dir, s.env, testcluster.Timeout
	return cmd
}

// serve runs a server until it is stopped or the test ends.
func (s *site) serve(format string, args ...any) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	cmd := s.command(ctx, "exec "+fmt.Sprintf(format, args...))
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.Stderr = s.t.Output()
	must(cmd, cmd.Start())
	stop = sync.OnceFunc(func() { cancel(); _ = cmd.Wait() })
	s.t.Cleanup(stop)
	return stop
}

// try runs a shell script, and returns all that it printed.
func (s *site) try(format string, args ...any) (string, error) {
	out, err := s.command(s.t.Context(), fmt.Sprintf(format, args...)).CombinedOutput()
	return strings.TrimSpace(string(out)), err
}

// unanswered matches what a command says if its timeout came before any reply.
var unanswered = regexp.MustCompile(`no answer|stopped answering`)

// tryUntilAnswered is try for a command that is refused until its short timeout ends.
// On a busy machine that can be before the first refusal.
func (s *site) tryUntilAnswered(format string, args ...any) (out string, err error) {
	s.t.Helper()
	s.eventually("the origin answered "+fmt.Sprintf(format, args...), func() bool {
		out, err = s.try(format, args...)
		return !unanswered.MatchString(out)
	})
	return out, err
}

func (s *site) sh(format string, args ...any) string {
	s.t.Helper()
	out, err := s.try(format, args...)
	if err != nil {
		s.t.Fatalf("%s: %v\n%s", fmt.Sprintf(format, args...), err, out)
	}
	return out
}

// write makes a file in the site's folder, with $W standing for that folder.
func (s *site) write(name, content string) {
	path := filepath.Join(s.dir, name)
	must(path, os.MkdirAll(filepath.Dir(path), 0o755))
	must(path, os.WriteFile(path, []byte(strings.ReplaceAll(content, "$W/", s.dir+"/")), 0o644))
}

func (s *site) eventually(what string, holds func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(testcluster.Timeout); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("it never happened that %s", what)
		}
	}
}

// awaitOutput repeats a script until it succeeds and prints some text.
func (s *site) awaitOutput(text, format string, args ...any) {
	s.t.Helper()
	s.eventually(fmt.Sprintf(format, args...)+" printed "+text, func() bool {
		out, err := s.try(format, args...)
		return err == nil && strings.Contains(out, text)
	})
}

func (s *site) awaitLatest(addr string, version int) {
	s.t.Helper()
	s.awaitOutput(fmt.Sprintf("<%d>", version), `echo "<$(curl -fs http://%s/latest)>"`, addr)
}

// publish publishes the folder tree, as a machine other than the client's, and
// waits until every living mirror is offered with that version.
func (s *site) publish(flags ...string) {
	s.t.Helper()
	version := s.sh("slipway publish tree --state publisher --allow-mass-delete %s 2>/dev/null", strings.Join(flags, " "))
	s.awaitFullList(version, "slipway pin --for urls --state publisher")
}

// awaitFullList repeats a pin until it lists every living server, since it
// leaves out a mirror that is slow to answer.
func (s *site) awaitFullList(version, pin string) (list string) {
	s.t.Helper()
	s.eventually("the mirrors had version "+version, func() bool {
		list, _ = s.try("%s", pin)
		return strings.Count(list, "/v/"+version+"/") == len(s.mirrors)+1-int(s.deaths.Load())
	})
	return list
}

// awaitExpiry waits until a version is gone from every server.
func (s *site) awaitExpiry(version string) {
	s.t.Helper()
	for _, server := range append(s.origin.Repo.OriginURLs(), s.mirrors...) {
		s.awaitOutput("410", "curl -s -o /dev/null -w '%%{http_code}' %s/v/%s/", server, version)
	}
	if out := s.sh("slipway ls --state publisher --version %s 2>/dev/null || echo $?", version); out != "5" {
		s.t.Errorf("listing an expired version gave %q", out)
	}
}
