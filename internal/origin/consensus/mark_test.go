package consensus

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/origin/consensus/replica"
	"github.com/harborline/slipway/internal/testutil/testnet"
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
	evidence, _, err := marks.check(markedDisk, true)
	must(t, errors.Join(err, marks.close()))
	if evidence.Marked != want {
		t.Fatalf("%s gave %+v", what, evidence)
	}
}

func TestAMarkCountsOnlyUntilTheMachineRestarts(t *testing.T) {
	cfg := markConfig(t)
	marks, err := openMark(cfg)
	must(t, err)
	marks.place.Boot = "an earlier one"
	must(t, errors.Join(marks.set(markOf(markedDisk)), marks.close()))
	wantMarked(t, cfg, "a mark that was kept on a disk", false)
}

func TestAMarkLapsesByEitherClock(t *testing.T) {
	const soon, late = int64(replica.MarkLifetime / 10), int64(replica.MarkLifetime + time.Second)
	for name, test := range map[string]struct {
		age    instant
		marked bool
	}{
		"a quick restart":           {instant{Wall: soon, Monotonic: soon}, true},
		"a long stop":               {instant{Wall: late, Monotonic: late}, false},
		"a clock that was set back": {instant{Wall: soon, Monotonic: late}, false},
		"a machine that slept":      {instant{Wall: late, Monotonic: soon}, false},
	} {
		cfg := markConfig(t)
		marks, err := openMark(cfg)
		must(t, err)
		must(t, errors.Join(marks.set(markOf(markedDisk)), marks.close()))
		at := now()
		renewed := instant{Wall: at.Wall - test.age.Wall, Monotonic: at.Monotonic - test.age.Monotonic}
		body, err := json.Marshal(storedMark{Mark: markOf(markedDisk), MachineBoot: marks.place.Boot, Seal: marks.seal, Renewed: renewed})
		must(t, err)
		must(t, os.WriteFile(marks.path, appendText(appendText(nil, markFormat), string(body)), 0o600))
		wantMarked(t, cfg, name, test.marked)
	}
}

// Otherwise a simulation that is short of CPU would see its marks lapse.
func TestMarksAgeOnlyBySimulatedTime(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		before := now()
		time.Sleep(time.Minute)
		if age := time.Duration(now().Monotonic - before.Monotonic); age != time.Minute {
			t.Errorf("a minute took %v", age)
		}
	})
}

func TestAMarkOfTheLastReleaseIsCarriedOver(t *testing.T) {
	cfg := markConfig(t)
	marks, err := openMark(cfg)
	must(t, err)
	must(t, errors.Join(marks.set(replica.Mark{}), marks.close())) // for its seal
	const at = `{"Term":2,"Vote":0,"LastIndex":1,"LastTerm":2}`
	body := fmt.Sprintf(`{"from":%s,"to":%s,"machine_boot":%q,"seal":{"name":%q,"changed":%d}}`, at, at, marks.place.Boot, marks.seal.Name, marks.seal.Changed)
	must(t, os.WriteFile(marks.path, appendText(appendText(nil, "slipway mark 3"), body), 0o600))
	wantMarked(t, cfg, "the mark of 0.5.0", true)
	wantMarked(t, cfg, "the mark of 0.5.0, rewritten", true)
}

func TestAMarkOfTheLastReleaseLapsesAfterItsLastWrite(t *testing.T) {
	var old storedMark
	must(t, json.Unmarshal([]byte(`{"machine_boot":"b","seal":{"name":"s","changed":1800000000000000000},"trail":{}}`), &old))
	for age, want := range map[time.Duration]bool{time.Minute: false, 2 * time.Minute: true} {
		if got := old.lapsed(instant{Wall: old.Seal.Changed + int64(age), Monotonic: int64(time.Hour)}); got != want {
			t.Errorf("after %v, lapsed is %v", age, got)
		}
	}
}

func TestACopyOfAMarkProvesNothing(t *testing.T) {
	for _, restored := range []string{"*", "*.mark"} {
		cfg := markConfig(t)
		marks, err := openMark(cfg)
		must(t, err)
		must(t, marks.set(markOf(markedDisk)))
		copies := map[string][]byte{}
		for _, name := range map[string][]string{"*": {marks.path, marks.seal.Name}, "*.mark": {marks.path}}[restored] {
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
		if left, _ := filepath.Glob(filepath.Join(marks.sealDir, marks.sealPattern())); len(left) > 1 { // the void mark has one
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

// A rename keeps the files' change times, as a volume's snapshot does.
func TestAMarkOnARolledBackDiskProvesNothing(t *testing.T) {
	cfg := markConfig(t)
	if durable.InMemory(cfg.MarkDir) {
		t.Skip("the temporary folder is on no disk")
	}
	marks, err := openMark(cfg)
	must(t, err)
	must(t, marks.set(markOf(markedDisk)))
	snapshot := filepath.Join(t.TempDir(), "snapshot")
	must(t, os.Rename(cfg.MarkDir, snapshot))
	must(t, errors.Join(marks.set(markOf(replica.Image{Entries: entries(1, 2, 2)})), marks.close()))
	must(t, errors.Join(os.RemoveAll(cfg.MarkDir), os.Rename(snapshot, cfg.MarkDir)))
	wantMarked(t, cfg, "a mark from a snapshot", false)
}

func TestALogIsReadUpToABadSector(t *testing.T) {
	data := appendRecord(appendText(appendText(nil, logFormat), "owner"), replica.Image{HardState: replica.HardState{Term: 1}}.Append)
	log := &logFile{path: filepath.Join(t.TempDir(), "log")}
	contents, err := log.salvage(data, &os.PathError{Op: "read", Err: syscall.EIO}, slog.New(slog.DiscardHandler))
	if err != nil || !contents.damaged || contents.image.Term != 1 {
		t.Errorf("it read as %+v, %v", contents, err)
	}
}
