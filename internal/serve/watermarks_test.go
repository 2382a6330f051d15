package serve

import (
	"strconv"
	"testing"

	"github.com/harborline/slipway/internal/protocol/wire"
)

func TestALateWatermarkUndoesNoLaterOne(t *testing.T) {
	sent := []wire.Watermark{{}, {Version: 1}, {Version: 2, Rising: true}, {Version: 2}, {Version: 3, Rising: true}}
	for i, first := range sent {
		for j, second := range sent {
			h := NewWatermarkTable(nil)
			h.raise("id", first)
			if got, want := h.raise("id", second), sent[max(i, j)]; got != want {
				t.Errorf("after %+v and %+v it has %+v", first, second, got)
			}
		}
	}
}

func TestWatermarksTakeBoundedMemory(t *testing.T) {
	h := NewWatermarkTable(nil)
	if h.raise("asks", wire.Watermark{}); len(h.byID) != 0 {
		t.Error("a question was remembered")
	}
	for i := range 2 * maxWatermarks {
		h.raise(strconv.Itoa(i), wire.Watermark{Version: 1})
	}
	if len(h.byID) != maxWatermarks {
		t.Errorf("it remembers %d", len(h.byID))
	}
}
