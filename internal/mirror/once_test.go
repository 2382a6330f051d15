package mirror

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/store"
)

func TestRunsThatFailCountTowardsAServedVersionsRetention(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.retention = time.Second
		c := u.config()
		c.DiskLimit = smallDisk
		once := func() error {
			m := must(Open(c, logTo(t)))
			defer m.Close()
			_, err := m.SyncOnce(t.Context(), time.Minute)
			return err
		}
		served := start(t, c)
		served.await(u.publish(files{"a": noise(1, 3<<20)}))
		served.stop()
		u.publish(files{"a": noise(2, 2<<20)})
		check(t, once())
		u.publish(files{"a": noise(3, 5<<19)})

		began := time.Now()
		if err := once(); !errors.Is(err, store.ErrFull) || !strings.Contains(err.Error(), "version 1 was served") {
			t.Fatalf("with no room: %v", err)
		}
		for once() != nil {
			if time.Since(began) > 2*u.retention {
				t.Fatal("the served version never made room")
			}
		}
	})
}
