package indexguard

import (
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/pgp"
)

// CheckReplacements looks at each path where clients would find another index than before. It returns a [Fault] if they could
// read the old one and can't read the new, or if the new one has the old one's detached signature.
func (s *Step) CheckReplacements(ctx context.Context) error {
	marks := slices.Collect(s.touched.all)
	return inParallel(ctx, s.after, len(marks), func(after *finder, at int) error {
		m, before := s.after.mark(marks[at]), s.before.finder(after.ctx)
		if m == nil {
			return nil
		}
		for _, name := range indexfile.Links(s.after.linksTo).Paths(m.path) {
			if err := s.checkReplacement(before, after, m, name); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Step) checkReplacement(before, after *finder, m *mark, name string) error {
	old, err := before.markAt(name)
	if !old.leadsTo(manifest.File) || len(old.indexes) == 0 || indexfile.FormatOf(name) == indexfile.None ||
		(m.leadsTo(manifest.File) && m.end.Sum == old.end.Sum) {
		return err
	}
	was, err := before.summarize(before.ctx, fileAsIndex(old.indexes[0].format, name, *old.end))
	if isUnavailable(err) { // which must not keep it from being replaced
		was, err = withdrawn, nil
	}
	if err != nil {
		return err
	}
	if !m.leadsTo(manifest.File) {
		if was.Recognized && was.isReadable() {
			return s.unlessExempt(after, name, faultf("put the index back, delete the symlink too", "%q would be a symlink that leads to no index", name))
		}
		return nil
	}
	next := fileAsIndex(cmp.Or(m.format(), old.format()), name, *m.end)
	is, err := after.summarizeOwn(next)
	switch {
	case isUnavailable(err) && after.Unsent:
		return nil
	case isUnavailable(err):
		return &UnavailableError{Path: name, Changed: true, Err: err.(*UnavailableError).Err} //nolint:errorlint // it isn't wrapped
	case err != nil || is == withdrawn:
		return err
	case was.Recognized && was.isReadable() && (!is.isReadable() || (m.end.Size == 0 && indexfile.Stem(name) != name)):
		return unreadable(name, is)
	case was.Recognized && was.isReadable() && was.Flaw == "" && is.Flaw != "":
		return unreadable(name, &summary{Problem: is.Flaw})
	case was.Recognized && was.isReadable() && next.format == indexfile.AptList && is.Unended && !was.Unended:
		return unreadable(name, &summary{Problem: "it is cut off, since its last line has no end"})
	case was.isReadable() && was.Primaries.XML != "" && is.Primaries.XML == "":
		return faultf("make it again", "%q would name no primary list of packages", name)
	case next.format == indexfile.Conda && was.isReadable() && was.NamesID != is.NamesID:
		return checkShards(before, after, name)
	case was.Recognized || is.Recognized:
		return checkSignature(before, after, next, old.end.Entry)
	}
	return nil
}

// format is that of a mark's own file, or None if clients don't read it there.
func (m *mark) format() indexfile.Format {
	if len(m.indexes) == 0 {
		return indexfile.None
	}
	return m.indexes[0].format
}

// summarizeOwn is summarize for a file that the request may have no right to see.
func (f *finder) summarizeOwn(i *index) (*summary, error) {
	if err := f.mayRead(f.ctx, i); err != nil {
		return nil, err
	}
	return f.summarize(f.ctx, i)
}

func (s *Step) unlessExempt(after *finder, name string, fault error) error {
	c := (&round{Step: s}).newCheck(after, task{})
	if exempt, err := c.exempt.Has(name); exempt || err != nil {
		return err
	}
	return fault
}

// leftBehind returns the file at a path if both trees have the same, or else an absent entry.
func leftBehind(before, after *finder, name string) (manifest.Item, error) {
	was, oldErr := before.follow(name)
	kept, newErr := after.find(name)
	if err := cmp.Or(oldErr, newErr); err != nil || kept.Sum != was.Sum {
		return manifest.Item{}, err
	}
	return kept, nil
}

// checkShards is for a conda index that names other packages than before. The list of its shards has their hashes, so it must change too.
func checkShards(before, after *finder, index string) error {
	name := indexfile.ShardsOf(index)
	if name == "" {
		return nil
	}
	kept, err := leftBehind(before, after, name)
	if kept.Kind != manifest.File {
		return err
	}
	return faultf("make it again, delete it", "%q would name other packages but %q would not, and some clients read only that", index, name)
}

// checkSignature needs no key.
func checkSignature(before, after *finder, next *index, old manifest.Entry) error {
	name := indexfile.SignatureOf(next.format, next.At)
	if name == "" {
		return nil
	}
	kept, err := leftBehind(before, after, name)
	if kept.Kind != manifest.File {
		return err
	}
	if after.maySign(kept.Entry, next.file.Entry) && !after.maySign(kept.Entry, old) { // a sound index is being put back
		return nil
	}
	return cmp.Or(after.ctx.Err(), faultf("sign it again, delete the signature", "%q would change but its signature %q would not, so clients would refuse it", next.At, name))
}

func (f *finder) maySign(signature, file manifest.Entry) bool {
	const maxSignature = 64 << 10
	content := f.open(f.ctx, signature)
	defer content.stop()
	data, _ := io.ReadAll(io.LimitReader(content, maxSignature)) // what can't be read signs nothing
	signatures, _ := pgp.Detached(data)
	if len(signatures) == 0 {
		return false
	}
	text := f.open(f.ctx, file)
	defer text.stop()
	return signatures[0].MaySign(text)
}
