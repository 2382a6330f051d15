package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testport"
)

// A drill is three origin nodes and three mirrors, each a process, with something of every kind to lose.
type drill struct {
	*site
	origins, mirrors         []string // addresses
	stopOrigins, stopMirrors []func()
}

// drillJob adds a line, so that landing twice would show.
const drillJob = `base=$(slipway pin --origin); mkdir -p job; { slipway cat list --version $base; echo line; } >job/list
slipway publish job --prefix . --base $base --id job-1 --key builder.key --state "$(mktemp -dp .)"`

// newDrill leaves the head at version 3. The first mirror has skipped version 2, which drillJob made.
func newDrill(t *testing.T, programs ...string) *drill {
	need(t, append(programs, "curl")...)
	d := &drill{site: newShell(t), stopOrigins: make([]func(), 3), stopMirrors: make([]func(), 3)}
	d.env = append(d.env, "SLIPWAY_REPO="+d.dir+"/conf/repo.toml", "SLIPWAY_KEY="+d.dir+"/conf/admin.key")
	for i := range 3 {
		d.origins = append(d.origins, testport.Addr(t, "127.0.0.1"))
		d.mirrors = append(d.mirrors, testport.Addr(t, fmt.Sprint("127.0.0.", i+2)))
	}
	d.sh("slipway init conf --origin %s; cp -a conf safe", strings.Join(d.origins, " --origin "))
	for i := range d.origins {
		d.startOrigin(i)
	}
	d.sh("for name in builder leaked; do slipway grant publisher $name -o $name.key; done")
	d.sh("for i in 0 1 2; do slipway grant mirror m$i -o m$i.key; done")
	d.sh("mkdir tree; echo start >tree/list; echo backdoor >tree/bad; slipway publish tree")
	for i, mirror := range d.mirrors {
		d.startMirror(i)
		d.awaitLatest(mirror, 1)
		for _, node := range d.origins {
			d.awaitOutput(mirror, "curl -fs http://%s/mirrors", node)
		}
	}
	d.stopMirrors[0]()
	d.sh(drillJob + "; echo news >tree/news; slipway publish tree")
	d.startMirror(0)
	d.awaitOutput(d.mirrors[2], "curl -fs http://%s/mirrors", d.mirrors[0])
	d.sh("slipway revoke leaked; slipway revoke m2; slipway takedown bad --reason backdoor")
	d.awaitStatus("451", d.mirrors[0]+"/v/3/bad")
	return d
}

func (d *drill) startOrigin(i int) {
	d.stopOrigins[i] = d.serve("env SLIPWAY_MARK_DIR=$W/marks slipway origin --config conf/origin-%d.toml --data origin-%[1]d", i)
}

func (d *drill) startMirror(i int) {
	d.stopMirrors[i] = d.serve("slipway mirror --repo safe/repo.toml --data m%d --key m%[1]d.key --listen %s --advertise http://%[2]s", i, d.mirrors[i])
	d.awaitStatus("200", d.mirrors[i]+"/status") // recover asks only once
}

func (d *drill) awaitStatus(code, url string) {
	d.t.Helper()
	d.awaitOutput(code, "curl -so /dev/null -w '%%{http_code}' http://%s", url)
}

// destroyOrigin leaves the admin only the files that init wrote.
func (d *drill) destroyOrigin() {
	for _, stop := range d.stopOrigins {
		stop()
	}
	d.sh("rm -r origin-0 origin-1 origin-2 marks conf .local; cp -a safe conf")
}

// recover gives up the two other nodes, and returns what the command said.
func (d *drill) recover(flags string) string {
	d.t.Helper()
	return d.sh("slipway recover --watch 0 --config conf/origin-0.toml --data origin-0 --without %s --without %s %s", d.origins[1], d.origins[2], flags)
}

