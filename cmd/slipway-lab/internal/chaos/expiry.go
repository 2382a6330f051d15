package chaos

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// shortRetention lets versions expire during a drill.
const shortRetention = 3 * time.Second

// recoverAfterExpiry recovers from a backup so old that the mirrors have freed its versions,
// and some after them. What was deleted meanwhile must stay so. Then the versions from before
// the recovery expire too, which must free nothing that the new ones need.
func (d *drill) recoverAfterExpiry() error {
	n := pick(d.lane, d.members)
	backedUp, err := d.takeBackup(n)
	if err != nil {
		return err
	}
	d.publishAWhile()
	d.upsetReleases(d.mirrors...)
	if err := d.expectExpiry(d.load.Acked(), d.mirrors...); err != nil {
		return err
	}
	if err := d.cutPower(d.members...); err != nil {
		return err
	}
	d.note(n, history.RollBack, "")
	if err := n.restore(n.backups[0]); err != nil {
		return err
	}
	d.takenAway = d.members
	d.fromBackup = true
	kept := d.newestOffered(d.mirrors...)
	f, err := d.recoverOn(n, kept, "--mirror", pick(d.lane, d.mirrors).URL)
	if err != nil {
		return err
	}
	if err := d.finishRecovery(f); err != nil {
		return err
	}
	for _, version := range []uint64{backedUp, kept, f.Fresh} {
		if err := d.expectExpiry(version, append(slices.Clone(d.mirrors), n)...); err != nil {
			return err
		}
	}
	return d.grow()
}

// expectExpiry waits until each of the servers has let a version go.
func (d *drill) expectExpiry(version uint64, servers ...*node) error {
	for _, n := range servers {
		gone := func() bool { return d.ledger.Expired(d.ctx, n.URL, version) }
		if err := d.expect(fmt.Sprintf("version %d to expire on %s", version, n.Name), settle, gone); err != nil {
			return err
		}
	}
	return nil
}
