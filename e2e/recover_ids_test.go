package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/protocol/wire"
)

// namedJob starts a publish on the head from a machine that keeps no state. The id comes next.
const namedJob = `slipway publish --base "$(slipway pin --origin)" --state "$(mktemp -dp .)" --id `

// withoutCheckpoint returns the URL of a proxy that announces none, as a mirror of release 0.5.0 doesn't.
func (d *disaster) withoutCheckpoint(mirror string) string {
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(mirror)))
	proxy.ModifyResponse = func(reply *http.Response) error {
		if reply.Request.URL.Path != wire.PathWatch {
			return nil
		}
		body, err := io.ReadAll(reply.Body)
		_ = reply.Body.Close()
		reply.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte(`"checkpoint"`), []byte(`"unknown"`))))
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
	d.wantJob("10", "old out")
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

func TestARecoveryKeepsTheIDsOfManySkippedVersions(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh(namedJob + "old --delete file; mkdir out; for i in $(seq 8); do echo $i >out/pkg; " + namedJob + "job-$i out; done")
	d.startMirror()
	d.awaitLatest(d.mirror, 10)
	d.loseDisk()
	d.recover(true, "content of version 10", "--mirror http://"+d.mirror)
	d.wantServed("404", "1000000001/file")
	d.sh("echo 1 >out/pkg")
	d.wantJob("3", "job-1 out")
	d.sh("echo other >out/file")
	d.wantJob("1", "job-1 out") // its id doesn't stand for this change
	d.wantJob("1000000002", "add out")
	d.wantJob("2", "old --delete file")
}

func TestARecoveryBelievesNoIDThatAThiefMayHaveSigned(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ command, flags string }{
		"with --stolen":    {"true", "--stolen --up-to 2"},
		"after a rotation": {"slipway rotate", ""},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDisaster(t)
			d.sh(namedJob + "old --delete file")
			d.awaitLatest(d.mirror, 2)
			d.stopMirror() // or the new key's checkpoint would stand for the id
			d.sh("%s", c.command)
			d.loseDisk()
			d.startMirror()
			d.awaitLatest(d.mirror, 2)
			d.recover(true, "content of version 2", c.flags+" --mirror http://"+d.mirror)
			d.wantServed("404", "1000000001/file")
			d.sh("mkdir out; echo other >out/file")
			d.wantJob("1000000002", "add out")
			d.wantJob("with a new id\n1", "old --delete file")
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

func TestARecoveryThatKeepsDamagedFilesKeepsIDs(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("rm -r mirror; mkdir out; echo broken >out/pkg; " + namedJob + "job out --delete file")
	d.startMirror()
	d.awaitLatest(d.mirror, 2)
	d.sh("sed -i s/sound/rotte/ backup/store/packs/*.pack")
	d.loseDisk()
	d.recover(false, "--without damaged-files", "--mirror http://"+d.mirror)
	d.recover(true, "content of version 2", "--without damaged-files --mirror http://"+d.mirror)
	d.wantServed("broken", "1000000001/pkg")
	d.wantJob("1000000002", "undo --delete pkg")
	d.wantJob("2", "job out")
}

func TestAnIDThatNoCheckpointHasDoesNotLandAgain(t *testing.T) {
	const refused = "end its --id in @1000000001"
	d := newDisaster(t)
	wantRefused := func(args string) {
		t.Helper()
		if out := d.sh(namedJob+"%s 2>&1 || echo exit $?", args); !strings.Contains(out, refused) || !strings.HasSuffix(out, "exit 1") {
			t.Errorf("--id %s said %q", args, out)
		}
	}
	d.sh("mkdir out idle; echo first >out/pkg; echo kept >idle/kept; " + namedJob + "idle idle; " + namedJob + "job out; slipway revert 3")
	d.awaitLatest(d.mirror, 4)
	d.loseDisk()
	d.recover(true, "End each new job's id in @1000000001.", "--mirror "+d.withoutCheckpoint("http://"+d.mirror))
	d.wantServed("404", "1000000001/pkg")
	wantRefused("job out")
	wantRefused("job out --dry-run")
	d.sh("echo second >out/pkg")
	wantRefused("job out")
	d.wantJob("1000000001", "idle idle") // which changes nothing
	d.wantJob("1000000002", "new@1000000001 out")
	d.wantJob("1000000002", "new@1000000001 out")
	d.sh("slipway revert 1000000002")

	d.awaitLatest(d.mirror, 1000000003)
	d.loseDisk()
	d.recover(true, "content of version 1000000003", "--mirror http://"+d.mirror)
	d.wantServed("404", "2000000001/pkg")
	wantRefused("job out")
	d.wantJob("1000000002", "new@1000000001 out")
}
