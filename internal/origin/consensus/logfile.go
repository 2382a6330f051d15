package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/origin/consensus/replica"
	"github.com/harborline/slipway/internal/store/disk"
)

// The log is one file of checksummed records: the format's name, the owner, a
// whole image, and then parts to add to it. docs/internals/consensus.md has the layout.
const (
	logFormat    = "slipway log 1"
	recordHeader = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appendRecord appends a record whose body is what fill appends.
func appendRecord(dst []byte, fill func([]byte) []byte) []byte {
	start := len(dst)
	dst = fill(append(dst, make([]byte, recordHeader)...))
	binary.LittleEndian.PutUint32(dst[start+4:], uint32(len(dst)-start-recordHeader))
	binary.LittleEndian.PutUint32(dst[start:], crc32.Checksum(dst[start+4:], castagnoli))
	return dst
}

func appendText(dst []byte, text string) []byte {
	return appendRecord(dst, func(b []byte) []byte { return append(b, text...) })
}

// cutRecord returns the body of the first record in b, if that is intact.
func cutRecord(b []byte) (body, rest []byte, ok bool) {
	if len(b) < recordHeader {
		return nil, b, false
	}
	end := recordHeader + uint64(binary.LittleEndian.Uint32(b[4:]))
	if end > uint64(len(b)) || crc32.Checksum(b[4:end], castagnoli) != binary.LittleEndian.Uint32(b) {
		return nil, b, false
	}
	return b[recordHeader:end], b[end:], true
}

// logContents is as much of a log as could be read.
type logContents struct {
	owner  string // empty if even that could not
	image  replica.Image
	unread int // bytes, from the first record that is torn or damaged
	// damaged says that a sound record follows that one. A power cut can tear only
	// the last, so this log has lost what it had synced.
	damaged bool
}

// parseLog reads up to the first bad record. What comes before it is what the
// disk held at some earlier time, which the restart rule makes safe to start from.
func parseLog(b []byte) (logContents, error) {
	format, rest, ok := cutRecord(b)
	if ok && string(format) != logFormat {
		return logContents{}, fmt.Errorf("format %.40q is not %q", format, logFormat)
	}
	owner, rest, named := cutRecord(rest)
	if !ok || !named {
		return logContents{unread: len(b)}, nil
	}
	contents := logContents{owner: string(owner)}
	for {
		contents.unread = len(rest)
		var body []byte
		body, rest, ok = cutRecord(rest)
		if !ok {
			contents.damaged = containsRecord(rest)
			return contents, nil
		}
		part, err := replica.ParseImage(body)
		if err == nil {
			err = contents.image.Add(part)
		}
		if err != nil {
			return logContents{}, fmt.Errorf("record with a good checksum: %w", err)
		}
	}
}

// containsRecord reports whether a sound record begins anywhere in b.
func containsRecord(b []byte) bool {
	for start := range disk.TrimPadding(b) {
		if body, _, ok := cutRecord(b[start:]); ok && len(body) > 0 {
			return true
		}
	}
	return false
}

// appendRoom is the disk space that the log keeps ahead of its end. Versions expire
// through the log, so it must stay writable on a full disk, or nothing would ever
// make room.
const appendRoom = 2 << 20

// A logFile is the open log of one node.
type logFile struct {
	path      string
	owner     string
	lock      *flock.Flock
	file      *disk.Log
	reserve   *disk.Reserve // for file systems that copy on write
	adoptedAt time.Time     // when the identity file was last replaced
	place     place         // as the folder records it
}

// openLog locks cfg.Dir and reads its log, whoever that belongs to.
func openLog(cfg Config, logger *slog.Logger) (*logFile, logContents, error) {
	if err := durable.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, logContents{}, err
	}
	l := &logFile{
		path:  filepath.Join(cfg.Dir, "log"),
		owner: fmt.Sprintf("node %d of %s", cfg.ID, cfg.Cluster),
		lock:  flock.New(filepath.Join(cfg.Dir, "lock")),
	}
	if locked, err := l.lock.TryLock(); err != nil {
		return nil, logContents{}, err
	} else if !locked {
		return nil, logContents{}, fmt.Errorf("%s is in use by another process", cfg.Dir)
	}
	l.use(disk.OS)
	l.place = l.readPlace()
	contents, err := l.read(logger)
	if err != nil {
		return nil, contents, errors.Join(fmt.Errorf("read %s: %w", l.path, err), l.close())
	}
	return l, contents, nil
}

func (l *logFile) use(fs disk.FS) {
	dir := disk.Dir{FS: fs, Path: filepath.Dir(l.path)}
	l.file = disk.NewLog(dir, filepath.Base(l.path), 0o600, appendRoom)
	l.reserve = disk.OpenReserve(dir)
}

func (l *logFile) read(logger *slog.Logger) (logContents, error) {
	dir := filepath.Dir(l.path)
	leftovers, _ := fs.Glob(os.DirFS(dir), ".slipway-*") // of whole writes that a crash cut short
	for _, name := range leftovers {
		_ = os.Remove(filepath.Join(dir, name))
	}
	data, err := os.ReadFile(l.path)
	return l.salvage(data, err, logger)
}

// salvage parses what a read of the file gave. A bad sector ends the log as a damaged record does.
func (l *logFile) salvage(data []byte, readErr error, logger *slog.Logger) (logContents, error) {
	badSector := errors.Is(readErr, syscall.EIO)
	if readErr != nil && !badSector && !errors.Is(readErr, fs.ErrNotExist) {
		return logContents{}, readErr
	}
	contents, err := parseLog(data)
	contents.damaged = contents.damaged || badSector
	if err == nil && (badSector || len(bytes.Trim(data[len(data)-contents.unread:], "\x00")) > 0) {
		// The first write replaces the file, so keep the evidence.
		kept := l.path + ".damaged"
		logger.Warn("the log ends in a torn or damaged record; starting from what precedes it",
			"unread_bytes", contents.unread, "bad_sector", badSector, "copy", kept, "copy_error", durable.WriteFile(kept, data, 0o600))
	}
	return contents, err
}

// replace swaps the log for one that holds just this image.
func (l *logFile) replace(image replica.Image) error {
	data := appendRecord(appendText(appendText(nil, logFormat), l.owner), image.Append)
	if err := l.reserve.Spend(func() error { return l.file.Rewrite(data) }); err != nil {
		return err
	}
	// Each takes as much room as it can get.
	l.file.Fits(0)
	need := int64(len(data)) + appendRoom
	_ = l.reserve.Fill(need, need+appendRoom/2)
	return nil
}

// write carries out w. After an error, the next write must be whole.
func (l *logFile) write(w replica.Write) error {
	if w.Whole {
		return l.replace(w.Image)
	}
	if err := l.file.Append(appendRecord(nil, w.Append)); err != nil {
		return err
	}
	return l.file.Sync()
}

func (l *logFile) close() error { return errors.Join(l.file.Close(), l.lock.Unlock()) }
