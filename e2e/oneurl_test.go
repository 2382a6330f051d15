package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/testutil/testdistro"
	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/testutil/testport"
)

// A oneURL is a site with redirectors, and one stock client that has nothing of Slipway's.
type oneURL struct {
	*site
	collection *testdistro.Collection
	client     testdistro.Client
	doors      []string
	stops      []func()
}

func newOneURL(t *testing.T, tool testdistro.Tool, doors int) *oneURL {
	need(t, append([]string{"curl"}, tool.Programs...)...)
	if os.Geteuid() != 0 && (tool.Name == "dnf" || tool.Name == "pacman") {
		testhost.Lacks(t, tool.Name+" installs only as root")
	}
	s := &oneURL{site: newSite(t, time.Hour)}
	s.collection = &testdistro.Collection{Dir: s.dir + "/tree", Tools: []testdistro.Tool{tool}, Steady: 1, Size: payloadSize}
	s.client = testdistro.Client{Tool: tool, Dir: s.dir + "/client", Run: func(_ context.Context, script string) error {
		if out, err := s.try("cd client; export W=$PWD HOME=$PWD; %s", script); err != nil {
			return fmt.Errorf("%w\n%s", err, out)
		}
		return nil
	}}
	for range doors {
		s.doors = append(s.doors, "http://"+testport.Addr(t, "127.0.0.4"))
	}
	for _, url := range s.doors {
		s.stops = append(s.stops, s.serve("slipway redirector --listen %s --state doors --access-log doors.log --peer %s", url[len("http://"):], strings.Join(s.doors, " --peer ")))
	}
	must(s, s.client.Point(s.doors[0]))
	s.release(1)
	return s
}

// release publishes, and waits until the redirectors have all the mirrors for it.
func (s *oneURL) release(number int) {
	must(s, s.collection.Release(s.t.Context(), number))
	s.publish()
	for _, url := range s.doors {
		s.awaitOutput(fmt.Sprintf(`"version":%d,"newest_known":%[1]d,"mirrors":%d`, number, len(s.mirrors)-int(s.deaths.Load())), "curl -fs %s/status", url)
	}
}

func (s *oneURL) update() {
	s.t.Helper()
	if err := s.client.Update(s.t.Context()); err != nil {
		s.t.Fatal(err)
	}
}

func (s *oneURL) wantInstall(release int) {
	s.t.Helper()
	if app, lib, err := s.client.Install(s.t.Context()); err != nil || app != release || lib != release {
		s.t.Fatalf("it installed app %d and lib %d; want %d: %v", app, lib, release, err)
	}
}

// awaitInstall updates and installs until the client's visit has ended. No install on the way may be mixed.
func (s *oneURL) awaitInstall(release int) {
	s.t.Helper()
	s.eventually(fmt.Sprint("it installed release ", release), func() bool {
		time.Sleep(visit.Pause)
		s.update()
		app, lib, err := s.client.Install(s.t.Context())
		if err != nil || app != lib {
			s.t.Fatalf("it installed app %d and lib %d: %v", app, lib, err)
		}
		return app == release
	})
}

func TestStockClientsInstallWholeVersionsFromOneURL(t *testing.T) {
	t.Parallel()
	for _, tool := range testdistro.Tools {
		t.Run(tool.Name, func(t *testing.T) {
			s := newOneURL(t, tool, 3)
			s.update()
			s.wantInstall(1)
			s.sh(`grep -E 'lib[-_]1[^ ]* HTTP/1.1" 302' doors.log`)

			s.release(2)
			if tool.Name != "conda" { // which always updates
				s.wantInstall(1) // whose packages have been deleted
			}
			s.stops[0]()
			must(s, s.client.Point(s.doors[1]))
			s.awaitInstall(2)

			s.doors = s.doors[1:]
			s.release(3)
			s.awaitInstall(3) // now with indexes in its cache

			s.origin.Nodes[0].Stop()
			for _, pinned := range []string{"/v/1", "/v/2"} {
				must(s, s.client.Point(s.doors[1]+pinned))
				must(s, s.client.Forget())
				s.update()
				s.wantInstall(int(pinned[3] - '0'))
			}
		})
	}
}

func TestWithTwoEntriesAnInstallOutlivesItsMirror(t *testing.T) {
	t.Parallel()
	// apt 2.6 hangs if a redirect that was already on its way joins a delayed retry, which no server can prevent. So one of its rows
	// has no delay, and in the other its later requests come just after the death. See journal/redirector-liveness.md.
	for name, row := range map[string]struct {
		tool      testdistro.Tool
		extension string
		prepare   func(*oneURL)
	}{
		"apt":                      {testdistro.Apt, ".deb", (*oneURL).holdLaterDebsUntilADeath},
		"apt that retries at once": {testdistro.Apt, ".deb", func(s *oneURL) { s.sh(`echo 'Acquire::Retries::Delay "false";' >>client/apt.conf`) }},
		"dnf":                      {tool: testdistro.Dnf, extension: ".rpm"},
		"pacman":                   {tool: testdistro.Pacman, extension: ".zst"},
		"conda":                    {tool: testdistro.Conda, extension: ".conda"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newOneURL(t, row.tool, 2)
			must(s, s.client.Point(s.doors...))
			if row.prepare != nil {
				row.prepare(s)
			}
			s.update()
			s.fatal.Store(&row.extension)
			s.wantInstall(1)
			if s.deaths.Load() != 1 {
				t.Error("no mirror died during the download")
			}
		})
	}
}

