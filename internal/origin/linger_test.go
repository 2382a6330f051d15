package origin_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

func TestExpiredObjectsWaitForASlowPeerOnlyWhileThereIsRoom(t *testing.T) {
	for room, want := range map[uint64]bool{100 << 20: false, 1 << 30: true} {
		t.Run(fmt.Sprint(room), func(t *testing.T) {
			withShortRetention(t, func(t *testing.T, c *cluster) {
				leader, slow, old := c.Leader(), follower(c), noise(1, 6_000_000)
				diskOf(leader).room.Store(room)
				slow.Stop()
				c.Publish(files{"f": "missed"})
				c.Publish(files{"f": old, "g": "old"})
				time.Sleep(time.Minute)
				slow.ThrottleAll(50_000)
				slow.Start()
				c.Publish(files{"g": "new"})
				time.Sleep(30 * time.Second)
				if status, _ := get(fmt.Sprint(leader.URL, "/objects/", object.Sum([]byte("old")))); (status == http.StatusOK) != want {
					t.Errorf("an object of the expired version gives %d", status)
				}
			})
		})
	}
}
