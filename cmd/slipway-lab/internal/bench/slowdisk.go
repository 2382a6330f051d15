package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/slowdisk"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/delay"
)

const (
	packageCount, packageSize, packagesRead = 250, 2_000_000, 50
	filesPerFolder                          = 10
	// settleTime lets a mirror finish the work that it does in the background after a copy.
	settleTime = 90 * time.Second
)

// slowMirror is a mirror on a model of a spinning disk.
type slowMirror struct {
	*slipway
	disk   *slowdisk.Disk
	noise  *standin.Tree
	files  int // made so far
	random *rand.Rand
}

func onSlowDisk(work func(*slowMirror, context.Context) error) func(*slipway, context.Context) error {
	return func(s *slipway, ctx context.Context) error {
		disk, err := slowdisk.New(ctx, filepath.Join(s.home, "disk"), 64<<30)
		if err != nil {
			return err
		}
		s.mirror.Data = filepath.Join(disk.Dir, "mirror")
		s.mirror.Command = s.reader(nil).Command("mirror", "--listen", mirrorAddr, "--data", s.mirror.Data)
		err = work(&slowMirror{slipway: s, disk: disk, noise: s.Tree.Tree(), random: rand.New(rand.NewPCG(s.Tree.Seed, 0))}, ctx)
		s.mirror.Kill()
		return errors.Join(err, disk.Close(ctx))
	}
}

func (m *slowMirror) newFile(folder int, name string, size int64) standin.File {
	m.files++
	return m.noise.Noise(fmt.Sprintf("pool/%04d/pkg%07d/%s", folder/500, folder, name), size, m.files)
}

// smallFiles yields the files of so many folders.
func (m *slowMirror) smallFiles(folders int) iter.Seq[standin.File] {
	return func(yield func(standin.File) bool) {
		for i := range folders * filesPerFolder {
			if !yield(m.newFile(i/filesPerFolder, fmt.Sprint(i%filesPerFolder), 32)) {
				return
			}
		}
	}
}

// copyFirst has the mirror copy a first version, and stops it once it has settled.
func (m *slowMirror) copyFirst(ctx context.Context, files iter.Seq[standin.File]) error {
	if _, err := m.publishStream(ctx, files); err != nil {
		return err
	}
	if err := m.await(ctx, m.mirror); err != nil {
		return err
	}
	delay.For(ctx, settleTime)
	m.mirror.Stop(stopGrace)
	return m.disk.Remount(ctx)
}

// timeSlowly reports work at the disk's speed, divided among so many items.
func (m *slowMirror) timeSlowly(name string, items int, work func() error) error {
	var used cost
	did, err := m.disk.Measure(func() (err error) {
		used, err = timed(work)
		return err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	each := func(total int64) float64 { return float64(total) / float64(items) }
	m.report(name, []cost{{took: used.took / time.Duration(items)}}, fmt.Sprintf("%.1f reads, %.1f seeks, %.1f MB read, %.1f MB written",
		each(did.Reads), each(did.Seeks), each(did.BytesRead)/1e6, each(did.BytesWritten)/1e6))
	return nil
}

// packages reads the same ones from a plain tree and from the mirror, after a remount.
func (m *slowMirror) packages(ctx context.Context) error {
	var packages []standin.File
	for folder := range packageCount {
		packages = append(packages, m.newFile(folder, "package", packageSize))
	}
	all := slices.Values(slices.AppendSeq(slices.Clone(packages), m.smallFiles(packageCount)))
	plain := filepath.Join(m.disk.Dir, "plain")
	if err := errors.Join(standin.WriteDir(ctx, plain, all), m.copyFirst(ctx, all), m.await(ctx, m.mirror)); err != nil {
		return err
	}
	m.random.Shuffle(len(packages), func(i, j int) { packages[i], packages[j] = packages[j], packages[i] })
	want := map[string][]byte{}
	for _, f := range packages[:packagesRead] {
		want[f.Path] = f.Bytes()
	}
	err := m.timeSlowly("slow-read plain", len(want), func() error {
		for path, content := range want {
			if got, err := os.ReadFile(filepath.Join(plain, path)); !bytes.Equal(got, content) {
				return errors.Join(fmt.Errorf("%s has wrong bytes", path), err)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return m.timeSlowly("slow-read mirror", len(want), func() error {
		for path, content := range want {
			if _, err := fetch(ctx, m.web, m.url(m.mirror, path), content); err != nil {
				return err
			}
		}
		return nil
	})
}

// updates times the mirror with none of its files in the page cache.
func (m *slowMirror) updates(ctx context.Context) error {
	start := func() error { return m.await(ctx, m.mirror) }
	if err := m.copyFirst(ctx, m.smallFiles(m.Tree.Files/filesPerFolder)); err != nil {
		return err
	}
	if err := m.timeSlowly("slow-update start", 1, start); err != nil {
		return err
	}
	for range min(m.Repeat, 3) {
		if _, err := m.change(ctx, "slow-update 10 MB", 20, 500_000); err != nil {
			return err
		}
	}
	changed, err := m.change(ctx, "slow-update 300 files", 300, 2000)
	if err != nil {
		return err
	}
	if _, err := m.change(ctx, "slow-update one file", 1, 2000); err != nil {
		return err
	}
	m.mirror.Kill()
	if err := errors.Join(m.disk.Remount(ctx), m.timeSlowly("slow-update start after a kill", 1, start), m.check(ctx, changed)); err != nil {
		return err
	}
	return m.takeDown(ctx, changed[0])
}

// change adds a file to each of some folders, and times the mirror's update.
func (m *slowMirror) change(ctx context.Context, name string, count int, size int64) (files []standin.File, _ error) {
	for i := range count {
		files = append(files, m.newFile(m.random.IntN(m.Tree.Files/filesPerFolder), fmt.Sprint("new-", m.head, "-", i), size))
	}
	m.mirror.Pause()
	if _, err := m.publishStream(ctx, slices.Values(files)); err != nil {
		return nil, err
	}
	if err := m.mirror.Evict(); err != nil {
		return nil, err
	}
	err := m.timeSlowly(name, 1, func() error {
		m.mirror.Resume()
		return m.await(ctx, m.mirror)
	})
	return files, errors.Join(err, m.check(ctx, files))
}

func (m *slowMirror) check(ctx context.Context, files []standin.File) error {
	for _, f := range files {
		if _, err := fetch(ctx, m.web, m.url(m.mirror, f.Path), f.Bytes()); err != nil {
			return err
		}
	}
	return nil
}

// takeDown times an order until the pack that has the file is gone.
func (m *slowMirror) takeDown(ctx context.Context, file standin.File) error {
	packs, err := filepath.Glob(filepath.Join(m.mirror.Data, "store/packs/*"))
	if err != nil {
		return err
	}
	holder := slices.IndexFunc(packs, func(path string) bool {
		content, _ := os.ReadFile(path) // one that has been deleted holds nothing
		return bytes.Contains(content, file.Bytes())
	})
	if holder < 0 {
		return fmt.Errorf("no pack has %s", file.Path)
	}
	if err := m.mirror.Evict(); err != nil {
		return err
	}
	return m.timeSlowly("slow-update takedown", 1, func() error {
		if _, err := m.cluster.Run(ctx, "takedown", file.Path, "--reason", "a benchmark"); err != nil {
			return err
		}
		for delay.For(ctx, 50*time.Millisecond) {
			if _, err := os.Stat(packs[holder]); errors.Is(err, os.ErrNotExist) {
				return nil
			}
		}
		return ctx.Err()
	})
}
