package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/consensus/replica"
)

var markedDisk = replica.Image{HardState: replica.HardState{Term: 2}, Entries: entries(1, 1, 2)}

func markOf(disk replica.Image) replica.Mark {
	return replica.Mark{From: disk.Position(), To: disk.Position()}
}

func markConfig(t *testing.T) Config {
	return Config{ID: 1, Cluster: "test", Dir: t.TempDir(), MarkDir: t.TempDir()}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// wantMarked does what a start does, and checks whether the mark proves markedDisk.
func wantMarked(t *testing.T, cfg Config, what string, want bool) {
	t.Helper()
	marks, err := openMark(cfg)
	must(t, err)
	evidence, err := marks.check(markedDisk)
	must(t, errors.Join(err, marks.close()))
	if evidence.Marked != want {
		t.Fatalf("%s gave %+v", what, evidence)
	}
}

// writeOldMark leaves a mark of markedDisk as release 0.4.0 did, some time ago.
func writeOldMark(t *testing.T, cfg Config, age time.Duration) string {
	t.Helper()
	name, err := oldMarkName(cfg)
	must(t, err)
	machineBoot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	at := `{"Term":2,"Vote":0,"LastIndex":1,"LastTerm":2}`
	body := fmt.Sprintf(`{"from":%s,"to":%s,"witnesses":[2],"machine_boot":%q}`, at, at, bytes.TrimSpace(machineBoot))
	path := filepath.Join(cfg.MarkDir, name)
	must(t, os.WriteFile(path, appendText(appendText(nil, secondMarkFormat), body), 0o600))
	must(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
	return path
}

func TestAMarkCountsOnlyUntilTheMachineRestarts(t *testing.T) {
	cfg := markConfig(t)
	marks, err := openMark(cfg)
	must(t, err)
	marks.machineBoot = "an earlier one"
	must(t, errors.Join(marks.set(markOf(markedDisk)), marks.close()))
	wantMarked(t, cfg, "a mark that was kept on a disk", false)
}

func TestMarksOfEarlierReleasesAreCarriedOver(t *testing.T) {
	for _, format := range []string{firstMarkFormat, secondMarkFormat} {
		cfg := markConfig(t)
		path := writeOldMark(t, cfg, 0)
		if format == firstMarkFormat {
			positions, _ := binary.Append(nil, binary.LittleEndian, [2]replica.Position{markedDisk.Position(), markedDisk.Position()})
			must(t, os.WriteFile(path, appendText(appendText(nil, format), string(positions)), 0o600))
		}
		wantMarked(t, cfg, format, true)
		wantMarked(t, cfg, format+", rewritten", true)
		if _, err := os.Stat(path); err == nil {
			t.Errorf("%s is still there to prove a backup to its release", format)
		}
	}
}

func TestAnEarlierReleasesMarkOfAnOldFolderProvesNothing(t *testing.T) {
	for _, upgradedFirst := range []bool{false, true} {
		old := markConfig(t)
		current := old
		current.Dir = t.TempDir()
		writeOldMark(t, old, time.Hour)
		writeOldMark(t, current, time.Minute)
		if upgradedFirst {
			marks, err := openMark(current)
			must(t, err)
			must(t, errors.Join(marks.erase(), marks.close()))
		}
		wantMarked(t, old, "the old folder", false)
	}
}

func TestACopyOfAMarkProvesNothing(t *testing.T) {
	for _, restored := range []string{"*", "*.mark"} {
		cfg := markConfig(t)
		marks, err := openMark(cfg)
		must(t, err)
		must(t, marks.set(markOf(markedDisk)))
		copies := map[string][]byte{}
		for _, name := range marks.namesLike(restored) {
			copies[name], err = os.ReadFile(marks.beside(name))
			must(t, err)
		}
		for first := marks.seal; marks.seal.Changed == first.Changed; { // change times are coarse
			must(t, marks.set(markOf(replica.Image{Entries: entries(1, 2, 2)})))
		}
		must(t, marks.close())
		for name, data := range copies {
			must(t, os.WriteFile(marks.beside(name), data, 0o600))
		}
		wantMarked(t, cfg, "a copy of "+restored, false)
		if left := marks.namesLike(marks.sealPattern()); len(left) > 0 {
			t.Errorf("%q are left", left)
		}
	}
}

func TestDamageBeforeTheLastRecordIsToldFromATornWrite(t *testing.T) {
	log := appendText(appendText(nil, logFormat), "owner")
	log = appendRecord(log, replica.Image{HardState: replica.HardState{Term: 1}}.Append)
	inner := len(log) - 1
	log = appendRecord(log, replica.Image{HardState: replica.HardState{Term: 2}}.Append)

	torn, err := parseLog(log[:len(log)-1])
	if err != nil || torn.damaged || torn.image.Term != 1 {
		t.Errorf("a torn log read as %+v, %v", torn, err)
	}
	log[inner] ^= 1
	damaged, err := parseLog(log)
	if err != nil || !damaged.damaged {
		t.Errorf("a damaged log read as %+v, %v", damaged, err)
	}
}
