package origin_test

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testfs"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// A disk lies under a node's store, and runs a hook before each write.
type disk struct {
	vfs.FS
	hook    atomic.Pointer[func() error]
	room    atomic.Uint64
	measure atomic.Pointer[func() uint64] // overrides room
	// noNewPacks refuses objects, and lets the store open.
	noNewPacks atomic.Bool
	unreadable atomic.Bool // its packs
}

func newDisk(fs vfs.FS) *disk {
	d := new(disk)
	d.room.Store(1 << 40)
	d.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if d.noNewPacks.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasSuffix(op.Path, ".pack") {
			return syscall.ENOSPC
		}
		if d.unreadable.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".pack") {
			return syscall.EIO
		}
		if hook := d.hook.Load(); hook != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return (*hook)()
		}
		return nil
	}))
	return d
}

func (d *disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if measure := d.measure.Load(); measure != nil {
		return vfs.DiskUsage{AvailBytes: (*measure)()}, nil
	}
	return vfs.DiskUsage{AvailBytes: d.room.Load()}, nil
}

func (d *disk) onWrite(hook func() error) { d.hook.Store(&hook) }
func (d *disk) mend()                     { d.hook.Store(nil) }

func diskOf(n *testcluster.Node) *disk { return n.FS.(*disk) }

func withDisks(nodes int) testcluster.Options {
	return testcluster.Options{Nodes: nodes, FS: func() vfs.FS { return newDisk(vfs.Default) }}
}

func onDisks(t *testing.T, nodes int, test func(*testing.T, *cluster)) {
	t.Parallel()
	testcluster.Simulate(t, withDisks(nodes), test)
}

func TestALeaderWithABadDiskGivesWay(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]error{"full": syscall.ENOSPC, "failing": syscall.EIO} {
		t.Run(name, func(t *testing.T) {
			onDisks(t, 3, func(t *testing.T, c *cluster) {
				c.Publish(files{"f": "one"})
				patient := c.Leader()
				diskOf(patient).onWrite(func() error { return fault })
				want := files{"g": noise(1, 600_000)}
				version := c.Publish(want)
				diskOf(patient).mend()
				wantFiles(t, patient, version, want)
			})
		})
	}
}

// An empty tree has nothing to fetch, so a node that can store nothing still applies its entry.
func TestANodeWhoseStoreIsBehindItsLogGivesNoFreshHead(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		base, patient := c.Publish(files{"f": "one"}), follower(c)
		patient.AwaitVersion(base)
		diskOf(patient).onWrite(func() error { return syscall.EIO })
		defer diskOf(patient).mend()
		emptied, err := change{Request: request{Base: base, AllowMassDelete: true}, Delete: []string{"f"}}.Send(t.Context(), c.Client(c.AdminKey))
		check(t, err)
		if _, err := patient.Reader().Head(t.Context(), true); !strings.Contains(fmt.Sprint(err), "can't store version 2") {
			t.Errorf("asking for a fresh head gave %v", err)
		}
		diskOf(patient).mend()
		patient.AwaitVersion(emptied.Version)
	})
}

func TestAnUploadThatFitsNowhereDeposesNobody(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		leader := c.Leader()
		for _, n := range c.Nodes {
			diskOf(n).room.Store(10 << 20)
		}
		var writes atomic.Int32
		diskOf(leader).onWrite(func() error {
			if writes.Add(1) > 80 { // of some 128 kB each
				return syscall.ENOSPC
			}
			return nil
		})
		_, err := change{Files: files{"f": noise(1, 20<<20)}}.Send(t.Context(), c.Client(c.AdminKey))
		if err == nil || !strings.Contains(err.Error(), "no space left") || c.Leader() != leader {
			t.Fatalf("got %v, and the lead went from %s to %s", err, leader.Address, c.Leader().Address)
		}
		diskOf(leader).mend()
		c.Publish(files{"f": "small"})
	})
}

