package origin_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testbug"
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

// topOfRecord stops a node, and returns the top node of its audit log.
func topOfRecord(t *testing.T, n *testcluster.Node) object.Object {
	n.Stop()
	objects := testrepo.Must(store.Open(filepath.Join(n.Dir, store.DirName), store.Options{}))
	defer objects.Close()
	id := objects.Refs(refs.Record)[0].Tree
	top, _ := objects.Get(t.Context(), id) // or no data, once it has rotted
	top.ID = id
	return top
}

// withDamagedRecord runs a test on one node, whose record has lost its top.
func withDamagedRecord(t *testing.T, test func(_ *testing.T, _ *cluster, lost object.ID)) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 1, Retention: 10 * time.Second}, func(t *testing.T, c *cluster) {
		first := c.Nodes[0]
		c.Publish(files{"f": "one"})
		c.Publish(files{"f": "two"})
		time.Sleep(time.Minute)
		top := topOfRecord(t, first)
		rot(t, first, string(top.Data))
		first.Start()
		test(t, c, top.ID)
	})
}

func TestADamagedRecordTakesNewSegments(t *testing.T) {
	withDamagedRecord(t, func(t *testing.T, c *cluster, lost object.ID) {
		c.Publish(files{"f": "three"})
		c.Publish(files{"g": "four"})
		time.Sleep(time.Minute)
		want := []string{`unknown lost 0 "the recor" []`, `admin publish 3 "" [f]`, `admin publish 4 "" [g]`}
		wantActs(t, c, control.RecordQuery{}, want...)

		first, added := c.Nodes[0], c.AddMember()
		time.Sleep(time.Minute)
		check(t, c.Admin.RemoveMember(t.Context(), first.Address))
		added.Stop()
		objects := testrepo.Must(store.Open(filepath.Join(added.Dir, store.DirName), store.Options{}))
		defer objects.Close()
		if kept := objects.Refs(refs.Record); len(kept) != 2 || (kept[0].Tree == lost) == (kept[1].Tree == lost) {
			t.Errorf("a new node has %v, and not the damaged volume and another", kept)
		}
	})
}

func TestANodeJoinsPastADamagedRecord(t *testing.T) {
	withDamagedRecord(t, func(t *testing.T, c *cluster, _ object.ID) {
		first, added := c.Nodes[0], c.AddMember()
		time.Sleep(time.Minute)
		wantFiles(t, added, 2, files{"f": "two"})
		for _, alone := range []bool{false, true} {
			if alone {
				check(t, c.Admin.RemoveMember(t.Context(), first.Address))
				c.Repo.Origins = []string{added.Address}
			}
			added.Stop()
			added.Start()
			want := files{"f": fmt.Sprint(alone)}
			wantFiles(t, added, c.Publish(want), want)
		}
	})
}

func TestANodeThatDidWithoutAnObjectRestartsBesideADeadNode(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		lost := noise(1, 1000)
		c.Publish(files{"f": lost})
		stopAll(c, c.Publish(files{"f": "sound"}))
		dead, replaced := c.Nodes[0], c.Nodes[2]
		rot(t, dead, lost)
		rot(t, c.Nodes[1], lost)
		replaced.Wipe()
		for _, n := range c.Nodes {
			n.Start()
		}
		replaced.AwaitVersion(2)
		dead.Stop()
		for i := range 2 {
			replaced.Stop()
			replaced.Start()
			c.Publish(files{"g": fmt.Sprint(i)})
		}
	})
}

func TestNodesJoinPastADamagedStage(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client, lost := c.Client(c.AdminKey), noise(1, 1000)
		c.Publish(files{"f": "one"})
		damaged := stageFiles(t, client, "damaged", files{"a/lost": lost, "a/kept": "kept"})
		sound := stageFiles(t, client, "sound", files{"g": "staged"})
		first := c.Nodes[0]
		rot(t, first, lost)
		added := []*testcluster.Node{c.AddMember(), c.AddMember()}
		time.Sleep(time.Minute)
		first.Stop()
		added[0].Stop()
		added[0].Start()

		client = c.Client(c.AdminKey)
		landed, err := landStage(t, client, sound)
		check(t, err)
		wantFiles(t, added[0], landed.Version, files{"f": "one", "g": "staged"})
		if _, err := landStage(t, client, damaged); err == nil {
			t.Fatal("a stage landed without one of its files")
		}
		landed, err = landStage(t, client, stageFiles(t, client, "damaged", files{"again": lost}))
		check(t, err)
		wantFiles(t, added[1], landed.Version, files{"a/lost": lost, "a/kept": "kept"})
	})
}

