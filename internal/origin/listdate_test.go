package origin_test

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testcluster"
	"github.com/harborline/slipway/internal/testrepo"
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

func TestASlowLeadersListIsDatedAgainOnceMostClocksAreRight(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		old, stopped := replaceLeader(c, -time.Hour)
		slow := c.Leader()
		for _, n := range otherNodes(c, slow) {
			n.ClockError.Store(0)
		}
		old.Start()
		time.Sleep(15 * time.Second)
		if c.Leader() != slow {
			t.Fatal("the leader has changed")
		}
		dated := listTime(t, c)
		if !dated.After(stopped) || dated.After(time.Now()) {
			t.Errorf("the list is dated %v after the last leader stopped", dated.Sub(stopped))
		}
		time.Sleep(5 * time.Second)
		if !listTime(t, c).Equal(dated) {
			t.Error("an unchanged list was signed again")
		}
	})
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
