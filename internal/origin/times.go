package origin

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/mail"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

// Stock tools tell new from old by a time, and keep what they have when that
// time goes back. This file guards the two times that a publisher has a say in.

// neverFilled reports whether no version has had anything in a folder. Only
// then can its files keep their source's times, which may be older than those of
// whatever a client last fetched from the same paths.
func (p *publication) neverFilled(ctx context.Context, dir string) (_ bool, err error) {
	roots := view(p.replica, (*state.State).Roots)
	for _, root := range roots {
		if trust.Epoch(root.Version) > 0 { // nothing says what the versions held that a recovery lost
			return false, nil
		}
		tree := manifest.Tree{Nodes: retainedLoader{p.replica.store.Nodes()}, Root: root.Tree}
		_, entry, err := tree.Resolve(ctx, dir)
		if _, absent := errors.AsType[*manifest.NoPathError](err); absent {
			continue
		}
		if err != nil {
			return false, err
		}
		if entry.Kind == manifest.Dir && !entry.Tree.IsZero() {
			return false, nil
		}
	}
	if len(roots) == 0 || roots[0].Parent.IsZero() { // none has expired
		return true, nil
	}
	if p.histories == nil {
		if p.histories, err = p.readFolderHistories(ctx); err != nil {
			return false, err
		}
	}
	return p.histories.neverFilled(dir), nil
}

var errOlderIndex = errors.New("older index")

// checkIndexDate refuses to replace an apt Release file by one with an earlier
// Date. apt would silently keep the index that it has, and then get 404 for the
// packages that only that index names.
func (p *publication) checkIndexDate(ctx context.Context, c manifest.Change) error {
	if p.AllowOlderIndex || c.Old.Kind != manifest.File || c.New.Kind != manifest.File {
		return nil
	}
	if !isRelease(c.Path) {
		text, _ := p.firstChunk(ctx, c.New) // one that can't be read fails the publish later
		next := parseReleaseDate(text)
		if next.IsZero() {
			return nil
		}
		if !releaseField.Match(text) {
			current, _ := p.releaseDate(ctx, c.Old) // one that can't be read counts as later
			p.otherDateFell = p.otherDateFell || current.IsZero() || next.Before(current)
			return nil
		}
	}
	if old, _ := c.Old.Ref(); p.replica.store.Withdrawn(old) {
		return nil // its date went with its bytes
	}
	current, err := p.releaseDate(ctx, c.Old)
	if err != nil {
		return awaitRepair(err)
	}
	next, err := p.releaseDate(ctx, c.New)
	switch {
	case err != nil && p.DryRun: // which uploads nothing
		return nil
	case errors.Is(err, fail.ErrNotFound):
		return filecheck.Incomplete(err)
	case err != nil:
		return err
	case next.IsZero() || !next.Before(current):
		return nil
	}
	return fail.As(errOlderIndex, "nothing was published: the date of %q would go back from %s to %s, so apt would ignore it and fail to install; "+
		"sign the index again (in a revert, with --run COMMAND), or add --allow-older-index",
		c.Path, current.UTC().Format(time.RFC3339), next.UTC().Format(time.RFC3339))
}

var releaseNames = []string{"InRelease", "Release"}

func isRelease(file string) bool { return slices.Contains(releaseNames, path.Base(file)) }

// releaseField matches the fields that tell a Release file from mail, a patch or a .changes file.
// A symlink anywhere may give such a file an index's name, so it counts as one under any.
var releaseField = regexp.MustCompile(`(?m)^(Suite:|Codename:|(MD5Sum|SHA1|SHA256|SHA512):[ \t]*\r?$)`)

var dateField = regexp.MustCompile(`(?m)^Date:[ \t]*([^\r\n]+)`)

// releaseDate returns the Date in a file's first chunk, or the zero time.
func (p *publication) releaseDate(ctx context.Context, file manifest.Entry) (time.Time, error) {
	text, err := p.firstChunk(ctx, file)
	return parseReleaseDate(text), err
}

func (p *publication) firstChunk(ctx context.Context, file manifest.Entry) ([]byte, error) {
	objects := filecheck.Uploaded{Store: p.replica.store}
	for chunk, err := range manifest.Chunks(ctx, objects, file, 0) {
		if err != nil {
			return nil, err
		}
		return manifest.ReadChunk(ctx, objects, chunk)
	}
	return nil, nil
}

func parseReleaseDate(text []byte) time.Time {
	if !bytes.Contains(text, []byte("Date:")) { // as in most files, and far quicker to find out
		return time.Time{}
	}
	field := dateField.FindSubmatch(text)
	if field == nil {
		return time.Time{}
	}
	value := strings.TrimSpace(string(field[1]))
	if utc, military := strings.CutSuffix(value, " Z"); military {
		value = utc + " GMT"
	}
	date, err := mail.ParseDate(value)
	if err != nil { // apt reads HTTP's two older forms too
		date, _ = http.ParseTime(value) // zero for a file that is no apt index
	}
	return date
}
