package publish

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/harborline/slipway/internal/publish/workcopy"
)

// An archive is a tar that can be read again: to learn its ignore files before anything
// is uploaded, and for each new leader that lacks the upload.
type archive struct {
	content *io.SectionReader
	spool   *os.File // an unnamed copy of a pipe, or nil
	// touched, unless nil, reports whether the user's file may have been written since it was opened.
	touched func() bool
	tarScan
}

// openArchive reads a tar through once. It copies one that is not in a file to the state folder.
func (p *Publisher) openArchive(ctx context.Context, input io.Reader) (*archive, error) {
	a := &archive{tarScan: tarScan{rules: p.Exclude, tally: &p.Progress.read}}
	if err := a.useInPlace(input); err != nil {
		return nil, err
	}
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
	scanned := make(chan error, 1)
	go func() { scanned <- a.firstPass(ctx, first) }()
	scanErr, _, err := receive(ctx, scanned)
	if err == nil && scanErr == nil && a.spool != nil {
		var size int64
		size, err = a.spool.Seek(0, io.SeekCurrent)
		a.content = io.NewSectionReader(a.spool, 0, size)
	}
	if err = errors.Join(err, scanErr); err == nil {
		err = a.findLinkTargets(ctx, a.reader())
	}
	if err == nil {
		err = a.refusePrivate(ctx, a.reader(), p.AllowPrivate, p.build)
	}
	if err != nil {
		a.close()
		return nil, err
	}
	return a, nil
}

// useInPlace takes the rest of a regular file as the content. It does nothing with any other input.
func (a *archive) useInPlace(input io.Reader) error {
	switch input := input.(type) {
	case *io.SectionReader:
		a.content = input
	case *os.File:
		info, err := input.Stat()
		start, seekErr := input.Seek(0, io.SeekCurrent)
		if err == nil && seekErr == nil && info.Mode().IsRegular() {
			var size int64
			size, a.touched, err = workcopy.Watch(input)
			a.content = io.NewSectionReader(input, start, size-start)
			return err
		}
	}
	return nil
}

// refuseRewritten reads a tar again if its file has been touched, and refuses it unless that gives the same
// edits. A new name, link or time changes no content, but a new tar in its place leaves members torn.
func (p *Publisher) refuseRewritten(ctx context.Context, a *archive, input io.Reader, edits *workcopy.Edits) error {
	if a.touched == nil || !a.touched() {
		return nil
	}
	const refusal = "nothing was published, because the tar changed while it was being read"
	again := workcopy.NewEdits(p.StateDir)
	defer again.Close()
	now, err := p.openArchive(ctx, input)
	if err == nil {
		defer now.close()
		err = p.unpack(ctx, now, discard, again)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", refusal, err)
	}
	changed, err := workcopy.FirstDifference(edits, again)
	if changed != "" {
		return fmt.Errorf("%s, at %q", refusal, changed)
	}
	return err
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
