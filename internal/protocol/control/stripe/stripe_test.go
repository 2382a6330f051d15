package stripe

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

const roundTrip = 100 * time.Millisecond

// A path leads to an assembler. cross is told the lane's number, and takes the piece's time.
type path struct {
	Assembler
	cross        func(ctx context.Context, lane int64, p Piece) error
	refusal      error
	dialed, open atomic.Int64
	used         sync.Map // of *atomic.Int64, by content
}

type conn struct {
	*path
	number int64
}

func (p *path) dial(context.Context) (Conn, error) {
	p.open.Add(1)
	return conn{p, p.dialed.Add(1)}, nil
}

func (c conn) Close() error {
	c.open.Add(-1)
	return nil
}

func (c conn) Send(ctx context.Context, p Piece) (bool, error) {
	if err := c.cross(ctx, c.number, p); err != nil {
		return false, Break(err)
	}
	return c.Add(ctx, p, func(blob []byte) error {
		uses, _ := c.used.LoadOrStore(string(blob), new(atomic.Int64))
		uses.(*atomic.Int64).Add(1)
		return c.refusal
	})
}

func wait(ctx context.Context, d time.Duration) error {
	delay.For(ctx, d)
	return ctx.Err()
}

func noise(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
	return data
}

// sendAll sends 40 blobs of about 100 kB at once, over up to 32 lanes. Each that succeeds must have been used once.
func (p *path) sendAll(t *testing.T) (took time.Duration, _ error) {
	ctx, cancel := context.WithCancel(t.Context())
	s := NewSender(ctx, 32, p.dial)
	began := time.Now()
	outcomes := make([]error, 40)
	var sending sync.WaitGroup
	for i := range outcomes {
		sending.Go(func() {
			data := noise(i, 8*unit+i*500)
			outcomes[i] = s.Send(ctx, data, nil)
			if uses, used := p.used.Load(string(data)); outcomes[i] == nil && (!used || uses.(*atomic.Int64).Load() != 1) {
				t.Errorf("blob %d was not used once", i)
			}
		})
	}
	sending.Wait()
	took = time.Since(began)
	cancel()
	time.Sleep(2 * blobLife)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open.Load() != 0 || p.held != 0 || len(p.blobs) != 0 {
		t.Errorf("%d lanes are left open, and %d bytes held", p.open.Load(), p.held)
	}
	return took, errors.Join(outcomes...)
}

func TestBadLanesDoNotSetThePace(t *testing.T) {
	for name, bad := range map[string]func(context.Context) error{
		"none":    func(ctx context.Context) error { return wait(ctx, roundTrip) },
		"slow":    func(ctx context.Context) error { return wait(ctx, 15*roundTrip) },
		"stalled": func(ctx context.Context) error { return wait(ctx, time.Hour) },
		"broken":  func(ctx context.Context) error { return errors.Join(wait(ctx, 2*roundTrip), errors.New("reset")) },
	} {
		t.Run(name, func(t *testing.T) {
			testnet.Bubble(t, func(t *testing.T) {
				p := &path{cross: func(ctx context.Context, lane int64, _ Piece) error {
					if lane == 9 || lane == 20 {
						return bad(ctx)
					}
					return wait(ctx, roundTrip)
				}}
				if took, err := p.sendAll(t); err != nil || took > 10*roundTrip { // a unit at a time would take twelve
					t.Errorf("%v after %v", err, took)
				}
			})
		})
	}
}

func TestALostCopyCostsNothingWhileLanesAreIdle(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		var tries atomic.Int64
		p := &path{cross: func(ctx context.Context, _ int64, p Piece) error {
			if p.Offset == unit && tries.Add(1) <= 2 { // the piece, and then a copy
				return wait(ctx, time.Hour)
			}
			return wait(ctx, roundTrip)
		}}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		s := NewSender(ctx, 32, p.dial)
		s.OpenAll()
		began := time.Now()
		if err := s.Send(ctx, noise(1, 4*unit), nil); err != nil || time.Since(began) > 5*roundTrip/2 {
			t.Errorf("%v after %v", err, time.Since(began))
		}
	})
}

