package e2e

import "testing"

func TestAPreparedStageReachesMirrorsAndOutlastsARecovery(t *testing.T) {
	d := newDrill(t)
	d.sh(`mkdir -p big/pool; for i in $(seq 800); do echo $i >big/pool/$(printf %%0250d $i); done; echo new >big/new
		slipway publish big --prefix r --stage big; slipway stage spread big; slipway status --wait-stage big --fraction 0.6 --deadline 3m`)
	d.sh(`slipway status --json | grep -Eq '"prepared": ?true'; slipway backup saved`)
	d.awaitStatus("404", d.mirrors[0]+"/v/$(slipway pin)/r/new")
	d.destroyOrigin()
	d.recover("--backup saved")
	d.startOrigin(0)
	d.sh("slipway stage resume big; slipway stage spread big")
	d.awaitOutput("true", `slipway status --json | grep -Eo '"prepared": ?true'`)
	d.want("new", "slipway cat r/new --version $(slipway publish --from-stage big)")
}
