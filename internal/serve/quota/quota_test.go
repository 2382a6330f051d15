package quota

import (
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

var march = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)

// Readers follow the weight, a minute or two late.
func TestALimitIsSpreadOverTheMonth(t *testing.T) {
	const limit = 1e12
	for _, demand := range []float64{0.5, 2, 20, 300} { // in limits a month, at full weight
		var l ledger
		var standing, listed Standing
		var half uint64
		spentFor := time.Duration(0)
		for now := march; now.Month() == time.March; now = now.Add(2 * time.Minute) {
			sent := demand * limit / (31 * 720) / math.Exp2(float64(listed.Throttle)) * (1 + math.Sin(float64(now.Hour())/24*2*math.Pi))
			if listed.Spent {
				sent, spentFor = 0, spentFor+2*time.Minute
			}
			listed, standing = standing, l.add(uint64(sent), 0, limit, now)
			if now.Day() <= 15 {
				half = l.Used
			}
		}
		want := min(demand, 0.9) * limit
		t.Logf("demand %v: %.3f by the 15th, %.3f in all, unlisted for %v", demand, float64(half)/limit, float64(l.Used)/limit, spentFor)
		if used := float64(l.Used); used < 0.97*want || used > 1.02*want || float64(half) > 0.55*want || spentFor > day {
			t.Errorf("demand %v: used %d by the 15th and %d in all, and was unlisted for %v", demand, half, l.Used, spentFor)
		}
		if standing.Pressed != (demand > 1) {
			t.Errorf("demand %v: %+v", demand, standing)
		}
	}
}

func TestOnlyANewMonthClearsTheCount(t *testing.T) {
	var l ledger
	for _, step := range []struct {
		at               time.Time
		fetched          uint64
		spent, exhausted bool
	}{
		{march, 899, false, false},
		{march, 1, true, false},
		{march.Add(-time.Hour * 24 * 40), 100, true, true}, // the clock goes back
		{march.AddDate(0, 1, 0), 1, false, false},
	} {
		if s := l.add(0, step.fetched, 1000, step.at); s.Spent != step.spent || s.Exhausted != step.exhausted {
			t.Errorf("at %v: %+v", step.at, s)
		}
	}
}

func TestTheCountOutlastsAKill(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		dir := t.TempDir()
		m, _ := Open(dir, 1e6)
		go m.Run(t.Context(), func() (uint64, uint64) { return 700_000, 300_000 }, func() {}, slog.New(slog.DiscardHandler))
		time.Sleep(2 * countEvery)
		if again, err := Open(dir, 1e6); err != nil || again.Standing().Refusal() == nil {
			t.Errorf("a second process doesn't find the limit used: %v", err)
		}
		if err := os.WriteFile(filepath.Join(dir, FileName), []byte("{"), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(dir, 1e6); err == nil {
			t.Error("a damaged count was taken for zero")
		}
	})
}

func TestTheCountIsSavedOnAFullDisk(t *testing.T) {
	dir := t.TempDir()
	m, _ := Open(dir, 1e9)
	m.count(1e6, 0)
	if err := m.save(); err != nil {
		t.Fatal(err)
	}
	m.replace = func(path string, _ any) error { return &os.PathError{Op: "write", Path: path, Err: syscall.ENOSPC} }
	m.count(2e8, 0)
	if err := m.save(); err != nil {
		t.Fatal(err)
	}
	if again, err := Open(dir, 1e9); err != nil || again.Standing().Used != 201e6 {
		t.Errorf("a second process finds %+v, %v", again, err)
	}
}

func TestHours(t *testing.T) {
	for text, want := range map[string]string{ // at 00:00, 05:59, 06:00, 21:59 and 22:00
		"22:00-06:00": "yynny", "6:00-22:00": "nnyyn", "22:00-24:00": "nnnny", "00:00-24:00": "yyyyy",
		"22-6": "", "06:00-06:00": "", "25:00-06:00": "", "22:00-24:30": "", "": "",
	} {
		var h Hours
		got := ""
		if h.Set(text) == nil {
			for _, minute := range []time.Duration{0, 359, 360, 1319, 1320} {
				got += map[bool]string{true: "y", false: "n"}[h.Include(march.Add(minute*time.Minute))]
			}
		}
		if got != want {
			t.Errorf("%q gives %q, not %q", text, got, want)
		}
	}
}

func TestTheCountOutlastsARestartOnADiskThatTakesNothing(t *testing.T) {
	t.Setenv("SLIPWAY_MARK_DIR", t.TempDir())
	dir := t.TempDir()
	m, _ := Open(dir, 1e9)
	m.replace = func(path string, _ any) error { return &os.PathError{Op: "write", Path: path, Err: syscall.ENOSPC} }
	m.count(2e8, 0)
	if m.save() == nil {
		t.Fatal("it wrote over a file that isn't there")
	}
	for _, want := range []units.Bytes{2e8, 3e8} { // and then the disk has room again
		again, err := Open(dir, 1e9)
		if err != nil || again.Standing().Used != want {
			t.Fatalf("a later process finds %+v, %v", again, err)
		}
		again.count(1e8, 0)
		_ = again.save()
	}
}

func TestKnownTheCountOutlastsARebootOnADiskThatTakesNothing(t *testing.T) {
	t.Setenv("SLIPWAY_MARK_DIR", t.TempDir())
	dir := t.TempDir()
	m, _ := Open(dir, 1e9)
	m.replace = func(path string, _ any) error { return &os.PathError{Op: "write", Path: path, Err: syscall.EROFS} }
	m.count(2e8, 0)
	_ = m.save()
	t.Setenv("SLIPWAY_MARK_DIR", t.TempDir())
	var fault error
	if again, _ := Open(dir, 1e9); again.Standing().Used != 2e8 {
		fault = fmt.Errorf("it counts %v", again.Standing().Used)
	}
	testbug.Known(t, "full-copy-on-write-disk-forgets-the-months-traffic", fault)
}
