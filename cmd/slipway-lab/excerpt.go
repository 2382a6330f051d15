package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

const (
	excerptSpan  = 10 * time.Second
	excerptLines = 8 // of each kind
)

var loggedTrouble = regexp.MustCompile(`(?m)^time=(\S+) level=(?:WARN|ERROR) (.*)$`)

// excerpt tells what went wrong just before a moment of a run, for whoever can't get at its folder.
func excerpt(h *history.History, folder string, at time.Duration) string {
	window := history.Span{Start: at - excerptSpan, End: at}
	var text strings.Builder
	var lines []string
	add := func(span history.Span, what ...any) {
		if span.Overlaps(window) {
			oneLine := strings.Join(strings.Fields(fmt.Sprintln(what...)), " ")
			lines = append(lines, fmt.Sprintf("  %.3f to %.3f s: %.300s\n", span.Start.Seconds(), span.End.Seconds(), oneLine))
		}
	}
	endSection := func(title string) {
		if last := lines[max(0, len(lines)-excerptLines):]; len(last) > 0 {
			fmt.Fprintf(&text, "%s, the last %d of %d in the %v up to %.3f s:\n%s", title, len(last), len(lines), excerptSpan, at.Seconds(), strings.Join(last, ""))
		}
		lines = nil
	}
	for _, f := range h.Faults {
		add(f.Span, f.Kind, f.Server, f.Detail)
	}
	endSection("faults")
	for _, p := range h.Publishes {
		add(p.Span, p.Tag, p.Outcome, p.Version, p.Error)
	}
	endSection("publishes")
	for _, r := range h.Reads {
		if r.Outcome != history.OK {
			add(r.Span, cmp.Or(r.Client, r.Server), r.Ask, r.Version, r.Outcome, r.Error)
		}
	}
	endSection("failed reads")
	logs, _ := filepath.Glob(filepath.Join(folder, "*.log")) // the verdict stands without them
	for _, file := range logs {
		log, _ := os.ReadFile(file)
		for _, entry := range loggedTrouble.FindAllStringSubmatch(string(log), -1) {
			if when, err := time.Parse(time.RFC3339, entry[1]); err == nil {
				add(history.Span{Start: when.Sub(h.Began), End: when.Sub(h.Began)}, entry[2])
			}
		}
		endSection("warnings in " + filepath.Base(file))
	}
	return text.String()
}
