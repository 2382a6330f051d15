// Package spool keeps a publish's changes, to be read while they arrive and again later.
package spool

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
)

const (
	// MaxBytes bounds one publish's change stream. It is room for 20 million
	// changes with paths of 600 bytes.
	MaxBytes = 16 << 30
	// MaxInMemory bytes need no file, so that a publish which only deletes gets
	// a hearing on a full disk.
	MaxInMemory = 256 << 10
)

// A Spool is safe for concurrent use.
type Spool struct {
	kept   io.ReaderAt
	file   *os.File              // nil if they are in memory
	charge func(bytes int) error // asks for room in the file

	mu      sync.Mutex
	size    int64
	end     error         // io.EOF once all have come
	changed chan struct{} // closed when size or end next does
	filling sync.WaitGroup
}

// Open starts to read body. charge is asked for room before each write to a file in dir.
func Open(dir string, body io.Reader, charge func(bytes int) error) (*Spool, error) {
	start, err := io.ReadAll(io.LimitReader(body, MaxInMemory))
	if err != nil || len(start) < MaxInMemory {
		return &Spool{kept: bytes.NewReader(start), size: int64(len(start)), end: io.EOF}, err
	}
	file, err := os.CreateTemp(dir, "spool-*")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil { // so that a crash leaves nothing
		file.Close()
		return nil, err
	}
	s := &Spool{kept: file, file: file, charge: charge, changed: make(chan struct{})}
	s.filling.Go(func() {
		all := http.MaxBytesReader(nil, io.NopCloser(io.MultiReader(bytes.NewReader(start), body)), MaxBytes)
		if _, err := io.Copy(filler{s}, all); err != nil {
			s.advance(0, fmt.Errorf("receive changes: %w", err))
		} else {
			s.advance(0, io.EOF)
		}
	})
	return s, nil
}

type filler struct{ *Spool }

func (s filler) Write(p []byte) (int, error) {
	if err := s.charge(len(p)); err != nil {
		return 0, err
	}
	n, err := s.file.Write(p)
	s.advance(n, nil)
	return n, err
}

func (s *Spool) advance(bytes int, end error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.changed)
	s.size += int64(bytes)
	s.end = end
	s.changed = make(chan struct{})
}

// Close waits for the body to end.
func (s *Spool) Close() {
	s.filling.Wait()
	if s.file != nil {
		s.file.Close()
	}
}

// NewReader reads from the start.
func (s *Spool) NewReader(ctx context.Context) io.Reader { return &reader{Spool: s, ctx: ctx} }

// A reader waits at the end of what has come so far.
type reader struct {
	*Spool
	ctx    context.Context
	offset int64
}

func (r *reader) Read(p []byte) (int, error) {
	for {
		r.mu.Lock()
		left := r.size - r.offset
		end := r.end
		changed := r.changed
		r.mu.Unlock()
		if left > 0 {
			n, err := r.kept.ReadAt(p[:min(int64(len(p)), left)], r.offset)
			r.offset += int64(n)
			return n, err
		} else if end != nil {
			return 0, end
		}
		select {
		case <-changed:
		case <-r.ctx.Done():
			return 0, r.ctx.Err()
		}
	}
}
