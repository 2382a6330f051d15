package indexguard

import (
	"cmp"
	"context"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
)

// CheckSignatures returns a [Fault] if an index has other bytes in the second tree, and its detached signature hasn't. That needs no key.
func (s *Step) CheckSignatures(ctx context.Context) error {
	if s.before.layout == s.after.layout {
		return nil
	}
	for _, e := range s.after.entryPoints {
		was, existed := s.before.entryPointAt[e.path]
		signature := indexfile.SignatureOf(e.format, e.path)
		if !existed || was.Sum == e.file.Sum || signature == "" {
			continue
		}
		old, oldErr := resolve(ctx, s.before.tree(), signature)
		kept, newErr := resolve(ctx, s.after.tree(), signature)
		if err := cmp.Or(oldErr, newErr); err != nil {
			return err
		}
		if kept.Kind != manifest.File || kept.Sum != old.Sum || s.after.Withdrawn(kept.Entry) {
			continue
		}
		alone := &index{place{scope: scope{format: e.format}}, []form{{readAt: e.path, Item: e.file}}}
		known, err := s.after.summarize(ctx, alone)
		if err := s.excuse(err, alone, true); err != nil {
			return err
		}
		if known.recognized {
			return faultf("sign it again, delete the signature", "%q would change but its signature %q would not, so clients would refuse it", e.path, signature)
		}
	}
	return nil
}
