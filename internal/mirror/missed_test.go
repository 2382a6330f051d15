package mirror

import (
	"testing"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/dropped"
)

func TestAMirrorWithNoCheckpointSavesWhatARecoveryMissed(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m := start(t, c)
		kept := u.publish(files{"a": []byte("one")})
		m.await(kept)
		m.await(u.publish(files{"a": []byte("missed")}))
		u.online = newSigner(t, "online")
		check(t, u.board.PostKeyList(must(u.offline.SignKeyList(u.board.Chain().Latest().Recover(u.online.Public(), kept)))))
		u.head.Version = trust.EpochSize
		m.await(u.publish(files{"a": []byte("one")}))
		eventually(t, "a tar", func() bool { return len(dropped.Tars(c.Data)) == 1 })
	})
}
