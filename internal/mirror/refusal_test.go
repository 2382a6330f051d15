package mirror

import (
	"errors"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
)

func TestAMirrorStatesAFullDiskBeforeItsSyncHasEnded(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.DiskLimit = smallDisk
		m := start(t, c)
		m.await(u.publish(files{"first": []byte("version")}))
		check(t, m.store.Lease("test"))
		m.health.setProgress(&wire.Progress{Target: 2})
		for i, err := byte(0), error(nil); !errors.Is(err, store.ErrFull); i++ {
			check(t, err)
			err = m.store.Put(object.New(noise(i, 64<<10)).Compress())
		}
		const want = "syncing has stopped for want of disk space; serving goes on: "
		if got := strings.Join(m.status().Problems, ""); !strings.Contains(got, want+"the store has reached its disk limit") {
			t.Errorf("it says %q", got)
		}
	})
}
