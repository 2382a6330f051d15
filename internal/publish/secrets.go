package publish

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/base/decompress"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

const (
	// searchWindow is how much text is searched for secrets at once. Windows overlap by
	// maxSecret, which is more than a key or a config takes.
	searchWindow = 256 << 10
	maxSecret    = 16 << 10
)

var windows = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, searchWindow) }}

// build is [buildPublic], but for the files that the user has exempted.
func (p *Publisher) build(path string, content io.Reader, sink manifest.Sink) (manifest.Entry, error) {
	build := func(sink manifest.Sink) (manifest.Entry, error) {
		if slices.Contains(p.AllowKeys, path) {
			return manifest.StreamFile(content, sink)
		}
		return buildPublic(path, content, sink)
	}
	if s, dryRun := sink.(dryRunSink); dryRun {
		return s.dates.note(build, s.forFile(path, p.Request.Stage))
	}
	return build(sink)
}

// buildPublic builds a file's entry and objects. It refuses a file with a Slipway secret
// in it: before that part of the file reaches the sink, unless it is deep in a compressed stream.
func buildPublic(path string, content io.Reader, sink manifest.Sink) (manifest.Entry, error) {
	plain := newSearcher(path, content)
	defer plain.close()
	head, err := plain.window()
	if err != nil {
		return manifest.Entry{}, err
	}
	levels, firstWindow := deepLevels(path, head), len(head)
	content = plain
	if start, end := fileListOf(head); levels == 0 && firstWindow > tinyArchive && start < end {
		var begun bytes.Buffer
		if _, err := io.CopyN(&begun, plain, int64(end)); err == nil && mayHaveKeyFile(begun.Bytes(), start) {
			levels = maxNesting
		} else if err != nil && !errors.Is(err, io.EOF) {
			return manifest.Entry{}, err
		}
		content = io.MultiReader(&begun, plain)
	}
	if levels == 0 {
		return buildSearched(path, content, firstWindow, sink)
	}
	decoding, finish := searchDeeply(path, levels)
	file, err := buildSearched(path, io.TeeReader(content, decoding), firstWindow, sink)
	return file, cmp.Or(finish(), err)
}

// deepLevels returns how many levels of a file's compression are decoded to their ends, unless its list of files asks for more.
func deepLevels(path string, head []byte) int {
	c, compressed := decompress.CodecOf(head)
	switch {
	case !compressed && !isArchive(head), len(head) <= tinyArchive && !hasSlowStream(head): // its first window's search does as much
		return 0
	case !filename.IsBuilt(path):
		return maxNesting
	case isFast(c) && len(head) == searchWindow:
		return 1
	}
	return 0
}

func buildSearched(path string, plain io.Reader, firstWindow int, sink manifest.Sink) (manifest.Entry, error) {
	if l, uploading := sink.(*batcher); uploading && firstWindow == searchWindow {
		file, err := l.streamFile(path, plain)
		if err != nil {
			return file, err
		}
		if file.Size > batchBytes { // its end shouldn't wait for other files to be read
			return file, l.dispatch()
		}
		return file, nil
	}
	return manifest.StreamFile(plain, sink)
}

func refuseSecret(path, secret string) error {
	return fail.As(workcopy.ErrSecret, "%q holds a Slipway %s, and would be published; keep it elsewhere, or --exclude it; "+
		"if the key is no secret, as a test's isn't, give that path to --allow-key", path, secret)
}

// A searcher is a reader that returns bytes only once it has checked that no secret begins in them.
type searcher struct {
	path   string
	source *bufio.Reader
	begun  bool
	// archive says that compressed members may begin anywhere.
	archive bool
	cleared int   // how many of the buffered bytes may be given
	end     error // what follows them, if that is known
	// aside, unless nil, checks the windows after the first, which are then given at once. It is for bytes that nobody uploads.
	aside *aside
}

func newSearcher(path string, source io.Reader) *searcher {
	s := &searcher{path: path, source: windows.Get().(*bufio.Reader)}
	s.source.Reset(source)
	return s
}

func (s *searcher) close() {
	s.source.Reset(nil)
	windows.Put(s.source)
}

// window searches the next bytes, and returns them unread.
func (s *searcher) window() ([]byte, error) {
	text, err := s.source.Peek(searchWindow)
	if secret := s.find(text); secret != "" {
		err = refuseSecret(s.path, secret)
	}
	s.end = err
	switch {
	case err == nil:
		s.cleared = len(text) - maxSecret
	case errors.Is(err, io.EOF):
		s.cleared = len(text)
		err = nil
	}
	return text, err
}

func (s *searcher) find(text []byte) string {
	switch {
	case s.begun && s.aside != nil:
		return s.aside.search(text, s.archive)
	case s.begun:
		return findInWindow(text, s.archive)
	}
	s.begun, s.archive = true, isArchive(text)
	c, compressed := decompress.CodecOf(text)
	if compressed && !isFast(c) {
		return cmp.Or(credential.FindSecret(text), findPackedSecret(text[:min(len(text), tinyArchive)]))
	}
	return findInWindow(text, compressed || s.archive)
}

// findInWindow searches some text and, if it may have any, the start of each compressed stream in it.
func findInWindow(text []byte, hasStreams bool) string {
	if secret := credential.FindSecret(text); secret != "" || !hasStreams {
		return secret
	}
	return findPackedSecret(text)
}

func (s *searcher) Read(p []byte) (int, error) {
	if s.cleared == 0 && s.end == nil {
		_, _ = s.window() // end has the error
	}
	if s.cleared == 0 {
		return 0, s.end
	}
	n, err := s.source.Read(p[:min(len(p), s.cleared)])
	s.cleared -= n
	return n, err
}
