package publish

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
)

// An archive is a tar that can be read again: to learn its ignore files before anything
// is uploaded, and for each new leader that lacks the upload.
type archive struct {
	content *io.SectionReader
	spool   *os.File // an unnamed copy of a pipe, or nil
	survey
}

// openArchive reads a tar through once. It copies one that is not in a file to the state folder.
func (p *Publisher) openArchive(ctx context.Context, input io.Reader) (*archive, error) {
	a := &archive{content: sectionOf(input), survey: survey{rules: p.Exclude, tally: &p.Progress.read}}
	var first io.Reader
	if a.content != nil {
		first = a.reader()
	} else {
		spool, err := os.CreateTemp(p.StateDir, "tar-")
		if err != nil {
			return nil, err
		}
		a.spool = spool
		if err := os.Remove(spool.Name()); err != nil {
			a.close()
			return nil, err
		}
		first = io.TeeReader(input, spoolWriter{spool})
	}
	// Nobody waits for this after a signal: it may be blocked on a pipe.
	surveyed := make(chan error, 1)
	go func() { surveyed <- a.firstPass(ctx, first) }()
	surveyErr, _, err := receive(ctx, surveyed)
	if err == nil && surveyErr == nil && a.spool != nil {
		var size int64
		size, err = a.spool.Seek(0, io.SeekCurrent)
		a.content = io.NewSectionReader(a.spool, 0, size)
	}
	if err = errors.Join(err, surveyErr); err == nil {
		err = a.findLinkTargets(ctx, a.reader())
	}
	if err != nil {
		a.close()
		return nil, err
	}
	return a, nil
}

// sectionOf returns the rest of a regular file, or nil for any other input.
func sectionOf(input io.Reader) *io.SectionReader {
	switch input := input.(type) {
	case *io.SectionReader:
		return input
	case *os.File:
		info, err := input.Stat()
		if start, seekErr := input.Seek(0, io.SeekCurrent); err == nil && seekErr == nil && info.Mode().IsRegular() {
			return io.NewSectionReader(input, start, info.Size()-start)
		}
	}
	return nil
}

func (a *archive) reader() *io.SectionReader {
	return io.NewSectionReader(a.content, 0, a.content.Size())
}

func (a *archive) close() {
	if a.spool != nil {
		_ = a.spool.Close() // it has no name, so nothing is lost
	}
}

type spoolWriter struct{ io.Writer }

func (w spoolWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	if err != nil {
		err = fmt.Errorf("the state folder must have room for a tar that comes through a pipe: %w", err)
	}
	return n, err
}
