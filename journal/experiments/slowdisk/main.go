// Slowdisk shows an image file through FUSE with the timing of a disk that has one
// head and no write cache. Under a loop device it slows every request, which
// cgroup v1's limits don't: they miss write-back and the journal.
//
//	slowdisk -rate 150e6 -seek 6.7ms IMAGE DIR &
//	mkfs.ext4 -E lazy_itable_init=0,lazy_journal_init=0 IMAGE
//	mount "$(losetup --find --show --direct-io DIR/disk)" MOUNTPOINT
//
// It prints what it has done each second in which it did anything.
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

var (
	rate = flag.Float64("rate", 300e6, "bytes a second")
	seek = flag.Duration("seek", 0, "the cost of a request that doesn't follow on from the last")
)

type disk struct {
	fs.Inode
	image *os.File
	size  uint64

	mu           sync.Mutex
	head         int64
	free         time.Time
	seeks, bytes int
}

// take waits for as long as a request would last.
func (d *disk) take(offset int64, length int) {
	const slack = 2 * time.Millisecond // so that a timer's lateness costs no throughput
	d.mu.Lock()
	cost, idle := time.Duration(float64(length) / *rate * float64(time.Second)), time.Since(d.free)
	if offset != d.head {
		cost += *seek
		d.seeks++
	}
	d.free = d.free.Add(max(idle-slack, 0) + cost)
	d.head, d.bytes = offset+int64(length), d.bytes+length
	wait := time.Until(d.free)
	d.mu.Unlock()
	time.Sleep(wait)
}

func (d *disk) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, d.size
	return 0
}

func (d *disk) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (d *disk) Read(_ context.Context, _ fs.FileHandle, p []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	d.take(offset, len(p))
	n, err := d.image.ReadAt(p, offset)
	return fuse.ReadResultData(p[:n]), fs.ToErrno(err)
}

func (d *disk) Write(_ context.Context, _ fs.FileHandle, p []byte, offset int64) (uint32, syscall.Errno) {
	d.take(offset, len(p))
	n, err := d.image.WriteAt(p, offset)
	return uint32(n), fs.ToErrno(err)
}

func (d *disk) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }

func (d *disk) report() {
	for range time.Tick(time.Second) {
		d.mu.Lock()
		if d.bytes > 0 {
			log.Printf("%d seeks, %d kB", d.seeks, d.bytes/1000)
		}
		d.seeks, d.bytes = 0, 0
		d.mu.Unlock()
	}
}

func main() {
	flag.Parse()
	image, err := os.OpenFile(flag.Arg(0), os.O_RDWR, 0)
	if err != nil {
		log.Fatal(err)
	}
	info, err := image.Stat()
	if err != nil {
		log.Fatal(err)
	}
	d, root := &disk{image: image, size: uint64(info.Size()), free: time.Now()}, &fs.Inode{}
	server, err := fs.Mount(flag.Arg(1), root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, MaxWrite: 1 << 20},
		OnAdd: func(ctx context.Context) {
			root.AddChild("disk", root.NewPersistentInode(ctx, d, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	go d.report()
	server.Wait()
}
