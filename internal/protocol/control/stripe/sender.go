package stripe

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// timeout is for opening a lane, and for one piece. Many that miss it show a link that the lanes only crowd.
	timeout = 2 * time.Second
	// maxCopies bounds how often a unit goes again for being late.
	maxCopies = 2
	// coldAfter is the idle time after which TCP has shrunk a lane's window again.
	coldAfter = 500 * time.Millisecond
	// keepOpenEvery is well within a server's patience with an idle connection.
	keepOpenEvery = 45 * time.Second
	// leastWindow lanes fill 100 Mbit/s.
	leastWindow = 48
)

var (
	// ErrGaveUp is the outcome of every blob once too many lanes have failed.
	ErrGaveUp = errors.New("the path is too slow for many connections, or is broken")
	errLost   = errors.New("the receiver has lost some pieces")
)

// A Conn is a lane's connection.
type Conn interface {
	// Send returns what [Assembler.Add] did, or else a [Broken].
	Send(ctx context.Context, p Piece) (whole bool, err error)
	Close() error
}

// Broken is a connection's own failure, after which its piece may go on another.
type Broken struct{ error }

// Break marks an error as [Broken].
func Break(err error) error { return Broken{err} }

// A Sender opens lanes as it needs them. It is safe for concurrent use.
type Sender struct {
	ctx      context.Context
	giveUp   context.CancelCauseFunc
	dial     func(context.Context) (Conn, error)
	maxLanes int

	mu      sync.Mutex
	lanes   int // open or opening
	opening int
	window  int // how many may be busy. It shrinks on a link that they crowd.
	spares  spares
	idle    []*lane // the last used last
	queue   []*blob // those with units that have yet to be sent, oldest first
	backlog int     // those units
	flights []*flight
	timer   *time.Timer // for the next flight to be late
	// trouble is how far failures have lately outnumbered successes.
	trouble int
	// These are the least time that a piece has taken, and a moving average. They are zero until one has arrived.
	fastest, typical time.Duration
	// landed is when a piece last arrived, and gap is a moving average of the time between two. overtaking is when the newest of them was sent.
	landed, overtaking time.Time
	gap                time.Duration
}

type lane struct {
	Conn
	units  int // how many seem to cross it in one round trip
	used   time.Time
	unbind func() bool
}

type blob struct {
	name     string
	data     []byte
	next     int    // the first unit that has not been sent
	arrived  []bool // by unit
	flights  int
	ended    bool
	outcome  chan error
	onItsWay func()
}

// A flight is a piece on its way, or a lost one with units that have yet to go again.
type flight struct {
	blob     *blob
	from, to int // units
	again    int // the first that has not gone again
	copies   int // how many late flights led to this one
	sent     time.Time
	lost     bool
	twinDue  bool // the unit at again has gone once, and is to go twice
}

// NewSender returns a sender whose lanes close when ctx ends.
func NewSender(ctx context.Context, maxLanes int, dial func(context.Context) (Conn, error)) *Sender {
	s := &Sender{dial: dial, maxLanes: maxLanes, window: maxLanes, spares: spares{atOnce: sparesAtOnce}}
	s.ctx, s.giveUp = context.WithCancelCause(ctx)
	s.timer = time.AfterFunc(timeout, func() { s.update(func() {}) })
	s.timer.Stop()
	return s
}

// Context ends with the sender's own, or when it gives up.
func (s *Sender) Context() context.Context { return s.ctx }

// Send returns once the receiver has used a blob of 1 to MaxBlob bytes. Copies may be read after that, so it must never change.
// It calls onItsWay, unless that is nil, once no part of the blob waits for a lane.
func (s *Sender) Send(ctx context.Context, data []byte, onItsWay func()) error {
	b := &blob{name: rand.Text(), data: data, arrived: make([]bool, unitsIn(len(data))), outcome: make(chan error, 1), onItsWay: onItsWay}
	s.update(func() {
		if len(s.queue)+len(s.flights) == 0 && time.Since(s.landed) > coldAfter { // what crowded the link may have been other traffic
			s.window = min(2*s.window, s.maxLanes)
		}
		s.queue = append(s.queue, b)
		s.backlog += len(b.arrived)
	})
	select {
	case err := <-b.outcome:
		return err
	case <-ctx.Done():
	case <-s.ctx.Done():
		ctx = s.ctx
	}
	s.update(func() { s.end(b, nil) })
	return context.Cause(ctx)
}

