package mount

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/read/symlinks"
)

// Inodes in slot 0.
const (
	topInode = fuse.FUSE_ROOT_ID + iota
	versionsInode
	// The kernel keeps a file's content and a symlink's target, so latest has another
	// inode for each version that it names: latestInode plus the version's slot.
	latestInode
)

const (
	rankBits = 40
	rankMask = 1<<rankBits - 1
	// The kernel keeps what lies inside a version for good, and asks every
	// second whether the version itself is still there.
	immutable  = 365 * 24 * time.Hour
	revalidate = time.Second
	// It asks for a file's attributes again before a read, once they are this old. That is the only chance
	// to refuse an open file whose content it has cached.
	fileAttrTimeout = time.Minute
	// dots is how many offsets of a listing "." and ".." take.
	dots = 2
	// countedHandle is that of every open file which the evictor knows of.
	countedHandle = 1
)

// fileSystem answers the kernel. It leaves OpenDir and Flush unimplemented, which
// tells the kernel to skip them and to cache listings.
//
// It only ever answers. A notification makes the kernel wait, unkillably, for reads
// under way, and after a kill nobody would answer those.
type fileSystem struct {
	fuse.RawFileSystem
	ctx        context.Context
	versions   *versions
	copiers    *copiers // nil unless latest is a symlink
	links      *linkIndex
	recoveries recoveries
	contents   *contents
	warmer     *warmer
	lister     *lister
	evictor    *evictor
	log        *slog.Logger
	owner      fuse.Owner
}

func newFileSystem(ctx context.Context, v *versions, c *copiers, l *lister, log *slog.Logger) *fileSystem {
	return &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		ctx:           ctx,
		versions:      v,
		copiers:       c,
		links:         newLinkIndex(),
		contents:      newContents(),
		warmer:        newWarmer(l),
		lister:        l,
		evictor:       &evictor{versions: v, lister: l, files: map[uint64]openFile{}},
		log:           log,
		owner:         fuse.Owner{Uid: uint32(os.Getuid()), Gid: uint32(os.Getgid())},
	}
}

// Open refuses a file that is taken down, since the kernel reads what it has cached without asking.
func (f *fileSystem) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if isLatest(in.NodeId) {
		return fuse.OK
	}
	if _, takenDown := f.evictor.takenDown(in.NodeId); takenDown && isAhead(in.Flags) {
		out.OpenFlags = fuse.FOPEN_DIRECT_IO // the kernel drops its pages, and every read is refused
		f.evictor.noteEvicted(in.NodeId)
		return fuse.OK
	}
	out.OpenFlags = fuse.FOPEN_KEEP_CACHE
	file, err := f.readable(in.NodeId)
	if err != nil {
		return f.status(err)
	}
	out.Fh = countedHandle
	f.evictor.noteOpen(file)
	if !isAhead(in.Flags) {
		f.warmer.noteOpen(f.ctx, file)
	}
	return fuse.OK
}

func (f *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	if in.Fh == countedHandle {
		f.evictor.noteRelease(in.NodeId)
	}
}

// readable returns a file, unless it is taken down or its version has gone.
func (f *fileSystem) readable(number uint64) (inode, error) {
	f.versions.listen(f.ctx, f.versions.number(number>>rankBits))
	file, err := f.inode(number)
	if err != nil {
		return file, err
	}
	return file, file.session.CheckOrders(f.ctx, file.Entry)
}

