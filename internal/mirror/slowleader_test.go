package mirror

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/bulletin"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// To a leader whose clock is slow, the last leader's notes are ahead. It has that leader's
// heartbeat, and only a keyless mirror has the list that followed.
func TestASlowLeadersListsOutrankOneThatItNeverSaw(t *testing.T) {
	simulateFleet(t, 0, func(t *testing.T, f *flotilla) {
		keyless := (&volunteer{settings: Config{Repo: f.repo, Data: t.TempDir()}}).start(t)
		eventually(t, "the list", func() bool { return keyless.lists("relay-0") })
		node, key := f.Nodes[0], onlineKey(f.Cluster)
		node.Stop()

		beat := trust.Heartbeat{Repository: f.Repo.Name, Version: f.version, KeySeq: 1, Time: time.Now().Add(30 * time.Second)}
		disk := must(store.Open(filepath.Join(node.Dir, store.DirName), store.Options{}))
		board := must(bulletin.Open(disk, must(f.Repo.Chain())))
		check(t, errors.Join(board.PostHeartbeat(must(key.SignHeartbeat(beat))), board.Save(), disk.Close()))
		list := keyless.board.State().Mirrors
		list.Time = beat.Time.Add(25 * time.Second)
		check(t, keyless.board.PostMirrors(must(key.SignMirrors(list))))

		node.Start()
		check(t, f.Admin.Revoke(t.Context(), "relay-0"))
		_, current := (&running{t: t, url: node.URL}).get(wire.PathMirrors)
		check(t, keyless.board.PostOriginsMirrors(current))
		if keyless.lists("relay-0") {
			t.Error("the revoked mirror is still listed")
		}
	})
}
