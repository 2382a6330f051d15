package e2e

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testport"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// Each archive in testdata/releases is everything that one release wrote to
// disk for a tiny repository, whose keys guard nothing. Every later release
// must carry on from each of them. Add one for a release that changes a format,
// and never rewrite one that has shipped:
//
//	go test ./e2e -run TestRecordThisRelease -release 0.8.0
var release = flag.String("release", "", "record what this code writes, as testdata/releases/`NAME`.tar.gz")

// recordedOrigin is the address in an archive. Tests listen elsewhere.
const recordedOrigin = "127.0.0.9:21990"

// An archive is a shell in an archive's folder.
type archive struct {
	*site
	originAddr, mirrorAddr string
}

func newArchive(t *testing.T) archive {
	a := archive{newShell(t), testport.Addr(t, "127.0.0.8"), testport.Addr(t, "127.0.0.2")}
	a.env = append(a.env, "SLIPWAY_REPO=here.toml", "SLIPWAY_STATE=state", "SLIPWAY_MARK_DIR=marks")
	return a
}

func (a archive) pointAtOrigin() {
	a.sh("sed s/%s/%s/ repo.toml >here.toml", recordedOrigin, a.originAddr)
}

func (a archive) startOrigin() (stop func()) {
	return a.serve("slipway origin --config origin-0.toml --data origin --listen %s", a.originAddr)
}

func (a archive) startMirror() (stop func()) {
	return a.serve("slipway mirror --config mirror.toml --repo here.toml --listen %s", a.mirrorAddr)
}

func (a archive) want(text, format string, args ...any) {
	a.t.Helper()
	if got := a.sh("{ "+format+"; } 2>stderr || echo exit $?", args...); got != text {
		a.t.Fatalf("%s: got %q, want %q\n%s", fmt.Sprintf(format, args...), got, text, a.sh("cat stderr"))
	}
}

func (a archive) wantVersions(addr string) {
	a.t.Helper()
	a.sh(`for n in 1 2 3; do
		rm -rf got fresh; slipway get --state fresh --mirror http://%s --version $n -o got
		diff -r --no-dereference -x .slipway-copy v$n got; test -x got/bin/run
	done`, addr)
}

const publishNamed = "slipway publish --key builder.key --tar extra.tar --id once"

const printRecord = "slipway log --all --json --key admin.key"

func TestRecordThisRelease(t *testing.T) {
	if *release == "" {
		t.Skip("give -release NAME")
	}
	a := newArchive(t)
	a.sh("slipway init . --name fixture --origin %s", recordedOrigin)
	a.pointAtOrigin()
	stopOrigin := a.startOrigin()
	a.sh("slipway grant publisher builder -o builder.key --key admin.key; slipway grant mirror one -o mirror.key --key admin.key")
	a.write("mirror.toml", "repo = 'repo.toml'\ndata = 'mirror'\nlisten = ':8080'\nkey = 'mirror.key'\nno_relay = true\n"+
		"download_limit = '50Mbit'\nupload_limit = '20MB/s'\ndisk_limit = '600GB'\nmonthly_limit = '5TB'\n")
	stopMirror := a.startMirror()

	// Enough for a split directory, a chunk list and both codecs.
	a.write("tree/noise", testrepo.Binary(1, 2000))
	a.write("tree/odd \xff\n", "odd")
	a.write("tree/bin/run", "#!/bin/sh")
	a.sh(`cd tree; chmod +x bin/run; ln -s bin/run link; mkdir void wide; : >empty
		seq 4000 | sed 's/$/ is a line of an index/' >index; for i in $(seq 600); do : >wide/$i; done`)
	a.sh("slipway publish tree --key builder.key -m first; cp -a tree v1; slipway mirror --once --data stale")
	a.awaitLatest(a.mirrorAddr, 1)
	a.sh("slipway checkout tree; slipway rotate --key admin.key --root-key root.key")
	a.sh("echo more >>tree/index; rm tree/wide/7; slipway publish tree --key builder.key -m second; cp -a tree v2")
	a.awaitLatest(a.mirrorAddr, 2)
	a.sh("cp -a v2 v3; echo extra >v3/extra; tar -C v3 --owner=0 --group=0 -cf extra.tar extra; %s; slipway cat index", publishNamed)
	a.awaitLatest(a.mirrorAddr, 3)
	a.recordTakedownAndPatch()
	a.recordStagesAndTags()
	a.recordDeclarations()
	a.sh("%s >record.json; { %s; } >lists", printRecord, printLists)
	a.recordOtherRoles()
	stopMirror()
	stopOrigin()
	a.sh("truncate -s 0 */*/reserve") // megabytes of noise, which only hold disk space
	a.write("recorded-in", a.dir)
	a.sh("rm -r here.toml marks; tar --owner=0 --group=0 --sort=name -czf %s .", must(filepath.Abs("testdata/releases/"+*release+".tar.gz")))
}

