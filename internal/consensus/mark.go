package consensus

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/harborline/slipway/internal/consensus/replica"
	"github.com/harborline/slipway/internal/durable"
)

const (
	markFormat      = "slipway mark 2" // a storedMark, as JSON
	firstMarkFormat = "slipway mark 1" // only its two positions, in binary
)

// A markFile keeps a [replica.Mark] in memory-backed storage, where it outlives
// the process but can't be rolled back with the disk. It is never synced, and
// absence is always safe: what must never happen is that a stale mark stays.
type markFile struct {
	path        string
	machineBoot string
	file        *os.File // nil until the first set
}

type storedMark struct {
	replica.Mark
	// MachineBoot is the kernel's boot id. With it a mark ends at a reboot even
	// if its directory is on a disk, and may have been rolled back with the log.
	MachineBoot string `json:"machine_boot"`
}

// openMark finds the mark of one node and log directory.
func openMark(cfg Config) (*markFile, error) {
	dir, err := durable.MarkDir(cfg.MarkDir)
	if err != nil {
		return nil, err
	}
	logDir, err := filepath.Abs(cfg.Dir)
	if err == nil {
		logDir, err = filepath.EvalSymlinks(logDir)
	}
	if err != nil {
		return nil, err
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%q %d %q", cfg.Cluster, cfg.ID, logDir))
	name := fmt.Sprintf("node%d-%x.mark", cfg.ID, key[:12])
	machineBoot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // only Linux has it
	return &markFile{path: filepath.Join(dir, name), machineBoot: string(bytes.TrimSpace(machineBoot))}, nil
}

// check compares the mark with the disk. Unless they match, it is of no more use as a proof.
func (m *markFile) check(disk replica.Image) (replica.Evidence, error) {
	mark, found := m.read()
	if !found {
		return replica.Evidence{}, m.erase()
	}
	evidence, keep := mark.Check(disk)
	if keep == nil {
		return evidence, m.erase()
	}
	return evidence, m.set(*keep)
}

// read takes a mark that it can't read for none.
func (m *markFile) read() (mark replica.Mark, found bool) {
	data, _ := os.ReadFile(m.path)
	format, rest, _ := cutRecord(data)
	body, _, _ := cutRecord(rest)
	switch string(format) {
	case markFormat:
		var stored storedMark
		err := json.Unmarshal(body, &stored)
		return stored.Mark, err == nil && stored.MachineBoot == m.machineBoot
	case firstMarkFormat:
		var positions [2]replica.Position
		_, err := binary.Decode(body, binary.LittleEndian, &positions)
		return replica.Mark{From: positions[0], To: positions[1]}, err == nil
	}
	return mark, false
}

// set replaces the mark, or failing that erases it.
func (m *markFile) set(mark replica.Mark) error {
	body, err := json.Marshal(storedMark{Mark: mark, MachineBoot: m.machineBoot})
	if err == nil && m.file == nil {
		m.file, err = os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err == nil {
		_, err = m.file.WriteAt(appendText(appendText(nil, markFormat), string(body)), 0)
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
