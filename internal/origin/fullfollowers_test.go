package origin_test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/fail"
)

// The first publish is proposed before the leader knows, and blocks the log until a full node takes the lead.
func TestWithBothFollowersFullAPublishIsUnavailable(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"f": "one"})
		time.Sleep(5 * time.Second)
		followers := otherNodes(c, c.Leader())
		for _, n := range followers {
			diskOf(n).noNewPacks.Store(true)
			diskOf(n).room.Store(0)
		}
		for _, content := range []string{"small", "another", noise(1, 600_000)} {
			_, err := change{Files: files{"g": content}}.Send(t.Context(), c.Client(c.AdminKey))
			if !errors.Is(err, fail.ErrUnavailable) || errors.Is(err, fail.ErrUnknownOutcome) {
				t.Errorf("%d bytes gave %v", len(content), err)
			}
		}
		for _, n := range followers {
			diskOf(n).noNewPacks.Store(false)
			diskOf(n).room.Store(1 << 40)
		}
		if next := c.Publish(files{"h": "two"}); next != version+1 {
			t.Errorf("the next version is %d", next)
		}
	})
}
