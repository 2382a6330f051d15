package workload

import (
	"context"
	"fmt"
	"net/http/httptrace"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// UnpinnedPath is where mirrors must serve the run's folder, for [Options.Unpinned].
const UnpinnedPath = "/plain"

// readUnpinned is a machine that can't be changed. It reads a mirror's index, and
// a little later a package, on the same connection or another.
func (a *actor) readUnpinned(ctx context.Context, server string) {
	w := a.watcher(server)
	defer w.http.CloseIdleConnections()
	for a.rest(ctx, 300*time.Millisecond) {
		w.http.CloseIdleConnections() // each run of a tool has its own
		index, first, _ := w.unpinnedFile(ctx, indexPath)
		names := parseIndex(index)
		if len(names) == 0 || !a.rest(ctx, 500*time.Millisecond) {
			continue
		}
		if a.IntN(2) == 0 {
			w.http.CloseIdleConnections()
		}
		name := names[a.IntN(len(names))]
		_, second, sameConnection := w.unpinnedFile(ctx, name)
		lost := second.Outcome == history.NotFound
		movedOn := second.Outcome == history.OK && sameConnection && second.Version != first.Version
		// Either is right only if the index's version has gone. A restored mirror may get it back,
		// so the judge is told which version was owed, and knows the faults.
		if (lost || movedOn) && w.file(ctx, first.Version, name, false) != nil {
			second.Owed = first.Version
			a.Recorder.Read(second)
		}
	}
}

// unpinnedFile records a file as being of the version that its response names.
func (w *watcher) unpinnedFile(ctx context.Context, name string) (content []byte, read history.Read, sameConnection bool) {
	trace := &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { sameConnection = c.Reused }}
	read.Ask = history.Named
	content, got := w.get(httptrace.WithClientTrace(ctx, trace), &read, fmt.Sprint(UnpinnedPath, "/", name), "")
	switch read.Outcome {
	case history.OK:
		read.Version = number(got.Get("Slipway-Version"))
		w.recordFile(&read, name, history.Digest(content), got)
	case history.Other:
		w.Recorder.Read(read)
	}
	return content, read, sameConnection
}
