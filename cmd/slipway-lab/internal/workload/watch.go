package workload

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

var statuses = map[int]history.Outcome{
	http.StatusOK: history.OK, http.StatusPartialContent: history.OK, http.StatusNotModified: history.OK, http.StatusFound: history.OK,
	http.StatusNotFound: history.NotFound, http.StatusConflict: history.NotHeld, http.StatusGone: history.Expired, http.StatusServiceUnavailable: history.Unavailable,
	http.StatusUnavailableForLegalReasons: history.TakenDown,
}

// A watcher reads one server over plain HTTP, verifying nothing, as curl would.
type watcher struct {
	*actor
	server string
	http   *http.Client
	rooted uint64    // the roots up to here have been asked for
	due    []revisit // in no order
}

type reply struct {
	status int
	http.Header
}

type revisit struct {
	at      time.Duration
	version uint64
}

func (a *actor) watcher(server string) *watcher {
	// With a short dial, the end of a partition is seen before TCP's second try.
	transport := &http.Transport{DialContext: (&net.Dialer{Timeout: 700 * time.Millisecond}).DialContext, ResponseHeaderTimeout: 3 * time.Second}
	return &watcher{actor: a, server: server, http: &http.Client{Transport: transport, Timeout: 10 * time.Second}, rooted: a.first - 1}
}

// watch reads whatever the server offers, at once. It goes back to each version
// just before it may expire, and again when it must have.
func (a *actor) watch(ctx context.Context, server string) {
	w := a.watcher(server)
	defer w.http.CloseIdleConnections()
	var offered history.Read
	var listsRead uint64
	for a.rest(ctx, 90*time.Millisecond) {
		latest := w.latest(ctx)
		if latest.Version < a.first {
			continue
		}
		if names := parseIndex(w.file(ctx, latest.Version, indexPath, false)); len(names) > 0 {
			w.file(ctx, latest.Version, names[a.IntN(len(names))], false)
			w.file(ctx, latest.Version, editedPath(a.IntN(editedFiles)), false)
		}
		if a.IntN(16) == 0 {
			w.file(ctx, latest.Version, a.bulkPath(), false)
		}
		if a.IntN(4) == 0 {
			w.file(ctx, latest.Version, a.anyListPath(), false)
			w.file(ctx, latest.Version, a.anySuitePath(), false)
		}
		if edited := a.listsIn.Load(); listsRead < edited && edited <= latest.Version { // before a repair can hide a bad patch
			listsRead = edited
			w.file(ctx, latest.Version, listPath, false)
			w.file(ctx, latest.Version, gzipListPath, false)
		}
		w.readWithdrawn(ctx, latest.Version)
		w.roots(ctx, latest.Version)
		if retention := time.Duration(a.retention.Load()); offered.Version != latest.Version && offered.Version != 0 {
			w.due = append(w.due, revisit{offered.Start + retention*9/10, offered.Version}, revisit{offered.Start + retention*5/2, offered.Version})
		}
		offered = latest
		w.due = slices.DeleteFunc(w.due, func(r revisit) bool {
			if r.at > a.Recorder.Now() {
				return false
			}
			w.file(ctx, r.version, editedPath(a.IntN(editedFiles)), false)
			return true
		})
		if !slices.Contains(a.Recorder.Mirrors, server) && a.IntN(4) == 0 {
			w.head(ctx)
		}
	}
}

// get asks for a path, or a range of it.
func (w *watcher) get(ctx context.Context, read *history.Read, path, byteRange string) ([]byte, *reply) {
	fields := http.Header{}
	if byteRange != "" {
		fields.Set("Range", "bytes="+byteRange)
	}
	return w.send(ctx, read, http.MethodGet, path, fields)
}

// send makes a request, and fills in the read's server, times and outcome. It returns nothing unless that is OK.
func (w *watcher) send(ctx context.Context, read *history.Read, method, path string, fields http.Header) ([]byte, *reply) {
	return w.sendBody(ctx, read, method, path, fields, nil)
}

func (w *watcher) sendBody(ctx context.Context, read *history.Read, method, path string, fields http.Header, sent []byte) (body []byte, _ *reply) {
	if read.Server == "" {
		read.Server = w.server
		read.Start = w.Recorder.Now()
	}
	defer func() {
		read.End = w.Recorder.Now()
		if ctx.Err() != nil && read.Outcome != history.OK {
			read.Outcome = history.Killed
		}
	}()
	request, err := http.NewRequestWithContext(ctx, method, w.server+path, bytes.NewReader(sent))
	if err != nil {
		read.Outcome = history.Other
		read.Error = err.Error()
		return nil, nil
	}
	request.Header = fields
	response, err := w.http.Do(request)
	if err != nil {
		read.Outcome = history.Silent
		read.Error = err.Error()
		return nil, nil
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		read.Outcome = history.CutOff
		read.Error = err.Error()
		return nil, nil
	}
	read.Outcome = cmp.Or(statuses[response.StatusCode], history.Other)
	if read.Outcome != history.OK {
		read.Error = fmt.Sprintf("%s: %s: %s%.200s", path, response.Status, response.Header.Get("Slipway-Reason"), body)
		return nil, nil
	}
	return body, &reply{response.StatusCode, response.Header}
}

func (w *watcher) latest(ctx context.Context) history.Read {
	read := history.Read{Ask: history.Newest}
	body, _ := w.get(ctx, &read, "/latest", "")
	read.Version = number(string(body))
	w.Recorder.Read(read)
	return read
}

