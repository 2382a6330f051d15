package index

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/harborline/slipway/internal/store/disk"
)

const (
	checkpointName = "checkpoint"
	// Format 1, which is still read, has no deltas, rows or paged filters.
	format = 2
)

type checkpoint struct {
	Format int
	Runs   []runInfo
	State  json.RawMessage
}

// Open returns the index as of its last checkpoint, and the JSON state saved
// with it. If there is none to be had, the index is empty and state is nil; and
// if there should have been, the index is also Damaged.
func Open(dir disk.Dir) (x *Index, state []byte, err error) {
	if err := dir.Make(); err != nil {
		return nil, nil, err
	}
	x = &Index{dir: dir}
	x.runs.Store(new([]*run))
	if err := x.load(); err != nil {
		x.damaged.Store(!errors.Is(err, fs.ErrNotExist))
		return x, nil, x.clear()
	}
	// The checkpoint may be newer than what a power cut would leave.
	err = dir.Sync()
	if err == nil {
		err = x.removeStrays()
	}
	if disk.UnlessReadOnly(err) != nil {
		return nil, nil, errors.Join(err, x.Close())
	}
	return x, x.state, nil
}

func (x *Index) load() error {
	data, err := x.dir.ReadFile(checkpointName)
	if err != nil {
		return err
	}
	var saved checkpoint
	if data, ok := disk.CutChecksum(data); !ok || json.Unmarshal(data, &saved) != nil || saved.Format < 1 || saved.Format > format {
		return ErrDamaged
	}
	runs := x.runs.Load()
	x.saves = uint32(len(saved.Runs))
	for i, info := range saved.Runs {
		r, err := openRun(x.dir, info)
		if err != nil {
			return err
		}
		r.lastSave = x.saves - uint32(i)
		*runs = append(*runs, r)
		x.lastRun.Store(max(x.lastRun.Load(), int64(r.Number)))
	}
	x.state = saved.State
	return nil
}

// removeStrays deletes every file that the checkpoint does not name.
func (x *Index) removeStrays() error {
	names, err := x.dir.FS.List(x.dir.Path)
	for _, name := range names {
		if name != checkpointName && !slices.ContainsFunc(*x.runs.Load(), func(r *run) bool { return r.name() == name }) {
			err = errors.Join(err, x.dir.Remove(name))
		}
	}
	return err
}

// Reset empties the index, in memory and on disk. A read-only disk keeps the old checkpoint,
// which stays as true as it was: no pack is deleted until a Save or Forget has succeeded.
func (x *Index) Reset() error {
	x.merging.Lock()
	defer x.merging.Unlock()
	x.saving.Lock()
	defer x.saving.Unlock()
	if err := x.clear(); err != nil {
		return err
	}
	x.damaged.Store(false)
	return nil
}

func (x *Index) clear() error {
	if err := x.dir.Make(); err != nil {
		return err
	}
	if err := disk.UnlessReadOnly(x.forget()); err != nil {
		return err
	}
	var err error
	for _, r := range *x.runs.Swap(new([]*run)) {
		err = errors.Join(err, r.file.Close())
	}
	x.eachShard(func(sh *shard) {
		sh.table = table{}
		sh.frozen = table{}
	})
	x.pending.Store(0)
	x.superseded.Store(false)
	return errors.Join(err, disk.UnlessReadOnly(x.removeStrays()))
}

// Forget deletes the checkpoint, which takes no room. Until the next Save, a
// restart finds the index empty.
func (x *Index) Forget() error {
	x.saving.Lock()
	defer x.saving.Unlock()
	return x.forget()
}

func (x *Index) forget() error {
	x.state = nil
	if err := x.dir.Remove(checkpointName); err != nil {
		return err
	}
	return x.dir.Sync()
}

// Freeze fixes the entries that the next Save will write.
func (x *Index) Freeze() {
	x.freezing.Lock()
	defer x.freezing.Unlock()
	x.eachShard(func(sh *shard) {
		sh.frozenAfter = lastSave(*x.runs.Load())
		sh.frozen, sh.table = sh.table, sh.frozen.emptied(len(sh.table.items))
	})
	x.pending.Store(0)
}

