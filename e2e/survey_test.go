package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testport"
)

// A disaster is a one-node origin with a backup of version 1, and a mirror that the backup doesn't know.
type disaster struct {
	*site
	mirror     string // its address
	stopMirror func()
}

func newDisaster(t *testing.T) *disaster { return newDisasterWith(t, time.Hour) }

func newDisasterWith(t *testing.T, retention time.Duration) *disaster {
	need(t, "curl")
	d := &disaster{site: newLoneSite(t, retention), mirror: testport.Addr(t, "127.0.0.2")}
	node := d.origin.Nodes[0]
	d.sh("echo 1 >tree/index; echo sound >tree/file; slipway publish tree")
	node.Stop()
	d.sh("cp -a %s backup; cp %s backup.toml", node.Dir, node.ConfigFile)
	node.Start()
	d.startMirror()
	d.awaitLatest(d.mirror, 1)
	return d
}

func (d *disaster) startMirror() {
	d.stopMirror = d.serve("env -u SLIPWAY_KEY slipway mirror --data mirror --listen %s", d.mirror)
}

func (d *disaster) publishUpTo(last int) {
	for version := 2; version <= last; version++ {
		d.sh("echo %d >tree/index; slipway publish tree", version)
		d.awaitLatest(d.mirror, version)
	}
}

// loseDisk stops the origin, and leaves it only its backup.
func (d *disaster) loseDisk() {
	node := d.origin.Nodes[0]
	node.Stop()
	d.sh("rm -r %s; cp -a backup %[1]s; cp backup.toml %s", node.Dir, node.ConfigFile)
}

// recover runs the command, which must say something and either succeed or fail.
func (d *disaster) recover(succeeds bool, says, flags string) {
	d.t.Helper()
	node := d.origin.Nodes[0]
	if !strings.Contains(flags, "--data ") {
		flags = "--data " + node.Dir + " " + flags
	}
	out, err := d.try("slipway recover --watch 0 --config %s %s", node.ConfigFile, flags)
	if (err == nil) != succeeds || !strings.Contains(out, says) {
		d.t.Fatalf("recover %s: %v, and not %q:\n%s", flags, err, says, out)
	}
}

// wantServed starts the origin, and checks its answers for some paths.
func (d *disaster) wantServed(want string, paths ...string) {
	d.t.Helper()
	node := d.origin.Nodes[0]
	node.Start()
	node.AwaitVersion(1000000001)
	got := d.sh("echo $(for p in %s; do curl -fs %s/v/$p || curl -so /dev/null -w '%%{http_code} ' %[2]s/v/$p; done)", strings.Join(paths, " "), node.URL)
	if got != want {
		d.t.Errorf("%v gave %q, want %q", paths, got, want)
	}
}

// front puts a proxy before the mirror, which turns away the requests that refuse picks.
func (d *disaster) front(refuse func(*http.Request) bool) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.mirror})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refuse(r) {
			http.Error(w, "not now", http.StatusBadGateway)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	d.t.Cleanup(server.Close)
	return server.URL
}

func TestRecoveryTakesNoFailureOfAMirrorForAnAbsence(t *testing.T) {
	d := newDisaster(t)
	d.publishUpTo(4)
	d.loseDisk()
	broken := d.front(func(r *http.Request) bool { return r.URL.Path == "/roots/2" })
	d.recover(false, "--mirror: ", "--mirror "+d.mirror) // which is no URL
	d.recover(false, "add --without "+broken, "--mirror "+broken)

	var failed atomic.Bool
	flaky := d.front(func(r *http.Request) bool { return r.URL.Path == "/roots/2" && !failed.Swap(true) })
	d.recover(true, "content of version 4", "--mirror "+flaky)
	d.wantServed("2 3 4", "2/index", "3/index", "4/index")
}

