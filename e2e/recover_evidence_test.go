package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/testutil/testport"
)

func TestGivingUpAServerDoesNotGiveUpAnAcknowledgedVersion(t *testing.T) {
	d := newDisaster(t)
	d.publishUpTo(2)
	d.loseDisk()
	dead := "http://" + testport.Addr(t, "127.0.0.3")
	flags := "--mirror " + dead + " --without " + dead
	d.recover(false, "has seen version 2", flags)
	d.recover(true, "content of version 2", flags+" --mirror http://"+d.mirror)
}

func TestARecoveryWithoutTheRootKeysListsReusesNoNumber(t *testing.T) {
	t.Parallel()
	for witness, c := range map[string]struct{ forget, flags string }{
		"repo.toml":    {"true", "--state unused"},
		"state folder": {"cp old.toml $SLIPWAY_REPO", "--without acknowledged-versions"},
	} {
		t.Run(witness, func(t *testing.T) {
			d := newDisaster(t)
			d.stopMirror()
			d.sh("cp $SLIPWAY_REPO old.toml; slipway rotate; slipway rotate") // two lists that repo.toml won't hold
			d.loseDisk()
			d.recover(true, "Version 1000000001 holds", "")
			d.wantServed("1", "1000000001/index")
			d.sh("slipway grant resume --all; slipway pin --origin")
			const lists = "for n in 2 3 4; do curl -fs %s/keys/$n; done"
			node := d.origin.Nodes[0]
			before := d.sh(lists, node.URL)

			d.loseDisk()
			d.sh("rm %s.lists; %s", d.origin.RootKey, c.forget)
			d.recover(true, "Version 2000000001 holds", c.flags)
			node.Start()
			node.AwaitVersion(2000000001)
			if d.sh(lists, node.URL) != before {
				t.Error("the earlier key lists have changed")
			}
			if got := d.sh("slipway pin --origin"); got != "2000000001" {
				t.Errorf("a client of the earlier recovery pinned %q", got)
			}
		})
	}
}

func TestARecoveryThatRepoTomlNamesCannotBeAbandoned(t *testing.T) {
	d := newDisaster(t)
	d.publishUpTo(2)
	d.loseDisk()
	d.stopMirror()
	d.recover(true, "content of version 1", "--state unused")
	d.wantServed("1", "1000000001/index")
	d.sh("slipway grant resume --all")
	d.loseDisk()
	d.startMirror()
	d.awaitOutput("2", "curl -fs http://%s/v/2/index", d.mirror)
	flags := "--state unused --mirror http://" + d.mirror
	d.recover(false, "can't be abandoned", flags+" --abandon-list 2")
	d.sh("rm %s.lists", d.origin.RootKey)
	d.recover(false, "shows that its node ran", flags+" --abandon-list 2")
	d.recover(true, "Version 2000000001 holds the content of version 1", flags+" --up-to 1")
}

func TestATakedownThatOnlyTheStateFolderHasOutlastsARecovery(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ flags, served string }{
		"trusted": {"", "451"},
		"dropped": {"--up-to 1 --drop-takedown others", "sound"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDisaster(t)
			d.stopMirror()
			d.sh("slipway takedown file --reason bad; ! slipway cat file")
			d.loseDisk()
			d.sh("rm %s.notes", d.origin.AdminKey)
			d.recover(false, "--keep-takedown", "--stolen")
			d.recover(false, "not the SHA-256 of any takedown", "--up-to 1 --keep-takedown 1 --drop-takedown others")
			d.recover(true, "content of version 1", c.flags)
			d.wantServed(c.served, "1000000001/file")
		})
	}
}

func TestRecoveryRestampsAFolderThatAVersionWhichItGivesUpMadeALink(t *testing.T) {
	d := newDisaster(t)
	d.sh("mkdir tree/bin; echo sound >tree/bin/tool; slipway publish tree")
	d.awaitLatest(d.mirror, 2)
	d.sh("mkdir tree/other; echo backdoor >tree/other/tool; rm -r tree/bin; ln -s other tree/bin; slipway publish tree")
	d.awaitLatest(d.mirror, 3)
	const modified = `date +%%s -d "$(curl -fsI %s/bin/tool | sed -n 's/^last-modified: //Ip')"`
	d.awaitOutput("later", "[ $(date +%%s) -gt $("+modified+") ] && echo later", "http://"+d.mirror+"/v/3")
	copied := d.sh(modified, "http://"+d.mirror+"/v/3")
	d.loseDisk()
	d.recover(true, "content of version 2", "--up-to 2 --mirror http://"+d.mirror)
	d.wantServed("sound", "1000000001/bin/tool")
	d.awaitOutput("later", "[ $("+modified+") -gt %s ] && echo later", d.origin.Nodes[0].URL+"/v/1000000001", copied)
}

