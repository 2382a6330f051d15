package bench

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// A replicator takes the source tree to a mirror. Work that a tool has no way or
// need to do returns the zero cost.
type replicator interface {
	importTree(ctx context.Context) (cost, error)
	copyTree(ctx context.Context) (cost, error)
	// publish is told what changed, and scan must find out.
	publish(ctx context.Context, c change) (cost, error)
	scan(ctx context.Context) (cost, error)
	update(ctx context.Context, c change) (cost, error)
	// free drops the version before the one just published.
	free(ctx context.Context, c change) (cost, error)
	// sum returns the SHA-256 of a file in the newest copy.
	sum(ctx context.Context, path string) (string, error)
	storeDir() string
}

func sumOf(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func check(ctx context.Context, r replicator, files []standin.File) error {
	for _, f := range files {
		sum, err := r.sum(ctx, f.Path)
		if err != nil {
			return err
		}
		if sum != sumOf(f.Bytes()) {
			return fmt.Errorf("the copy of %s is wrong", f.Path)
		}
	}
	return nil
}

// compared lists the rows that [bench.compare] times.
var compared = []string{"import", "copy", "free", "disk", "publish", "update", "scan"}

// reportWanted reports a row that was asked for and that the tool has.
func (b *bench) reportWanted(name string, costs []cost, notes ...string) {
	if b.wants(name) && costs[0].took > 0 {
		b.report(name, costs, notes...)
	}
}

// compare takes a tool through the rows that tools share.
func (b *bench) compare(ctx context.Context, r replicator) error {
	if !b.Stream {
		if err := b.source.write(ctx); err != nil {
			return err
		}
	}
	imported, err := r.importTree(ctx)
	if err != nil {
		return err
	}
	b.reportWanted("import", []cost{imported})
	copied, err := r.copyTree(ctx)
	if err != nil {
		return err
	}
	var notes []string
	if b.OnDisk { // some tools leave their writes to the kernel
		synced, err := measure(ctx, command("sync", "--file-system", b.Data), io.Discard)
		if err != nil {
			return err
		}
		notes = append(notes, "on the disk after "+formatTime(copied.took+synced.took))
	}
	b.reportWanted("copy", []cost{copied}, notes...)
	if b.wants("free") {
		if err := b.timeFrees(ctx, r); err != nil {
			return err
		}
	}
	if err := check(ctx, r, append(b.source.scattered(100), b.source.now.Tree().Index())); err != nil {
		return err
	}
	if b.wants("disk") {
		taken, err := spaceTaken(r.storeDir())
		if err != nil {
			return err
		}
		b.report("disk", nil, fmt.Sprintf("%.3f of the content", float64(taken)/float64(contentSize(b.source.now.Tree().All()))))
	}
	if b.wants("publish", "update") {
		if err := b.timeChanges(ctx, r); err != nil {
			return err
		}
	}
	if b.wants("scan") {
		return b.timeScans(ctx, r)
	}
	return nil
}

// step makes a small change, has it published, and checks it on the mirror.
func (b *bench) step(ctx context.Context, r replicator, publish func(context.Context, change) (cost, error)) (published, updated cost, c change, err error) {
	c, err = b.source.edit(ctx)
	if err == nil {
		published, err = publish(ctx, c)
	}
	if err == nil {
		updated, err = r.update(ctx, c)
	}
	if err == nil {
		err = check(ctx, r, c.files)
	}
	return published, updated, c, err
}

func (b *bench) timeChanges(ctx context.Context, r replicator) error {
	var updates []cost
	var payload int64
	before, beforeErr := b.origin.Carried()
	publishes, err := repeat(b.Repeat, func() (cost, error) {
		published, updated, c, err := b.step(ctx, r, r.publish)
		updates = append(updates, updated)
		payload += c.payload
		return published, err
	})
	after, afterErr := b.origin.Carried()
	if err := errors.Join(err, beforeErr, afterErr); err != nil {
		return err
	}
	b.reportWanted("publish", publishes)
	b.reportWanted("update", updates, fmt.Sprintf("%d kB moved for %d kB", int(after-before)/b.Repeat/1000, int(payload)/b.Repeat/1000))
	return nil
}

func (b *bench) timeScans(ctx context.Context, r replicator) error {
	scans, err := repeat(min(b.Repeat, 3), func() (cost, error) {
		scanned, _, _, err := b.step(ctx, r, func(ctx context.Context, _ change) (cost, error) { return r.scan(ctx) })
		return scanned, err
	})
	if err == nil {
		b.reportWanted("scan", scans)
	}
	return err
}

func (b *bench) timeFrees(ctx context.Context, r replicator) error {
	frees, err := repeat(b.Repeat, func() (cost, error) {
		c, err := b.source.edit(ctx)
		if err == nil {
			_, err = r.publish(ctx, c)
		}
		if err != nil {
			return cost{}, err
		}
		return r.free(ctx, c)
	})
	if err == nil {
		b.reportWanted("free", frees)
	}
	return err
}
