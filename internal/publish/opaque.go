package publish

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

const (
	// opaqueNoted, in the state folder, says that the user has had the note.
	opaqueNoted = "noted-compression"
	// maxWatched bounds the objects that are watched, which is about 10 GB of indexes.
	maxWatched = 1 << 16
	// minNoted is the least cost that is worth a note.
	minNoted = 1 << 20
)

var versioned = regexp.MustCompile(`[-_][0-9]`)

// opaqueIndexes counts what a publish sends of indexes whose compression hides
// their edits from patches. An index is a file whose name has no version in it.
type opaqueIndexes struct {
	mu    sync.Mutex
	names map[object.ID]string // of the file that has each object
	sent  map[string]uint64
}

func newOpaqueIndexes() *opaqueIndexes {
	return &opaqueIndexes{names: map[object.ID]string{}, sent: map[string]uint64{}}
}

// watch returns a sink for a file whose compression is opaque.
func (x *opaqueIndexes) watch(name string, sink manifest.Sink) manifest.Sink {
	if versioned.MatchString(path.Base(name)) {
		return sink
	}
	return watchedSink{sink, x, name}
}

type watchedSink struct {
	manifest.Sink
	indexes *opaqueIndexes
	name    string
}

func (s watchedSink) Put(o object.Object) error {
	s.indexes.mu.Lock()
	if len(s.indexes.names) < maxWatched {
		s.indexes.names[o.ID] = s.name
	}
	s.indexes.mu.Unlock()
	return s.Sink.Put(o)
}

func (x *opaqueIndexes) count(sent []object.Record) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, record := range sent {
		if name, watched := x.names[record.ID]; watched {
			x.sent[name] += uint64(len(record.Data))
		}
	}
}

// noteOpaque tells the user, once, if such indexes were most of what a change sent.
func (p *Publisher) noteOpaque(outcome control.Outcome) {
	var total uint64
	var largest string
	for name, sent := range p.opaque.sent {
		total += sent
		if sent > p.opaque.sent[largest] {
			largest = name
		}
	}
	replaced := outcome.Changed+outcome.Deleted > 0
	if !replaced || total < minNoted || 2*total < p.Progress.sent.Load() {
		return
	}
	marker, err := os.OpenFile(filepath.Join(p.StateDir, opaqueNoted), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return
	}
	marker.Close()
	const slowLink = 10e6 / 8
	p.Logger.Warn(fmt.Sprintf("mirrors must fetch %s of %q and its like, which takes %v at 10 Mbit/s, because a small edit changes most of such a file; "+
		"slow ones can get a tenth of that for xz, but all would fetch only some tens of kB for gzip, zstd at level 10, or xz in blocks: "+
		"see \"What an index costs\" in the manual, and keep every form that your clients ask for (this is said only once)",
		humanize.Bytes(total), largest, time.Duration((total+slowLink/2)/slowLink)*time.Second))
}