func TestKnownANodeJoinsPastADamagedHead(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		lost := noise(1, 1000)
		c.Publish(files{"f": "one"})
		c.Publish(files{"g": lost})
		rot(t, c.Nodes[0], lost)
		added := c.AddMember()
		time.Sleep(time.Minute)
		var fault error
		if status, _ := get(added.URL + "/v/1/f"); status != http.StatusOK {
			fault = fmt.Errorf("the new node answers %d", status)
		}
		testbug.Known(t, "lost-object-keeps-new-nodes-out", fault)
	})
}

func TestADamagedStageTakesAdditionsOnceNodesHaveJoined(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		lost, want := noise(1, 1000), files{"f": "one", "a/kept": "kept", "later": "later"}
		c.Publish(files{"f": "one"})
		stageFiles(t, c.Client(c.AdminKey), "damaged", files{"a/lost": lost, "a/kept": "kept"})
		stageFiles(t, c.Client(c.AdminKey), "damaged", files{"later": "later"})
		first := c.Nodes[0]
		rot(t, first, lost)
		added := []*testcluster.Node{c.AddMember(), c.AddMember()}
		time.Sleep(time.Minute)
		add := func(ctx context.Context) (time.Duration, error) {
			path, began := fmt.Sprint("b/", len(want)), time.Now()
			content := noise(byte(len(want)), 100_000)
			_, err := change{Request: request{Stage: "damaged"}, Files: files{path: content}}.Send(ctx, c.Client(c.AdminKey))
			if err == nil {
				want[path] = content
			}
			return time.Since(began), err
		}
		testrepo.Must(add(t.Context()))
		first.Stop() // so that a node which has joined must lead, and have all that was added
		testrepo.Must(add(t.Context()))
		for i, n := range added {
			n.DelayFrom(added[1-i], 100*time.Millisecond)
		}
		testrepo.Must(add(t.Context()))
		for _, early := range []time.Duration{75, 150} { // both stop with an entry that isn't known to be committed
			ctx, cancel := context.WithTimeout(t.Context(), testrepo.Must(add(t.Context()))-early*time.Millisecond)
			_, _ = add(ctx) // the next sends the same
			cancel()
			var stopping sync.WaitGroup
			for _, n := range added {
				stopping.Go(n.Stop)
			}
			stopping.Wait()
			for _, n := range added {
				n.Start()
			}
			time.Sleep(20 * time.Second)
			testrepo.Must(add(t.Context()))
		}
		client := c.Client(c.AdminKey)
		removed := testrepo.Must(takeOut("damaged", "a/lost").Send(t.Context(), client))
		landed, err := landStage(t, client, *removed.Staged)
		check(t, err)
		wantFiles(t, added[0], landed.Version, want)
	})
}

// startOnAnEmptyStore starts all the nodes again, and the last without its store. It reports whether that one has some content after await.
func startOnAnEmptyStore(t *testing.T, c *cluster, content string, await func(emptied *testcluster.Node)) (held bool) {
	time.Sleep(2 * time.Second)
	for _, n := range c.Nodes {
		n.Stop()
	}
	emptied := c.Nodes[2]
	check(t, os.RemoveAll(filepath.Join(emptied.Dir, store.DirName)))
	emptied.Start()
	for _, n := range c.Nodes[:2] {
		n.Distance(300 * time.Millisecond) // so that it asks before they have a leader
		n.Start()
	}
	await(emptied)
	emptied.Stop()
	objects := testrepo.Must(store.Open(filepath.Join(emptied.Dir, store.DirName), store.Options{}))
	defer objects.Close()
	held, _ = objects.Has(object.Sum([]byte(content)))
	return held
}

