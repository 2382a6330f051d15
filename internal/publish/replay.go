package publish

import (
	"io"
	"os"
	"sync"

	"github.com/harborline/slipway/internal/fail"
)

// maxReplay is how much of a pipe is kept, in case the leader changes.
const maxReplay = 64 << 20

var errNoReplay = fail.As(fail.ErrUnavailable,
	"nothing was published: the origin's leader changed, and a pipe cannot be read twice; run this again, or give the tar as a file")

// replayable returns a function that reads input from its start each time.
func replayable(input io.Reader) func() io.Reader {
	if file, ok := input.(*os.File); ok {
		info, err := file.Stat()
		if start, seekErr := file.Seek(0, io.SeekCurrent); err == nil && seekErr == nil && info.Mode().IsRegular() {
			return func() io.Reader { return io.NewSectionReader(file, start, info.Size()-start) }
		}
	}
	shared := &pipe{source: input}
	return func() io.Reader { return &pipeReader{pipe: shared} }
}

// A pipe keeps what it has read, until that is more than maxReplay.
type pipe struct {
	mu     sync.Mutex // an abandoned reader may still be waiting for the source
	source io.Reader
	kept   []byte
	read   int
}

type pipeReader struct {
	*pipe
	offset int
}

func (r *pipeReader) Read(p []byte) (n int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.offset < len(r.kept):
		n = copy(p, r.kept[r.offset:])
	case r.offset < r.read:
		return 0, errNoReplay
	default:
		n, err = r.source.Read(p)
		r.read += n
		if r.read <= maxReplay {
			r.kept = append(r.kept, p[:n]...)
		} else {
			r.kept = nil
		}
	}
	r.offset += n
	return n, err
}
