package publish

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// refuseMissing refuses a working copy's list of packages if it names one that somebody else has deleted or replaced.
// The origin does that for a request that has a base, but only the record knows what a working copy has seen.
func (s *copySource) refuseMissing(ctx context.Context, d *draft, ticket control.Ticket) error {
	if s.Request.AllowMissing || !s.outbox.Recorded() {
		return nil
	}
	var lists []string
	for c, err := range d.edits.Changes("") {
		if err != nil {
			return err
		}
		if c.New.Kind == manifest.File && indexfile.IsList(c.Path) {
			lists = append(lists, c.Path)
		}
	}
	if len(lists) == 0 {
		return nil
	}
	drift, err := s.drift(ctx, s.outbox.Copy, ticket.Version)
	if err != nil {
		return err
	}
	defer drift.Close()
	top, err := filepath.EvalSymlinks(s.tree.dir)
	if err != nil {
		return err
	}
	lost := indexfile.Lost{Follow: func(name string) string {
		end, _ := filepath.EvalSymlinks(filepath.Join(top, name)) // what the copy lacks, nobody else has taken from it
		return strings.TrimPrefix(end, top+"/")
	}}
	lost.Exists = func(end string) bool { return end != "" }
	for c, err := range drift.Without(d.edits) {
		if err != nil {
			return err
		}
		if c.Old.Kind == manifest.File || c.Old.Kind == manifest.Symlink {
			lost.Add(c.Path, c.New.Kind == manifest.Absent)
		}
	}
	if ticket.KeepsEmbargo { // 0.6.0 knows neither, and refuses an unknown field
		d.request.Indexed = ticket.Version
	}
	open := func(name string) (io.ReadCloser, error) { return os.Open(filepath.Join(s.tree.dir, name)) }
	return lost.Check(lists, open, "run checkout and make the index again, or add --allow-missing")
}
