package origin_test

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func listTime(t *testing.T, c *cluster) time.Time {
	note := testrepo.Must(c.Leader().Reader().Mirrors(t.Context()))
	return testrepo.Must(testrepo.Must(c.Repo.Chain()).OpenMirrors(note)).Time
}

// replaceLeader stops the leader once the others' clocks are wrong, and returns it with the time. A list
// that it signed just then may have reached only clients.
func replaceLeader(c *cluster, clockError time.Duration) (*testcluster.Node, time.Time) {
	c.Publish(files{"f": "one"})
	time.Sleep(5 * time.Second)
	old := c.Leader()
	for _, n := range otherNodes(c, old) {
		n.ClockError.Store(int64(clockError))
	}
	old.Stop()
	stopped := time.Now()
	time.Sleep(20 * time.Second)
	return old, stopped
}

// Only the test holds the old leader's last list, as a client might. No clock that is left is right.
func TestANewLeadersListOutranksOneThatItNeverSaw(t *testing.T) {
	for _, slow := range []time.Duration{50 * time.Second, time.Hour} {
		t.Run(slow.String(), func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				listMirror(t, c, c.Publish(files{"f": "one"}), 0)
				time.Sleep(10 * time.Second)
				old := c.Leader()
				for _, n := range otherNodes(c, old) {
					n.ClockError.Store(int64(-slow))
				}
				grants := testrepo.Must(control.ReadGrants.Do(t.Context(), c.Client(c.AdminKey), control.GrantQuery{}))
				testrepo.Must(control.Revoke.Do(t.Context(), c.Client(c.AdminKey), grants[0].Name))
				last := listTime(t, c)
				old.Stop()
				time.Sleep(30 * time.Second)
				dated := listTime(t, c)
				if !dated.After(last) {
					t.Errorf("the new leader's list is dated %v before the last", last.Sub(dated))
				}
				time.Sleep(5 * time.Second)
				if !listTime(t, c).Equal(dated) {
					t.Error("an unchanged list was signed again")
				}
			})
		})
	}
}

func TestAFastFollowerDatesNoListAhead(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		old, _ := replaceLeader(c, 0)
		for _, n := range otherNodes(c, c.Leader()) {
			if n != old {
				n.ClockError.Store(int64(time.Hour))
			}
		}
		time.Sleep(15 * time.Second)
		if ahead := time.Until(listTime(t, c)); ahead > 0 {
			t.Errorf("the list is dated %v ahead", ahead)
		}
	})
}
