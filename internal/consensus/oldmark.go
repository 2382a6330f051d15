package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/harborline/slipway/internal/consensus/replica"
)

// Releases up to 0.4.0 kept a mark for each folder that a node had run on. An
// upgrade carries the last one over, or it would look like a reboot.
const (
	firstMarkFormat  = "slipway mark 1" // only its two positions, in binary
	secondMarkFormat = "slipway mark 2" // a storedMark with no seal
)

func oldMarkName(cfg Config) (string, error) {
	logDir, err := filepath.Abs(cfg.Dir)
	if err == nil {
		logDir, err = filepath.EvalSymlinks(logDir)
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%q %d %q", cfg.Cluster, cfg.ID, logDir))
	return fmt.Sprintf("node%d-%x.mark", cfg.ID, key[:12]), err
}

// readOldMark returns the mark that an earlier release left for cfg.Dir, unless this
// release has started the node since. It is void if the node may have gone on to
// another folder. The names don't tell that from the same ID in another cluster.
func (m *markFile) readOldMark(cfg Config) (mark replica.Mark, found bool) {
	name, err := oldMarkName(cfg)
	if err != nil {
		return mark, false
	}
	own, err := os.Stat(m.beside(name))
	if err != nil {
		return mark, false
	}
	writtenSince := func(path string) bool {
		other, err := os.Stat(path)
		return err == nil && !other.ModTime().Before(own.ModTime())
	}
	if writtenSince(m.lock.Path()) {
		return mark, false
	}

	switch format, body := readMarkRecords(m.beside(name)); format {
	case secondMarkFormat:
		var stored storedMark
		found = json.Unmarshal(body, &stored) == nil && stored.MachineBoot == m.machineBoot
		mark = stored.Mark
	case firstMarkFormat:
		var positions [2]replica.Position
		_, err := binary.Decode(body, binary.LittleEndian, &positions)
		found = err == nil
		mark = replica.Mark{From: positions[0], To: positions[1]}
	}
	for _, other := range m.namesLike(fmt.Sprintf("node%d-*.mark", cfg.ID)) {
		if other != name && writtenSince(m.beside(other)) {
			mark.Void = true
		}
	}
	return mark, found
}

// retireOldMarks removes the one for cfg.Dir, and outdates those for other folders
// by writing to the lock file.
func (m *markFile) retireOldMarks(cfg Config) error {
	name, err := oldMarkName(cfg)
	if err != nil {
		return err
	}
	if err := os.WriteFile(m.lock.Path(), nil, 0o600); err != nil {
		return err
	}
	return removeIfPresent(m.beside(name))
}
