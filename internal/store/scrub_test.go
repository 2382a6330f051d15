package store

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// Bad memory may change an object after it was hashed, and before its frame got a CRC.
func TestTheScrubFindsWrongBytesUnderARightCRC(t *testing.T) {
	disk := roomy(vfs.NewMem())
	s := open(t, disk)
	wrong := object.New(noise(1, 1000))
	wrong.ID = object.Sum(noise(2, 1000))
	wrong.CRC = wrong.Checksum() // as an earlier release could have stored it
	check(t, s.Put(wrong))
	check(t, s.scrub(t.Context(), unthrottled))
	if damaged, _ := s.Damaged(); !slices.Contains(damaged, wrong.ID) {
		t.Error("the scrub passed it")
	}
	check(t, s.Close())
	s = open(t, disk)
	defer s.Close()
	_, err := s.Record(wrong.ID, nil)
	wantErr(t, err, fail.ErrCorrupt)
}

// A stepCounter is a pacer that ends the scrub at a step.
type stepCounter struct {
	steps, last int
	stop        func()
}

func (c *stepCounter) WaitN(ctx context.Context, _ int) error {
	if c.steps++; c.steps == c.last {
		c.stop()
	}
	return ctx.Err()
}

func TestTheScrubOfAQuietStoreResumesAfterACrash(t *testing.T) {
	t.Parallel()
	const steps, size = 8, 256 << 10
	disk := roomy(vfs.NewMem())
	s := open(t, disk)
	for i := range steps * scrubStep / size {
		check(t, s.Put(object.New(noise(i, size))))
	}
	check(t, s.checkpoint())
	ctx, stop := context.WithCancel(t.Context())
	wantErr(t, s.scrub(ctx, &stepCounter{last: steps - 1, stop: stop}), context.Canceled)
	check(t, s.syncOrCheckpoint())
	kill(s)

	s = open(t, disk)
	defer s.Close()
	var rest stepCounter
	check(t, s.scrub(t.Context(), &rest))
	if rest.steps == 0 || rest.steps > steps/2 {
		t.Errorf("it took %d of its %d steps again", rest.steps, steps)
	}
}

func TestTheScrubYieldsToReadersAndStillEndsWithinThirtyDays(t *testing.T) {
	t.Parallel()
	const terabyte = 1_000_000_000_000
	for _, c := range []struct {
		stored, diskSpeed int64 // what the scrub gets of the disk while it reads, in bytes a second
		shortest, longest time.Duration
		share             float64 // of the disk's time, at most
	}{
		{400 * terabyte / 1000, 150e6, 26 * time.Hour, 27 * time.Hour, 0.03},
		{400 * terabyte / 1000, 2e6, 11 * day, 12 * day, 0.2},
		{25 * terabyte, 150e6, 19 * day, usualPass, 0.1},
		{25 * terabyte, 60e6, 24 * day, 25 * day, 0.2},
		{25 * terabyte, 15e6, 27 * day, longestPass, 0.7},
	} {
		took := time.Duration(scrubStep * int64(time.Second) / c.diskSpeed)
		step := took + scrubPause(scrubStep, c.stored, took)
		pass := step * time.Duration(c.stored/scrubStep)
		if pass < c.shortest || pass > c.longest || float64(took) > c.share*float64(step) {
			t.Errorf("%+v: a pass takes %v, and %v of each %v", c, pass, took, step)
		}
		if period := pass + restAfterScrub(pass, false); period > 30*day {
			t.Errorf("%+v: passes begin %v apart", c, period)
		}
		if period := pass + restAfterScrub(pass/4, true); period > 30*day {
			t.Errorf("%+v: with a late restart, passes begin %v apart", c, period)
		}
	}
}
