package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"
)

// idsLine matches the line of a root that has the latest ids, bare or in JSON.
var idsLine = regexp.MustCompile(`— slipway-ids [A-Za-z0-9+/=]+(\n|\\n)`)

// droppingIDs returns the URL of a proxy that gives the mirror's roots as release 0.4.0 would.
func (d *disaster) droppingIDs() string {
	return d.dropping(func(*http.Request) bool { return true })
}

// dropping returns the URL of a proxy that drops the ids from its replies to some requests.
func (d *disaster) dropping(drops func(*http.Request) bool) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.mirror})
	proxy.ModifyResponse = func(reply *http.Response) error {
		if !drops(reply.Request) {
			return nil
		}
		body, err := io.ReadAll(reply.Body)
		_ = reply.Body.Close()
		reply.Body = io.NopCloser(bytes.NewReader(idsLine.ReplaceAll(body, nil)))
		reply.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(proxy)
	d.t.Cleanup(server.Close)
	return server.URL
}

// wantJob runs a named job, and checks the version or the exit status that it ends with.
func (d *disaster) wantJob(want, args string) {
	d.t.Helper()
	if out := d.sh(namedJob+"%s || echo $?", args); !strings.HasSuffix("\n"+out, "\n"+want) && !strings.HasSuffix(out, " "+want) {
		d.t.Errorf("--id %s said %q, want %q", args, out, want)
	}
}

func TestARecoveryFromAMirrorTellsNewIDsFromUsedOnes(t *testing.T) {
	d := newDisaster(t)
	d.sh(namedJob + "old --delete file")
	d.awaitLatest(d.mirror, 2)
	d.loseDisk()
	d.recover(true, "content of version 2", "--mirror http://"+d.mirror)
	d.wantServed("404", "1000000001/file")
	d.sh("mkdir out; echo other >out/file")
	d.wantJob("2", "old out")
	d.wantJob("1000000002", "add out")
	d.wantJob("2", "old --delete file")
	d.wantJob("1000000003", "new --delete file")
}

func TestARecoveryKeepsTheIDsOfVersionsThatTheMirrorSkipped(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("mkdir out; echo broken >out/pkg; " + namedJob + "job out; " + namedJob + "idle out; slipway revert 2")
	d.startMirror()
	d.awaitLatest(d.mirror, 3)
	d.loseDisk()
	d.recover(true, "content of version 3", "--mirror http://"+d.mirror)
	d.wantServed("410 404", "2/pkg", "1000000001/pkg")
	d.wantJob("2", "job out")
	d.wantJob("2", "idle out")
	d.wantJob("1000000002", "new out")
}

func TestARecoveryStillGuardsTheIDsThatNoRootReaches(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh(namedJob + "old --delete file; mkdir out; for i in $(seq 8); do echo $i >out/pkg; " + namedJob + "job-$i out; done")
	d.startMirror()
	d.awaitLatest(d.mirror, 10)
	d.loseDisk()
	d.recover(true, "content of version 10", "--mirror http://"+d.mirror)
	d.wantServed("404", "1000000001/file")
	d.sh("echo other >out/file")
	d.wantJob("3", "job-1 out")
	d.wantJob("1000000002", "add out")
	d.wantJob(mayHaveBeenUsed, "old --delete file")
}

func TestARecoveryBelievesNoIDThatAThiefMayHaveSigned(t *testing.T) {
	for name, c := range map[string]struct{ command, flags string }{
		"with --up-to":     {"true", "--up-to 2"},
		"after a rotation": {"slipway rotate", ""},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDisaster(t)
			d.sh(namedJob+"old --delete file; %s", c.command)
			d.awaitLatest(d.mirror, 2)
			d.loseDisk()
			d.recover(true, "content of version 2", c.flags+" --mirror http://"+d.mirror)
			d.wantServed("404", "1000000001/file")
			d.sh("mkdir out; echo other >out/file")
			d.wantJob("1000000002", "add out")
			d.wantJob(mayHaveBeenUsed, "old --delete file")
		})
	}
}

func TestARestoredIDLandsAgainOnceItsVersionIsGivenUp(t *testing.T) {
	d := newDisaster(t)
	node := d.origin.Nodes[0]
	d.sh("mkdir out; echo text >out/pkg; " + namedJob + "job out")
	d.awaitLatest(d.mirror, 2)
	d.loseDisk()
	d.recover(true, "content of version 2", "--mirror http://"+d.mirror)
	d.wantServed("text", "1000000001/pkg")
	node.Stop()
	d.recover(true, "content of version 1", "--up-to 1")
	node.Start()
	node.AwaitVersion(2000000001)
	d.wantJob("2000000002", "job out")
}

func TestARecoveryGetsTheIDsThoughAMirrorWithoutThemAnswersFirst(t *testing.T) {
	d := newDisaster(t)
	for version := 2; version <= 11; version++ {
		d.sh("mkdir -p out; echo %d >out/pkg; "+namedJob+"job-%[1]d out", version)
		d.awaitLatest(d.mirror, version)
	}
	d.loseDisk()
	distant := d.front(func(r *http.Request) bool {
		if r.URL.Path == "/status" { // which begins the listing of its roots
			time.Sleep(time.Second)
		}
		return false
	})
	d.recover(true, "content of version 11", "--mirror "+distant+" --mirror "+d.droppingIDs())
	d.wantServed("11", "1000000001/pkg")
	d.sh("echo other >out/pkg")
	d.wantJob("2", "job-2 out")
}

func TestARecoveryGetsEarlierIDsThoughNoNewestRootHasAny(t *testing.T) {
	d := newDisaster(t)
	for version := 2; version <= 3; version++ {
		d.sh("mkdir -p out; echo %d >out/pkg; "+namedJob+"job-%[1]d out", version)
		d.awaitLatest(d.mirror, version)
	}
	d.loseDisk()
	distant := d.dropping(func(r *http.Request) bool {
		if r.URL.Path == "/status" { // which begins the listing of its roots
			time.Sleep(time.Second)
		}
		return r.URL.Path != "/roots/2"
	})
	d.recover(true, "content of version 3", "--mirror "+distant+" --mirror "+d.droppingIDs())
	d.wantServed("3", "1000000001/pkg")
	d.sh("echo other >out/pkg")
	d.wantJob("2", "job-2 out")
}