func TestANodeThatStartsOnAnEmptyStoreWithNoLeaderGetsItsStages(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		want := files{"a": noise(1, 1000)}
		c.Publish(files{"f": "one"})
		at := stageFiles(t, c.Client(c.AdminKey), "s", want)
		if !startOnAnEmptyStore(t, c, want["a"], func(*testcluster.Node) { time.Sleep(time.Minute) }) {
			t.Errorf("it lacks the file of %v", at)
		}
	})
}

func TestKnownANodeThatStartsOnAnEmptyStoreHasItsStagesOnceItIsHealthy(t *testing.T) {
	t.Parallel()
	var fault error
	for try := 0; try < 20 && fault == nil; try++ { // an election's timing is random, and may hide it
		testcluster.Simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, c *cluster) {
			want := files{"a": noise(1, 1000)}
			version := c.Publish(files{"f": "one"})
			at := stageFiles(t, c.Client(c.AdminKey), "s", want)
			if !startOnAnEmptyStore(t, c, want["a"], func(emptied *testcluster.Node) { emptied.AwaitVersion(version) }) {
				fault = fmt.Errorf("it was healthy without the file of %v", at)
			}
		})
	}
	testbug.Known(t, "empty-store-starts-without-its-stages", fault)
}

func TestKnownALeaderThatLacksARottedStageTakesOtherPublishes(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		lost, emptied, others := noise(1, 1000), c.Nodes[2], c.Nodes[:2]
		c.Publish(files{"f": "one"})
		stageFiles(t, c.Client(c.AdminKey), "s", files{"a": lost})
		time.Sleep(2 * time.Second)
		for _, n := range c.Nodes {
			n.Stop()
		}
		for _, n := range others {
			rot(t, n, lost)
		}
		check(t, os.RemoveAll(filepath.Join(emptied.Dir, store.DirName)))
		for _, n := range c.Nodes {
			n.Start()
		}
		time.Sleep(10 * time.Second)
		for try := 0; c.Leader() != emptied; try++ {
			if try == 30 {
				t.Fatal("it never led")
			}
			for _, n := range others {
				n.Stop()
			}
			time.Sleep(5 * time.Second) // so that it is standing when they return
			for _, n := range others {
				n.Start()
			}
			time.Sleep(3 * time.Second)
		}
		testbug.Known(t, "leader-that-lacks-a-rotted-stage-refuses-every-publish", overwrite(t, c.Client(c.AdminKey), files{"g": "unrelated"}))
	})
}

func TestADamagedStageWaitsForNoSilentNode(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client, lost := c.Client(c.AdminKey), noise(1, 1000)
		c.Publish(files{"f": "one"})
		stageFiles(t, client, "damaged", files{"lost": lost})
		rot(t, c.Nodes[0], lost)
		answering, silent := c.AddMember(), c.AddMember()
		time.Sleep(time.Minute)
		for _, n := range []*testcluster.Node{c.Nodes[0], answering} {
			n.Cut(silent)
			silent.Cut(n)
		}
		time.Sleep(10 * time.Second)
		for i := range 3 {
			began := time.Now()
			stageFiles(t, client, "damaged", files{fmt.Sprint(i): "more"})
			if took := time.Since(began); took > 3*time.Second {
				t.Errorf("an addition took %v", took)
			}
		}
	})
}

func TestANodeWithNewDamageRestartsBesideADeadNode(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		lost := noise(1, 1000)
		c.Publish(files{"f": lost})
		head := c.Publish(files{"f": "sound"})
		for _, n := range c.Nodes {
			n.AwaitVersion(head)
		}
		c.Nodes[0].Stop()
		for _, n := range c.Nodes[1:] {
			rot(t, n, lost)
		}
		restarted := c.Nodes[2]
		for range 2 {
			restarted.Stop()
			restarted.Start()
			time.Sleep(10 * time.Second)
			if status, _ := get(restarted.URL + "/v/1/f"); status != http.StatusServiceUnavailable {
				t.Errorf("the rotten file gives %d", status)
			}
		}
		check(t, overwrite(t, c.Client(c.AdminKey), files{"g": "new"}))

		c.Nodes[0].Start() // with the last copy
		time.Sleep(2 * time.Minute)
		wantFiles(t, restarted, 1, files{"f": lost})
	})
}