func (w *watcher) head(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond) // without a quorum it would keep the watcher from its round
	defer cancel()
	read := history.Read{Ask: history.Head}
	var head struct{ Root string }
	if body, _ := w.get(ctx, &read, "/head?fresh", ""); json.Unmarshal(body, &head) == nil {
		read.Version = w.root(head.Root).Version
	}
	w.Recorder.Read(read)
}

// roots asks for each root that is new since the last call, up to a newest few hundred.
func (w *watcher) roots(ctx context.Context, latest uint64) {
	for version := max(min(w.rooted+1, latest), latest-min(latest, 300)); version <= latest && w.rooted != latest; version++ {
		read := history.Read{Ask: history.Named, Version: version}
		if body, _ := w.get(ctx, &read, fmt.Sprint("/roots/", version), ""); body != nil {
			w.root(string(body))
		}
		w.Recorder.Read(read)
		if read.Outcome != history.OK && read.Outcome != history.NotHeld && read.Outcome != history.Expired {
			return
		}
		w.rooted = version
	}
}

func (w *watcher) root(signed string) history.Note {
	text := history.NoteText(signed)
	w.Recorder.Root(w.server, text)
	note := history.ParseNote(text)
	w.retention.Store(int64(note.Retention))
	revertible := strings.HasPrefix(note.Message, w.Recorder.Folder+"/") && !strings.Contains(note.Message, lastingMark)
	if revertible && note.Version > w.lastOwn.Load() {
		w.lastOwn.Store(note.Version)
	}
	return note
}

// file reads a file, sometimes as a resumed download, and returns its bytes or nil.
func (w *watcher) file(ctx context.Context, version uint64, name string, final bool) (content []byte) {
	read := history.Read{Ask: history.Named, Version: version, Final: final}
	ranges := []string{""}
	if w.IntN(4) == 0 {
		cut := 8
		if name == catalogPath || name == imagePath {
			cut += w.IntN(imageBytes - cut)
		}
		ranges = []string{fmt.Sprint("0-", cut-1), fmt.Sprint(cut, "-")}
	}
	var got *reply
	for _, byteRange := range ranges {
		var part []byte
		part, got = w.get(ctx, &read, fmt.Sprintf("/v/%d/%s", version, w.inFolder(name)), byteRange)
		if part == nil {
			content = nil
			break
		}
		content = append(content, part...)
	}
	w.recordFile(&read, name, history.Digest(content), got)
	return content
}

// recordFile records a read of one file, whose last response must name its bytes and its version.
func (w *watcher) recordFile(read *history.Read, name, digest string, got *reply) {
	switch read.Outcome {
	case history.NotFound:
		read.Outcome = history.OK
		read.Error = ""
		read.Files = history.Files{name: ""}
	case history.TakenDown, history.CutOff:
		read.Refused = name
	case history.OK:
		read.Files = history.Files{name: digest}
		tag := got.Get("ETag")
		said := got.Get("Slipway-Version")
		if !strings.Contains(tag, `"`+digest) || number(said) != read.Version {
			read.Outcome = history.Other
			read.Error = fmt.Sprintf("%s came with ETag %s and Slipway-Version %s", name, tag, said)
		}
	}
	w.Recorder.Read(*read)
}

// auditsAtOnce are the audit's requests to one server. It has thousands, and on a busy machine each waits for a turn on a core.
const auditsAtOnce = 16

// auditServer waits for a server to offer the head, and to give each of its files.
func (a *actor) auditServer(ctx context.Context, server string, head uint64, files history.Files) {
	w := a.watcher(server)
	defer w.http.CloseIdleConnections()
	for w.latest(ctx).Version < head && a.rest(ctx, 50*time.Millisecond) {
		continue
	}
	w.rooted = head - 1
	w.roots(ctx, head)
	names := make(chan string, len(files))
	for name := range files {
		if !strings.HasPrefix(name, withdrawnDir+"/") {
			names <- name
		}
	}
	close(names)
	var readers errgroup.Group
	for i := range auditsAtOnce {
		readers.Go(func() error { return a.actor(fmt.Sprint(a.name, " ", i)).watcher(server).auditFiles(ctx, head, names) })
	}
	if err := readers.Wait(); err != nil {
		a.Recorder.Incident("%v; %d of its %d files had yet to be asked for", err, len(names), len(files))
	}
}

func (w *watcher) auditFiles(ctx context.Context, head uint64, names <-chan string) error {
	defer w.http.CloseIdleConnections()
	for name := range names {
		for w.file(ctx, head, name, true) == nil {
			if !w.rest(ctx, 100*time.Millisecond) {
				return fmt.Errorf("%s didn't give %s of version %d within %v of the end", w.server, name, head, w.Settle)
			}
		}
	}
	return nil
}

// auditExpiry waits for a server to let go of the versions below one, though it keeps reading them.
func (a *actor) auditExpiry(ctx context.Context, server string, below uint64) {
	w := a.watcher(server)
	defer w.http.CloseIdleConnections()
	for version := a.first; version < below; {
		read := history.Read{Ask: history.Named, Version: version}
		w.get(ctx, &read, fmt.Sprintf("/v/%d/%s", version, w.inFolder(editedPath(0))), "0-7")
		w.Recorder.Read(read)
		if read.Outcome == history.Expired || read.Outcome == history.NotHeld || a.keptByTag(server, version) {
			version++
		} else if !a.rest(ctx, 100*time.Millisecond) {
			a.Recorder.Incident("%s hadn't let version %d expire within %v of the end", server, version, a.Settle)
			return
		}
	}
}
