package commit

import (
	"context"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
)

// One revert's search takes so many texts, and so many deleted paths.
const (
	maxSearchedTexts = 10_000
	maxSearchedPaths = 100_000
)

// revertedTextsHold is for indexes of unknown formats, which a publisher guards with --depends, and a revert can't.
// It refuses to restore a text that names a file which has been deleted since. No text is read unless one has.
func revertedTextsHold(t *transaction) rule {
	if t.AllowMissing || t.RestoredTree == nil || t.Stage != "" {
		return rule{}
	}
	var texts []manifest.Item
	return rule{
		changed: func(_ context.Context, c manifest.Change) error {
			replacesFile := c.Old.Kind == manifest.File && c.New.Kind == manifest.File
			if replacesFile && len(texts) < maxSearchedTexts && !indexfile.IsPackage(c.Path) {
				texts = append(texts, manifest.Item{Path: c.Path, Entry: c.New})
			}
			return nil
		},
		last: func(ctx context.Context) error {
			return t.searchTexts(ctx, texts, manifest.Diff(ctx, t.nodes, *t.RestoredTree, t.after.Root), t.after)
		},
		moved: func(ctx context.Context, m move) error { return t.searchTexts(ctx, texts, m.changes(ctx), m.after) },
	}
}

func (t *transaction) searchTexts(ctx context.Context, texts []manifest.Item, changes Changes, after manifest.Tree) error {
	if len(texts) == 0 {
		return nil
	}
	deleted := map[string]bool{}
	for c, err := range changes {
		if err != nil {
			return err
		}
		if !isLeaf(c.Old) || len(deleted) == maxSearchedPaths || t.isEmbargoed(c.Path) || t.store.Withdrawn(c.Old) {
			continue
		}
		if now, _, err := t.resolveVisible(ctx, after, c.Path); err != nil {
			return err
		} else if now.Kind == manifest.Absent {
			deleted[c.Path] = true
		}
	}
	if len(deleted) == 0 || !t.mentionsIn(ctx, texts).MayName(deleted) {
		return ctx.Err()
	}
	for _, text := range texts {
		var found string
		if err := t.readText(ctx, text, func(plain *indexfile.Plain) { found = indexfile.Search(text.Path, plain, deleted) }); err != nil {
			return err
		}
		if found == "" {
			continue
		}
		if judged, err := t.result.indexes.Recognizes(ctx, text.Path); err != nil {
			return t.explainIndexError(err)
		} else if !judged {
			return refuse(fail.ErrConflict, "nothing was published: %q names %q, which has since been deleted; %s, or add --allow-missing", text.Path, found, revertAdvice)
		}
	}
	return ctx.Err()
}

// mentionsIn reads each text once for a request. To do so for each version that deletes a file would outlast every turn.
func (t *transaction) mentionsIn(ctx context.Context, texts []manifest.Item) *indexfile.Mentions {
	for _, text := range texts {
		if !t.textsRead[text.Sum] {
			t.textsRead[text.Sum] = t.readText(ctx, text, func(plain *indexfile.Plain) { t.mentions.Add(plain) }) == nil
		}
	}
	return &t.mentions
}

func (t *transaction) readText(ctx context.Context, text manifest.Item, read func(*indexfile.Plain)) error {
	return t.store.Indexes().ReadText(ctx, t.indexSource(), text.Entry, read)
}
