package commit

import (
	"context"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// signaturesFollow refuses a version in which an index has other bytes and its detached signature hasn't.
// That needs no key. A stage may be signed by a later revision, so it is judged only when it lands.
func signaturesFollow(t *transaction) rule {
	if t.AllowMissing || t.Published != (object.ID{}) {
		return rule{}
	}
	var indexes []string
	check := func(ctx context.Context, before, after manifest.Tree) error {
		for _, index := range indexes {
			if err := t.checkSignature(ctx, index, before, after); err != nil {
				return err
			}
		}
		return nil
	}
	return rule{
		changed: func(_ context.Context, c manifest.Change) error {
			if isLeaf(c.New) && indexfile.SignatureOf(c.Path) != "" && len(indexes) < maxIndexes {
				indexes = append(indexes, c.Path)
			}
			return nil
		},
		last:  func(ctx context.Context) error { return check(ctx, t.before, t.after) },
		moved: func(ctx context.Context, m move) error { return check(ctx, m.to, m.after) },
	}
}

func (t *transaction) checkSignature(ctx context.Context, index string, before, after manifest.Tree) error {
	was, now, err := t.readInBoth(ctx, index, before, after)
	if err != nil || was.Kind != manifest.File || now.Kind != manifest.File || was.Sum == now.Sum {
		return err
	}
	signature := indexfile.SignatureOf(index)
	old, kept, err := t.readInBoth(ctx, signature, before, after)
	if err != nil || kept.Kind != manifest.File || old.Sum != kept.Sum {
		return err
	}
	return refuse(fail.ErrConflict, "nothing was published: %q would change but its signature %q would not, so clients would refuse it; "+
		"sign it again, delete the signature, or add --allow-missing", index, signature)
}

// readInBoth returns what a reader finds at a path in each of two trees.
func (t *transaction) readInBoth(ctx context.Context, path string, before, after manifest.Tree) (was, now manifest.Item, err error) {
	if was, _, err = t.resolveVisible(ctx, before, path); err == nil {
		now, _, err = t.resolveVisible(ctx, after, path)
	}
	return was, now, err
}
