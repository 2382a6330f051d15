package origin_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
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

func TestAPublishThatFitsOnlyOnTheLeaderLeavesTheFollowersRoom(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		followers := otherNodes(c, c.Leader())
		limit(followers[0], 12_000_000)
		room := limit(followers[1], 12_000_000)
		client := c.Client(c.AdminKey)
		id := begin(t, client)
		records, changes, err := change{Files: files{"large": noise(1, 13_000_000)}}.Build()
		check(t, err)
		for one := range slices.Chunk(records, 1) {
			check(t, client.Upload(t.Context(), id, one))
			time.Sleep(20 * time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err = client.Publish(ctx, request{ID: id}, testcluster.Sequence(changes))
		if err == nil || room() == 0 {
			t.Errorf("it gave %v, and left %d bytes", err, room())
		}
	})
}

// Slow followers have had few of the batches when the tree comes, so none has passed the quota.
func TestAPublishThatFitsOnlyOnTheLeaderLeavesSlowFollowersRoom(t *testing.T) {
	for capacity, fits := range map[int64]bool{12_000_000: false, 40_000_000: true} {
		t.Run(fmt.Sprint(capacity), func(t *testing.T) {
			onDisks(t, 3, func(t *testing.T, c *cluster) {
				c.Publish(files{"f": "one"})
				var room func() uint64
				for _, n := range otherNodes(c, c.Leader()) {
					room = limit(n, capacity)
					n.ThrottleAll(4_000_000)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
				defer cancel()
				_, err := change{Files: files{"large": noise(1, 13_000_000)}}.Send(ctx, c.Client(c.AdminKey))
				if (err == nil) != fits || room() == 0 {
					t.Errorf("it gave %v, and left %d bytes", err, room())
				}
			})
		})
	}
}

func TestASmallPublishDoesNotBlockTheLogAsADiskFills(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		c.Grant(credential.Publisher, "thief")
		c.Publish(files{"f": "one"})
		followers := otherNodes(c, c.Leader())
		time.Sleep(time.Second)
		followers[0].Stop()
		filling := diskOf(followers[1])
		filling.room.Store(5 << 20)
		time.Sleep(5 * time.Second)
		filling.noNewPacks.Store(true)
		wantError(t, overwrite(t, c.Client(c.AdminKey), files{"f": "two"}), nil)
		check(t, c.Admin.Revoke(t.Context(), "thief"))
	})
}

func TestAPowerCutBesideAFullNodeNeedsNoCommand(t *testing.T) {
	for name, vouched := range map[string]bool{"alone": false, "with vouches": true} {
		t.Run(name, func(t *testing.T) {
			onDisks(t, 3, func(t *testing.T, c *cluster) {
				c.Publish(files{"f": "one"})
				stuck := stuckFollower(c)
				c.Publish(files{"f": "two"})
				for _, n := range c.Nodes {
					n.Stop()
				}
				time.Sleep(80 * time.Second)
				for _, n := range c.Nodes {
					n.Start()
				}
				time.Sleep(30 * time.Second)
				for _, n := range otherNodes(c, stuck) {
					if vouched {
						check(t, c.Admin.Vouch(t.Context(), n.Address))
					}
				}
				version := c.Publish(files{"g": "three"})
				for _, n := range otherNodes(c, stuck) {
					wantFiles(t, n, version, files{"f": "two", "g": "three"})
				}
			})
		})
	}
}
