package indexguard

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"path"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
)

// CheckNames returns a [Fault] if the second tree has a broken name that the first lacks, or a new index that can't be read.
func (s *Step) CheckNames(ctx context.Context) error {
	if s.after.damage != nil && s.takesFrom(".") {
		return s.after.damage
	}
	var checks []func() error
	cores := newShare()
	for _, whole := range s.after.indexes {
		fresh, kept := s.split(whole)
		if fresh != nil {
			earlier := s.before.listsAt(ctx, fresh.place) // before new lists push it out of memory
			checks = append(checks, func() error { return s.checkFresh(ctx, fresh, earlier, cores) })
		}
		if kept != nil && s.mayMatterTo(kept) {
			checks = append(checks, func() error { return s.checkKept(ctx, kept, cores) })
		}
	}
	return inParallel(checks)
}

// ReadNew parses the second tree's new indexes, and judges nothing. Otherwise the next request would have to.
func (s *Step) ReadNew(ctx context.Context) error {
	var reads []func() error
	cores := newShare()
	for _, whole := range s.after.indexes {
		if fresh, _ := s.split(whole); fresh != nil {
			earlier := s.before.listsAt(ctx, fresh.place)
			reads = append(reads, func() error {
				cores.readForms(fresh, func(f form) (*parsed, error) { // whoever needs one meets the same error
					_, err := s.after.summarizeForm(ctx, fresh.format, f, earlier.of(f))
					return nil, err
				})
				return ctx.Err()
			})
		}
	}
	return inParallel(reads)
}

// inParallel returns the error of the first check that has one.
func inParallel(checks []func() error) error {
	verdicts := make([]error, len(checks))
	var group errgroup.Group
	group.SetLimit(4 * runtime.GOMAXPROCS(0))
	for i, check := range checks {
		group.Go(func() error {
			verdicts[i] = check()
			return nil
		})
	}
	_ = group.Wait() // each has a verdict of its own
	return cmp.Or(verdicts...)
}

// split tells an index's new forms from those that the first tree has too. Either result may be nil.
func (s *Step) split(whole *index) (fresh, kept *index) {
	if s.before.layout == s.after.layout {
		return nil, whole
	}
	parts := map[bool]*index{}
	for _, f := range whole.forms {
		had := s.before.has[whole.reading(f)]
		if parts[had] == nil {
			parts[had] = &index{place: whole.place}
		}
		parts[had].forms = append(parts[had].forms, f)
	}
	return parts[false], parts[true]
}

// suspects returns the names whose change can break an index. Only a Release may name files that aren't there.
func (s *Step) suspects(index *index) indexfile.Names {
	if index.format == indexfile.Release {
		return s.changes.all
	}
	return s.changes.lost
}

// mayMatterTo spares most requests all further work. It says yes if it would have to read something.
func (s *Step) mayMatterTo(index *index) bool {
	if len(s.suspects(index)) == 0 {
		return false
	}
	return slices.ContainsFunc(index.needed(), func(f form) bool {
		known, found := s.after.knownSummary(index.format, f)
		return !found || known.names.Intersects(s.suspects(index))
	})
}

// excuse lets an index pass that the store lacks, if it need not have it or the step takes nothing from its archive.
func (s *Step) excuse(err error, index *index, fresh bool) error {
	unavailable, is := errors.AsType[*UnavailableError](err)
	if !is {
		return err
	}
	if (fresh && s.after.Unsent) || (!fresh && !s.takesFrom(index.base)) {
		return nil
	}
	return &UnavailableError{Path: unavailable.Path, Changed: fresh, Err: unavailable.Err}
}

// takesFrom reports whether the step deletes or replaces a package beneath a folder.
func (s *Step) takesFrom(folder string) bool {
	return slices.ContainsFunc(s.changes.lostPackages, func(dir string) bool { return folder == "." || manifest.Within(dir, folder) })
}