// wantAllBack starts the recovered node once, and checks all that must hold before any other command.
func (d *drill) wantAllBack() {
	d.t.Helper()
	d.startOrigin(0)
	for _, server := range []string{d.origins[0], d.mirrors[0], d.mirrors[1]} {
		d.awaitLatest(server, 1000000001)
		d.awaitStatus("451", server+"/v/1000000001/bad")
	}
	for _, mirror := range d.mirrors[:2] { // only a check-in lists one
		d.awaitOutput(mirror, "curl -fs http://%s/mirrors", d.origins[0])
	}
	if got := strings.Join(strings.Fields(d.sh("slipway grants")), " "); got != "mirror m0 mirror m1 publisher builder (suspended) (the whole tree)" {
		d.t.Errorf("the grants are %q", got)
	}
	if out, err := d.tryUntilAnswered(drillJob + " --timeout 1s"); err == nil || !strings.Contains(out, "suspended") {
		d.t.Errorf("a publisher that wasn't resumed got %v: %s", err, out)
	}
}

// wantPublishing checks what must hold once the publishers have been resumed. The job that had
// landed builds another list the second time, so it must end with that status, and name its version.
func (d *drill) wantPublishing(rerunStatus int) {
	d.t.Helper()
	d.wantExit(rerunStatus, "version 2", drillJob)
	d.want("start\nline", "slipway cat list --version $(slipway pin --origin)")
	const publish = `mkdir -p new; echo text >new/file; slipway publish new --state "$(mktemp -dp .)" --key `
	if out, err := d.try(publish + "leaked.key"); err == nil || !strings.Contains(out, "revoked") {
		d.t.Errorf("the revoked key got %v: %s", err, out)
	}
	d.sh(publish + "builder.key")
	d.awaitLatest(d.mirrors[1], 1000000002)
	if list := d.sh("curl -fs http://%s/mirrors", d.origins[0]); strings.Contains(list, d.mirrors[2]) {
		d.t.Error("the revoked mirror is listed")
	}
}

func TestTheWholeOriginComesBackFromOneMirror(t *testing.T) {
	d := newDrill(t)
	d.destroyOrigin()
	d.stopMirrors[1]()
	d.stopMirrors[2]()
	said := d.recover("--without silent-mirrors --mirror http://" + d.mirrors[0])
	for _, want := range []string{"holds the content of version 3", "2 in force, 1 suspended, 2 revoked", "Mirrors never have the audit log"} {
		if !strings.Contains(said, want) {
			t.Errorf("recover didn't say %q:\n%s", want, said)
		}
	}
	d.startMirror(1)
	d.startMirror(2)
	d.wantAllBack()
	// The silent mirror might have had a later revocation.
	if out, err := d.try("slipway grant resume --all"); err == nil || !strings.HasSuffix(out, "\nslipway grant resume builder") {
		t.Errorf("resuming all gave %v: %s", err, out)
	}
	d.sh("slipway grant resume builder")
	d.wantPublishing(1) // the mirror skipped its version, so its paths are unknown
}

func TestPublishersAreResumedTogetherIfEveryMirrorWasHeard(t *testing.T) {
	d := newDrill(t)
	d.destroyOrigin()
	t.Log(d.recover("--mirror http://" + d.mirrors[0]))
	d.wantAllBack()
	d.sh("slipway grant resume --all")
	d.wantPublishing(10)
}

func TestRevokeSaysWhetherAMirrorHasHeard(t *testing.T) {
	d := newDrill(t)
	if out := d.sh("slipway revoke m1 --json"); !strings.Contains(out, `"m0"`) || strings.Contains(out, "no mirror") {
		t.Errorf("beside a mirror it said %q", out)
	}
	d.stopMirrors[0]()
	d.wantExit(6, "no mirror has this revocation", "slipway revoke builder")
	d.want("0", "slipway grants | grep -c builder || true")
	d.startMirror(0)
	d.awaitOutput("revoked builder", "slipway revoke builder")
}
