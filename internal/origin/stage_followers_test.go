package origin_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// It costs 2 s once, to notice. After that the next in the chain waits 0.2 s for it, as in any large publish.
func TestALostFollowerDoesNotHoldUpAStagesBuilders(t *testing.T) {
	faults := map[string]func(*cluster, *testcluster.Node){
		"dead":     func(_ *cluster, n *testcluster.Node) { n.Stop() },
		"cut off":  func(c *cluster, n *testcluster.Node) { c.Isolate(n) },
		"deaf":     func(c *cluster, n *testcluster.Node) { c.Leader().Cut(n) },
		"crawling": func(_ *cluster, n *testcluster.Node) { n.Throttle(1000) },
		"full": func(_ *cluster, n *testcluster.Node) {
			diskOf(n).noNewPacks.Store(true)
			diskOf(n).room.Store(0)
		},
	}
	for name, strike := range faults {
		for place := range 2 { // in the chain
			t.Run(fmt.Sprint(name, " ", place), func(t *testing.T) {
				onDisks(t, 3, func(t *testing.T, c *cluster) {
					c.Publish(files{"f": "first"})
					client := c.Client(c.AdminKey)
					add := func(seed byte) time.Duration {
						began := time.Now()
						id := testrepo.Must(client.BeginWith(t.Context(), control.Opening{Staged: true})).ID
						testrepo.Must(change{Request: request{ID: id, Stage: "next"}, Files: files{fmt.Sprint("g", seed): noise(seed, 80_000)}}.Send(t.Context(), client))
						return time.Since(began)
					}
					add(0)
					strike(c, otherNodes(c, c.Leader())[place])
					if took := add(1); took > 3*time.Second {
						t.Errorf("the first addition took %v", took)
					}
					for seed := range byte(2) {
						if took := add(2 + seed); took > time.Second {
							t.Errorf("a later one took %v", took)
						}
						time.Sleep(5 * time.Second) // until its batch is given up
					}
				})
			})
		}
	}
}

func TestAStagesBytesPauseForAVersions(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		followers := otherNodes(c, c.Leader())
		for _, n := range followers {
			n.Distance(4 * time.Millisecond)
		}
		client := c.Client(c.AdminKey)
		builder := testrepo.Must(client.BeginWith(t.Context(), control.Opening{Staged: true})).ID
		fix := testrepo.Must(client.Begin(t.Context())).ID
		upload := func(request string, seed byte, copies int) object.ID {
			chunk := object.New([]byte(noise(seed, 100_000))).Record
			if err := client.Upload(t.Context(), request, slices.Repeat([]object.Record{chunk}, copies)); err != nil {
				t.Fatal(err)
			}
			return chunk.ID
		}

		onItsWay := upload(builder, 1, 1)
		time.Sleep(time.Millisecond) // so a follower has been told, and has yet to ask
		upload(fix, 2, 20)           // which is worth a second
		began := time.Now()
		time.Sleep(500 * time.Millisecond)
		for _, n := range followers {
			if askStore(t, c, n, onItsWay) == http.StatusOK {
				t.Error("a batch went on")
			}
		}
		upload(builder, 3, 1)
		if took := time.Since(began); took < 900*time.Millisecond || took > 2*time.Second {
			t.Errorf("the next upload ended after %v", took)
		}
		for _, n := range followers {
			awaitStored(t, c, n, onItsWay, http.StatusOK)
		}
	})
}

func TestNoStagePausesJustAfterAFailover(t *testing.T) {
	wantNoPauseAfter(t, func(c *cluster) { c.Leader().Stop() })
}

func TestNoStagePausesJustAfterAllNodesHaveRestarted(t *testing.T) {
	wantNoPauseAfter(t, func(c *cluster) {
		for _, n := range c.Nodes {
			n.Stop()
		}
		for _, n := range c.Nodes {
			n.Start()
		}
	})
}

func wantNoPauseAfter(t *testing.T, fault func(*cluster)) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		time.Sleep(time.Second)
		fault(c)
		client := c.Client(c.AdminKey)
		builder := testrepo.Must(client.BeginWith(t.Context(), control.Opening{Staged: true})).ID
		fix := begin(t, client)
		chunks := slices.Repeat([]object.Record{object.New([]byte(noise(1, 100_000))).Record}, 20)
		check(t, client.Upload(t.Context(), fix, chunks))
		began := time.Now()
		check(t, client.Upload(t.Context(), builder, chunks))
		if took := time.Since(began); took > 200*time.Millisecond {
			t.Errorf("the builder's upload took %v", took)
		}
	})
}

// timeAddition returns how long it takes to add so many bytes to a stage.
func timeAddition(t *testing.T, c *cluster, size int) time.Duration {
	client := c.Client(c.AdminKey)
	began := time.Now()
	id := testrepo.Must(client.BeginWith(t.Context(), control.Opening{Staged: true})).ID
	testrepo.Must(change{Request: request{ID: id, Stage: "next"}, Files: files{"g": noise(1, size)}}.Send(t.Context(), client))
	return time.Since(began)
}

// The throttle stands for the slow start of the followers' own connections.
func TestALoneBuildersUploadTakesIdleLanes(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		c.Leader().Distance(roundTrip / 2)
		for _, n := range otherNodes(c, c.Leader()) {
			n.Throttle(20_000)
		}
		time.Sleep(20 * time.Second) // for the leader to notice
		if took := timeAddition(t, c, 3_000_000); took > 2*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestASlowFollowerThatNeverStallsHoldsNoBuilderForFiveSeconds(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		time.Sleep(time.Second) // for all to be proven
		otherNodes(c, c.Leader())[1].Throttle(100_000)
		client := c.Client(c.AdminKey)
		began := time.Now()
		id := testrepo.Must(client.BeginWith(t.Context(), control.Opening{Staged: true})).ID
		all := files{}
		for i := range 8 { // so a batch arrives each second
			name := fmt.Sprint("g", i)
			all[name] = noise(byte(i), (i+1)*100_000)
			records, _, err := change{Files: files{name: all[name]}}.Build()
			check(t, err)
			check(t, client.Upload(t.Context(), id, records))
		}
		testrepo.Must(change{Request: request{ID: id, Stage: "next"}, Files: all}.Send(t.Context(), client))
		if took := time.Since(began); took > 4*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}
