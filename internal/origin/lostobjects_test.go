package origin_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestNodesJoinPastAnObjectThatNobodyHas(t *testing.T) {
	for name, viaSnapshot := range map[string]bool{"by the log": false, "by a snapshot": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				lost, sound := noise(1, 1000), noise(2, 1000)
				first := c.Nodes[0]
				c.Publish(files{"f": lost, "z/old": sound})
				if viaSnapshot { // as a restart leaves the log
					first.Stop()
					first.Start()
				}
				rot(t, first, lost)
				added := []*testcluster.Node{c.AddMember(), c.AddMember()}
				time.Sleep(time.Minute)
				if _, status := get(added[0].URL + "/status"); !strings.Contains(status, "no server has all of version 1") {
					t.Errorf("with a damaged head, a new node says %s", status)
				}
				head := c.Publish(files{"f": "mended", "z/old": "new"})
				time.Sleep(20 * time.Second)
				first.Stop()
				next := c.Publish(files{"g": "without the first node"})
				for _, n := range added {
					n.AwaitVersion(next)
					wantFiles(t, n, head, files{"f": "mended", "z/old": "new"})
					if status, _ := get(n.URL + "/v/1/f"); status != http.StatusServiceUnavailable {
						t.Errorf("for the lost file it gives %d", status)
					}
					if _, status := get(n.URL + "/status"); !strings.Contains(status, "keep any old disk") {
						t.Errorf("its status names no problem: %s", status)
					}
					if _, body := get(fmt.Sprint(n.URL, "/objects/", object.Sum([]byte(sound)))); body != sound {
						t.Error("it lacks the rest of that version")
					}
				}
			})
		})
	}
}

func TestANodeJoinsAfterASupersededVersionHasLostAnObject(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		content := noise(1, 1000)
		c.Publish(files{"f": content})
		c.Publish(files{"f": "sound"})
		c.Nodes[0].Stop()
		rot(t, c.Nodes[0], content)
		c.Nodes[0].Start()
		added := c.AddMember()
		time.Sleep(time.Minute)
		if status, _ := get(added.URL + "/v/2/f"); status != http.StatusOK {
			t.Errorf("the new node answers %d", status)
		}
	})
}

func TestASmallPublishOnAHeadThatNoFollowerHasWholeBlocksNothing(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		leader, behind := c.Leader(), follower(c)
		behind.AwaitVersion(c.Publish(files{"a": "one"}))
		behind.Stop()
		lost := noise(1, 600_000)
		c.Publish(files{"f": lost})
		for _, n := range otherNodes(c, leader) {
			n.Stop()
		}
		rot(t, leader, lost[:100])
		behind.Start()
		time.Sleep(time.Minute)
		wantRefusal(t, overwrite(t, c.Client(c.AdminKey), files{"g": "beside the lost file"}), "slipway verify")
		testrepo.Must(leader.Reader().Head(t.Context(), true))
		wantFiles(t, behind, c.Publish(files{"f": "mended"}), files{"a": "one", "f": "mended"})
	})
}