func TestRecoveryAsksTheMirrorsInRepoToml(t *testing.T) {
	d := newDisaster(t)
	d.publishUpTo(2)
	d.loseDisk()
	repo := must(config.LoadRepo(d.origin.RepoFile))
	repo.Mirrors = []string{"http://" + d.mirror, "http://" + testport.Addr(t, "127.0.0.3")}
	must(repo, repo.Save(d.origin.RepoFile))
	d.recover(false, "add --without silent-mirrors", "")
	d.recover(true, "content of version 2", "--without silent-mirrors")
	d.wantServed("2 2", "2/index", "1000000001/index")
}

func TestASecondRecoveryDropsNoVersionInSilence(t *testing.T) {
	d := newDisaster(t)
	d.publishUpTo(2)
	d.loseDisk()
	d.recover(false, "has seen version 2", "")
	d.recover(true, "No other server answered", "--state unused")
	d.loseDisk()
	d.recover(false, "--abandon-list 2", "--mirror http://"+d.mirror)
	d.recover(true, "content of version 2", "--abandon-list 2 --mirror http://"+d.mirror)
	d.wantServed("2 2", "2/index", "2000000001/index")
}

func TestATakedownOutlastsARecoveryUnlessItIsDropped(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ flags, served string }{
		"trusted": {"", "451"},
		"kept":    {"--stolen --up-to 1 --keep-takedown others", "451"},
		"dropped": {"--stolen --up-to 1 --keep-takedown others --drop-takedown $(sha256sum <tree/file | cut -c-64)", "sound"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDisaster(t)
			d.sh("slipway rotate; echo 2 >tree/index; slipway publish tree")
			d.awaitLatest(d.mirror, 2)
			d.sh("slipway takedown file --reason bad")
			d.awaitOutput("451", "curl -so /dev/null -w '%%{http_code}' http://%s/v/1/file", d.mirror)
			d.loseDisk()
			d.sh("rm %s.notes", d.origin.AdminKey) // so only the mirror knows

			withoutOrders := d.front(func(r *http.Request) bool { return r.URL.Path == "/takedowns" })
			d.recover(false, "add --without "+withoutOrders, "--mirror "+withoutOrders)
			// This run takes the order, and then refuses. It must not have erased the last copy.
			withoutObjects := d.front(func(r *http.Request) bool { return r.URL.Path == "/objects" })
			d.recover(false, "all of version 2", fmt.Sprintf("--mirror %s --without %[1]s", withoutObjects))
			d.recover(false, "--keep-takedown", "--stolen --up-to 1 --mirror http://"+d.mirror)
			d.recover(true, "", fmt.Sprintf("--mirror http://%s %s", d.mirror, test.flags))
			d.wantServed(test.served, "1000000001/file")
			d.awaitOutput(test.served, "curl -s -w '%%{http_code}' http://%s/v/1000000001/file", d.mirror)
		})
	}
}

func TestTheRecordBlamesNobodyForAVersionThatARecoveryMissed(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("slipway grant publisher alice -o alice.key; echo bad >tree/backdoor; slipway publish tree")
	d.sh("mkdir docs; echo text >docs/README; slipway publish docs --key alice.key")
	d.startMirror()
	d.awaitLatest(d.mirror, 3)
	d.loseDisk()
	d.recover(true, "content of version 3", "--mirror http://"+d.mirror)
	d.wantServed("410 text", "2/index", "3/README")
	if got := d.sh("slipway log --all | grep alice"); strings.Contains(got, "backdoor") || !strings.Contains(got, "paths unknown") {
		t.Errorf("the record says %q", got)
	}
}

func TestRecoverySaysIfNoMirrorKnowsItsAddress(t *testing.T) {
	d := newDisaster(t)
	node := d.origin.Nodes[0]
	d.awaitOutput(node.Address, "curl -fs http://%s/mirrors", d.mirror)
	d.loseDisk()
	d.sh("sed -i \"/^address/s/%s/127.0.0.1:1/\" %s", node.Address, node.ConfigFile)
	d.recover(true, "add a member at one of "+node.Address, fmt.Sprintf("--without %s --mirror http://%s", node.Address, d.mirror))
}