// Unfreeze undoes a Freeze unless it was saved.
func (x *Index) Unfreeze() {
	x.eachShard(func(sh *shard) {
		if sh.frozenIsIn(*x.runs.Load()) {
			return
		}
		for _, item := range sh.table.items {
			sh.frozen.layOver(item)
		}
		x.pending.Add(int64(len(sh.frozen.items) - len(sh.table.items)))
		sh.table, sh.frozen = sh.frozen, table{}
	})
}

// Save makes the frozen entries and the caller's state and rows the new checkpoint. After
// an error a restart may find either checkpoint, and Save may be called again.
func (x *Index) Save(state []byte, changed Rows) error {
	err := x.save(state, changed.sorted())
	if errors.Is(err, fs.ErrNotExist) {
		return x.noteDamage(fmt.Errorf("%w: its folder has gone: %v", ErrDamaged, err)) //nolint:errorlint // it must not look like a missing object
	}
	return err
}

func (x *Index) save(state []byte, rows sortedRows) error {
	count := 0
	x.eachShard(func(sh *shard) { count += len(sh.frozen.items) })
	superseded := x.superseded.Load()
	if superseded {
		x.merging.Lock()
		defer x.merging.Unlock()
		all, err := overlayRows(rows, *x.runs.Load())
		if err != nil {
			return x.noteDamage(err)
		}
		rows = all.withoutDeletions()
	}
	var added []*run
	if count+len(rows) > 0 {
		r, err := writeRun(x.dir, int(x.lastRun.Add(1)), count, x.tableCursor(func(sh *shard, items []Item) []Item {
			return append(items, sh.frozen.items...)
		}), rows)
		if err != nil {
			return fmt.Errorf("write index: %w", err)
		}
		x.saves++
		added = append(added, r)
		r.lastSave = x.saves
	}
	if superseded {
		return x.replaceAll(added, state)
	}
	x.saving.Lock()
	defer x.saving.Unlock()
	return x.writeCheckpoint(slices.Concat(added, *x.runs.Load()), added, state)
}

// Supersede says whether every entry has been set since the last Freeze. If so, the next Save
// deletes the older runs, which needs less room than a merge. That Save must not be called within Each.
func (x *Index) Supersede(all bool) { x.superseded.Store(all) }

// replaceAll needs merging.
func (x *Index) replaceAll(runs []*run, state []byte) error {
	x.saving.Lock()
	defer x.saving.Unlock()
	old := *x.runs.Load()
	if err := x.writeCheckpoint(runs, runs, state); err != nil {
		return err
	}
	x.superseded.Store(false)
	for _, r := range old {
		_ = r.file.Remove() // or else the next start does
	}
	return nil
}

// writeCheckpoint writes a checkpoint and switches readers to its runs. On failure it
// deletes the added ones. If the checkpoint reached the disk all the same, a
// restart finds it damaged and rebuilds: slow, but right.
func (x *Index) writeCheckpoint(runs, added []*run, state []byte) error {
	saved := checkpoint{Format: format, State: state}
	for _, r := range runs {
		saved.Runs = append(saved.Runs, r.runInfo)
	}
	data, err := json.Marshal(saved)
	if err == nil && len(added) > 0 {
		err = x.dir.Sync()
	}
	var file *disk.File
	if err == nil {
		file, err = x.dir.Replace(checkpointName, disk.AppendChecksum(data))
	}
	if err != nil {
		for _, r := range added {
			err = errors.Join(err, r.file.Remove())
		}
		return fmt.Errorf("write checkpoint: %w", err)
	}
	_ = file.Close() // synced already
	x.state = state
	x.runs.Store(&runs)
	return nil
}

func (x *Index) eachShard(f func(*shard)) {
	for i := range x.shards {
		sh := &x.shards[i]
		sh.mu.Lock()
		f(sh)
		sh.mu.Unlock()
	}
}
