package e2e

import "testing"

func TestATakedownSucceedsOnlyWithACopyOutsideTheOrigin(t *testing.T) {
	d := newDrill(t)
	for _, stop := range d.stopMirrors {
		stop()
	}
	const takedown, lock = "slipway takedown news --reason bad", `"$SLIPWAY_KEY.notes.lock"`
	d.sh("rm -f " + lock + "; mkdir " + lock)
	d.wantExit(6, "could undo it", takedown)
	d.sh("rmdir " + lock + "; " + takedown)
}
