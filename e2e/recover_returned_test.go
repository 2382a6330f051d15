package e2e

import "testing"

func TestAVersionThatOnlyAGivenUpMirrorHasReturnsAsAStage(t *testing.T) {
	d := newDrill(t)
	d.stopMirrors[0]()
	d.stopMirrors[2]()
	d.sh("rm tree/bad tree/news; mkdir tree/pool; head -c 3M /dev/urandom >tree/pool/fix; SLIPWAY_PRUNE=1 slipway publish tree --allow-mass-delete")
	d.awaitLatest(d.mirrors[1], 4)
	d.stopMirrors[1]()
	d.destroyOrigin()
	d.startMirror(0)
	d.recover("--without silent-mirrors --mirror http://" + d.mirrors[0])
	d.startOrigin(0)
	d.awaitLatest(d.mirrors[0], 1000000001)

	d.startMirror(1)
	d.awaitOutput("returned-4", "slipway status || true")
	d.sh("slipway stage show returned-4; slipway stage resume returned-4; slipway publish --from-stage returned-4")
	d.awaitLatest(d.mirrors[1], 1000000002)
	d.sh("curl -fs http://%s/v/1000000002/pool/fix | cmp - tree/pool/fix", d.mirrors[1])
	d.awaitStatus("404", d.mirrors[1]+"/v/1000000002/news")
	d.sh("! slipway status | grep returned-4; ! ls m1/dropped-*")
}

func TestAMirrorStopsOldNodesThoughTheRecoveredOneHasNeverRun(t *testing.T) {
	d := newDrill(t)
	for _, stop := range d.stopOrigins {
		stop()
	}
	d.recover("")
	d.stopMirrors[1]()
	d.stopMirrors[2]()
	d.stopMirrors[0]()
	d.startMirror(0)
	d.awaitStatus("200", d.mirrors[0]+"/keys/2?fence")
	d.awaitStatus("404", d.mirrors[0]+"/keys/2") // the recovery may yet be abandoned
	d.want("400", "curl -so /dev/null -w '%{http_code}' -d forged http://"+d.mirrors[0]+"/keys/fence")
	d.startOrigin(1)
	d.startOrigin(2)
	for _, old := range d.origins[1:] {
		d.awaitOutput("left behind", "curl -s http://%s/status", old)
	}
}