// OpenAll opens every lane at once, for blobs that are about to come.
func (s *Sender) OpenAll() { s.update(func() { s.open(s.maxLanes) }) }

// KeepOpen opens every lane, a few at a time, and uses those that have long been idle. Call it every few seconds.
func (s *Sender) KeepOpen() {
	s.update(func() {
		s.spares.wanted = s.maxLanes - s.lanes
		s.idle = slices.DeleteFunc(s.idle, func(l *lane) bool {
			due := time.Since(l.used) > keepOpenEvery
			if due {
				go s.carry(l, Piece{}, func(bool, error) {})
			}
			return due
		})
	})
}

// update makes a change, and then starts whatever has become possible.
func (s *Sender) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	if s.ctx.Err() != nil {
		return
	}
	s.flights = slices.DeleteFunc(s.flights, func(f *flight) bool { return f.blob.ended || !f.skipArrived() })
	for s.free() > 0 {
		l := s.idle[len(s.idle)-1]
		f := s.nextFlight(l)
		if f == nil {
			break
		}
		s.idle = s.idle[:len(s.idle)-1]
		s.launch(l, f)
	}
	if s.backlog > 0 || len(s.flights) > 0 {
		s.open(max(len(s.flights)+s.backlog/2, 1))
	}
	for ; s.spares.wanted > 0 && s.opening < s.spares.atOnce; s.spares.wanted-- {
		s.open(s.lanes + 1)
	}
	if i := slices.IndexFunc(s.flights, (*flight).mayBeCopied); i >= 0 && s.free() > 0 && s.fastest > 0 {
		s.timer.Reset(time.Until(s.lateAt(s.flights[i])))
	}
}

// free returns how many more lanes may be given a piece.
func (s *Sender) free() int {
	busy := s.lanes - s.opening - len(s.idle)
	return min(len(s.idle), s.window-busy)
}

// skipArrived reports whether the flight has a unit that has neither arrived nor gone again.
func (f *flight) skipArrived() bool {
	for f.again < f.to && f.blob.arrived[f.again] {
		f.again++
	}
	return f.again < f.to
}

func (f *flight) mayBeCopied() bool { return f.copies < maxCopies && f.again < f.to }

// lateAt says when a flight counts as lost. While pieces of its own age still arrive, it is only queued behind them on a slow link.
func (s *Sender) lateAt(f *flight) time.Time {
	due := f.sent.Add(max(s.fastest, s.typical) * 5 / 4)
	quiet := s.landed.Add(max(s.fastest/4, 4*s.gap))
	if overtaken := s.overtaking.Sub(f.sent) > s.typical/2; overtaken || due.After(quiet) {
		return due
	}
	return quiet
}

// nextFlight chooses a lane's work: what was lost, else what is new, else what is late.
func (s *Sender) nextFlight(l *lane) *flight {
	if i := slices.IndexFunc(s.flights, func(f *flight) bool { return f.lost && f.skipArrived() }); i >= 0 {
		return s.flights[i].repeat(s.flights[i].copies)
	}
	if len(s.queue) > 0 {
		b := s.queue[0]
		if time.Since(l.used) > coldAfter {
			l.units = 1
		}
		share := 1 + 4*s.backlog/s.lanes // so that the last units are spread over all the lanes
		f := &flight{blob: b, from: b.next, to: min(b.next+min(l.units, share), len(b.arrived))}
		s.backlog -= f.to - f.from
		if b.next = f.to; b.next == len(b.arrived) {
			s.queue = s.queue[1:]
			if b.onItsWay != nil {
				b.onItsWay()
			}
		}
		return f
	}
	for _, f := range s.flights {
		if s.fastest > 0 && !time.Now().Before(s.lateAt(f)) && f.skipArrived() && f.mayBeCopied() {
			return f.copyLate(s.free() > s.lanes/2)
		}
	}
	return nil
}

