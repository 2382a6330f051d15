package delta

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/harborline/slipway/internal/format/delta/xz"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testindex"
)

func TestASlowPatchLeavesOutAFileThatPassesTheMemory(t *testing.T) {
	c := newSlowChange(t, testindex.XZ(testindex.Text(1, 4000)), testindex.XZ(testindex.Text(1, 4000, 3)))
	for _, within := range []int64{1 << 20, UsualSlowMemory} {
		rebuilt := 0
		options := ApplyOptions{Bases: c.before, MaxWork: c.Work, Workers: 1, Put: func(object.Object) error { rebuilt++; return nil }}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := ApplySlow(t.Context(), bytes.NewReader(c.patch), options, within)
		runtime.ReadMemStats(&after)
		if took := int64(after.TotalAlloc - before.TotalAlloc); err != nil || (rebuilt > 0) != (within == UsualSlowMemory) || took > within {
			t.Errorf("within %d bytes it took %d, and rebuilt %d objects: %v", within, took, rebuilt, err)
		}
	}
}

func TestTheMemoryForSlowPatchesFitsTheirPresets(t *testing.T) {
	if needed := (xz.Recipe{Dictionary: 8 << 20, Text: maxSlowText, Coded: make([]byte, 900<<10)}).Memory(); needed > UsualSlowMemory {
		t.Errorf("rebuilding a file of xz -6 takes %d bytes", needed)
	}
	if needed := (xz.Limits{Text: maxSlowText, Coded: maxSlowEntry}).Memory(); needed > slowMakerMemory || 2*needed <= slowMakerMemory {
		t.Errorf("describing a file of xz -9 takes %d bytes", needed)
	}
}
