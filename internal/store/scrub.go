package store

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/catalog"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/store/refs"
)

const (
	// The scrub reads at scrubRate, which is 400 GB in 27 hours, or as much faster as a usualPass needs.
	// It slows down on a busy disk, but only as far as a longestPass allows.
	scrubRate   = 4 << 20
	usualPass   = 20 * day
	longestPass = 28 * day
	// It then rests five times as long as it worked, if passes still begin within scrubPeriod.
	scrubRest    = 5
	minScrubRest = 6 * time.Hour
	scrubPeriod  = 30 * day
	day          = 24 * time.Hour
	// scrubStep is how many bytes it reads between pauses, so that an idle server seldom wakes.
	scrubStep = 4 << 20
	// scrubStart bounds the random wait before the first pass, and before a retry.
	scrubStart = 10 * time.Minute
	// scrubbedKey is the catalog's key for the time at which the last pass ended.
	scrubbedKey = "scrubbed"
)

// The scrubber reads all that is stored, so that damage is found before a reader meets it.
type scrubber struct {
	gate      *changeGate
	entries   *entryTable
	reader    *objectReader
	space     *diskSpace
	writer    *packWriter
	compactor *compactor
	recoverer *recoverer
	log       *slog.Logger
	index     *index.Index
	catalog   *catalog.Catalog
	refs      *refs.List
}

// A pacer waits after some bytes have been read.
type pacer interface {
	WaitN(ctx context.Context, bytes int) error
}

// scrubPace leaves the disk to readers, by taking at most a fifth of its time.
type scrubPace struct {
	packs *packTable
	woke  time.Time
}

func (p *scrubPace) WaitN(ctx context.Context, bytes int) error {
	delay.For(ctx, scrubPause(int64(bytes), p.packs.bytes.Load(), time.Since(p.woke)))
	p.woke = time.Now()
	return ctx.Err()
}

// scrubPause follows the reading of some of a store's bytes.
func scrubPause(bytes, stored int64, took time.Duration) time.Duration {
	shareOf := func(pass time.Duration) time.Duration {
		return time.Duration(float64(pass) * float64(bytes) / float64(max(stored, bytes)))
	}
	usual := min(time.Duration(bytes)*time.Second/scrubRate, shareOf(usualPass))
	return min(max(usual, (layoutRest+1)*took), shareOf(longestPass)) - took
}

// restAfterScrub is the least after a pass that was resumed, since that may have begun at any time.
func restAfterScrub(took time.Duration, resumed bool) time.Duration {
	if resumed {
		return minScrubRest
	}
	return max(minScrubRest, min(scrubRest*took, scrubPeriod-took))
}

func (sc *scrubber) scrubLoop(ctx context.Context) error {
	for rest := rand.N(scrubStart); ; {
		if !delay.For(ctx, rest) {
			return ctx.Err()
		}
		began, resumed := time.Now(), sc.lastScrubbed() > 0
		err := sc.scrub(ctx, &scrubPace{&sc.entries.packs, began})
		if errors.Is(err, ErrClosed) || ctx.Err() != nil {
			return err
		}
		rest = restAfterScrub(time.Since(began), resumed)
		if err != nil {
			rest = scrubStart
			sc.log.Warn("store scrub failed and will be tried again", "error", err)
		}
	}
}

// scrub finishes a pass over the packs, which a restart resumes, and then checks
// the index.
func (sc *scrubber) scrub(ctx context.Context, pace pacer) error {
	if err := sc.compactor.asCollector(sc.recoverer.reread); err != nil {
		return err
	}
	done := sc.lastScrubbed()
	var unsound []*packFile
	unpaced, read := 0, int64(0)
	for _, p := range sc.entries.packs.all() {
		if p.Number <= done {
			continue
		}
		sound := sc.isSound(p, func(item pack.Item) error {
			read += int64(item.Length)
			if unpaced += int(item.Length); unpaced < scrubStep {
				return ctx.Err()
			}
			defer func() { unpaced = 0 }()
			return pace.WaitN(ctx, unpaced)
		})
		if !sound {
			unsound = append(unsound, p)
			continue // one pass through the index serves a whole row of lost packs
		}
		if err := sc.inspectUnsound(ctx, unsound); err != nil {
			return err
		}
		unsound = nil
		sc.setScrubbed(p.Number, read)
		read = 0
	}
	if err := sc.inspectUnsound(ctx, unsound); err != nil {
		return err
	}
	sc.setScrubbed(0, 0)
	if err := sc.checkIndex(ctx); err != nil {
		return err
	}
	now := time.Now().UTC().AppendFormat(nil, time.RFC3339)
	_ = sc.gate.change(func() error { return sc.space.writeCatalog(sc.catalog.SetLazily, scrubbedKey, now) }) // not worth another pass
	return nil
}

