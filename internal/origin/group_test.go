package origin_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

const (
	roundTrip = 80 * time.Millisecond
	builders  = 40
)

// acrossRegions runs a test on three nodes that are a roundTrip apart, and have one version.
func acrossRegions(t *testing.T, test func(*testing.T, *cluster)) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"index": "first", "bad": "malware"})
		for _, n := range c.Nodes {
			n.Distance(roundTrip / 2)
		}
		time.Sleep(3 * time.Second)
		test(t, c)
	})
}

// A wave is publishes that start at one moment.
type wave struct {
	running  sync.WaitGroup
	changes  [builders]change
	outcomes [builders]control.Outcome
	errs     [builders]error
}

func ownFile(i int) change {
	return change{Files: files{fmt.Sprint("pool/", i): fmt.Sprint("package ", i)}}
}

func startWave(t *testing.T, each func(i int) (*control.Client, change)) *wave {
	w := new(wave)
	for i := range builders {
		client, change := each(i)
		w.changes[i] = change
		w.running.Go(func() { w.outcomes[i], w.errs[i] = change.Send(t.Context(), client) })
	}
	return w
}

// finish checks that the versions after the first are exactly those that were acknowledged, each with its own files, on every node.
func (w *wave) finish(t *testing.T, c *cluster) (made int) {
	t.Helper()
	w.running.Wait()
	last := c.Publish(files{"last": "one"})
	madeBy := map[uint64]int{}
	for i, outcome := range w.outcomes {
		if w.errs[i] != nil || !outcome.Made || outcome.Repeated {
			continue
		}
		if other, taken := madeBy[outcome.Version]; taken {
			t.Errorf("publishes %d and %d both made version %d", other, i, outcome.Version)
		}
		madeBy[outcome.Version] = i
		for _, n := range c.Nodes {
			own := files{fmt.Sprint("pool/", i): w.changes[i].Files[fmt.Sprint("pool/", i)]}
			if w.changes[i].Name != "" {
				own = w.changes[i].Files
			}
			wantFiles(t, n, outcome.Version, own)
			wantFiles(t, n, last, own)
			for path := range own {
				awaitStatus(t, fmt.Sprint(n.URL, "/v/", outcome.Version-1, "/", path), http.StatusNotFound)
			}
		}
	}
	if int(last)-2 != len(madeBy) {
		t.Errorf("%d versions were made, and %d acknowledged", last-2, len(madeBy))
	}
	return len(madeBy)
}

func (w *wave) wantOnly(t *testing.T, i int, refusal error) {
	t.Helper()
	if err := w.errs[i]; err != nil && !errors.Is(err, refusal) {
		t.Errorf("publish %d: %v", i, err)
	}
}

func wantRoundTrips(t *testing.T, began time.Time, most float64) {
	t.Helper()
	if took := float64(time.Since(began)) / float64(roundTrip); took > most {
		t.Errorf("it took %.1f round trips on the simulated clock, not %.1f", took, most)
	}
}

// throughoutAWave runs a test with a pause that ends at each stage of one.
func throughoutAWave(t *testing.T, test func(t *testing.T, c *cluster, pause time.Duration)) {
	t.Parallel()
	for pause := roundTrip / 8; pause < 3*roundTrip; pause += roundTrip / 2 {
		t.Run(pause.String(), func(t *testing.T) {
			acrossRegions(t, func(t *testing.T, c *cluster) { test(t, c, pause) })
		})
	}
}

func TestASmallPublishCommitsInOneRoundTrip(t *testing.T) {
	acrossRegions(t, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		small := change{Request: request{ID: begin(t, client)}, Files: files{"a/b/c/d": noise(1, 200_000)}}
		began := time.Now()
		_, err := small.Send(t.Context(), client)
		check(t, err)
		wantRoundTrips(t, began, 1.2)
	})
}

func TestEachPublishOfAGroupHasItsOwnOutcome(t *testing.T) {
	acrossRegions(t, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		began := time.Now()
		w := startWave(t, func(i int) (*control.Client, change) {
			next := ownFile(i)
			switch i % 4 {
			case 1: // of which one wins
				next.Base = 1
				next.Files["index"] = fmt.Sprint(i)
			case 2: // of which one lands, and the others repeat it
				next = change{Request: request{Name: "nightly"}, Files: files{"nightly": "build"}}
			case 3:
				next.Files = files{"bad": "malware"} // which it holds
			}
			return client, next
		})
		w.running.Wait()
		wantRoundTrips(t, began, 4.5)
		if made := w.finish(t, c); made != builders/4+2 {
			t.Errorf("%d versions were made", made)
		}
		for i := range builders {
			w.wantOnly(t, i, []error{nil, fail.ErrConflict, nil, nil}[i%4])
			if i%4 == 2 && w.outcomes[i].Version != w.outcomes[2].Version {
				t.Errorf("one id gave versions %d and %d", w.outcomes[i].Version, w.outcomes[2].Version)
			}
		}
		if acts := actsOf(t, c, control.RecordQuery{}); len(acts) != builders/4+4 {
			t.Errorf("the record has %q", acts)
		}
	})
}