func (s *Step) checkFresh(ctx context.Context, index *index, earlier formLists, cores share) error {
	forms := cores.readForms(index, func(f form) (*parsed, error) {
		if err := s.after.mayRead(ctx, f); err != nil && !s.after.isWithdrawn(ctx, f.Item) {
			return nil, err
		}
		return s.after.read(ctx, index.format, f, earlier.of(f))
	})
	hasRead := slices.ContainsFunc(forms, func(f readForm) bool { return f.err != nil || (f.list.Recognized && f.list.unreadable == nil) })
	for _, f := range forms {
		if f.err == nil && hasRead && errors.Is(f.list.unreadable, indexfile.ErrCompression) {
			continue
		}
		if f.err == nil {
			f.err = s.checkFreshList(ctx, index, f.form, f.list, earlier.of(f.form))
		}
		if err := s.excuse(f.err, index, true); err != nil {
			return err
		}
	}
	return nil
}

func (s *Step) checkFreshList(ctx context.Context, index *index, from form, list *parsed, earlier *indexfile.List) error {
	if list.unreadable != nil {
		if exempt, err := s.after.newExemptions(ctx).has(from.readAt); exempt || err != nil {
			return err
		}
		return faultf("make it again", "%q can't be read as an index: %.300v", from.readAt, list.unreadable)
	}
	if elsewhere, err := s.hasNoPool(ctx, index, list.List); err != nil {
		return err
	} else if elsewhere {
		return s.noteNoPool(ctx, index, from, list.List)
	}
	if index.format == indexfile.Release { // whose records depend on each other
		earlier = nil
	}
	c, err := s.newCheck(ctx, index, from, list.List)
	if err == nil {
		err = c.lookUp(list.Without(earlier), false)
	}
	if err == nil && earlier != nil && s.after.remember(list).names.Intersects(s.suspects(index)) {
		err = c.lookUp(mentioning(list.List, s.suspects(index)), false)
	}
	if err == nil {
		err = c.forgiveUncarried()
	}
	if err != nil {
		return err
	}
	return c.verdict()
}

func (s *Step) checkKept(ctx context.Context, index *index, cores share) error {
	forms := cores.readForms(index, func(f form) (*parsed, error) {
		known, err := s.after.summarizeForm(ctx, index.format, f, nil)
		if err != nil || !known.names.Intersects(s.suspects(index)) {
			return nil, err
		}
		return s.after.read(ctx, index.format, f, nil)
	})
	for _, f := range forms {
		if f.err == nil {
			f.err = s.checkKeptList(ctx, index, f.form, f.list)
		}
		if err := s.excuse(f.err, index, false); err != nil {
			return err
		}
	}
	return nil
}

func (s *Step) checkKeptList(ctx context.Context, index *index, from form, list *parsed) error {
	c, err := s.newCheck(ctx, index, from, list.List)
	if err == nil {
		err = c.lookUp(mentioning(list.List, s.suspects(index)), true)
	}
	if err != nil {
		return err
	}
	return c.verdict()
}

// mentioning yields the records that have one of some names in their paths.
func mentioning(list *indexfile.List, names indexfile.Names) iter.Seq[indexfile.Record] {
	return func(yield func(indexfile.Record) bool) {
		for r := range list.Records() {
			if names.HasStepOf(r.Name) && !yield(r) {
				return
			}
		}
	}
}

// A check finds the broken names of one index.
type check struct {
	*Step
	ctx           context.Context
	index         *index
	from          form
	now, previous *lookup
	exempt        *exemptions
	broken        map[string]string // by path, with what is wrong
	brokenNames   []indexfile.Name
}

func (s *Step) newCheck(ctx context.Context, index *index, from form, list *indexfile.List) (*check, error) {
	base, err := s.baseOf(ctx, index, list)
	return &check{
		Step: s, ctx: ctx, index: index, from: from, broken: map[string]string{}, exempt: s.after.newExemptions(ctx),
		now: s.after.newLookup(ctx, index.format, base, list), previous: s.before.newLookup(ctx, index.format, base, list),
	}, err
}

// baseOf returns the folder that a list's names start from. In a flat repository that is the nearest from which,
// in either tree, one of the first few leads to a file.
func (s *Step) baseOf(ctx context.Context, index *index, list *indexfile.List) (string, error) {
	const tries = 16
	for dir := index.base; index.flat; dir = path.Dir(dir) {
		tried := 0
		for r := range list.Records() {
			for _, v := range []view{s.after, s.before} {
				if found, err := resolve(ctx, v.tree(), path.Join(dir, r.Name)); found.Kind == manifest.File || err != nil {
					return dir, err
				}
			}
			if tried++; tried == tries {
				break
			}
		}
		if dir == "." {
			break
		}
	}
	return index.base, nil
}

