// Package slowdisk mounts ext4 on a model of a spinning disk, with one head and no write cache.
//
// An image file is shown through FUSE to a loop device, so the model sees every request, the
// journal's and write-back's too. It doesn't reorder them, and a short seek costs as much as a
// long one, so it is somewhat harsher than a real disk.
package slowdisk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
)

// A Disk is as fast as its image, except during [Disk.Measure].
type Disk struct {
	Dir string // where it is mounted

	device string
	image  *image
	server *fuse.Server
}

// New makes a disk in an empty folder. Its image is sparse. It needs root.
func New(ctx context.Context, dir string, size int64) (*Disk, error) {
	shown := filepath.Join(dir, "fuse")
	d := &Disk{Dir: filepath.Join(dir, "mount"), device: filepath.Join(shown, "disk")}
	if err := errors.Join(os.MkdirAll(shown, 0o755), os.Mkdir(d.Dir, 0o755)); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, "image")
	if err := run(ctx, "mkfs.ext4", "-q", "-E", "lazy_itable_init=0", path, fmt.Sprint(size>>10, "k")); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	d.image = &image{file: file, size: size}
	d.server, err = show(shown, d.image)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if err := d.mount(ctx); err != nil {
		return nil, errors.Join(err, d.server.Unmount(), file.Close())
	}
	return d, nil
}

// show serves an image as the file "disk" in a folder.
func show(dir string, disk *image) (*fuse.Server, error) {
	root := &fs.Inode{}
	return fs.Mount(dir, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, MaxWrite: 1 << 20, DisableSplice: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild("disk", root.NewPersistentInode(ctx, disk, fs.StableAttr{}), false)
		},
	})
}

func (d *Disk) mount(ctx context.Context) error {
	return run(ctx, "mount", "-o", "loop,noatime", d.device, d.Dir)
}

// Remount empties the system's caches of the disk, as a reboot would. No file may be open.
func (d *Disk) Remount(ctx context.Context) error {
	if err := run(ctx, "umount", d.Dir); err != nil {
		return err
	}
	return d.mount(ctx)
}

// Measure runs work at the model's speed, and returns what the disk did meanwhile.
func (d *Disk) Measure(work func() error) (Activity, error) {
	d.image.setSlow(true)
	err := work()
	return d.image.setSlow(false), err
}

// Close unmounts the disk. No file may be open.
func (d *Disk) Close(ctx context.Context) error {
	return errors.Join(run(ctx, "umount", d.Dir), d.server.Unmount(), d.image.file.Close())
}

// run ignores an interrupt. A process that exits with the disk mounted waits for its own FUSE server for ever.
func run(ctx context.Context, path string, args ...string) error {
	_, err := process.Command{Path: path, Args: args}.Output(context.WithoutCancel(ctx))
	return err
}
