package consensus

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/consensus/replica"
	"github.com/harborline/slipway/internal/durable"
)

const markFormat = "slipway mark 3" // a storedMark, as JSON

// A markFile keeps a [replica.Mark] in memory-backed storage, where it outlives
// the process but can't be rolled back with the disk. It is never synced, and
// absence is always safe: what must never happen is that a stale mark stays. So a
// node has one mark on a machine, whichever folder it is started on.
type markFile struct {
	node        uint64
	listed      []Member
	path        string
	machineBoot string
	lock        *flock.Flock
	seal        seal // of the mark that was set last
}

type storedMark struct {
	replica.Mark
	// MachineBoot is the kernel's boot id. With it a mark ends at a reboot even
	// if its directory is on a disk, and may have been rolled back with the log.
	MachineBoot string `json:"machine_boot"`
	Seal        seal   `json:"seal"`
}

// A seal tells a mark from a copy that was put back in its place. It is an empty file
// that lasts only until the mark is next set, and whose change time no copy keeps.
type seal struct {
	Name    string `json:"name"`
	Changed int64  `json:"changed"` // in Unix nanoseconds
}

func readSeal(path string) (seal, error) {
	var info unix.Stat_t
	err := unix.Lstat(path, &info)
	return seal{Name: filepath.Base(path), Changed: info.Ctim.Nano()}, err
}

// openMark finds and locks a node's mark.
func openMark(cfg Config) (*markFile, error) {
	dir, err := durable.MarkDir(cfg.MarkDir)
	if err != nil {
		return nil, err
	}
	cluster := sha256.Sum256([]byte(cfg.Cluster))
	path := filepath.Join(dir, fmt.Sprintf("node%d.%x.mark", cfg.ID, cluster[:12]))
	machineBoot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // only Linux has it
	m := &markFile{node: cfg.ID, listed: cfg.Members, path: path, machineBoot: string(bytes.TrimSpace(machineBoot)), lock: flock.New(path + ".lock")}

	old, hasOld := m.readOldMark(cfg) // before the lock file exists
	if locked, err := m.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("node %d of %s is already running on this machine", cfg.ID, cfg.Cluster)
	}
	if hasOld {
		err = m.set(old)
	}
	if err = errors.Join(err, m.retireOldMarks(cfg)); err != nil {
		return nil, errors.Join(err, m.close())
	}
	return m, nil
}

// check compares the mark with the disk. Unless they match, it is of no more use as a proof.
func (m *markFile) check(disk replica.Image) (replica.Evidence, error) {
	mark, found := m.read()
	if !found {
		return replica.Evidence{}, m.erase()
	}
	if mark.Lineage.ID == 0 {
		lineage, settled := disk.LastLineage(m.node)
		mark.Lineage = lineage
		mark.Void = mark.Void || !settled
	}
	mark.Void = mark.Void || disk.Outgrown(m.listed)
	evidence, keep := mark.Check(disk)
	if keep == nil {
		return evidence, m.erase()
	}
	err := m.set(*keep)
	m.removeStraySeals()
	return evidence, err
}

// read takes a mark that it can't read for none.
func (m *markFile) read() (mark replica.Mark, found bool) {
	format, body := readMarkRecords(m.path)
	var stored storedMark
	if format != markFormat || json.Unmarshal(body, &stored) != nil || stored.MachineBoot != m.machineBoot {
		return mark, false
	}
	if actual, err := readSeal(m.beside(stored.Seal.Name)); err != nil || actual != stored.Seal {
		stored.Void = true
	}
	return stored.Mark, true
}

func readMarkRecords(path string) (format string, body []byte) {
	data, _ := os.ReadFile(path)
	first, rest, _ := cutRecord(data)
	body, _, _ = cutRecord(rest)
	return string(first), body
}

// set replaces the mark, or failing that erases it.
func (m *markFile) set(mark replica.Mark) error {
	previous := m.seal
	if m.write(mark) != nil {
		return m.erase()
	}
	if previous.Name != "" {
		_ = os.Remove(m.beside(previous.Name)) // the next start clears strays
	}
	return nil
}

// write keeps no file open, since the mark or its directory may be deleted at any time.
func (m *markFile) write(mark replica.Mark) error {
	dir, err := durable.MarkDir(filepath.Dir(m.path))
	if err != nil {
		return err
	}
	empty, err := os.CreateTemp(dir, m.sealPattern())
	if err != nil {
		return err
	}
	if err := empty.Close(); err != nil {
		return err
	}
	if m.seal, err = readSeal(empty.Name()); err != nil {
		return err
	}
	body, err := json.Marshal(storedMark{Mark: mark, MachineBoot: m.machineBoot, Seal: m.seal})
	if err != nil {
		return err
	}
	file, err := os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(appendText(appendText(nil, markFormat), string(body)))
	return errors.Join(err, file.Close())
}

func (m *markFile) erase() error {
	m.seal = seal{}
	m.removeStraySeals()
	return removeIfPresent(m.path)
}

// removeStraySeals removes all but the current mark's, such as a crash leaves.
func (m *markFile) removeStraySeals() {
	for _, name := range m.namesLike(m.sealPattern()) {
		if name != m.seal.Name {
			_ = os.Remove(m.beside(name)) // no mark that is in place names it
		}
	}
}

func (m *markFile) sealPattern() string { return filepath.Base(m.path) + ".seal*" }

func (m *markFile) beside(name string) string { return filepath.Join(filepath.Dir(m.path), name) }

func (m *markFile) namesLike(pattern string) []string {
	names, _ := fs.Glob(os.DirFS(filepath.Dir(m.path)), pattern) // only a bad pattern fails
	return names
}

func (m *markFile) close() error { return m.lock.Unlock() }

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
