package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/harborline/slipway/internal/base/fail"
)

// ErrInDoubt marks a failed [Log.Rewrite] whose content may yet be the log's. Any other has changed nothing.
var ErrInDoubt = errors.New("the log may have been replaced")

// A Log is a file that is appended to, and now and then rewritten whole. It stays
// writable on a full disk, so that the decisions that free space can be recorded.
//
// Space that is given back may be taken by another program before it can be used
// again. So a Log never gives any back, and writes only over blocks that it owns:
//
//   - The file is padded with zeros, which appends overwrite.
//   - A spare file of the same size takes the next rewrite. Then the two change
//     places.
//
// Both grow ahead of need while the disk has room. A file system that copies on
// write needs free blocks even to overwrite, and there only a [Reserve] helps.
//
// Readers must take zeros for the end. Only Footprint is safe for concurrent use.
type Log struct {
	dir  Dir
	name string
	perm fs.FileMode
	room int64 // the padding to keep

	file Handle // nil when the next write must be a rewrite
	end  int64  // of the content
	// spareEnd is where the spare's stale content ends, or -1 if that isn't known.
	spareEnd        int64
	size, spareSize atomic.Int64
	retired         bool // the file must not become the spare
}

// NewLog returns the log that has, or will have, a name in dir. It does not touch
// the file before the first [Log.Rewrite].
func NewLog(dir Dir, name string, perm fs.FileMode, room int64) *Log {
	l := &Log{dir: dir, name: name, perm: perm, room: room, spareEnd: -1}
	l.measure()
	return l
}

func (l *Log) spareName() string { return l.name + ".spare" }

func (l *Log) measure() {
	l.size.Store(l.dir.sizeOf(l.name))
	l.spareSize.Store(l.dir.sizeOf(l.spareName()))
}

// TrimPadding returns the content of a log's file.
func TrimPadding(data []byte) []byte { return bytes.TrimRight(data, "\x00") }

// Retire has the next rewrite delete the present file, as for one with a bad sector.
func (l *Log) Retire() { l.retired = true }

// IsOpen reports whether the log can be appended to. After any failure it can't,
// until it has been rewritten.
func (l *Log) IsOpen() bool { return l.file != nil }

// Len returns the length of an open log's content.
func (l *Log) Len() int64 { return l.end }

// Footprint returns the disk space that the log and its spare take.
func (l *Log) Footprint() int64 { return l.size.Load() + l.spareSize.Load() }

// Fits reports whether an open log can take n more bytes with no new disk space.
// It first takes what it can get of the room that it should then have left.
func (l *Log) Fits(n int) bool {
	end := l.end + int64(n)
	if min(l.size.Load(), l.spareSize.Load()) < end+l.room/2 {
		l.grow(end + l.room)
	}
	return end <= l.size.Load()
}

// grow pads both files to a size, as far as the disk allows. The spare comes
// first, so that it can take whatever the log comes to hold.
func (l *Log) grow(size int64) {
	defer l.measure()
	spare, err := l.openSpare()
	if err != nil {
		return
	}
	if errors.Join(writeZeros(spare, l.spareSize.Load(), size), spare.Close()) == nil {
		_ = writeZeros(l.file, max(l.size.Load(), l.end), size) // an append meets the same error
	}
}

// openSpare returns a spare whose blocks are the log's alone.
func (l *Log) openSpare() (Handle, error) {
	if err := l.dir.dropIfShared(l.spareName()); err != nil {
		return nil, err
	}
	l.measure()
	return l.dir.FS.Update(l.dir.Join(l.spareName()), l.perm)
}

func writeZeros(f Handle, from, to int64) error {
	zeros := make([]byte, max(0, min(to-from, 256<<10)))
	for from < to {
		n, err := f.WriteAt(zeros[:min(to-from, int64(len(zeros)))], from)
		if err != nil {
			return err
		}
		from += int64(n)
	}
	return nil
}

// Append adds to an open log. The bytes are durable after Sync.
func (l *Log) Append(p []byte) error {
	l.Fits(len(p)) // if they don't, the disk may still have room for them alone
	if _, err := l.file.WriteAt(p, l.end); err != nil {
		return errors.Join(err, l.Close())
	}
	l.end += int64(len(p))
	l.size.Store(max(l.size.Load(), l.end))
	return nil
}

// Sync makes an open log durable.
func (l *Log) Sync() error {
	if err := l.file.SyncData(); err != nil {
		return errors.Join(err, l.Close())
	}
	return nil
}

// Rewrite gives the log new content, atomically and durably, and opens it.
func (l *Log) Rewrite(data []byte) error {
	return l.RewriteWith(func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// RewriteWith is Rewrite for content that is too large for memory.
func (l *Log) RewriteWith(write func(io.Writer) error) error {
	oldEnd := int64(-1)
	if l.IsOpen() {
		oldEnd = l.end
		_ = l.Close() // nothing in it matters any more
	}
	stale := l.spareEnd
	if stale < 0 {
		stale = l.dir.sizeOf(l.spareName())
	}
	l.spareEnd = -1
	defer l.measure()

	spare, err := l.openSpare()
	if err != nil {
		return err
	}
	if err := l.install(spare, write, stale); err != nil {
		return errors.Join(err, spare.Close())
	}
	l.file = spare
	l.retired = false
	l.spareEnd = oldEnd
	return nil
}

// install fills the spare and makes it the log. The old log becomes the spare, but
// only once no crash can bring it back under the log's name.
func (l *Log) install(spare Handle, write func(io.Writer) error, stale int64) error {
	out := io.NewOffsetWriter(spare, 0)
	if err := write(out); err != nil {
		return err
	}
	l.end, _ = out.Seek(0, io.SeekCurrent) // which can't fail
	if err := writeZeros(spare, l.end, stale); err != nil {
		return err
	}
	if err := spare.Sync(); err != nil {
		return err
	}
	oldName := l.name + ".old"
	if err := l.dir.Remove(oldName); err != nil { // left by a crash or a failure
		return err
	}
	// Without the link there is no spare to reuse, and a new one grows.
	linked := !l.retired && l.dir.FS.Link(l.dir.Join(l.name), l.dir.Join(oldName)) == nil
	if err := l.exchange(oldName, linked); err != nil {
		return fail.As(ErrInDoubt, "%w", err)
	}
	return nil
}

// exchange gives the spare the log's name, and the old log, if it has been linked, the spare's.
func (l *Log) exchange(oldName string, linked bool) error {
	if err := l.dir.FS.Rename(l.dir.Join(l.spareName()), l.dir.Join(l.name)); err != nil {
		return err
	}
	if err := l.dir.Sync(); err != nil {
		return err
	}
	if !linked {
		return nil
	}
	if err := l.dir.FS.Rename(l.dir.Join(oldName), l.dir.Join(l.spareName())); err != nil {
		return err
	}
	return l.dir.dropIfShared(l.spareName()) // now, so that another grows while there is room
}

// Close releases the file without syncing it.
func (l *Log) Close() error {
	file := l.file
	if file == nil {
		return nil
	}
	l.file = nil
	return file.Close()
}
