package testcluster

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A Change is a publish of files in memory.
type Change struct {
	control.Request // given a new ID if it has none
	// Files maps paths to their new content, and Delete lists the paths to remove.
	Files  map[string]string
	Delete []string
}

// Send uploads and publishes the change, as a publisher would.
func (c Change) Send(ctx context.Context, client *control.Client) (control.Outcome, error) {
	if c.ID == "" {
		ticket, err := client.Begin(ctx)
		if err != nil {
			return control.Outcome{}, err
		}
		c.ID = ticket.ID
	}
	records, changes, err := c.Build()
	if err != nil {
		return control.Outcome{}, err
	}
	for {
		for batch := range slices.Chunk(records, control.MaxUpload/(2*object.MaxSize)) {
			if err := client.Upload(ctx, c.ID, batch); err != nil {
				return control.Outcome{}, err
			}
		}
		if outcome, err := client.Publish(ctx, c.Request, Sequence(changes)); !errors.Is(err, control.ErrIncomplete) {
			return outcome, err
		}
	}
}

// Build returns the change's objects, and its changes in tree order.
func (c Change) Build() (records []object.Record, changes []manifest.Change, err error) {
	var compressor object.Compressor // a pooled one would carry a channel between bubbles
	for path, content := range c.Files {
		file, err := manifest.BuildFile(strings.NewReader(content), func(o object.Object) error {
			records = append(records, compressor.Compress(o).Clone().Record)
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
		changes = append(changes, manifest.Change{Path: path, New: file})
	}
	for _, path := range c.Delete {
		changes = append(changes, manifest.Change{Path: path})
	}
	slices.SortFunc(changes, func(a, b manifest.Change) int { return manifest.ComparePaths(a.Path, b.Path) })
	return records, changes, nil
}

// Sequence yields changes as [control.Client.Publish] takes them.
func Sequence(changes []manifest.Change) iter.Seq2[manifest.Change, error] {
	return func(yield func(manifest.Change, error) bool) {
		for _, change := range changes {
			if !yield(change, nil) {
				return
			}
		}
	}
}

// Publish writes and deletes files as the admin, whatever the paths held, and
// returns the version.
func (c *Cluster) Publish(files map[string]string, deleted ...string) uint64 {
	c.t.Helper()
	change := Change{Request: control.Request{Overwrite: true, AllowMassDelete: true}, Files: files, Delete: deleted}
	outcome, err := change.Send(c.t.Context(), c.Client(c.AdminKey))
	c.must(err)
	return outcome.Version
}
