package consensus

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/harborline/slipway/internal/consensus/replica"
)

const markFormat = "slipway mark 1"

// A markFile keeps a [replica.Mark] in memory-backed storage, where it outlives
// the process but can't be rolled back with the disk. It is never synced, and
// absence is always safe: what must never happen is that a stale mark stays.
type markFile struct {
	path string
	file *os.File // nil until the first set
}

// openMark finds the mark of one node and log directory.
func openMark(cfg Config) (*markFile, error) {
	dir := cmp.Or(cfg.MarkDir, os.Getenv("SLIPWAY_MARK_DIR"), fmt.Sprintf("/dev/shm/slipway-%d", os.Getuid()))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("%w (set SLIPWAY_MARK_DIR to a memory-backed directory)", err)
	}
	// Whoever can write here can make an old disk pass for a current one.
	info, err := os.Lstat(dir)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() || info.Mode()&0o002 != 0 {
		return nil, fmt.Errorf("%s must be a directory that this user owns and others can't write to", dir)
	}
	logDir, err := filepath.Abs(cfg.Dir)
	if err == nil {
		logDir, err = filepath.EvalSymlinks(logDir)
	}
	if err != nil {
		return nil, err
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%q %d %q", cfg.Cluster, cfg.ID, logDir))
	return &markFile{path: filepath.Join(dir, fmt.Sprintf("node%d-%x.mark", cfg.ID, key[:12]))}, nil
}

// check compares the mark with the disk, and erases it unless they match.
func (m *markFile) check(disk replica.Image) (found, matches bool, err error) {
	data, _ := os.ReadFile(m.path) // an unreadable mark is erased like any other
	format, rest, _ := cutRecord(data)
	body, _, _ := cutRecord(rest)
	var mark replica.Mark
	_, err = binary.Decode(body, binary.LittleEndian, &mark)
	if found = err == nil && string(format) == markFormat; found && mark.Matches(disk) {
		return true, true, nil
	}
	return found, false, m.erase()
}

// set replaces the mark, or failing that erases it.
func (m *markFile) set(mark replica.Mark) (err error) {
	if m.file == nil {
		m.file, err = os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err == nil {
		_, err = m.file.WriteAt(appendRecord(appendText(nil, markFormat), func(b []byte) []byte {
			b, _ = binary.Append(b, binary.LittleEndian, mark) // its size is fixed
			return b
		}), 0)
	}
	if err != nil {
		return m.erase()
	}
	return nil
}

func (m *markFile) erase() error {
	m.close()
	if err := os.Remove(m.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (m *markFile) close() {
	if m.file != nil {
		_ = m.file.Close() // memory has nothing to flush
		m.file = nil
	}
}