func (f *fileSystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// inode is an entry of one version.
type inode struct {
	ranked
	path    string
	slot    uint64
	session *session.Session
	ranks   ranks
	root    ranked
}

func (n inode) number() uint64 { return n.slot<<rankBits | n.rank }

func (n inode) child(e ranked) inode {
	n.ranked = e
	n.path = manifest.Join(n.path, e.Name)
	return n
}

// top returns the root folder of n's version.
func (n inode) top() inode {
	n.ranked = n.root
	n.path = ""
	return n
}

// versionRoot opens a version, and counts as a use that keeps it from expiring.
func (f *fileSystem) versionRoot(version, slot uint64) (inode, error) {
	s, err := f.versions.open(f.ctx, version)
	if err != nil {
		return inode{}, err
	}
	entry, err := s.Top(f.ctx)
	if slot == 0 {
		slot = f.versions.slot(version)
	}
	root := ranked{Entry: entry}
	return inode{root, "", slot, s, ranks{f.ctx, s}, root}, err
}

func (f *fileSystem) inode(number uint64) (inode, error) {
	slot := number >> rankBits
	n, err := f.versionRoot(f.versions.number(slot), slot)
	if err == nil {
		n.ranked, n.path, err = n.ranks.at(n.root, number&rankMask)
	}
	return n, err
}

// status reports a failure. It is never ENOENT.
func (f *fileSystem) status(err error) fuse.Status {
	switch {
	case err == nil:
		return fuse.OK
	case errors.Is(err, fail.ErrExpired):
		return fuse.Status(syscall.ESTALE)
	case errors.Is(err, fail.ErrTakenDown):
		f.log.Warn("a read was refused", "error", err)
		return fuse.EACCES
	case f.ctx.Err() == nil:
		f.log.Warn("a read failed", "error", err)
	}
	return fuse.EIO
}

func mode(e manifest.Entry) uint32 {
	switch {
	case e.Kind == manifest.Dir:
		return syscall.S_IFDIR | 0o755
	case e.Kind == manifest.Symlink:
		return syscall.S_IFLNK | 0o777
	case e.Exec:
		return syscall.S_IFREG | 0o755
	}
	return syscall.S_IFREG | 0o644
}

func (f *fileSystem) attr(number uint64, e manifest.Entry) fuse.Attr {
	size := uint64(len(e.Target))
	stamp := uint64(e.Stamp)
	if e.Kind == manifest.File {
		size = e.Size
	}
	return fuse.Attr{
		Ino: number, Mode: mode(e), Nlink: 1, Owner: f.owner,
		Size: size, Blocks: (size + 511) / 512, Blksize: 128 << 10,
		Atime: stamp, Mtime: stamp, Ctime: stamp,
	}
}

func (f *fileSystem) attrTimeout(e manifest.Entry) time.Duration {
	switch {
	case e.Kind != manifest.File:
		return immutable
	case f.versions.reader.KnownTakedowns().Check(e.Sum) != nil:
		return 0 // or a stat would put off the check before the next read
	}
	return fileAttrTimeout
}

func (f *fileSystem) describe(out *fuse.EntryOut, number uint64, e manifest.Entry) fuse.Status {
	out.NodeId = number
	out.Attr = f.attr(number, e)
	out.SetAttrTimeout(f.attrTimeout(e))
	out.SetEntryTimeout(immutable)
	if number&rankMask == 0 {
		out.SetEntryTimeout(revalidate)
	} else if number == versionsInode {
		out.SetAttrTimeout(0)
	} else if isLatest(number) {
		out.SetEntryTimeout(0)
	}
	return fuse.OK
}

// entryOf returns an inode's entry with the time that the mount gives it: see [linkIndex].
func (f *fileSystem) entryOf(n inode) (manifest.Entry, error) {
	if n.Kind != manifest.File {
		return n.Entry, nil
	}
	times, err := f.links.timesOf(f.ctx, n.session)
	if err != nil {
		return manifest.Entry{}, err
	}
	n.Stamp = symlinks.FileTime(manifest.Item{Path: n.path, Entry: n.Entry}, times, f.recoveries.before(f.ctx, n.session))
	return n.Entry, nil
}

// entry returns the entry of any inode.
func (f *fileSystem) entry(number uint64) (manifest.Entry, error) {
	switch {
	case number < latestInode:
		return manifest.Entry{Kind: manifest.Dir}, nil
	case isLatest(number):
		return f.latestEntry(number), nil
	}
	n, err := f.inode(number)
	if err != nil {
		return manifest.Entry{}, err
	}
	return f.entryOf(n)
}

func (f *fileSystem) Lookup(_ <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	switch in.NodeId {
	case topInode:
		switch name {
		case "v":
			return f.describe(out, versionsInode, manifest.Entry{Kind: manifest.Dir})
		case "latest":
			return f.lookUpLatest(in.Pid, out)
		}
		number := parseAlias(name)
		if entry, takenDown := f.evictor.takenDown(number); takenDown {
			defer out.SetEntryTimeout(0)
			return f.describe(out, number, entry)
		}
		return fuse.ENOENT
	case versionsInode:
		version, err := strconv.ParseUint(name, 10, 64)
		if err != nil || name != strconv.FormatUint(version, 10) {
			return fuse.ENOENT
		}
		f.versions.listen(f.ctx, version)
		root, err := f.versionRoot(version, 0)
		if errors.Is(err, fail.ErrNotFound) {
			return fuse.ENOENT
		} else if err != nil {
			return f.status(err)
		}
		return f.describe(out, root.number(), root.Entry)
	}
	dir, err := f.inode(in.NodeId)
	if err != nil {
		return f.status(err)
	}
	child, err := dir.ranks.child(dir.ranked, name)
	if err != nil {
		return f.status(err)
	} else if child.Kind == manifest.Absent {
		return fuse.ENOENT
	}
	found := dir.child(child)
	entry, err := f.entryOf(found)
	if err != nil {
		return f.status(err)
	}
	return f.describe(out, found.number(), entry)
}

func (f *fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if forRead := in.Flags()&fuse.FUSE_GETATTR_FH != 0; forRead && in.NodeId>>rankBits != 0 {
		if _, err := f.readable(in.NodeId); err != nil {
			return f.status(err)
		}
	}
	e, err := f.entry(in.NodeId)
	if err != nil {
		return f.status(err)
	}
	out.Attr = f.attr(in.NodeId, e)
	out.SetTimeout(f.attrTimeout(e))
	if e.Kind == manifest.File && in.NodeId>>rankBits != 0 {
		if _, err := f.readable(in.NodeId); err != nil {
			out.SetTimeout(0)
		}
	}
	if in.NodeId == versionsInode { // a new time makes the kernel list it afresh
		now := time.Now()
		out.SetTimes(nil, &now, &now)
		out.SetTimeout(0)
	}
	return fuse.OK
}

func (f *fileSystem) Readlink(_ <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	e, err := f.entry(in.NodeId)
	return []byte(e.Target), f.status(err)
}

func (f *fileSystem) Read(_ <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	if isLatest(in.NodeId) {
		return f.readLatest(in, buf), fuse.OK
	}
	file, err := f.inode(in.NodeId)
	if err != nil {
		return nil, f.status(err)
	}
	if in.Offset == 0 && !isAhead(in.Flags) {
		f.warmer.noteRead(f.ctx, file)
	}
	n, err := f.contents.read(f.ctx, file, buf[:in.Size], in.Offset)
	if err != nil {
		// With any result go-fuse drops the status, and the kernel takes a short read for the file's end.
		return nil, f.status(err)
	}
	return fuse.ReadResultData(buf[:n]), fuse.OK
}

func (f *fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	out.Bsize = 4096
	out.Frsize = 4096
	out.NameLen = manifest.MaxName
	return fuse.OK
}

func (f *fileSystem) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return f.status(f.list(in.NodeId, in.Offset, func(d fuse.DirEntry, _ manifest.Entry) bool { return out.AddDirEntry(d) }))
}