func TestANodeThatLostObjectsHasThemBeforeItAnswers(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{{"packs"}, {"packs", "index"}} {
		t.Run(strings.Join(lost, " and "), func(t *testing.T) {
			onDisks(t, 3, func(t *testing.T, c *cluster) {
				want := files{strings.Repeat("d/", 30) + "f": "one"}
				version := c.Publish(want)
				patient := follower(c)
				patient.AwaitVersion(version)
				patient.Stop()
				check(t, os.RemoveAll(patient.MarkDir))
				for _, part := range lost {
					check(t, os.RemoveAll(filepath.Join(patient.Dir, store.DirName, part)))
				}
				patient.Throttle(10_000) // so that each of the 30 levels takes time
				patient.Start()
				patient.AwaitVersion(0) // proven
				if status, err := patient.Reader().Status(t.Context()); err != nil || status.Version != version || status.Damaged > 0 {
					t.Fatalf("proven at version %d with %d objects to fetch: %v", status.Version, status.Damaged, err)
				}
				wantFiles(t, patient, version, want)
			})
		})
	}
}

func TestANodeThatCannotStoreWhatItLostIsNotProven(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		want := files{"f": "one"}
		version := c.Publish(want)
		patient := follower(c)
		patient.AwaitVersion(version)
		patient.Stop()
		check(t, errors.Join(os.RemoveAll(patient.MarkDir), os.RemoveAll(filepath.Join(patient.Dir, store.DirName, "packs"))))
		diskOf(patient).noNewPacks.Store(true)
		patient.Start()
		wantNoOffer(t, patient, 3*time.Second)
		diskOf(patient).noNewPacks.Store(false)
		patient.AwaitVersion(version)
		wantFiles(t, patient, version, want)
	})
}

func TestANodeThatCannotReachWhatItLostIsNotProven(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		want := files{"f": "one"}
		version := c.Publish(want)
		leader, patient := c.Leader(), follower(c)
		for _, n := range c.Nodes {
			if n.AwaitVersion(version); n != leader && n != patient {
				patient.Cut(n)
			}
		}
		patient.Stop()
		check(t, errors.Join(os.RemoveAll(patient.MarkDir), os.RemoveAll(filepath.Join(patient.Dir, store.DirName, "packs"))))
		diskOf(leader).unreadable.Store(true)
		patient.Start()
		wantNoOffer(t, patient, 9*time.Second) // a fetch gives up on the cut link after 6 s
		diskOf(leader).unreadable.Store(false)
		patient.AwaitVersion(version)
		wantFiles(t, patient, version, want)
	})
}

func TestAnObjectThatNoPeerHasHoldsUpNoProof(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"f": "one"})
		patient := follower(c)
		for _, n := range c.Nodes {
			n.AwaitVersion(version)
			diskOf(n).unreadable.Store(n != patient)
		}
		patient.Stop()
		check(t, errors.Join(os.RemoveAll(patient.MarkDir), os.RemoveAll(filepath.Join(patient.Dir, store.DirName, "packs"))))
		patient.Start()
		patient.AwaitVersion(0) // proven
		status, err := patient.Reader().Status(t.Context())
		check(t, err)
		if status.Damaged == 0 {
			t.Fatal("it has nothing to fetch")
		}
		wantNoOffer(t, patient, time.Second)
	})
}

func wantNoOffer(t *testing.T, n *testcluster.Node, during time.Duration) {
	t.Helper()
	for end := time.Now().Add(during); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if _, err := n.Reader().Head(t.Context(), false); err == nil {
			t.Fatal("it offers a version whose objects it lacks")
		}
	}
}

// A powerCut is what one node's disk would hold had the power gone at some moment.
type powerCut struct {
	store *vfs.MemFS
	log   []byte // all that was written, which is the worst case for the order of writes
}

// head returns the last version in the log, having checked that it is whole.
func (p powerCut) head(t *testing.T, n *testcluster.Node) (version uint64) {
	t.Helper()
	dir := t.TempDir()
	defer os.RemoveAll(dir)
	_, err := vfs.Clone(p.store, vfs.Default, filepath.Join(n.Dir, store.DirName), filepath.Join(dir, store.DirName))
	check(t, errors.Join(err, os.Mkdir(filepath.Join(dir, "log"), 0o700), os.WriteFile(filepath.Join(dir, "log", "log"), p.log, 0o600)))
	// This asks no other node, and refuses any version that the log lacks or the store doesn't have whole.
	alone := plan.Choices{DryRun: true, Stolen: true, Without: testrepo.Must(origin.LoadConfig(n.ConfigFile)).Repo.Origins}
	done, err := recovery.Options{
		ConfigFile: n.ConfigFile, DataDir: dir, RootKeyFile: filepath.Join(filepath.Dir(n.ConfigFile), admin.RootKeyFile),
		Choices: alone, Logger: slog.New(slog.DiscardHandler),
	}.Run(t.Context())
	check(t, err)
	if done.Seen != done.From {
		t.Fatalf("the log ends at version %d, but the store has seen %d", done.From, done.Seen)
	}
	return done.From
}

