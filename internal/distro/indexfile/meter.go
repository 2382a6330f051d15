package indexfile

import (
	"context"
	"errors"
)

// MaxMemory bounds what reading one index takes: its decoder, its parser and its [List]. It has room for two million packages.
const MaxMemory = 256 << 20

// ErrTooMany is that of a reading which has passed [MaxMemory].
var ErrTooMany = errors.New("it names too many files: reading it would take over 256 MiB")

// A Meter counts the memory that reading one index takes, and ends the reading at its limit or with its context.
type Meter struct {
	ctx     context.Context
	reserve func(total int) error
	used    int
	text    int64 // that has been decompressed
	err     error
}

// NewMeter returns a meter that asks reserve, unless that is nil, before the total grows.
func NewMeter(ctx context.Context, reserve func(total int) error) *Meter {
	return &Meter{ctx: ctx, reserve: reserve}
}

// Take counts more bytes. Once it has failed, it always does.
func (m *Meter) Take(bytes int) error {
	switch m.used += bytes; {
	case m.err != nil:
	case m.used > MaxMemory:
		m.err = ErrTooMany
	case m.reserve != nil:
		m.err = m.reserve(m.used)
	}
	return m.err
}

// Used returns the total so far.
func (m *Meter) Used() int { return m.used }

// IsSlow reports whether the reading has been long enough to be worth sparing.
func (m *Meter) IsSlow() bool { return m.text > 1<<20 }

// Err returns the reason to stop reading, if there is one.
func (m *Meter) Err() error {
	if m.err != nil {
		return m.err
	}
	return m.ctx.Err()
}

// A scratch is memory that is used again, so that only its peak counts.
type scratch struct {
	meter *Meter
	peak  int
}

func (s *scratch) need(bytes int) error {
	more := max(bytes-s.peak, 0)
	s.peak += more
	return s.meter.Take(more)
}
