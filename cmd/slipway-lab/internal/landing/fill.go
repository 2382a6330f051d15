package landing

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

const (
	filesPerPackage = 4
	filesPerImport  = 8000
	builders        = 64
	stageName       = "rebuild"
	indexPath       = "dists/stable/main/binary-amd64/Packages"
)

// pathOf returns that of the file with a number. They come in tree order.
func pathOf(file int) string {
	pkg := file / filesPerPackage
	return fmt.Sprintf("pool/%04d/package%07d/package%07[2]d-%c_1.0_amd64.deb", pkg/1000, pkg, 'a'+file%filesPerPackage)
}

// rebuilt returns the number of one of the files that the stage replaces. Their packages are spread evenly.
func (r *run) rebuilt(nth int) int {
	return nth/filesPerPackage*(r.Files/r.Staged)*filesPerPackage + nth%filesPerPackage
}

func (r *run) isRebuilt(file int) bool {
	pkg, every := file/filesPerPackage, r.Files/r.Staged
	return pkg%every == 0 && pkg/every*filesPerPackage+file%filesPerPackage < r.Staged
}

func discard(object.Object) error { return nil }

// A job is one publish, as it is being made.
type job struct {
	records   []object.Record
	changes   []manifest.Change
	overwrite bool
}

func (j *job) add(path string, old manifest.Entry, from maker, serial int) error {
	file, err := from(uint64(serial), func(o object.Object) error {
		j.records = append(j.records, o.Record)
		return nil
	})
	j.changes = append(j.changes, manifest.Change{Path: path, Old: old, New: file})
	return err
}

func fixedFile(content []byte) maker {
	return func(_ uint64, put func(object.Object) error) (manifest.Entry, error) {
		return manifest.BuildFile(bytes.NewReader(content), put)
	}
}

// send uses the control client, since a publisher would read and hash every logical byte.
func (r *run) send(ctx context.Context, stage string, fill func(*job) error) error {
	var j job
	ticket, err := r.client.Begin(ctx)
	if err := errors.Join(err, fill(&j)); err != nil {
		return err
	}
	for rest := j.records; len(rest) > 0; {
		count := 0
		for size := 0; count < len(rest) && size < control.MaxUpload/4; count++ {
			size += len(rest[count].Data) + 64
		}
		if err := r.client.Upload(ctx, ticket.ID, rest[:count]); err != nil {
			return err
		}
		rest = rest[count:]
	}
	_, err = r.client.Publish(ctx, control.Request{ID: ticket.ID, Stage: stage, Overwrite: j.overwrite}, func(yield func(manifest.Change, error) bool) {
		_ = slices.ContainsFunc(j.changes, func(c manifest.Change) bool { return !yield(c, nil) })
	})
	return err
}

// sendAll sends some jobs, so many at once.
func (r *run) sendAll(ctx context.Context, stage string, jobs, atOnce int, fill func(j *job, nth int) error) error {
	sending, ctx := errgroup.WithContext(ctx)
	sending.SetLimit(atOnce)
	for nth := 0; nth < jobs && ctx.Err() == nil; nth++ {
		sending.Go(func() error { return r.send(ctx, stage, func(j *job) error { return fill(j, nth) }) })
	}
	return sending.Wait()
}

// importTree publishes the tree, after the bytes that its files share.
func (r *run) importTree(ctx context.Context) error {
	err := r.send(ctx, "", func(j *job) error {
		return errors.Join(j.add("shared/large", manifest.Entry{}, fixedFile(r.large.sample), 0), j.add("shared/small", manifest.Entry{}, fixedFile(r.small.sample), 0))
	})
	if err != nil {
		return err
	}
	err = r.sendAll(ctx, "", (r.Files+filesPerImport-1)/filesPerImport, 3, func(j *job, nth int) (err error) {
		for file := nth * filesPerImport; file < min(r.Files, (nth+1)*filesPerImport) && err == nil; file++ {
			from := r.small
			if r.isRebuilt(file) {
				from = r.large
			}
			err = j.add(pathOf(file), manifest.Entry{}, from.make, file)
		}
		return err
	})
	if err != nil || !r.Index {
		return err
	}
	index, err := r.index(r.large.make, 0)
	if err != nil {
		return err
	}
	return r.send(ctx, "", func(j *job) error { return j.add(indexPath, manifest.Entry{}, fixedFile(index), 0) })
}

// index lists the rebuilt files, whose serial numbers begin at first.
func (r *run) index(from maker, first int) (text []byte, _ error) {
	for nth := range r.Staged {
		file, err := from(uint64(first+r.rebuilt(nth)), discard)
		if err != nil {
			return nil, err
		}
		text = fmt.Appendf(text, "Package: p%d\nVersion: %d\nFilename: %s\nSize: %d\nSHA256: %s\n\n", nth, first, pathOf(r.rebuilt(nth)), file.Size, file.Sum)
	}
	return text, nil
}

func (r *run) age(ctx context.Context) error {
	return r.sendAll(ctx, "", r.Versions, builders, func(j *job, nth int) error {
		return j.add(fmt.Sprintf("earlier/%d/%d", nth/1000, nth), manifest.Entry{}, fixedFile(fmt.Append(nil, r.Seed, nth)), 0)
	})
}

func (r *run) build(ctx context.Context) error {
	return r.sendAll(ctx, stageName, r.Jobs, builders, func(j *job, job int) error {
		for nth := job * r.Staged / r.Jobs; nth < (job+1)*r.Staged/r.Jobs; nth++ {
			file := r.rebuilt(nth)
			old, err := r.large.make(uint64(file), discard)
			if err := errors.Join(err, j.add(pathOf(file), old, r.makeStaged, r.Files+file)); err != nil {
				return err
			}
		}
		return nil
	})
}