func TestALeaderThatIsLostInsideAGroupLosesNoPublish(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*cluster, *testcluster.Node) (undo func()){
		"killed":  func(_ *cluster, n *testcluster.Node) func() { n.Stop(); return n.Start },
		"cut off": (*cluster).Isolate,
	} {
		t.Run(name, func(t *testing.T) {
			throughoutAWave(t, func(t *testing.T, c *cluster, pause time.Duration) {
				client, leader := c.Client(c.AdminKey), c.Leader()
				ids := make([]string, builders)
				for i := range ids {
					ids[i] = begin(t, client)
				}
				w := startWave(t, func(i int) (*control.Client, change) {
					return client, change{Request: request{ID: ids[i]}, Files: ownFile(i).Files}
				})
				time.Sleep(pause)
				undo := strike(c, leader)
				w.running.Wait()
				for i, err := range w.errs {
					if errors.Is(err, control.ErrIncomplete) { // the upload went with the leader
						w.outcomes[i], w.errs[i] = w.changes[i].Send(t.Context(), client)
					}
					check(t, w.errs[i])
				}
				undo()
				w.finish(t, c)
			})
		})
	}
}

func TestARevocationInsideAGroupStopsOnlyThatKey(t *testing.T) {
	throughoutAWave(t, func(t *testing.T, c *cluster, pause time.Duration) {
		clients := []*control.Client{c.Client(c.AdminKey), c.Client(c.Grant(credential.Publisher, "builder"))}
		var revoking sync.WaitGroup
		revoking.Go(func() {
			time.Sleep(roundTrip)
			_, err := control.Revoke.Do(t.Context(), clients[0], "builder")
			check(t, err)
		})
		time.Sleep(pause)
		w := startWave(t, func(i int) (*control.Client, change) { return clients[i%2], ownFile(i) })
		revoking.Wait()
		w.finish(t, c)
		for i := range builders {
			w.wantOnly(t, i, []error{nil, control.ErrDenied}[i%2])
			if i%2 == 1 && pause > roundTrip {
				wantError(t, w.errs[i], control.ErrDenied)
			}
		}
	})
}

func TestATakedownInsideAGroupReachesEveryVersion(t *testing.T) {
	throughoutAWave(t, func(t *testing.T, c *cluster, pause time.Duration) {
		client := c.Client(c.AdminKey)
		var ordering sync.WaitGroup
		ordering.Go(func() {
			time.Sleep(roundTrip)
			takeDownBad(t, c)
		})
		time.Sleep(pause)
		w := startWave(t, func(i int) (*control.Client, change) {
			next := ownFile(i)
			if i%2 == 1 {
				next.Files[fmt.Sprint("copy/", i)] = "malware"
			}
			return client, next
		})
		ordering.Wait()
		w.finish(t, c)
		for i, outcome := range w.outcomes {
			w.wantOnly(t, i, []error{nil, fail.ErrTakenDown}[i%2])
			for _, n := range c.Nodes {
				if i%2 == 1 && outcome.Made {
					awaitStatus(t, fmt.Sprint(n.URL, "/v/", outcome.Version, "/copy/", i), http.StatusUnavailableForLegalReasons)
				}
			}
		}
		wantErased(t, c, "malware")
	})
}

func TestDisksThatFillInsideAGroupLoseNoPublish(t *testing.T) {
	t.Parallel()
	for name, full := range map[string]func(*cluster) []*testcluster.Node{
		"leader":    func(c *cluster) []*testcluster.Node { return []*testcluster.Node{c.Leader()} },
		"followers": func(c *cluster) []*testcluster.Node { return otherNodes(c, c.Leader()) },
	} {
		t.Run(name, func(t *testing.T) {
			throughoutAWave(t, func(t *testing.T, c *cluster, pause time.Duration) {
				client, nodes := c.Client(c.AdminKey), full(c)
				w := startWave(t, func(i int) (*control.Client, change) {
					return client, change{Request: request{Name: fmt.Sprint(i)}, Files: ownFile(i).Files}
				})
				time.Sleep(pause)
				for _, n := range nodes {
					diskOf(n).fill()
				}
				time.Sleep(20 * time.Second)
				for _, n := range nodes {
					diskOf(n).mend()
					diskOf(n).room.Store(1 << 40)
				}
				w.running.Wait()
				for i, err := range w.errs {
					if err != nil {
						w.outcomes[i], w.errs[i] = w.changes[i].Send(t.Context(), client)
					}
					check(t, w.errs[i])
				}
				w.finish(t, c)
			})
		})
	}
}