// copyLate is repeat for a late flight. With lanes to spare each unit goes twice, since among dozens of single copies one is usually lost again.
func (f *flight) copyLate(twice bool) *flight {
	next := f.repeat(f.copies + 1)
	if f.twinDue = twice && !f.twinDue; f.twinDue {
		f.again--
		next.copies = maxCopies // its twin stands for both
	}
	return next
}

// repeat returns a flight for the next unit that has yet to go again.
func (f *flight) repeat(copies int) *flight {
	f.again++
	return &flight{blob: f.blob, from: f.again - 1, to: f.again, copies: copies}
}

func (s *Sender) launch(l *lane, f *flight) {
	b := f.blob
	f.again = f.from
	f.sent = time.Now()
	b.flights++
	s.flights = append(s.flights, f)
	p := Piece{Blob: b.name, Size: len(b.data), Offset: f.from * unit, Data: b.data[f.from*unit : min(f.to*unit, len(b.data))]}
	go s.carry(l, p, func(whole bool, err error) {
		b.flights--
		if _, f.lost = errors.AsType[Broken](err); f.lost {
			return
		}
		s.measure(l, f)
		for i := f.from; i < f.to; i++ {
			b.arrived[i] = true
		}
		switch {
		case whole || err != nil:
			s.end(b, err)
		case b.flights == 0 && !slices.Contains(b.arrived, false):
			s.end(b, errLost)
		}
	})
}

// carry sends a piece, and calls landed with mu held.
func (s *Sender) carry(l *lane, p Piece, landed func(whole bool, err error)) {
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	whole, err := l.Send(ctx, p)
	_, broken := errors.AsType[Broken](err)
	if broken && l.unbind() {
		_ = l.Close()
	}
	s.update(func() {
		landed(whole, err)
		if broken {
			s.loseLane()
			return
		}
		s.trouble = max(s.trouble-1, 0)
		l.used = time.Now()
		s.idle = append(s.idle, l)
	})
}

// measure learns from the time that a flight took. A lane's pieces grow while they cross in one round trip.
// They grow by a third, since the window does not keep up with doubling.
func (s *Sender) measure(l *lane, f *flight) {
	took := max(time.Since(f.sent), time.Millisecond)
	if s.fastest == 0 {
		s.fastest, s.typical = took, took
	}
	if s.landed.After(f.sent) { // or the lanes were idle
		s.gap += (time.Since(s.landed) - s.gap) / 4
	}
	s.landed = time.Now()
	if f.sent.After(s.overtaking) {
		s.overtaking = f.sent
	}
	s.fastest = min(s.fastest, took)
	s.typical += (took - s.typical) / 16
	switch {
	case took < s.fastest*3/2:
		l.units = min(max(l.units, (4*(f.to-f.from)+2)/3), maxUnits)
		s.window = min(s.window+1, s.maxLanes)
	case took > s.fastest*5/2:
		l.units = max(l.units/2, 1)
		s.window = max(s.window-3, leastWindow)
	}
}

func (s *Sender) end(b *blob, outcome error) {
	if b.ended {
		return
	}
	b.ended = true
	b.outcome <- outcome
	s.backlog -= len(b.arrived) - b.next
	s.queue = slices.DeleteFunc(s.queue, func(other *blob) bool { return other == b })
}

// open brings the lanes up to a number, as far as it may.
func (s *Sender) open(wanted int) {
	for ; s.lanes < min(wanted, s.maxLanes) && s.ctx.Err() == nil; s.lanes++ {
		s.opening++
		go s.openLane()
	}
}

func (s *Sender) openLane() {
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	began := time.Now()
	conn, err := s.dial(ctx)
	s.update(func() {
		s.opening--
		if err != nil {
			s.loseLane()
			return
		}
		s.spares.noteHandshake(time.Since(began))
		s.idle = append(s.idle, &lane{Conn: conn, units: 1, unbind: context.AfterFunc(s.ctx, func() { _ = conn.Close() })})
	})
}

func (s *Sender) loseLane() {
	s.trouble++
	if s.trouble > s.lanes/4 {
		s.giveUp(ErrGaveUp)
	}
	s.lanes--
}
