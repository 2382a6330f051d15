package origin_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// Builders add to a folder, and race to move all of it away and to tag the result, while versions expire and leaders lose their disks.
func TestMovesAndTagsUnderLoadSurviveLeaders(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Nodes: 3, Retention: time.Second})
	ctx := t.Context()
	var mu sync.Mutex
	added := map[object.ID]uint64{} // the version that has each file first
	tagged := map[string]uint64{}
	var tags atomic.Int32

	step := func(client *control.Client, name string) error {
		outcome, err := testcluster.Change{Files: map[string]string{"incoming/" + name: name}}.Send(ctx, client)
		if err != nil {
			t.Error(err) // an addition loses no race
			return nil
		}
		mu.Lock()
		added[object.Sum([]byte(name))] = outcome.Version
		mu.Unlock()
		tag := fmt.Sprint("tag", tags.Load())
		ticket, err := client.Begin(ctx)
		if err != nil {
			return err
		}
		intent := copying(0, control.Copy{Source: "incoming", Dest: "done/" + name, Move: true})
		moved, moveErr := client.Publish(ctx, control.Request{ID: ticket.ID, Intent: intent, Overwrite: true, AllowMassDelete: true}, nil)
		version, err := client.Tag(ctx, control.Tagging{Name: tag, Version: max(moved.Version, outcome.Version)})
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if other, taken := tagged[tag]; taken && other != version {
			return fmt.Errorf("%s was given to versions %d and %d", tag, other, version)
		}
		tagged[tag] = version
		tags.Add(1)
		return moveErr
	}
	loading, stop := context.WithCancel(ctx)
	var builders sync.WaitGroup
	defer builders.Wait()
	defer stop()
	for builder := range 4 {
		client := c.Client(c.AdminKey)
		builders.Go(func() {
			for i := 0; loading.Err() == nil; i++ {
				err := step(client, fmt.Sprint(builder, "-", i))
				lostRace := errors.Is(err, fail.ErrConflict) || errors.Is(err, fail.ErrNotFound) || errors.Is(err, fail.ErrExpired)
				if err != nil && !lostRace {
					t.Error(err)
				}
				time.Sleep(time.Duration(builder) * 20 * time.Millisecond)
			}
		})
	}
	for range 3 {
		enough := tags.Load() + 15
		testcluster.Eventually(t, func() error {
			if tags.Load() < enough {
				return errors.New("too few tags are made")
			}
			return nil
		})
		leader := c.Leader()
		leader.Stop()
		leader.Wipe()
		leader.Start()
		leader.AwaitVersion(1)
	}
	stop()
	builders.Wait()

	reader := testrepo.Must(session.Open(session.Options{Repo: c.Repo, StateDir: t.TempDir(), Timeout: testcluster.Timeout}))
	defer reader.Close()
	moves := 0
	for tag, version := range tagged {
		if got := testrepo.Must(reader.Tagged(ctx, tag)); got != version {
			t.Fatalf("%s means %d, not %d", tag, got, version)
		}
		s := testrepo.Must(reader.At(ctx, version))
		copies := map[object.ID]int{}
		for item, err := range s.Tree().Walk(ctx, "") {
			copies[testrepo.Must(item, err).Sum]++
			if manifest.Within(item.Path, "done") {
				moves++
			}
		}
		s.Close()
		for file, since := range added {
			if (since <= version) != (copies[file] == 1) {
				t.Fatalf("version %d has %d copies of the file of version %d", version, copies[file], since)
			}
		}
	}
	if moves == 0 {
		t.Error("no move landed")
	}
	t.Logf("%d files, %d tags", len(added), len(tagged))
}

func TestANodeThatHasYetToShowATagDoesNotDenyIt(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		client, patient := c.Client(c.AdminKey), follower(c)
		c.Publish(files{"f": "one"})
		patient.AwaitVersion(1)
		time.Sleep(5 * time.Second)
		diskOf(patient).onWrite(func() error { return syscall.ENOSPC })
		defer diskOf(patient).mend()
		testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey)) // whose key list it must save before it shows the next checkpoint
		testrepo.Must(client.Tag(t.Context(), control.Tagging{Name: "new", Version: 1}))
		if status, body := get(patient.URL + "/v/new/f"); status == http.StatusNotFound {
			t.Errorf("it says: %s", body)
		}
	})
}