// holdLaterDebsUntilADeath points the client at the redirectors through proxies, which pass on only one package's request until a mirror has died.
func (s *oneURL) holdLaterDebsUntilADeath() {
	var asked atomic.Bool
	var fronts []string
	for _, door := range s.doors {
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(door)))
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, ".deb") && asked.Swap(true) {
				for s.deaths.Load() == 0 && r.Context().Err() == nil {
					time.Sleep(10 * time.Millisecond)
				}
			}
			proxy.ServeHTTP(w, r)
		}))
		s.t.Cleanup(front.Close)
		fronts = append(fronts, front.URL)
	}
	must(s, s.client.Point(fronts...))
}

func TestATagAndADatePinThroughTheRedirector(t *testing.T) {
	s := newOneURL(t, testdistro.Apt, 1)
	s.sh("slipway tag first")
	then := time.Now().Unix() + 2
	time.Sleep(time.Until(time.Unix(then+1, 0)))
	s.release(2)
	s.origin.Nodes[0].Stop()
	for _, pinned := range []string{"/v/first", "/at/" + time.Unix(then, 0).UTC().Format("20060102T150405Z")} {
		must(s, s.client.Point(s.doors[0]+pinned))
		s.update()
		s.wantInstall(1)
	}
}

func TestBehindNginxPackagesHitAndIndexesStayFresh(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		testhost.Lacks(t, err)
	}
	s := newOneURL(t, testdistro.Apt, 1)
	s.sh("slipway immutable add '*.deb'")
	s.awaitOutput("immutable", "curl -sI -H 'CDN-Loop: test' %s/apt/pool/app_1_all.deb", s.doors[0])
	front := testport.Addr(t, "127.0.0.5")
	s.startNginx("redirector.conf", front, s.doors[0][len("http://"):])
	s.awaitOutput("Suite", "curl -fs http://%s/apt/dists/apps/Release", front)
	must(s, s.client.Point("http://"+front))
	s.awaitInstall(1)
	s.release(2)
	s.awaitInstall(2)
	s.want("1", `grep -c 'GET /apt/pool/steady0_1_all.deb HTTP/1.1" 200' doors.log`)

	s.write("tree/daily.img", payload(1))
	s.release(3)
	s.wantExit(8, "", fmt.Sprintf("echo older >daily.img; wget -qc http://%s/daily.img", front))
	s.want("older", "cat daily.img")

	// nginx keeps no list, even one that is named for its hash, and no package past its takedown.
	list := "apt/dists/apps/main/by-hash/MD5Sum/0123456789abcdef0123456789abcdef"
	s.write("tree/"+list, "list")
	s.release(4)
	s.want("listlist", fmt.Sprintf("curl -fs http://%s/%s http://%[1]s/%[2]s", front, list))
	s.awaitOutput("2", `grep -c 'GET /%s HTTP/1.1" 200' doors.log`, list)
	s.sh("slipway takedown apt/pool/steady0_1_all.deb --reason test")
	s.awaitOutput("451", "curl -so /dev/null -w '%%{http_code}' http://%s/apt/pool/steady0_1_all.deb", front)
}

func TestARedirectorTakesHTTPSFromItsConfigFile(t *testing.T) {
	need(t, "curl")
	s := newSite(t, time.Hour)
	s.write("tree/a_1.deb", "package")
	s.publish()
	certificate, key := testnet.Certificate("dl.example.org")
	addr := testport.Addr(t, "127.0.0.4")
	s.write("etc/cert.pem", string(certificate))
	s.write("etc/key.pem", string(key))
	s.write("etc/redirector.toml", fmt.Sprintf("listen = %q\ntls_cert = 'cert.pem'\ntls_key = 'key.pem'\nsize = '1GB'\naccess_log = 'log'\n", addr))
	s.serve("slipway redirector --config etc/redirector.toml --size 20MB")
	curl := "curl -fs --cacert etc/cert.pem --connect-to ::" + addr + " https://127.0.0.1"
	s.awaitOutput(`"mirrors":2`, "%s/status", curl)
	s.want("package", curl+"/a_1.deb") // its mirrors have only HTTP
	s.awaitOutput(`slipway_redirector_downloads_total{mirror="(redirector)"} 1`, "%s/metrics", curl)
	s.awaitOutput("GET /a_1.deb", "cat etc/log")
}

func TestARequestThatWasGivenUpAtAFrozenRedirectorEndsNoVisit(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	addr := testport.Addr(t, "127.0.0.4")
	s.serve("sh -c 'echo $$ >pid; exec slipway redirector --listen %s --access-log log'", addr)
	release := func(number string) {
		s.write("tree/a/Release", number)
		s.write("tree/b/Release", number)
		s.sh("slipway publish tree --allow-missing")
		s.awaitOutput(number, "curl -fs http://%s/-/latest", addr)
	}
	pacman := "curl -s -A pacman/6 http://" + addr
	release("1")
	s.want("1", pacman+"/a/Release")
	release("2")
	s.sh("kill -STOP $(cat pid); %s/a/Release -m %v || true; kill -CONT $(cat pid)", pacman, visit.Pause.Seconds()+1)
	s.awaitOutput("2", "grep -c /a/Release log")
	s.want("1", pacman+"/b/Release")
}
