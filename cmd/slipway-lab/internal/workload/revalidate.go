package workload

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// A keptCopy is what a caching client remembers of a file.
type keptCopy struct {
	version               uint64
	digest, tag, modified string
}

// revalidate is a caching proxy in front of one server. It sends runs of short
// requests down one connection, which a server answers by a path of its own.
func (a *actor) revalidate(ctx context.Context, server string) {
	w := a.watcher(server)
	kept := map[string]keptCopy{}
	var previous uint64
	for a.rest(ctx, 700*time.Millisecond) {
		if latest := w.latest(ctx).Version; latest >= a.first {
			versions := []uint64{latest, max(previous, a.first)}
			for range 24 {
				name := []string{summaryPath, editedPath(a.IntN(editedFiles)), editedPath(a.IntN(editedFiles))}[a.IntN(3)]
				if !w.refresh(ctx, versions[a.IntN(2)], name, kept) {
					break
				}
			}
			w.refresh(ctx, latest, []string{indexPath, indexPath, indexPath, catalogPath}[a.IntN(4)], kept)
			previous = latest
		}
		w.http.CloseIdleConnections()
	}
}

// refresh asks for a file in one of the ways that a cache may, and records the
// bytes that it would then hand out. It reports whether the server gave any answer.
func (w *watcher) refresh(ctx context.Context, version uint64, name string, kept map[string]keptCopy) bool {
	method := []string{http.MethodGet, http.MethodGet, http.MethodGet, http.MethodHead}[w.IntN(4)]
	fields := http.Header{"Accept-Encoding": {[]string{"identity", "gzip", "zstd"}[w.IntN(3)]}}
	old, has := kept[name]
	choice := w.IntN(3)
	switch {
	case has && choice == 0:
		fields.Set("If-None-Match", old.tag)
	case has && choice == 1 && old.version <= version: // times only tell of later changes
		fields.Set("If-Modified-Since", old.modified)
	}
	read := history.Read{Ask: history.Named, Version: version}
	body, got := w.send(ctx, &read, method, fmt.Sprintf("/v/%d/%s", version, w.inFolder(name)), fields)
	var digest string
	if got != nil {
		tag := got.Get("ETag")
		switch {
		case got.status == http.StatusNotModified:
			digest = old.digest
		case method == http.MethodHead:
			digest = fmt.Sprintf("%.16s", strings.TrimPrefix(strings.TrimPrefix(tag, "W/"), `"`))
		default:
			content, err := decode(got.Get("Content-Encoding"), body)
			digest = history.Digest(content)
			kept[name] = keptCopy{version, digest, tag, got.Get("Last-Modified")}
			if err != nil {
				read.Outcome = history.Other
				read.Error = fmt.Sprintf("decoding %s: %v", name, err)
			}
		}
	}
	w.recordFile(&read, name, digest, got)
	return read.Outcome != history.Silent && read.Outcome != history.Killed
}

var unzstd, _ = zstd.NewReader(nil) // fails only for bad options

func decode(coding string, body []byte) ([]byte, error) {
	switch coding {
	case "zstd":
		return unzstd.DecodeAll(body, nil)
	case "gzip":
		plain, err := gzip.NewReader(bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		return io.ReadAll(plain)
	}
	return body, nil
}