func TestTheRecordListsTheTakedownsThatARecoveryFound(t *testing.T) {
	d := newDisaster(t)
	d.sh("slipway takedown file --reason mistaken; slipway takedown --lift 1; slipway takedown index --reason backdoor")
	d.loseDisk()
	d.recover(true, "content of version 1", "")
	d.wantServed("451", "1000000001/index")
	if got := d.sh("slipway log --all | grep -o -e mistaken -e backdoor | xargs"); got != "backdoor mistaken mistaken" {
		t.Errorf("the record has %q:\n%s", got, d.sh("slipway log --all"))
	}
	d.sh("slipway log --all --path index | grep backdoor")
}

// skewedMirror returns the URL of a proxy that gives the mirror a wrong clock.
func (d *disaster) skewedMirror(skew time.Duration) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.mirror})
	proxy.ModifyResponse = func(r *http.Response) error {
		r.Header.Set("Date", time.Now().Add(skew).UTC().Format(http.TimeFormat))
		return nil
	}
	server := httptest.NewServer(proxy)
	d.t.Cleanup(server.Close)
	return server.URL
}

func (d *disaster) stampOf(url string, version int) int64 {
	return must(trust.ParseRoot([]byte(d.sh("curl -fs %s/roots/%d", url, version) + "\n"))).Stamp
}

func TestASlowMirrorClockDatesNoRecoveryBeforeTheStateFoldersVersion(t *testing.T) {
	d := newDisaster(t)
	node := d.origin.Nodes[0]
	d.stopMirror()
	d.sh("for i in 2 3 4; do echo $i >tree/index; slipway publish tree; done")
	lost := d.stampOf(node.URL, 4)
	d.loseDisk()
	d.startMirror()
	d.awaitLatest(d.mirror, 1)
	d.recover(true, "content of version 1", "--without acknowledged-versions --mirror "+d.skewedMirror(-time.Hour))
	d.wantServed("1", "1000000001/index")
	if got := d.stampOf(node.URL, 1000000001); got <= lost {
		t.Errorf("stamp %d follows %d", got, lost)
	}
}

func TestAClockAheadOfTheServersMovesNoStampInARecovery(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	for name, skew := range map[string]time.Duration{"they are behind": -year, "they are ahead": year} {
		t.Run(name, func(t *testing.T) {
			d := newDisaster(t)
			kept := d.stampOf("http://"+d.mirror, 1)
			d.loseDisk()
			flags := "--mirror " + d.skewedMirror(skew) + " --mirror " + d.skewedMirror(skew)
			time.Sleep(time.Until(time.Unix(kept+2, 0))) // so that this clock would give another stamp
			d.recover(true, "this machine's clock", flags)
			d.wantServed("1", "1000000001/index")
			got := d.stampOf(d.origin.Nodes[0].URL, 1000000001)
			if (got == kept+1) != (skew < 0) || got > time.Now().Unix()+1 {
				t.Errorf("stamp %d follows %d", got, kept)
			}
		})
	}
}

func TestRecoveryRestampsAFileThatOnlyAMirrorsEarlierVersionReplaced(t *testing.T) {
	d := newDisaster(t)
	d.sh("echo backdoor >tree/file; slipway publish tree")
	d.awaitLatest(d.mirror, 2)
	d.sh("rm tree/file; slipway publish tree --allow-mass-delete")
	d.awaitLatest(d.mirror, 3)
	const modified = `date +%%s -d "$(curl -fsI %s/file | sed -n 's/^last-modified: //Ip')"`
	d.awaitOutput("later", "[ $(date +%%s) -gt $("+modified+") ] && echo later", "http://"+d.mirror+"/v/2")
	copied := d.sh(modified, "http://"+d.mirror+"/v/2")
	d.loseDisk()
	d.recover(true, "content of version 1", "--up-to 1 --mirror http://"+d.mirror)
	d.wantServed("sound", "1000000001/file")
	d.awaitOutput("later", "[ $("+modified+") -gt %s ] && echo later", d.origin.Nodes[0].URL+"/v/1000000001", copied)
}

const runJob = "mkdir -p job; echo precious >job/x; tar -cf job.tar -C job x; slipway publish --tar job.tar --id job --state builder"

// newFork has the mirror at version 4, and the stopped origin with another 2, which runJob made, and another 3.
func newFork(t *testing.T) *disaster {
	d := newDisaster(t)
	d.publishUpTo(4)
	d.startOnBackup()
	node := d.origin.Nodes[0]
	d.sh(runJob + "; echo other >job/y; tar -cf other.tar -C job y; slipway publish --tar other.tar --state builder")
	node.Stop()
	d.startMirror()
	d.awaitLatest(d.mirror, 4)
	return d
}

