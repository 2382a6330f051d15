package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/pack"
)

// A finished pack gets a summary, which lists its frames, so that a lost index can be made again without reading it.
// Like the index, it says that those frames reached the disk. So it is written only for a pack that is synced, and
// no new pack takes its number. One that is missing or damaged costs only that read.

const (
	summaryDirName = "summaries"
	// leastMeanFrame keeps a summary within 1% of its pack, as dead space is in a full store.
	leastMeanFrame = 100 * pack.SummaryRowSize
	summaryGap     = time.Minute
)

const summaryFormat = "%08d-%d.sum"

func summaryName(number uint32, size int64) string { return fmt.Sprintf(summaryFormat, number, size) }

// summaryNames lists the folder, which is made with the first summary.
func summaryNames(dir disk.Dir) ([]string, error) {
	names, err := dir.FS.List(dir.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// lastSummarized returns the highest number that a summary has. Its pack may be gone.
func lastSummarized(dir disk.Dir) (last uint32, _ error) {
	names, err := summaryNames(dir)
	for _, name := range names {
		var number uint32
		if _, err := fmt.Sscanf(name, summaryFormat, &number, new(int64)); err == nil {
			last = max(last, number)
		}
	}
	return last, err
}

// The summarizer keeps the folder of summaries in line with the packs.
type summarizer struct {
	gate    *changeGate
	entries *entryTable
	reader  *objectReader
	space   *diskSpace
	writer  *packWriter
	log     *slog.Logger
	dir     disk.Dir

	sizes map[string]int64 // of the files, by name; 0 for a pack that has been found to need none
}

func (sm *summarizer) summaryLoop(ctx context.Context) error {
	for delay.For(ctx, summaryGap+rand.N(summaryGap)) && sm.writer.lanes.awaitLull(ctx) {
		err := sm.summarizeAll(ctx, &dutyCycle{rest: layoutRest, woke: time.Now()})
		if errors.Is(err, ErrClosed) {
			return err
		}
		if err != nil {
			sm.log.Debug("the store's packs will be summarized later", "reason", err)
		}
	}
	return ctx.Err()
}

func (sm *summarizer) summarizeAll(ctx context.Context, duty *dutyCycle) error {
	if err := errors.Join(sm.gate.usable(), sm.list()); err != nil {
		return err
	}
	due := map[string]*packFile{}
	sm.entries.mu.Lock()
	for _, p := range sm.entries.packs.all() {
		if p.open.Load() || p.Flawed || p.Objects == 0 || p.Size < p.Objects*leastMeanFrame {
			continue
		}
		name := summaryName(p.Number, p.Size)
		if _, written := sm.sizes[name]; written || p.synced == p.Size { // a pack that was replayed is synced again
			due[name] = p
		}
	}
	sm.entries.mu.Unlock()
	for name, size := range sm.sizes {
		if due[name] != nil {
			delete(due, name)
			continue
		}
		if err := sm.gate.change(func() error { return sm.dir.Remove(name) }); err != nil {
			return err
		}
		delete(sm.sizes, name)
		sm.space.summaries.Add(-size)
	}
	for name, p := range due {
		if sm.space.room() < layoutRoom*sm.space.packSize() {
			return errLayoutWaits
		}
		if err := sm.summarize(ctx, name, p, duty); err != nil {
			return err
		}
	}
	return nil
}

// list reads the folder, once.
func (sm *summarizer) list() error {
	if sm.sizes != nil {
		return nil
	}
	names, err := summaryNames(sm.dir)
	if err != nil {
		return err
	}
	sm.sizes = map[string]int64{}
	for _, name := range names {
		if info, err := sm.dir.FS.Stat(sm.dir.Join(name)); err == nil {
			sm.sizes[name] = info.Size()
			sm.space.summaries.Add(info.Size())
		}
	}
	return nil
}

func (sm *summarizer) summarize(ctx context.Context, name string, p *packFile, duty *dutyCycle) error {
	var summary pack.Summary
	intact, _ := sm.reader.scan(p, func(item pack.Item) error { // an error leaves it not intact
		if summary.Add(item); len(summary) > maxPackSize/64 {
			return errors.New("most of its frames are small, and dead")
		}
		return duty.pause(ctx)
	})
	if !intact { // the scrub finds out why
		sm.sizes[name] = 0
		return ctx.Err()
	}
	data := disk.AppendChecksum(summary)
	return sm.gate.change(func() error {
		if err := sm.dir.Make(); err != nil {
			return err
		}
		file, err := sm.dir.Replace(name, data)
		if err != nil {
			return err
		}
		sm.sizes[name] = int64(len(data))
		sm.space.summaries.Add(int64(len(data)))
		return file.Close()
	})
}

// readSummary returns a pack's summary, or nil unless it has one that fits its first frame and its last.
func readSummary(dir disk.Dir, p *packFile, size int64) pack.Summary {
	data, err := dir.ReadFile(summaryName(p.Number, size))
	rows, sound := disk.CutChecksum(data)
	if summary := pack.Summary(rows); err == nil && sound && summary.Fits(p.file, p.Number, size) {
		return summary
	}
	return nil
}