// ScrubNow hashes every object at a rate in bytes a second, whatever the slow scrub is doing. What is damaged is then repaired like any other.
func (sc *scrubber) ScrubNow(ctx context.Context, speed rate.Limit) error {
	limiter := rate.NewLimiter(speed, 2*object.MaxSize)
	pace := func(item pack.Item) error { return limiter.WaitN(ctx, min(int(item.Length), limiter.Burst())) }
	unsound := slices.DeleteFunc(slices.Clone(sc.entries.packs.all()), func(p *packFile) bool { return sc.isSound(p, pace) })
	return sc.inspectUnsound(ctx, unsound)
}

func (sc *scrubber) scrubbedAt() time.Time {
	at, err := time.Parse(time.RFC3339, string(sc.catalog.Get(scrubbedKey)))
	if err != nil {
		return time.Time{}
	}
	return at
}

// isSound hashes a pack's objects and reports whether it is all there, or not needed.
func (sc *scrubber) isSound(p *packFile, each func(pack.Item) error) bool {
	buffer := object.BorrowBuffer()
	defer buffer.Return()
	intact, _ := sc.reader.scan(p, func(item pack.Item) error { // an error leaves it not intact
		if _, err := item.VerifyInto(buffer[:]); err != nil {
			sc.entries.mu.Lock()
			defer sc.entries.mu.Unlock()
			p.distrust() // even for a dead frame, which a [Cursor] may come upon
			return err
		}
		return each(item)
	})
	// A deleted file stays readable while it is open, but not after a restart.
	_, statErr := p.file.Size()
	sc.entries.mu.Lock()
	defer sc.entries.mu.Unlock()
	p.Flawed = p.Flawed || errors.Is(statErr, fs.ErrNotExist)
	p.drained = false // what could not be read last time may be readable now
	return intact || p.Objects == 0
}

func (sc *scrubber) inspectUnsound(ctx context.Context, packs []*packFile) error {
	if err := errors.Join(ctx.Err(), sc.gate.usable()); err != nil {
		return err
	}
	if len(packs) == 0 {
		return nil
	}
	if err := sc.gate.beginChange(); err != nil {
		return err
	}
	defer sc.gate.endChange()
	_, err := sc.writer.inspect(ctx, packs...)
	return err
}

func (sc *scrubber) checkIndex(ctx context.Context) error {
	if err := sc.gate.beginChange(); err != nil {
		return err
	}
	defer sc.gate.endChange()
	if err := sc.index.Check(ctx); err != nil {
		return err
	}
	return sc.index.Each(func(item index.Item) error {
		if item.BelowZero() {
			sc.entries.distrustCounts()
		}
		return ctx.Err()
	})
}

func (sc *scrubber) setScrubbed(number uint32, read int64) {
	sc.entries.mu.Lock()
	defer sc.entries.mu.Unlock()
	sc.entries.damage.scrubbed = number
	sc.entries.damage.scrubUnsaved += read
}

func (sc *scrubber) lastScrubbed() uint32 {
	sc.entries.mu.Lock()
	defer sc.entries.mu.Unlock()
	return sc.entries.damage.scrubbed
}

// scrubNeedsSaving reports whether a crash would cost the scrub a hundredth of its pass. Only a checkpoint saves its place.
func (t *entryTable) scrubNeedsSaving() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.damage.scrubUnsaved >= max(t.packs.bytes.Load()/100, scrubStep)
}
