package origin_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// vouchForOldMajority starts two nodes on disks that lack version 2, which a mirror has.
func vouchForOldMajority(t *testing.T, c *cluster, mirrorTakes time.Duration) []*testcluster.Node {
	freeze := listMirror(t, c, c.Publish(files{"f": "one"}), mirrorTakes)
	time.Sleep(time.Minute) // for the list to be saved
	current, old := c.Nodes[2], c.Nodes[:2]
	restores := []func(){backUp(t, old[0]), backUp(t, old[1])}
	old[0].AwaitVersion(c.Publish(files{"f": "two"}))
	freeze()
	current.Stop()
	for i, n := range old {
		restores[i]()
		n.Reboot()
	}
	for _, n := range old {
		n.Start()
		check(t, c.Admin.Vouch(t.Context(), n.Address))
	}
	return old
}

// To the two nodes this is a power cut that the third has not come back from.
func TestAMajorityOnOldDisksAsksItsMirrorsBeforeItSigns(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		old := vouchForOldMajority(t, c, 0)
		wantNoPublish(t, c)
		awaitProblem(t, old[0], "shown a signed version 2")
	})
}

func TestASilentMirrorCostsABareMajorityLittle(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		freeze := listMirror(t, c, c.Publish(files{"f": "one"}), time.Minute)
		time.Sleep(time.Minute)
		freeze()
		for _, n := range c.Nodes {
			n.Stop()
		}
		c.Nodes[0].Start()
		c.Nodes[1].Start()
		c.Leader()
		began := time.Now()
		c.Publish(files{"f": "two"})
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("the first publish took %v", took)
		}
	})
}

func TestALeaderThatMissesAMemberSoonHearsADistantMirror(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		old := vouchForOldMajority(t, c, 2*time.Second)
		time.Sleep(10 * time.Second)
		wantNoPublish(t, c)
		awaitProblem(t, old[0], "shown a signed version 2")
	})
}

func TestASilentMirrorsTimePassesWhileRestartedNodesElect(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		freeze := listMirror(t, c, c.Publish(files{"f": "one"}), time.Minute)
		time.Sleep(time.Minute)
		freeze()
		for _, n := range c.Nodes {
			n.Reboot()
			n.Distance(75 * time.Millisecond)
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		began := time.Now()
		begin(t, c.Client(c.AdminKey))
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("publishing resumed after %v", took)
		}
	})
}

func TestASilentMirrorsTimePassesWhileANewLeadersFollowerCatchesUp(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		freeze := listMirror(t, c, c.Publish(files{"f": "one"}), time.Minute)
		time.Sleep(time.Minute)
		freeze()
		old := c.Leader()
		behind := otherNodes(c, old)[0]
		behind.Stop()
		c.Publish(files{"a/b/c/d": "two"})
		old.Stop()
		behind.Distance(75 * time.Millisecond)
		behind.Start()
		c.Leader()
		began := time.Now()
		testrepo.Must(control.Leads.Do(t.Context(), c.Client(c.AdminKey), control.None{}))
		if took := time.Since(began); took > 1600*time.Millisecond { // the catch-up takes 1.3 s
			t.Errorf("it took calls %v after its election", took)
		}
	})
}

func TestAMirrorThatFallsSilentAfterAnsweringRestartedNodesCostsNothing(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		var silentFrom atomic.Pointer[time.Time]
		version := c.Publish(files{"f": "one"})
		c.Nodes[0].AwaitVersion(version)
		_, head := get(c.Nodes[0].URL + wire.PathHead)
		mirror := newStandIn(t, c, "fickle", c.Nodes[0], func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set(wire.HeaderProtocol, wire.Protocol)
				switch from := silentFrom.Load(); {
				case from == nil:
					next.ServeHTTP(w, r)
				case time.Now().After(*from):
					<-r.Context().Done()
				case r.URL.Path == wire.PathHead:
					_, _ = io.WriteString(w, head)
				default:
					http.NotFound(w, r)
				}
			})
		})
		for range 60 { // until the list is saved
			mirror.checkIn(version)
			time.Sleep(time.Second)
		}
		for _, n := range c.Nodes {
			n.Reboot()
			n.Distance(75 * time.Millisecond)
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		began := time.Now()
		silentFrom.Store(new(began.Add(time.Second)))
		c.Leader() // which takes one round of votes, or by chance several
		elected := time.Now()
		begin(t, c.Client(c.AdminKey))
		if took := time.Since(elected); took > 500*time.Millisecond || time.Since(began) > 5*time.Second {
			t.Errorf("publishing resumed %v after the election, and %v after the start", took, time.Since(began))
		}
	})
}
