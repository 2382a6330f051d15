package mount

import (
	"strconv"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/harborline/slipway/internal/format/manifest"
)

func isLatest(number uint64) bool { return number >= latestInode && number>>rankBits == 0 }

func (f *fileSystem) latestKind() manifest.Kind {
	if f.copiers != nil {
		return manifest.Symlink
	}
	return manifest.File
}

func (f *fileSystem) lookUpLatest(pid uint32, out *fuse.EntryOut) fuse.Status {
	version, err := f.latestVersion(pid)
	if err != nil {
		return f.status(err)
	}
	number := latestInode + f.versions.slot(version)
	return f.describe(out, number, f.latestEntry(number))
}

// latestVersion returns the version that latest names for the process that asks.
func (f *fileSystem) latestVersion(pid uint32) (uint64, error) {
	if f.copiers == nil {
		return f.versions.latest(f.ctx)
	}
	return f.copiers.latest(pid, func() (uint64, error) { return f.versions.latest(f.ctx) })
}

// latestName returns the version that one of latest's inodes names.
func (f *fileSystem) latestName(number uint64) string {
	return strconv.FormatUint(f.versions.number(number-latestInode), 10)
}

func (f *fileSystem) latestEntry(number uint64) manifest.Entry {
	name := f.latestName(number)
	if f.latestKind() == manifest.Symlink {
		return manifest.Entry{Kind: manifest.Symlink, Target: "v/" + name}
	}
	// With a fixed time, a web server or rsync would take a new number for the old one.
	return manifest.Entry{Kind: manifest.File, Size: uint64(len(name) + 1), Stamp: time.Now().Unix()}
}

func (f *fileSystem) readLatest(in *fuse.ReadIn, buf []byte) fuse.ReadResult {
	line := f.latestName(in.NodeId) + "\n"
	n := copy(buf[:in.Size], line[min(in.Offset, uint64(len(line))):])
	return fuse.ReadResultData(buf[:n])
}
