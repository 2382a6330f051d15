package mirror

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// A list that is dated ahead gives way to any origin node's, even one from before a revocation.
func TestAFastLeadersHeartbeatDoesNotBringARevokedMirrorBack(t *testing.T) {
	simulateFleet(t, 0, func(t *testing.T, f *flotilla) {
		keyless := (&volunteer{settings: Config{Repo: f.repo, Data: t.TempDir()}}).start(t)
		eventually(t, "the list", func() bool { return keyless.lists("relay-0") })
		node := f.Nodes[0]
		origin := &running{t: t, url: node.URL}
		_, outdated := origin.get(wire.PathMirrors)
		node.Stop()

		beat := trust.Heartbeat{Repository: f.Repo.Name, Version: f.version, KeySeq: 1, Time: time.Now().Add(24 * time.Hour)}
		disk := must(store.Open(filepath.Join(node.Dir, store.DirName), store.Options{}))
		board := must(bulletin.Open(disk, must(f.Repo.Chain())))
		check(t, errors.Join(board.PostHeartbeat(must(onlineKey(f.Cluster).SignHeartbeat(beat))), board.Save(), disk.Close()))

		node.Start()
		check(t, f.Admin.Revoke(t.Context(), "relay-0"))
		_, current := origin.get(wire.PathMirrors)
		check(t, keyless.board.PostOriginsMirrors(current))
		check(t, keyless.board.PostOriginsMirrors(outdated))
		if keyless.lists("relay-0") {
			t.Error("the revoked mirror is listed again")
		}
	})
}