// largeSize is just enough for a file to be worth a patch.
const largeSize = 200_000

// recordTakedownAndPatch adds versions 4 to 6, the last of which has the files of version 3.
// Version 4 has a file that is taken down, and version 5 comes with a patch.
func (a archive) recordTakedownAndPatch() {
	const publish = "slipway publish side --prefix side --key builder.key --state side-state"
	large := []byte(testrepo.Binary(2, largeSize))
	a.write("side/large", string(large))
	a.write("side/bad", "a backdoor")
	a.sh(publish)
	a.awaitLatest(a.mirrorAddr, 4)
	a.sh("slipway takedown side/bad --reason unsafe --key admin.key")

	for i := 0; i < len(large); i += 4000 { // so that every chunk changes
		large[i]++
	}
	a.write("side/large", string(large))
	a.sh("rm side/bad; sha256sum <side/large >large.sha256; %s", publish)
	a.awaitLatest(a.mirrorAddr, 5)
	a.sh("rm -r side side-state; tar -cf none.tar -T /dev/null")
	a.sh("slipway publish --tar none.tar --delete side --base 5 --key builder.key --state side-state; rm -rf none.tar side-state")
	a.awaitLatest(a.mirrorAddr, 6)
	a.wantTakedownAndPatch(a.originAddr)
	a.wantTakedownAndPatch(a.mirrorAddr)
}

// wantTakedownAndPatch checks what a server makes of the versions from recordTakedownAndPatch.
func (a archive) wantTakedownAndPatch(addr string) {
	a.t.Helper()
	a.want("451", "curl -s -o /dev/null -w '%%{http_code}' http://%s/v/4/side/bad", addr)
	a.want(a.sh("cat large.sha256"), "curl -fs http://%s/v/5/side/large | sha256sum", addr)
	server := wire.NewClient("http://"+addr, http.DefaultClient)
	reply := must(server.Patches(a.t.Context(), wire.PatchQuery{After: 4, Through: 5, Objects: true, Wait: wire.MaxWait}))
	if len(reply.Notes) != 1 || len(reply.Objects) == 0 {
		a.t.Fatalf("%s has %d notes and %d objects of the patch", addr, len(reply.Notes), len(reply.Objects))
	}
}

// wantPatchApplies rebuilds version 5's large file from the patch in a stopped node's store.
func (a archive) wantPatchApplies(data string) {
	a.t.Helper()
	s := must(store.Open(filepath.Join(a.dir, data, store.DirName), store.Options{}))
	defer s.Close()
	patches := s.Refs(refs.Patch)
	toFive := slices.IndexFunc(patches, func(ref refs.Ref) bool { return ref.Number() == 5 })
	patch := must(delta.OpenTree(a.t.Context(), s, patches[toFive].Tree))
	rebuilt := 0
	put := func(o object.Object) error {
		if must(s.Has(o.ID)) {
			rebuilt += len(o.Plain)
		}
		return nil
	}
	err := delta.Apply(a.t.Context(), patch, delta.ApplyOptions{Bases: s, Put: put, MaxWork: math.MaxInt64, Workers: 1})
	if err != nil || rebuilt < largeSize {
		a.t.Fatalf("the patch in %s rebuilt %d bytes: %v", data, rebuilt, err)
	}
}

