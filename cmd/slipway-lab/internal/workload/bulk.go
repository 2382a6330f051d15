package workload

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// The bulk files take an upload past its first batch, so that it is copied and
// checked while it arrives, and keep a slow mirror in transfer for a second.
const (
	catalogPath  = "bulk/catalog" // text, whose chunk list has several leaves
	catalogLines = 40_000
	summaryPath  = "bulk/summary" // its edited lines: a small file that compresses
	imagePath    = "bulk/image"   // new bytes that don't compress
	imageBytes   = 2 << 20

	importEvery = 2 * time.Second
	importTakes = 400 * time.Millisecond
)

// catalog holds the revision of each line.
type catalog [catalogLines]uint64

func (c *catalog) text() (text []byte) {
	for line, revision := range c {
		text = fmt.Appendf(text, "Package: library-%d, revision %d, built for every architecture\n", line, revision)
	}
	return text
}

func (c *catalog) summary() []byte {
	text := bytes.Repeat([]byte("These packages have been revised.\n"), 20)
	for line, revision := range c {
		if revision != 0 {
			text = fmt.Appendf(text, "library-%d %d\n", line, revision)
		}
	}
	return text
}

// importBulk edits a few lines of the catalog, and may replace the image. It
// sends them through a slow pipe, so that faults and kills fall inside the upload.
func (a *actor) importBulk(ctx context.Context) {
	a.pipeTakes = importTakes
	for lines := new(catalog); a.carryOn(ctx, importEvery); {
		for range 1 + a.IntN(3) {
			lines[a.IntN(catalogLines)] = a.Uint64()
		}
		change := tree{catalogPath: lines.text(), summaryPath: lines.summary()}
		if a.IntN(3) > 0 {
			change[imagePath] = noise(a.Rand, imageBytes)
		}
		p := history.Publish{Client: a.name, Change: a.newChange(), New: change.digests()}
		archive, _ := change.tar()
		p.Base = a.pin(ctx, history.Head, "--origin")
		if p.Base != 0 {
			began := a.Recorder.Now()
			a.imports.began.Store(int64(began))
			a.insist(ctx, p, archive, "publish", "--tar", "-", "--prefix", a.Recorder.Folder, "--base", fmt.Sprint(p.Base))
			a.imports.noteEnd(a.Recorder.Now(), a.Recorder.Now()-began)
		}
	}
}

// Uploading reports whether the leader should have some of an import, but not all.
func (w *Workload) Uploading() bool {
	since := w.Recorder.Now() - time.Duration(w.imports.began.Load())
	return importTakes*3/4 < since && since < importTakes
}

// imports has the times of the latest, on the recorder's clock.
type imports struct {
	began, ended atomic.Int64
	usual        atomic.Int64 // how long one takes: the last, but at most half as long again as the usual before
}

func (i *imports) noteEnd(now, took time.Duration) {
	i.ended.Store(int64(now))
	i.usual.Store(min(int64(took), max(i.usual.Load(), int64(importTakes))*3/2))
}

// Importing reports whether an import has begun, and has no outcome yet.
func (w *Workload) Importing() bool { return w.imports.began.Load() > w.imports.ended.Load() }

// ImportJustPassed reports whether an import under way has used a share of its usual time, and little more.
func (w *Workload) ImportJustPassed(share float64) bool {
	const justNow = 100 * time.Millisecond
	usual := max(time.Duration(w.imports.usual.Load()), importTakes)
	past := w.Recorder.Now() - time.Duration(w.imports.began.Load()) - time.Duration(share*float64(usual))
	return w.Importing() && 0 <= past && past < justNow
}

func (a *actor) bulkPath() string { return []string{catalogPath, imagePath}[a.IntN(2)] }

func noise(r *rand.Rand, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032x", r.Uint64()))).Read(content)
	return content
}

// A pipe gives its bytes evenly, until a deadline.
type pipe struct {
	content *bytes.Reader
	takes   time.Duration
	ends    time.Time
}

func newPipe(content []byte, takes time.Duration) io.Reader {
	return pipe{bytes.NewReader(content), takes, time.Now().Add(takes)}
}

func (p pipe) Read(b []byte) (int, error) {
	time.Sleep(time.Until(p.ends) - p.takes*time.Duration(p.content.Len())/time.Duration(p.content.Size()+1))
	return p.content.Read(b)
}
