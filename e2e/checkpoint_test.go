package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/protocol/control"
)

// awaitCheckpoint waits until a mirror has the checkpoint of every origin node.
func (d *drill) awaitCheckpoint(mirror int) {
	d.t.Helper()
	servers := strings.Join(append(d.origins[:3:3], d.mirrors[mirror]), " ")
	d.awaitOutput("alike", `[ $(for s in %s; do curl -s http://$s/checkpoint | sha256sum; done | uniq | wc -l) = 1 ] && echo alike`, servers)
}

// takeDownWithNoWarrant gives an order that only the online key signs, as before 0.8.0.
func (d *drill) takeDownWithNoWarrant(request control.Takedown) {
	origin := must(control.Open(must(config.LoadRepo(d.dir+"/conf/repo.toml")), d.dir+"/conf/admin.key", time.Minute))
	defer origin.Close()
	must(control.TakeDown.Do(d.t.Context(), origin, request))
}

func (d *drill) takeDown(request control.Takedown) {
	d.sh("slipway takedown %s --reason %s", request.Path, request.Reason)
}

// recoverWithoutTheLastActs leaves a revocation, a takedown and its own new key only on mirror 1, which is stopped.
func (d *drill) recoverWithoutTheLastActs(takeDown func(control.Takedown)) {
	d.stopMirrors[0]()
	d.stopMirrors[2]()
	d.sh("slipway revoke builder")
	takeDown(control.Takedown{Path: "news", Reason: "late"})
	d.sh("slipway grant mirror newcomer -o newcomer.key")
	d.awaitCheckpoint(1)
	d.stopMirrors[1]()
	d.sh("mv newcomer.key m1.key")
	d.destroyOrigin()
	d.startMirror(0)
	d.recover("--without silent-mirrors --mirror http://" + d.mirrors[0])
	d.startOrigin(0)
	d.awaitStatus("200", d.origins[0]+"/v/1000000001/news")
	d.sh("slipway grant resume builder")
}

const publishAsBuilder = `mkdir -p new; echo text >new/file; slipway publish new --state "$(mktemp -dp .)" --key builder.key`

func TestACheckpointThatTurnsUpAfterARecoveryComesIntoForce(t *testing.T) {
	d := newDrill(t)
	d.recoverWithoutTheLastActs(d.takeDown)
	d.startMirror(1)
	for _, server := range []string{d.origins[0], d.mirrors[0], d.mirrors[1]} {
		d.awaitStatus("451", server+"/v/1000000001/news")
	}
	d.awaitOutput("newcomer", "curl -fs http://%s/mirrors", d.origins[0])
	if out, err := d.try(publishAsBuilder); err == nil || !strings.Contains(out, "revoked") {
		t.Errorf("the revoked key got %v: %s", err, out)
	}
	if acts := d.sh("slipway log --all --publisher builder | head -2"); !strings.Contains(acts, "revoke") || !strings.Contains(acts, "recover") {
		t.Errorf("the record ends with:\n%s", acts)
	}
}

func TestALateTakedownWithNoWarrantIsOnlyReported(t *testing.T) {
	d := newDrill(t)
	d.recoverWithoutTheLastActs(d.takeDownWithNoWarrant)
	d.startMirror(1)
	d.awaitOutput("only a retired key has signed", "curl -fs http://%s/status", d.origins[0])
	d.awaitStatus("200", d.origins[0]+"/v/1000000001/news")
	d.sh("slipway takedown news --reason confirmed; ! curl -fs http://%s/status | grep 'retired key'", d.origins[0])
}

func TestAnOriginThatHasLostOnlyARevocationStopsPublishing(t *testing.T) {
	d := newDrill(t)
	restartOrigin := func(meanwhile string) {
		for _, stop := range d.stopOrigins {
			stop()
		}
		d.sh("%s", meanwhile)
		for i := range d.origins {
			d.startOrigin(i)
		}
	}
	restartOrigin("mkdir backup; cp -a origin-? backup")
	d.sh("slipway revoke builder")
	d.awaitCheckpoint(0)
	restartOrigin("rm -r origin-? marks; mv backup/* .")
	if out, err := d.try(publishAsBuilder); err == nil || !strings.Contains(out, "signed checkpoint") {
		t.Errorf("the revoked key got %v: %s", err, out)
	}
}

func TestALateCheckpointBehindANATComesIntoForce(t *testing.T) {
	d := newDrill(t)
	d.sh("cp m1.key site.key")
	d.recoverWithoutTheLastActs(d.takeDown)
	d.serve("slipway mirror --repo safe/repo.toml --data m1 --key site.key --listen %s", d.mirrors[1])
	d.awaitLatest(d.mirrors[1], 1000000001)
	d.awaitStatus("451", d.origins[0]+"/v/1000000001/news")
	d.sh("! slipway grants | grep builder")
}
