package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/rig"
	"github.com/harborline/slipway/internal/base/delay"
)

const diskSize = 1 << 30

// A node is a server with its own host, disk and wall clock.
type node struct {
	*cluster.Server
	host *network.Host

	backups     []string // earlier copies of its disk
	damaged     bool     // some of which may never be read, and so never repaired
	fairCrashes int      // refusals to start on a full disk
}

func (n *node) clock() string { return n.Data + "-clock" }

func (n *node) equip() error {
	n.Place = n.host.Do
	n.Env = append(n.Env, "GOMAXPROCS=2", rig.ClockVariable+"="+n.clock())
	if err := errors.Join(rig.SetClock(n.clock(), 0), os.Mkdir(n.Data, 0o700)); err != nil {
		return err
	}
	return unix.Mount(n.Name, n.Data, "tmpfs", 0, fmt.Sprint("size=", diskSize))
}

func (n *node) resize(bytes int64) error {
	return unix.Mount(n.Name, n.Data, "tmpfs", unix.MS_REMOUNT, fmt.Sprint("size=", bytes))
}

// fill shrinks the disk to what is in use, and a little more.
func (n *node) fill(spare int64) error {
	for {
		var stat unix.Statfs_t
		if err := unix.Statfs(n.Data, &stat); err != nil {
			return err
		}
		used := int64(stat.Blocks-stat.Bfree) * stat.Bsize
		if err := n.resize(max(used+spare, 1)); !errors.Is(err, unix.EINVAL) { // it has grown meanwhile
			return err
		}
	}
}

// keepFull takes whatever space the node frees, as a runaway log would, until makeRoom is called.
func (n *node) keepFull(ctx context.Context) (makeRoom func() error) {
	ctx, stop := context.WithCancel(ctx)
	ended := make(chan error, 1)
	go func() {
		var err error
		for err == nil && delay.For(ctx, 20*time.Millisecond) {
			err = n.fill(0)
		}
		ended <- err
	}()
	return func() error {
		stop()
		return errors.Join(<-ended, n.resize(diskSize))
	}
}

// backUp copies the disk of a node that is down.
func (n *node) backUp() error {
	dir := fmt.Sprint(n.Data, "-backup-", len(n.backups))
	n.backups = append(n.backups, dir)
	return os.CopyFS(dir, os.DirFS(n.Data))
}

// restore gives a node that is down a backup's contents, or none.
func (n *node) restore(backup string) error {
	entries, err := os.ReadDir(n.Data)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(n.Data, entry.Name())))
	}
	if err != nil || backup == "" {
		return err
	}
	return os.CopyFS(n.Data, os.DirFS(backup))
}

// onlyStore is the detail of a loss that spares the rest of the disk.
const onlyStore = "only its store"

// restoreStore does the same for the store alone, as when that has a disk of its own.
func (n *node) restoreStore(backup string) error {
	store := filepath.Join(n.Data, "store")
	if err := os.RemoveAll(store); err != nil || backup == "" {
		return err
	}
	return os.CopyFS(store, os.DirFS(filepath.Join(backup, "store")))
}

// damagePacks calls harm on each pack that has any bytes. Clean-up may take one meanwhile.
func (n *node) damagePacks(harm func(pack *os.File, size int64) error) error {
	n.damaged = true
	packs, err := filepath.Glob(filepath.Join(n.Data, "store", "packs", "*.pack"))
	for _, path := range packs {
		pack, gone := os.OpenFile(path, os.O_RDWR, 0)
		if gone != nil {
			continue
		}
		if info, _ := pack.Stat(); info != nil && info.Size() > 0 {
			err = errors.Join(err, harm(pack, info.Size()))
		}
		err = errors.Join(err, pack.Close())
	}
	return err
}

func (n *node) flipBits(r *rand.Rand) error {
	return n.damagePacks(func(pack *os.File, size int64) (err error) {
		for range 1 + r.IntN(16) {
			b := []byte{0}
			at := r.Int64N(size)
			if _, shrunk := pack.ReadAt(b, at); shrunk == nil {
				_, err = pack.WriteAt([]byte{b[0] ^ 1<<r.IntN(8)}, at)
			}
		}
		return err
	})
}

// cutPacks takes the end off each pack of a node that is down.
func (n *node) cutPacks(r *rand.Rand) error {
	return n.damagePacks(func(pack *os.File, size int64) error { return pack.Truncate(size - r.Int64N(size/4+1)) })
}

func (n *node) loseIndex() error { return os.RemoveAll(filepath.Join(n.Data, "store", "index")) }