func (f *fileSystem) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return f.status(f.list(in.NodeId, in.Offset, func(d fuse.DirEntry, e manifest.Entry) bool {
		entry := out.AddDirLookupEntry(d)
		if entry != nil && e.Kind != manifest.Absent {
			f.describe(entry, d.Ino, e)
		}
		return entry != nil
	}))
}

// list passes add a directory's entries from an offset on, until it returns
// false. An offset counts ranks from the directory's own, so it needs no state.
// An Absent entry leaves the kernel to look the name up.
func (f *fileSystem) list(number, offset uint64, add func(fuse.DirEntry, manifest.Entry) bool) error {
	named := []fuse.DirEntry{{Name: ".", Ino: number, Mode: syscall.S_IFDIR, Off: 1}, {Name: "..", Mode: syscall.S_IFDIR, Off: dots}}
	switch number {
	case topInode:
		named = append(named,
			fuse.DirEntry{Name: "v", Ino: versionsInode, Mode: syscall.S_IFDIR, Off: dots + 1},
			fuse.DirEntry{Name: "latest", Ino: latestInode, Mode: mode(manifest.Entry{Kind: f.latestKind()}), Off: dots + 2})
	case versionsInode:
		for _, version := range f.versions.listed() {
			named = append(named, fuse.DirEntry{Name: strconv.FormatUint(version, 10), Mode: syscall.S_IFDIR, Off: dots + version})
		}
	}
	for _, d := range named {
		if d.Off > offset && !add(d, manifest.Entry{}) {
			return nil
		}
	}
	if number>>rankBits == 0 {
		return nil
	}
	dir, err := f.inode(number)
	if err != nil {
		return err
	}
	if offset == 0 {
		f.lister.noteList(dir)
	}
	var below []object.ID
	defer func() { dir.session.WarmFolders(f.ctx, below, session.MaxWarmWidth) }() // whoever lists a folder tends to descend
	return dir.ranks.visit(dir.ranked, dir.rank+1+max(offset, dots)-dots, math.MaxUint64, false, func(e ranked) error {
		child := dir.child(e)
		entry, err := f.entryOf(child)
		if err != nil {
			return err
		}
		if !add(fuse.DirEntry{Name: e.Name, Ino: child.number(), Mode: mode(e.Entry), Off: dots + e.rank + e.Count - dir.rank}, entry) {
			return errEnough
		}
		if e.Kind == manifest.Dir && !e.Tree.IsZero() {
			below = append(below, e.Tree)
		}
		return nil
	})
}