func TestARecoveredIDDoesNotUndoItsRevert(t *testing.T) {
	d := newDisaster(t)
	const job = `slipway publish out --base "$(slipway pin --origin)" --state "$(mktemp -dp .)" --id `
	d.sh("mkdir out; echo broken >out/pkg; " + job + "build-7")
	d.awaitLatest(d.mirror, 2)
	d.sh("slipway revert 2")
	d.awaitLatest(d.mirror, 3)
	d.loseDisk()
	d.recover(true, "content of version 3", "--mirror http://"+d.mirror)
	d.wantServed("broken 404", "2/pkg", "1000000001/pkg")
	if out := d.sh(job + "build-7 2>/dev/null"); out != "2" {
		t.Errorf("the same job again said %q", out)
	}
	if out := d.sh("echo mended >out/pkg; " + job + "build-8"); !strings.HasSuffix(out, "1000000002") {
		t.Errorf("another job said %q", out)
	}
}

func TestAPublishThatWaitsThroughARecoveryComparesAgain(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("echo lost >tree/lost; slipway publish tree; echo lost >tree/index")
	// The check runs once the publish has begun, and waits until the origin has been recovered.
	d.serve(`sh -c 'slipway publish tree --timeout 3m --check "touch $W/begun; until [ -e $W/recovered ]; do sleep 0.05; done"; echo "exit $?" >$W/outcome'`)
	d.awaitOutput("begun", "ls begun && sleep 1")
	d.loseDisk()
	d.recover(true, "up to 2 were given up", "--without acknowledged-versions")
	d.wantServed("404", "1000000001/lost")
	d.sh("touch recovered")
	d.awaitOutput("exit", "cat outcome")
	if got := d.sh("cat outcome"); got != "exit 3" {
		t.Errorf("it ended with %q", got)
	}
}

func TestARecoveredIDDoesNotLandWithOtherBytes(t *testing.T) {
	d := newDisaster(t)
	const job = `slipway publish out --base "$(slipway pin --origin)" --state "$(mktemp -dp .)" --id build-7`
	d.sh("mkdir out; echo first >out/pkg; " + job)
	d.awaitLatest(d.mirror, 2)
	d.loseDisk()
	d.recover(true, "content of version 2", "--mirror http://"+d.mirror)
	d.wantServed("first", "1000000001/pkg")
	d.wantExit(10, "", "echo second >out/pkg; "+job)
	if out := d.sh(job + " --allow-rebuilt 2>/dev/null"); out != "2" {
		t.Errorf("the same job again said %q", out)
	}
}

// skipping returns the URL of a proxy that says that the mirror skipped some versions.
func (d *disaster) skipping(versions ...string) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.mirror})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.Contains(versions, strings.TrimPrefix(r.URL.Path, "/roots/")) {
			http.Error(w, "not held", http.StatusConflict)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	d.t.Cleanup(server.Close)
	return server.URL
}

func TestUpToGivesUpNoVersionBelowItUnasked(t *testing.T) {
	d := newDisaster(t)
	d.publishUpTo(3)
	d.loseDisk()
	flags := "--state unused --up-to 2 --mirror " + d.skipping("2")
	d.recover(false, "add --without acknowledged-versions", flags)
	d.recover(true, "content of version 2", flags+" --mirror http://"+d.mirror)
}

func TestTheUpToThatARecoveryAdvisesIsAccepted(t *testing.T) {
	d := newDisaster(t)
	d.publishUpTo(3)
	d.loseDisk()
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(d.skipping("2"))))
	rootsOnly := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, wire.PathObjects) {
			http.NotFound(w, r)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	defer rootsOnly.Close()
	d.recover(false, "add --without "+rootsOnly.URL, "--mirror "+rootsOnly.URL)
	d.recover(false, "give it up with --up-to 1", fmt.Sprintf("--mirror %s --without %[1]s", rootsOnly.URL))
	d.recover(true, "content of version 1", "--up-to 1 --mirror "+rootsOnly.URL)
}