func TestCarryOnFromEarlierReleases(t *testing.T) {
	need(t, "tar", "curl")
	archives := must(filepath.Glob("testdata/releases/*.tar.gz"))
	if len(archives) == 0 {
		t.Fatal("there are no archives")
	}
	for _, path := range archives {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".tar.gz"), func(t *testing.T) {
			a := newArchive(t)
			a.sh("tar --no-same-owner -xzf %s", must(filepath.Abs(path)))
			a.pointAtOrigin()
			a.moveRecord()
			a.sh("slipway verify --data origin; slipway verify --data mirror")
			head := 3
			hasPatch := a.sh("find . -name large.sha256") != "" // since 0.4.0
			if hasPatch {
				head = 6
				a.wantPatchApplies("origin")
				a.wantPatchApplies("mirror")
			}

			hasStages := filepath.Base(path) >= "0.6.0"
			if hasStages {
				a.wantCacheWhole()
			}

			a.wantLatestWithheld("mirror", head)
			a.wantLatestWithheld("stale", 1)
			// An upgrade leaves a folder where it is. One that knows of a move takes a vouch only after 75 s.
			a.sh("rm -f origin/log/original origin/log/place")

			// With no origin to mend them, the mirrors have only their own disks.
			a.serve("slipway mirror --config mirror.toml --repo here.toml --listen %s --trust-own-disk", a.mirrorAddr)
			a.awaitLatest(a.mirrorAddr, head)
			a.wantVersions(a.mirrorAddr)
			if hasPatch {
				a.wantTakedownAndPatch(a.mirrorAddr)
			}
			stale := testport.Addr(t, "127.0.0.3")
			stopStale := a.serve("slipway mirror --data stale --listen %s --trust-own-disk", stale)
			a.awaitLatest(stale, 1)
			a.want("exit 6", "slipway pin --mirror http://%s", stale) // the client's floor
			stopStale()

			a.startOrigin()
			a.sh("slipway member vouch %s --key admin.key", a.originAddr) // it has no mark
			a.awaitLatest(a.originAddr, head)
			a.wantVersions(a.originAddr)
			if hasPatch {
				a.wantTakedownAndPatch(a.originAddr)
				const withoutID = ` | sed 's/"id":"once",//'` // which 0.4.0 didn't print
				a.want(a.sh("cat record.json"+withoutID), printRecord+withoutID)
			}
			if hasStages {
				a.wantStagesAndTags()
			}
			hasDeclarations := filepath.Base(path) >= "0.8.0"
			if hasDeclarations {
				a.wantDeclarations()
			}
			a.want(fmt.Sprint(head), "slipway publish tree --key builder.key")
			a.want(fmt.Sprint(head+1), "rm tree/noise; echo again >>tree/index; slipway publish tree --key builder.key") // needs the record
			a.want("3", publishNamed)
			a.awaitLatest(a.mirrorAddr, head+1)
			a.sh("slipway rotate --key admin.key --root-key root.key; slipway checkout tree; cmp tree/extra v3/extra")
			a.sh("slipway get --mirror http://%s -o last; diff -r --no-dereference -x .slipway-copy tree last; test ! -e last/.slipway-copy", a.mirrorAddr)
			if hasStages {
				a.carryOnWithStages(head + 1)
			}
			if hasDeclarations {
				a.carryOnWithDeclarations()
			}
		})
	}
}

// wantLatestWithheld checks that an unpacked mirror, which has no mark, serves only by number.
func (a archive) wantLatestWithheld(data string, head int) {
	a.t.Helper()
	addr := testport.Addr(a.t, "127.0.0.4")
	stop := a.serve("slipway mirror --data %s --listen %s", data, addr)
	a.awaitOutput("200 503", `for path in v/%d/index latest; do curl -so /dev/null -w '%%{http_code} ' http://%s/$path || true; done`, head, addr)
	stop()
}

// moveRecord follows the working copy to its new path, which names its record.
func (a archive) moveRecord() {
	rootKey := must(config.LoadRepo(a.dir + "/repo.toml")).RootKey
	name := func(dir string) []byte {
		sum := sha256.Sum256([]byte(rootKey + "\x00" + dir + "/tree"))
		return sum[:16]
	}
	a.sh("mv state/copies/%x state/copies/%x", name(a.sh("cat recorded-in")), name(a.dir))
}
