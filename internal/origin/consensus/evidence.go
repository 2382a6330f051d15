package consensus

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/origin/consensus/replica"
	"github.com/harborline/slipway/internal/store/disk"
)

// A place is where a node keeps its mark. The log's folder records the last one at which
// the log was current, in the file "place". Releases up to 0.5.0 recorded none.
type place struct {
	Boot    string `json:"boot"` // the kernel's boot id
	MarkDir string `json:"mark_dir,omitempty"`
	// Recovered says that [Recover] wrote the log there, and so has left no mark.
	Recovered bool `json:"recovered,omitempty"`
}

// thisMachine returns a place with no MarkDir. What the system doesn't say is left blank.
func thisMachine() place {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return place{Boot: strings.TrimSpace(string(boot))}
}

func (l *logFile) placePath() string { return filepath.Join(filepath.Dir(l.path), "place") }

// readPlace returns the zero place if the folder records none.
func (l *logFile) readPlace() (last place) {
	data, err := os.ReadFile(l.placePath())
	if err != nil {
		return place{}
	}
	if json.Unmarshal(data, &last) != nil {
		return place{Boot: "unknown"}
	}
	return last
}

func (l *logFile) recordPlace(here place) error {
	if l.place == here {
		return nil
	}
	data, err := json.Marshal(here)
	if err != nil {
		return err
	}
	// Root may recover a folder for another user.
	if err := durable.WriteFile(l.placePath(), data, 0o644); err != nil {
		return errors.Join(err, removeIfPresent(l.placePath())) // or a full disk would void the mark
	}
	l.place = here
	return nil
}

// trustRecovered lets the node go on from a log that [Recover] has just written, until the machine reboots.
func (l *logFile) trustRecovered() {
	here := thisMachine()
	here.Recovered = true
	l.adoptFolder(here)
}

// gatherEvidence returns what a start can tell about its disk.
func (n *Node) gatherEvidence(cfg Config, contents logContents) (replica.Evidence, error) {
	last, here := n.log.place, n.mark.place
	if last == (place{}) {
		last = here
	}
	sameBoot := last.Boot == here.Boot
	sameMarkDir := last.MarkDir == here.MarkDir || last.Recovered

	// A backup that was tried elsewhere may have come to the mark's position with other entries.
	evidence, found, err := n.mark.check(contents.image, sameBoot && sameMarkDir)
	if err != nil {
		return evidence, fmt.Errorf("erase the mark: %w", err)
	}
	evidence.Moved = !sameMarkDir || !sameBoot // a clone of the machine looks like a reboot
	// Once it has run on a recovered log it has a mark, which outlasts a rollback as long as the boot id does.
	justRecovered := last.Recovered && sameBoot && !found
	evidence.Trusted = cfg.TrustOwnDisk || justRecovered

	evidence.Altered = evidence.Altered || contents.damaged
	if evidence.Altered {
		n.logger.Warn("the disk is not as this node left it; catching up before voting or answering", "dir", cfg.Dir)
	}
	if evidence.Copied, err = disk.IsCopy(n.log.identityPath()); err != nil {
		n.logger.Warn("this node's folder is taken for a copy", "cause", err)
	}
	return evidence, nil
}