func TestPiecesThatQueueOnASlowLinkGoOnlyOnce(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		const units, each = 60, 24 * time.Millisecond // 4 Mbit/s
		var sent atomic.Int64
		began := time.Now()
		p := &path{cross: func(ctx context.Context, _ int64, p Piece) error {
			through := sent.Add(int64(unitsIn(len(p.Data))))
			return wait(ctx, time.Until(began.Add(roundTrip+time.Duration(through)*each)))
		}}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		s := NewSender(ctx, 96, p.dial)
		s.OpenAll()
		if err := s.Send(ctx, noise(1, units*unit), nil); err != nil || sent.Load() != units {
			t.Errorf("%v after %d units", err, sent.Load())
		}
	})
}

func TestASlowLinkIsGivenUpSoon(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		p := &path{cross: func(ctx context.Context, _ int64, _ Piece) error { return wait(ctx, 3*time.Second) }}
		if took, err := p.sendAll(t); !errors.Is(err, ErrGaveUp) || took > timeout {
			t.Errorf("%v after %v", err, took)
		}
	})
}

func TestARefusalIsTheBlobsOutcome(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		p := &path{refusal: errors.New("no room"), cross: func(ctx context.Context, _ int64, _ Piece) error { return wait(ctx, roundTrip) }}
		if _, err := p.sendAll(t); !errors.Is(err, p.refusal) {
			t.Errorf("got %v", err)
		}
	})
}

// A forgetful receiver takes every piece, and never has a whole blob.
type forgetful struct{ conn }

func (forgetful) Send(context.Context, Piece) (bool, error) { return false, nil }
func (forgetful) Close() error                              { return nil }

func TestABlobThatTheReceiverLosesFails(t *testing.T) {
	s := NewSender(t.Context(), 4, func(context.Context) (Conn, error) { return forgetful{}, nil })
	if err := s.Send(t.Context(), noise(1, 5*unit), nil); !errors.Is(err, errLost) {
		t.Errorf("got %v", err)
	}
}

func TestLanesThatAreKeptOpenAreUsedNowAndThen(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		var pieces atomic.Int64
		p := &path{cross: func(context.Context, int64, Piece) error {
			pieces.Add(1)
			return nil
		}}
		s := NewSender(t.Context(), 8, p.dial)
		for began := time.Now(); time.Since(began) < keepOpenEvery*3/2; time.Sleep(time.Second) {
			s.KeepOpen()
		}
		if p.dialed.Load() != 8 || pieces.Load() != 16 {
			t.Errorf("%d lanes carried %d pieces", p.dialed.Load(), pieces.Load())
		}
	})
}

func TestUnfinishedBlobsTakeBoundedMemory(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		var a Assembler
		add := func(name int) error {
			_, err := a.Add(t.Context(), Piece{Blob: string(rune(name)), Size: MaxBlob, Data: make([]byte, unit)}, nil)
			return err
		}
		for name := range maxHeld / MaxBlob {
			_ = add(name)
		}
		if err := add(1000); !errors.Is(err, fail.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
		time.Sleep(2 * blobLife)
		if err := add(1000); err != nil {
			t.Error(err)
		}
		time.Sleep(2 * blobLife)
	})
}

func FuzzAnAssemblerUsesOnlyWholeBlobs(f *testing.F) {
	f.Add(2*unit+1, 0, unit, 2*unit+1, unit, unit+1)
	f.Add(2*unit, 0, unit, 2*unit, 0, unit)
	f.Add(2*unit, 0, unit, unit, 0, unit)
	f.Add(2*unit, 0, unit, 2*unit, unit, 1)
	f.Add(-1, -unit, 0, MaxBlob+1, 1<<30, 5)
	f.Fuzz(func(t *testing.T, size1, offset1, length1, size2, offset2, length2 int) {
		var a Assembler
		for _, p := range [][3]int{{size1, offset1, length1}, {size2, offset2, length2}} {
			piece := Piece{Size: p[0], Offset: p[1], Data: bytes.Repeat([]byte{1}, min(max(p[2], 0), MaxPiece))}
			_, _ = a.Add(t.Context(), piece, func(blob []byte) error {
				if len(blob) != piece.Size || bytes.Contains(blob, []byte{0}) {
					t.Errorf("a blob of %d bytes has a gap", len(blob))
				}
				return nil
			})
		}
	})
}