// At any write, a node's log names only trees that its store has durably, and is
// not behind that store. At an acknowledgement, a majority have the version.
func TestPowerCutAtEveryWriteOfPublishAndExpiry(t *testing.T) {
	t.Parallel()
	var disks []*testfs.Crashable
	options := testcluster.Options{Nodes: 3, Retention: time.Second, FS: func() vfs.FS {
		disks = append(disks, &testfs.Crashable{MemFS: vfs.NewCrashableMem()})
		return newDisk(disks[len(disks)-1])
	}}
	testcluster.Simulate(t, options, func(t *testing.T, c *cluster) {
		var mu sync.Mutex
		random := rand.New(rand.NewPCG(1, 1))
		cuts := make([][]powerCut, len(c.Nodes))
		cut := func(i, survives int) powerCut { // mu holds back the store's next write
			log, _ := os.ReadFile(filepath.Join(c.Nodes[i].Dir, "log", "log"))
			return powerCut{disks[i].CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survives, RNG: random}), log}
		}
		for i, n := range c.Nodes {
			diskOf(n).onWrite(func() error {
				mu.Lock()
				defer mu.Unlock()
				cuts[i] = append(cuts[i], cut(i, 50*(len(cuts[i])%2)))
				return nil
			})
		}
		const versions = 3
		client := c.Client(c.AdminKey)
		var acknowledged [versions + 1][]powerCut
		for v := 1; v <= versions; v++ {
			next := change{Request: request{ID: begin(t, client), Overwrite: true}, Files: files{"f": fmt.Sprint(v), fmt.Sprint("d/", v): noise(byte(v), 2000)}}
			if v == versions { // this one is forwarded, so the followers have it unsynced before the publish
				next.Files["forwarded"] = noise(0, 70_000)
				records, _, err := next.Build()
				check(t, errors.Join(err, client.Upload(t.Context(), next.ID, records)))
				for _, n := range c.Nodes {
					awaitObjects(t, c, n, records)
				}
			}
			_, err := next.Send(t.Context(), client)
			check(t, err)
			mu.Lock()
			for i := range c.Nodes {
				acknowledged[v] = append(acknowledged[v], cut(i, 0))
			}
			mu.Unlock()
		}
		for _, n := range c.Nodes {
			awaitStored(t, c, n, object.Sum([]byte("2")), http.StatusNotFound)
		}
		for _, n := range c.Nodes {
			n.Stop()
		}
		for i, n := range c.Nodes {
			for _, p := range cuts[i] {
				p.head(t, n)
			}
			t.Logf("checked %d power cuts", len(cuts[i]))
		}
		for v := uint64(1); v <= versions; v++ {
			holders := 0
			for i, p := range acknowledged[v] {
				if p.head(t, c.Nodes[i]) >= v {
					holders++
				}
			}
			if holders < 2 {
				t.Errorf("version %d was acknowledged when %d nodes had it", v, holders)
			}
		}
	})
}

func TestANodeStopsCleanlyThoughItsDiskFilledBeforeAnUploadWasSynced(t *testing.T) {
	onDisks(t, 1, func(t *testing.T, c *cluster) {
		want := files{"f": "one"}
		version, node, client := c.Publish(want), c.Leader(), c.Client(c.AdminKey)
		check(t, client.Upload(t.Context(), begin(t, client), []object.Record{object.New([]byte(noise(1, 80_000))).Record}))
		diskOf(node).noNewPacks.Store(true)
		node.Shutdown() // which fails the test at an error
		diskOf(node).noNewPacks.Store(false)
		node.Start()
		wantFiles(t, node, version, want)
	})
}
