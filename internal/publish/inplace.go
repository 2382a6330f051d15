package publish

import (
	"context"
	"errors"
	"io"

	"github.com/harborline/slipway/internal/publish/workcopy"
)

// detach skips the content of the present member, and returns the part of the
// file that holds it. It returns nil, and skips nothing, unless the tar is an
// uncompressed file that has all of that content.
func (s *tarStream) detach(size int64) *io.SectionReader {
	if s.file == nil || s.offset+size > s.file.Size() {
		return nil
	}
	content := io.NewSectionReader(s.file, s.offset, size)
	s.offset += size
	s.source.Reset(io.NewSectionReader(s.file, s.offset, s.file.Size()-s.offset))
	return content
}

// An inPlaceReader reads a member that has been detached.
type inPlaceReader struct {
	ctx     context.Context
	content *io.SectionReader
	tally   *workcopy.Tally
	read    int64
}

func (r *inPlaceReader) Read(p []byte) (int, error) {
	if err := context.Cause(r.ctx); err != nil {
		return 0, err
	}
	n, err := r.content.Read(p)
	r.read += int64(n)
	r.tally.Bytes.Add(uint64(n))
	if errors.Is(err, io.EOF) && r.read < r.content.Size() { // the file has shrunk
		err = errCutOff
	}
	return n, err
}