func TestSpareLanesOpenAFewAtATimeUnlessABlobNeedsThem(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		p := &path{cross: func(context.Context, int64, Piece) error { return nil }}
		s := NewSender(t.Context(), 96, func(ctx context.Context) (Conn, error) {
			defer delay.For(ctx, roundTrip)
			return p.dial(ctx)
		})
		s.KeepOpen()
		time.Sleep(roundTrip / 2)
		unasked := p.dialed.Load()
		for i := range 8 {
			go func() { _ = s.Send(t.Context(), noise(i, 8*unit), nil) }()
		}
		time.Sleep(roundTrip / 4)
		needed := p.dialed.Load()
		time.Sleep(6 * roundTrip)
		if unasked != sparesAtOnce || needed != 32 || p.dialed.Load() != 96 {
			t.Errorf("it opened %d lanes, then %d, and in the end %d", unasked, needed, p.dialed.Load())
		}
	})
}

func TestSpareLanesMakeWayWhileHandshakesAreLate(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		var p path
		var starved atomic.Bool
		s := NewSender(t.Context(), 288, func(ctx context.Context) (Conn, error) {
			took := roundTrip
			if starved.Load() {
				took *= 2
			}
			defer delay.For(ctx, took)
			return p.dial(ctx)
		})
		s.KeepOpen()
		time.Sleep(roundTrip / 2)
		starved.Store(true)
		time.Sleep(20 * roundTrip)
		if dialed := p.dialed.Load(); dialed > 3*sparesAtOnce {
			t.Errorf("it opened %d lanes on a starved host", dialed)
		}
		starved.Store(false)
		time.Sleep(25 * roundTrip)
		if dialed := p.dialed.Load(); dialed != 288 {
			t.Errorf("it had only %d lanes afterwards", dialed)
		}
	})
}

func TestFewLanesAreBusyOnALinkThatTheyCrowd(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		const lanes, each = 288, 2 * time.Millisecond // 50 Mbit/s
		var mu sync.Mutex
		var freeAt time.Time
		var queues []time.Duration // that each piece found
		p := &path{cross: func(ctx context.Context, _ int64, p Piece) error {
			mu.Lock()
			queue := max(time.Until(freeAt), 0)
			queues = append(queues, queue)
			took := queue + time.Duration(unitsIn(len(p.Data)))*each
			freeAt = time.Now().Add(took)
			mu.Unlock()
			return wait(ctx, roundTrip+took)
		}}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		s := NewSender(ctx, lanes, p.dial)
		s.OpenAll()
		began := time.Now()
		var sending sync.WaitGroup
		const blobs, units = 20, 80
		for i := range blobs {
			sending.Go(func() { _ = s.Send(ctx, noise(i, units*unit), nil) })
		}
		sending.Wait()
		mu.Lock()
		defer mu.Unlock()
		// A real link would drop what makes so long a queue.
		if took, queue := time.Since(began), queues[len(queues)*3/4]; took > blobs*units*each*5/4 || queue > 5*roundTrip/2 {
			t.Errorf("it took %v, and a late piece queued for %v", took, queue)
		}
	})
}

// Lanes that have lost packets stay slow for a while, so their pieces alone would not show that the link is free again.
func TestMoreLanesAreBusyAgainAfterEachPause(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		const lanes = 4 * leastWindow
		var slowness, busy, most atomic.Int64
		var counting sync.Mutex
		p := &path{cross: func(ctx context.Context, _ int64, _ Piece) error {
			defer busy.Add(-1)
			counting.Lock()
			most.Store(max(most.Load(), busy.Add(1)))
			counting.Unlock()
			return wait(ctx, time.Duration(slowness.Load())*roundTrip)
		}}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		s := NewSender(ctx, lanes, p.dial)
		s.OpenAll()
		for i, c := range []struct{ slowness, busy int64 }{{1, lanes}, {3, lanes}, {2, lanes / 2}, {2, lanes}} {
			time.Sleep(time.Second)
			slowness.Store(c.slowness)
			most.Store(0)
			var sending sync.WaitGroup
			for blob := range 3 {
				sending.Go(func() { _ = s.Send(ctx, noise(blob, 80*unit), nil) })
			}
			if sending.Wait(); most.Load() != c.busy {
				t.Errorf("at turn %d, %d lanes were busy", i, most.Load())
			}
		}
	})
}