// lookUp notes the records that are broken. If the index is unchanged, so must a file be whose hash can't be compared.
func (c *check) lookUp(records iter.Seq[indexfile.Record], unchanged bool) error {
	for r := range records {
		if c.brought.Has(r.KeyAt(path.Join(c.now.base, r.Name))) {
			continue
		}
		name, wrong, err := c.now.judge(r)
		if err == nil && wrong == "" && unchanged && r.HasOtherSum() {
			wrong, err = c.judgeReplacement(name)
		}
		if err == nil && r.Signature == indexfile.MayBeSigned {
			wrong, err = c.judgeLostSignature(name)
		}
		if err != nil {
			return err
		}
		if wrong == "" {
			continue
		}
		exempt, err := c.exempt.has(name)
		if err != nil {
			return err
		}
		if !exempt || wrong != missing {
			c.broken[name], c.brokenNames = wrong, append(c.brokenNames, indexfile.FileName(r.Name))
		}
	}
	return nil
}

func (c *check) judgeReplacement(name string) (wrong string, _ error) {
	was, oldErr := c.previous.find(name)
	is, newErr := c.now.find(name)
	if was.Kind == manifest.File && is.Kind == manifest.File && was.Sum != is.Sum {
		wrong = otherBytes
	}
	return wrong, cmp.Or(oldErr, newErr)
}

// judgeLostSignature takes a signature that the first tree has as one that clients ask for.
func (c *check) judgeLostSignature(name string) (wrong string, _ error) {
	if lacked, err := c.now.lacksSignature(name); err != nil || !lacked {
		return "", err
	}
	was, err := c.previous.find(name)
	if was.Kind == manifest.File {
		wrong = missing
	}
	return wrong, err
}

// verdict leaves out the names that are broken in the first tree too.
func (c *check) verdict() error {
	if len(c.broken) == 0 {
		return nil
	}
	names := indexfile.NewNames(c.brokenNames)
	candidates := c.before.indexes
	if same := c.before.byPlace[c.index.place]; same != nil { // which most often has them all
		candidates = append([]*index{same}, candidates...)
	}
	for _, earlier := range candidates {
		if err := c.forgive(earlier, names); err != nil || len(c.broken) == 0 {
			return err
		}
	}
	first := slices.Min(slices.Collect(maps.Keys(c.broken)))
	const advice = "make the index again from the head and publish it with the change, list what the archive never carries in a " + indexfile.PartialFile
	if len(c.broken) > 1 {
		return faultf(advice, "%q names %q, which %s, and %d more that would be missing or different", c.from.readAt, first, c.broken[first], len(c.broken)-1)
	}
	return faultf(advice, "%q names %q, which %s", c.from.readAt, first, c.broken[first])
}

func (c *check) forgive(earlier *index, names indexfile.Names) error {
	for _, f := range earlier.needed() {
		known, err := c.before.summarizeForm(c.ctx, earlier.format, f, nil)
		if err == nil && known.names.Intersects(names) {
			err = c.forgiveForm(earlier, f, names)
		}
		if _, unavailable := errors.AsType[*UnavailableError](err); !unavailable && (err != nil || len(c.broken) == 0) {
			return err
		}
	}
	return nil
}

func (c *check) forgiveForm(earlier *index, f form, names indexfile.Names) error {
	list, err := c.before.read(c.ctx, earlier.format, f, nil)
	if err != nil {
		return err
	}
	base, err := c.baseOf(c.ctx, earlier, list.List)
	if err != nil {
		return err
	}
	in := c.before.newLookup(c.ctx, earlier.format, base, list.List)
	for r := range mentioning(list.List, names) {
		name, wrong, err := in.judge(r)
		if err != nil {
			return err
		}
		if wrong != "" {
			delete(c.broken, name)
		}
	}
	return nil
}
