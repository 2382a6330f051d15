package origin_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func awaitAnotherLeader(t *testing.T, c *cluster, not *testcluster.Node) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		for _, n := range otherNodes(c, not) {
			status, err := n.Reader().Status(t.Context())
			for _, m := range status.Members {
				if err == nil && m.Leader && m.Address == n.Address {
					return nil
				}
			}
		}
		return errors.New("it still leads")
	})
}

func TestAnIdleLeaderWhoseDiskFailsGivesWayAndSaysSo(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		patient := c.Leader()
		diskOf(patient).onWrite(func() error { return syscall.EIO })
		defer diskOf(patient).mend()
		awaitAnotherLeader(t, c, patient)
		awaitProblem(t, patient, syscall.EIO.Error())
	})
}

func TestAPublishOutlastsDamageToTheLeadersIndex(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		c.Publish(files{"f": "one"})
		node.Shutdown() // which writes the index out
		node.Start()
		node.AwaitVersion(1)
		client := c.Client(c.AdminKey)
		id := begin(t, client)
		runs := testrepo.Must(filepath.Glob(filepath.Join(node.Dir, store.DirName, "index", "*.run")))
		if len(runs) == 0 {
			t.Fatal("the index is not on the disk")
		}
		for _, run := range runs {
			file := testrepo.Must(os.OpenFile(run, os.O_WRONLY, 0))
			_, err := file.Write(make([]byte, 64))
			check(t, errors.Join(err, file.Close()))
		}
		missing, err := client.Missing(t.Context(), id, []object.ID{object.Sum([]byte("one"))})
		if err != nil || len(missing) > 0 {
			t.Errorf("got %v, %v", missing, err)
		}
	})
}

// These disks wait under the store's locks, and so need real timers. As in
// TestOnRealTimers, they run apart from the other tests.
func TestALeaderWhoseDiskIsLateGivesWay(t *testing.T) {
	for name, d := range map[string]struct {
		ops    []errorfs.OpKind
		suffix string
		delay  time.Duration
	}{
		"hung writes": {[]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData}, "", time.Hour},
		"slow writes": {[]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData}, "", time.Second},
		"hung reads":  {[]errorfs.OpKind{errorfs.OpFileReadAt}, ".pack", time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var late atomic.Pointer[string] // the folder of the node whose disk is
			injector := errorfs.InjectorFunc(func(op errorfs.Op) error {
				dir := late.Load()
				if dir != nil && strings.HasPrefix(op.Path, *dir) && strings.HasSuffix(op.Path, d.suffix) && slices.Contains(d.ops, op.Kind) {
					delay.For(t.Context(), d.delay)
				}
				return nil
			})
			// In memory, the other disks are fast however busy the machine's is.
			c := testcluster.Start(t, testcluster.Options{Nodes: 3, FS: func() vfs.FS { return errorfs.Wrap(roomyMemory{vfs.NewMem()}, injector) }})
			version := c.Publish(files{"f": "one"})
			patient := c.Leader()
			late.Store(&patient.Dir)
			go get(fmt.Sprintf("%s/v/%d/f", patient.URL, version))
			awaitAnotherLeader(t, c, patient)
			c.Publish(files{"f": "two"})
		})
	}
}

type roomyMemory struct{ vfs.FS }

func (roomyMemory) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}

func TestAFollowerCountsForNoVersionThatItKnowsToBeDamaged(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		big := change{Files: files{"big": noise(1, 600_000)}}
		version := c.Publish(big.Files)
		records, _, err := big.Build()
		check(t, err)
		chunk := slices.MaxFunc(records, func(a, b object.Record) int { return len(a.Data) - len(b.Data) })
		leader, patient := c.Leader(), follower(c)
		for _, n := range otherNodes(c, leader) {
			if n.AwaitVersion(version); n != patient {
				n.Stop()
			}
		}
		damaged := func() int { return testrepo.Must(patient.Reader().Status(t.Context())).Damaged }
		patient.Throttle(len(chunk.Data) / 10) // so that the repair takes ten seconds
		diskOf(patient).unreadable.Store(true)
		go get(fmt.Sprint(patient.URL, "/objects/", chunk.ID))
		testcluster.Eventually(t, func() error {
			if damaged() == 0 {
				return errors.New("it has found no damage")
			}
			return nil
		})
		diskOf(patient).unreadable.Store(false)
		c.Publish(files{"small": "s"})
		if left := damaged(); left > 0 {
			t.Errorf("a version was acknowledged while %d of its objects had only one sound copy", left)
		}
	})
}

func TestANodeStartsAndServesOnAStoreThatHasTurnedReadOnly(t *testing.T) {
	onDisks(t, 1, func(t *testing.T, c *cluster) {
		node, want := c.Nodes[0], files{"f": "one"}
		version := c.Publish(want)
		node.Stop()
		readOnly := errorfs.InjectorFunc(func(op errorfs.Op) error {
			// The real file system takes a lock without writing.
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !slices.Contains([]errorfs.OpKind{errorfs.OpLock, errorfs.OpFileClose}, op.Kind) {
				return syscall.EROFS
			}
			return nil
		})
		toggle := &errorfs.Toggle{Injector: readOnly}
		toggle.On()
		node.FS = errorfs.Wrap(node.FS, toggle)
		node.Start()
		wantFiles(t, node, version, want)
		awaitProblem(t, node, syscall.EROFS.Error())
		toggle.Off()
		c.Publish(files{"f": "two"})
	})
}

func TestANodeWhoseDiskWasMendedSoonTakesTheLeadFromAFullOne(t *testing.T) {
	onDisks(t, 3, func(_ *testing.T, c *cluster) {
		for round := range 3 {
			full := diskOf(c.Leader())
			full.noNewPacks.Store(true)
			c.Publish(files{"f": fmt.Sprint(round)})
			full.noNewPacks.Store(false)
			time.Sleep(10 * time.Second)
		}
	})
}

func TestEveryPublishOnAFullLeaderMovesToTheNext(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		for _, n := range c.Nodes {
			n.Distance(roundTrip / 2)
		}
		time.Sleep(10 * time.Second)
		diskOf(c.Leader()).noNewPacks.Store(true)
		var publishes errgroup.Group
		start := time.Now().Add(20 * time.Second)
		for i := range 20 { // so that some are asking for a successor when the first has found one
			client := c.Client(c.AdminKey)
			id := begin(t, client)
			publishes.Go(func() error {
				time.Sleep(time.Until(start) + time.Duration(i)*roundTrip/5)
				_, changes, _ := change{Files: files{fmt.Sprint("copy", i): "one"}}.Build()
				_, err := client.Publish(t.Context(), request{ID: id}, testcluster.Sequence(changes))
				return err
			})
		}
		check(t, publishes.Wait())
	})
}
