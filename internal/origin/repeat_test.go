package origin_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAnIDStandsForOneChangeAfterItsVersionHasExpired(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Retention: 2 * time.Second})
	client := c.Client(c.AdminKey)
	job := func(built files) change {
		return change{Request: request{Name: "zlib-1", Overwrite: true, TakesRebuilt: true}, Files: built}
	}
	testrepo.Must(job(files{"index": "1", "pool/amd64": "1"}).Send(t.Context(), client))
	c.Publish(files{"index": "2"}, "pool")
	awaitExpiryOf(t, client, 1)
	if again, err := job(files{"index": "3", "pool/amd64": "3"}).Send(t.Context(), client); err != nil || again.Version != 1 || !again.Rebuilt {
		t.Errorf("the same job got %+v, %v", again, err)
	}
	_, err := job(files{"index": "3", "pool/arm64": "3"}).Send(t.Context(), client)
	wantRefusal(t, err, "another change")
}

func awaitExpiryOf(t *testing.T, client *control.Client, version uint64) {
	testcluster.Eventually(t, func() error {
		if _, err := (change{Request: request{Base: version, DryRun: true}}).Send(t.Context(), client); !errors.Is(err, fail.ErrExpired) {
			return errors.Join(errors.New("it has yet to expire"), err)
		}
		return nil
	})
}

func TestAnIDThatChangedNothingSwallowsNoChangeOnceItsVersionExpires(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Retention: 2 * time.Second})
	client := c.Client(c.AdminKey)
	job := change{Request: request{Name: "nightly", Overwrite: true, TakesRebuilt: true}, Files: files{"a": "1"}}
	c.Publish(job.Files)
	testrepo.Must(job.Send(t.Context(), client))
	c.Publish(files{"a": "2"})
	awaitExpiryOf(t, client, 1)
	if again, err := job.Send(t.Context(), client); err != nil || again.Version != 1 || again.Rebuilt {
		t.Errorf("the same job got %+v, %v", again, err)
	}
	job.Files = files{"arm64/zlib": "z"}
	_, err := job.Send(t.Context(), client)
	wantRefusal(t, err, "give it a new id")
}

func TestACopyIsKnownByItsIDOnceItsVersionExpires(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Retention: 2 * time.Second})
	client := c.Client(c.AdminKey)
	c.Publish(files{"testing/bin": "bin", "testing/doc": "doc", "stable/doc": "doc"})
	list := control.NewCopyWriter()
	for _, name := range []string{"bin", "doc"} {
		check(t, list.Add(control.Copy{Source: "testing/" + name, Dest: "stable/" + name}))
	}
	job := change{Request: request{Name: "promote", Intent: &control.Intent{Copies: &control.Copies{List: testrepo.Must(list.Finish())}}}}
	testrepo.Must(job.Send(t.Context(), client))
	c.Publish(nil, "stable/doc")
	awaitExpiryOf(t, client, 2)
	if again, err := job.Send(t.Context(), client); err != nil || again.Version != 2 {
		t.Errorf("the same job got %+v, %v", again, err)
	}
}

func TestARepeatedCopyGetsItsVersionWhateverItsSourceHasGained(t *testing.T) {
	t.Parallel()
	for _, move := range []bool{false, true} {
		testcluster.Simulate(t, testcluster.Options{Retention: 2 * time.Second}, func(t *testing.T, c *cluster) {
			client := c.Client(c.AdminKey)
			c.Publish(files{"testing/old": "1"})
			job := change{Request: request{Name: "promote", TakesRebuilt: true, Intent: copying(0, control.Copy{Source: "testing", Dest: "stable", Move: move})}}
			testrepo.Must(job.Send(t.Context(), client))
			c.Publish(files{"testing/new": "2"})
			for range 2 {
				if again, err := job.Send(t.Context(), client); err != nil || again.Version != 2 || !again.Repeated || again.Rebuilt {
					t.Errorf("the job got %+v, %v", again, err)
				}
				awaitExpiryOf(t, client, 2)
			}
		})
	}
}

// Its publishers never wait. As in TestOnRealTimers, it runs apart from the other tests.
func TestARerunThatQueuesBehindItsRevertDoesNotUndoIt(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Nodes: 3})
	client := c.Client(c.AdminKey)
	c.Publish(files{"old": ""})
	for i := range 20 {
		job := change{Files: files{fmt.Sprint("bad", i): ""}}
		first := testrepo.Must(job.Send(t.Context(), client))
		var reruns sync.WaitGroup
		for range 4 {
			reruns.Go(func() {
				again, err := first, error(nil)
				for err == nil && again.Version == first.Version {
					again, err = job.Send(t.Context(), client)
				}
				if err == nil {
					t.Errorf("version %d undid the revert of %d", again.Version, first.Version)
				}
			})
		}
		testrepo.Must(change{Request: request{Revert: first.Version}}.Send(t.Context(), client))
		reruns.Wait()
	}
}
