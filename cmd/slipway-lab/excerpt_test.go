package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

func TestAnExcerptHasOnlyWhatLedUpToAViolation(t *testing.T) {
	at := func(second time.Duration) history.Span {
		return history.Span{Start: second * time.Second, End: (second + 1) * time.Second}
	}
	h := &history.History{
		Header: history.Header{Began: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)},
		Faults: []history.Fault{{Span: at(1), Server: "other"}, {Span: at(15), Server: "wanted"}, {Span: at(21), Server: "other"}},
		Reads:  []history.Read{{Span: at(16), Server: "other", Outcome: history.OK}, {Span: at(17), Server: "wanted", Outcome: history.Silent}},
	}
	folder := t.TempDir()
	const log = "time=2000-01-01T00:00:02.000Z level=WARN msg=other\n" +
		"time=2000-01-01T00:00:18.000Z level=INFO msg=other\n" +
		"time=2000-01-01T00:00:19.500Z level=ERROR msg=wanted\n"
	if err := os.WriteFile(filepath.Join(folder, "mirror.log"), []byte(log), 0o644); err != nil {
		t.Fatal(err)
	}
	if got := excerpt(h, folder, 20*time.Second); strings.Count(got, "wanted") != 3 || strings.Contains(got, "other") {
		t.Errorf("got:\n%s", got)
	}
}