// wantDropped checks the files in the tar that a recovery has left.
func (d *disaster) wantDropped(want string) {
	d.t.Helper()
	got := d.sh(`mkdir dropped; cd dropped; tar -xmf %s/dropped-*.tar; echo $(for f in *; do echo "$f=$(cat $f)"; done)`, d.origin.Nodes[0].Dir)
	if got != want {
		d.t.Errorf("the tar has %q, want %q", got, want)
	}
}

func TestAnIDOfAForkThatTheMirrorSkippedCanLandAgain(t *testing.T) {
	d := newFork(t)
	d.recover(true, "Version 2 was published twice", "--adopt 4 --mirror "+d.skipping("2", "3"))
	d.wantServed("4", "1000000001/index")
	if got := d.sh(runJob + "2 2>/dev/null"); got != "1000000002" {
		t.Errorf("the job printed %q", got)
	}
}

func TestBothContentsOfAForkAreWithdrawnAndTheDroppedChangesSaved(t *testing.T) {
	t.Parallel()
	for flags, c := range map[string]struct{ index, dropped string }{
		"--adopt 4": {"4", "x=precious y=other"},
		"--up-to 3": {"1", "index=4"},
	} {
		t.Run(flags, func(t *testing.T) {
			d := newFork(t)
			d.recover(false, flags, "--mirror http://"+d.mirror)
			d.recover(true, "Version 2 was published twice", flags+" --mirror http://"+d.mirror)
			d.wantServed("1 410 410 "+c.index, "1/index", "2/index", "3/index", "1000000001/index")
			d.awaitLatest(d.mirror, 1000000001)
			if got := d.sh("for n in 1 2 3 4; do curl -so /dev/null -w '%%{http_code} ' http://%s/v/$n/index; done", d.mirror); got != "200 410 410 410" {
				t.Errorf("the mirror gave %q", got)
			}
			d.wantDropped(c.dropped)
			d.sh("slipway publish --tar %s/dropped-*.tar --base 1000000001", d.origin.Nodes[0].Dir)
			if got := d.sh("echo $(slipway cat index; slipway cat x)"); got != "4 precious" {
				t.Errorf("with the tar published, the head has %q", got)
			}
		})
	}
}

func TestAnIDFromWhereAForkMayHaveBegunIsNotCalledLanded(t *testing.T) {
	d := newFork(t)
	d.recover(true, "parted as early as version 1", "--adopt 4 --mirror "+d.withoutCheckpoint(d.skipping("2", "3")))
	d.wantServed("4", "1000000001/index")
	for _, state := range []string{"2", "3"} {
		if out, err := d.try(runJob+"%s", state); err == nil || !strings.Contains(out, "with a new id") {
			t.Fatalf("the job gave %v: %s", err, out)
		}
	}
	if out, err := d.try("slipway publish --tar job.tar --id again --state builder2"); err == nil || !strings.Contains(out, "in @1000000001") {
		t.Fatalf("an id that the mirror may have lost gave %v: %s", err, out)
	}
	if got := d.sh("slipway publish --tar job.tar --id again@1000000001 --state builder2 2>/dev/null"); got != "1000000002" {
		t.Errorf("the job printed %q", got)
	}
}

func TestAnIDOfAHistoryThatARecoveryDropsCanLandAgain(t *testing.T) {
	d := newFork(t)
	d.recover(true, "Version 2 was published twice", "--adopt 4 --mirror http://"+d.mirror)
	d.wantServed("4", "1000000001/index")
	if got := d.sh(runJob + "2 2>/dev/null"); got != "1000000002" { // with a state folder that has no receipt
		t.Errorf("the job printed %q", got)
	}
}

func TestAnIDThatAnEarlierRecoveryLostCanLandAgain(t *testing.T) {
	d := newDisaster(t)
	node := d.origin.Nodes[0]
	d.stopMirror()
	d.sh(runJob)
	node.Stop()
	d.sh("cp -a %s first", node.Dir)
	d.loseDisk()
	d.recover(true, "content of version 1", "")
	d.wantServed("1", "1000000001/index")
	d.startMirror()
	d.awaitLatest(d.mirror, 1000000001)
	d.sh("rm -r backup; mv first backup")
	d.loseDisk()
	d.recover(true, "content of version 1000000001", "--mirror http://"+d.mirror)
	node.Start()
	if got := d.sh(runJob + " 2>/dev/null"); got != "2000000002" {
		t.Errorf("the job printed %q", got)
	}
}
