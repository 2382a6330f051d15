package indexguard

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/keylock"
)

// CheckNames returns a [Fault] if the second tree has a new index that can't be read or has a broken name, or breaks a name of an old one.
func (s *Step) CheckNames(ctx context.Context) error { return s.checkNames(ctx, nil) }

// A round is one check of a step's names.
type round struct {
	*Step
	// others, unless nil, is all that has changed in both trees since the step last passed.
	others *changes

	judging keylock.Set[place] // so that an index's other forms find the first one's proof
	since   sync.Map           // by an [object.ID], of functions that return what has changed since that tree
}

type task struct {
	mark  *mark
	index *index
}

// tasksOf returns the indexes of some marks.
func (v view) tasksOf(ctx context.Context, paths pathSet) (tasks []task) {
	for path := range paths.all {
		if m := v.mark(path); m != nil && len(m.indexes) > 0 && !v.isWithdrawn(ctx, m.end) {
			for _, i := range m.indexes {
				tasks = append(tasks, task{m, i})
			}
		}
	}
	return tasks
}

func (s *Step) checkNames(ctx context.Context, others *changes) error {
	if s.after.damage != nil && s.takesFrom(".") {
		return s.after.damage
	}
	r := &round{Step: s, others: others}
	paths := s.touched.with(s.suspects.all)
	if others != nil {
		paths = others.touched.with(others.suspects.all).with(s.excuses.copy().always.all)
		for changed := range others.touched.all { // each is the last version of its other forms
			for _, form := range indexfile.Forms(changed) {
				paths.add(form)
			}
		}
	}
	tasks := s.after.tasksOf(ctx, paths)
	if err := inParallel(ctx, s.after, len(tasks), func(f *finder, at int) error { return r.newCheck(f, tasks[at]).run() }); err != nil {
		return err
	}
	return s.settle(ctx)
}

// settle tells the catalogs of the indexes that have been read since they were made.
func (s *Step) settle(ctx context.Context) error {
	before, _, oldErr := s.before.moveOn(ctx, s.before.root)
	after, _, newErr := s.after.moveOn(ctx, s.after.root)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return err
	}
	s.before, s.after = before, after
	return nil
}

// ReadNew parses the second tree's new indexes, and judges nothing. Otherwise the next request would have to.
func (s *Step) ReadNew(ctx context.Context) error {
	tasks := s.after.tasksOf(ctx, s.touched)
	err := inParallel(ctx, s.before, len(tasks), func(before *finder, at int) error {
		if i := tasks[at].index; i.file.Size > s.after.quickFile {
			earlier, _ := before.formsOf(i)
			_ = s.after.readAhead(before.ctx, i, earlier) // whoever needs it meets the same error
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.settle(ctx)
}

// takesFrom reports whether the step deletes or replaces a package beneath a folder.
func (s *Step) takesFrom(folder string) bool {
	return slices.ContainsFunc(s.lostPackages, func(dir string) bool { return folder == "." || manifest.Within(dir, folder) })
}

// A check judges one index.
type check struct {
	*round
	task
	ctx           context.Context
	now, previous *finder
	exempt        *Exemptions
	// isNew says that the first tree gave clients something else in its place, or that apt didn't read it there.
	isNew bool
	// earlier are the forms that the first tree has in its place, if it is new.
	earlier []*index
	base    string
}

func (r *round) newCheck(now *finder, t task) *check {
	c := &check{round: r, task: t, ctx: now.ctx, now: now, previous: r.before.finder(now.ctx)}
	c.exempt = NewExemptions(c.readPartial)
	return c
}

func (c *check) run() error {
	err := c.judge()
	if _, isFault := errors.AsType[Fault](err); isFault && c.index.format == indexfile.AptList {
		unlisted, listErr := c.isUnlisted(c.now)
		if unlisted {
			c.excuses.add(&c.excuses.always, c.mark.path)
		}
		if unlisted || (listErr != nil && !isUnavailable(listErr)) {
			return listErr
		}
	}
	return c.excuse(err)
}

// excuse lets an index pass that the store lacks, if it need not have it or the step takes nothing from its archive.
func (c *check) excuse(err error) error {
	unavailable, is := errors.AsType[*UnavailableError](err)
	if !is {
		return err
	}
	isChanged := unavailable.Changed || (c.isNew && unavailable.Path == c.index.At)
	if (isChanged && c.after.Unsent) || (!isChanged && !c.isNew && !c.takesFrom(c.index.Bases[0])) {
		return nil
	}
	return &UnavailableError{Path: unavailable.Path, Changed: isChanged, Err: unavailable.Err}
}

func (c *check) judge() error {
	if matters, err := c.othersMatter(); !matters {
		return err
	}
	if !c.isNew {
		if err := c.findIfNew(); err != nil {
			return err
		}
	}
	judgeOwn := c.judgeKept
	if c.isNew {
		judgeOwn = c.judgeNew
	}
	if err := judgeOwn(); err != nil || c.index.format != indexfile.CondaShards {
		return err
	}
	return c.judgeShards()
}

// findIfNew goes by the index's own place. A copy elsewhere shows nothing, since that may never have been judged.
func (c *check) findIfNew() error {
	holds := func(m *mark, match func(*index) bool) bool {
		return m != nil && slices.ContainsFunc(m.indexes, match) && !c.before.isWithdrawn(c.ctx, m.end)
	}
	if !holds(c.before.mark(c.mark.path), c.index.sameAs) {
		was, err := c.previous.markAt(c.index.entry)
		if c.isNew = !holds(was, c.index.sameAs); c.isNew || err != nil {
			return err
		}
		c.excuses.add(&c.excuses.always, c.mark.path) // since that lies elsewhere
	}
	if c.index.format != indexfile.AptList || len(c.links) == 0 || !c.touched.has(c.mark.path) {
		return nil
	}
	for _, at := range indexfile.Links(c.after.linksTo).Paths(c.mark.path) { // a suite's symlink may have been pointed at it
		was, err := c.previous.markAt(at)
		if err != nil {
			return err
		}
		if holds(was, func(i *index) bool { return i.Bases[0] == c.index.Bases[0] && i.content() != c.index.content() }) {
			repointed := *c.index
			repointed.At, repointed.entry = at, at
			c.index, c.isNew = &repointed, true
			c.excuses.add(&c.excuses.always, c.mark.path)
			break
		}
	}
	return nil
}

// othersMatter reports whether the index has to be judged again, if it has passed before.
func (c *check) othersMatter() (bool, error) {
	if c.others == nil || c.index.format == indexfile.Release || c.index.format == indexfile.CondaShards || slices.ContainsFunc(indexfile.Forms(c.mark.path), c.others.touched.has) || c.excuses.has(c.mark.path) {
		return true, nil
	}
	known, err := c.after.summarize(c.ctx, c.index)
	if err != nil {
		return false, err
	}
	return c.after.mayName(c.ctx, c.index, known, c.others.all)
}

func (c *check) judgeKept() error {
	sets := []indexfile.Names{c.all}
	if c.others != nil {
		sets = append(sets, c.others.all)
	}
	if len(c.all) == 0 {
		return nil
	}
	known, err := c.after.summarize(c.ctx, c.index)
	matters := false
	for _, names := range sets {
		if err == nil && !matters {
			matters, err = c.after.mayName(c.ctx, c.index, known, names)
		}
	}
	if err != nil || !matters {
		return err
	}
	if err := c.findBase(known, c.previous); err != nil {
		return err
	}
	c.base = cmp.Or(c.base, c.index.Bases[0])
	return c.after.withList(c.ctx, c.index, nil, func(_ *summary, list *indexfile.List, meter *indexfile.Meter) error {
		if c.index.format == indexfile.Release {
			return c.judgeRelease(list, listing{}, meter)
		}
		var broken tally
		for _, names := range sets {
			for r := range list.Mentioning(names) {
				if _, err := c.judgeRecord(r, indexfile.Subset{}, &broken); err != nil || broken.isFull() {
					return broken.verdict(c.index, err)
				}
			}
		}
		return broken.verdict(c.index, nil)
	})
}

// findBase goes by the first tree in which the index leads to a file.
func (c *check) findBase(known *summary, trees ...*finder) (err error) {
	for _, f := range trees {
		if c.base, err = f.baseOf(c.index, known); c.base != "" || err != nil {
			return err
		}
	}
	return nil
}

func (f *finder) baseOf(i *index, known *summary) (string, error) {
	return baseOf(i, known, func(base, name string) (manifest.Item, error) { return f.follow(path.Join(base, name)) })
}

func (c *check) judgeNew() (err error) {
	if err := c.after.mayRead(c.ctx, c.index); err != nil {
		return err
	}
	if c.earlier, err = c.previous.formsOf(c.index); err != nil {
		return err
	}
	last, err := c.recall()
	if err != nil {
		return err
	}
	var found *summary
	var relisted []string
	err = c.after.withList(c.ctx, c.index, c.earlier, func(known *summary, list *indexfile.List, meter *indexfile.Meter) (err error) {
		if found = known; c.index.format == indexfile.Release {
			c.base, relisted = c.index.Bases[0], last.listing.newLists(list)
			return c.judgeRelease(list, last.listing, meter)
		}
		return c.judgeList(known, list, last)
	})
	if err == nil {
		err = c.judgeReadable(found)
	}
	if err == nil {
		err = c.judgeRelisted(relisted)
	}
	if err == nil {
		err = c.judgeDatabase(found.Primaries)
	}
	return err
}

// judgeReadable refuses a file that is plainly a broken index, whatever was in its place. See also [Step.CheckReplacements].
func (c *check) judgeReadable(known *summary) error {
	i := c.index
	if known.Recognized && known.Problem == "" && indexfile.IsMisnamed(i.format, i.At, known.Compression, false) {
		known = &summary{Recognized: true, Problem: indexfile.ErrMisnamed.Error()}
	}
	mayBeAnything := i.format == indexfile.PacmanFiles || (i.format == indexfile.Pacman && indexfile.Stem(i.At) == i.At && !known.Foreign) // any program's file may end in .db
	if known.Problem == "" || (!known.Recognized && (!known.Undecoded || mayBeAnything)) {
		return nil
	}
	if exempt, err := c.exempt.Has(i.At); exempt || err != nil {
		return err
	}
	if known.Foreign && i.format != indexfile.Pacman { // which asks for one form only
		forms, err := c.now.formsOf(i)
		for _, form := range forms {
			var other *summary
			if other, err = c.after.summarize(c.ctx, form); err != nil {
				break
			} else if other.isReadable() {
				return nil
			}
		}
		if err != nil {
			return err
		}
	}
	return unreadable(i.At, known)
}

func unreadable(name string, known *summary) error {
	problem := known.Problem
	if problem == "" {
		problem = "it is empty, or holds something else"
	}
	return faultf("make it again", "%q can't be read as an index: %s", name, problem)
}

// judgeList looks up each record that no proof covers.
func (c *check) judgeList(known *summary, list *indexfile.List, last lastVersion) error {
	if known.Problem != "" {
		return nil
	}
	if c.base = last.base; c.base == "" {
		if err := c.findBase(known, c.now, c.previous); err != nil {
			return err
		}
	}
	if c.base == "" || len(c.index.Bases) == 1 {
		if elsewhere, err := c.hasNoPool(list, last); elsewhere || err != nil {
			return err
		}
	}
	c.base = cmp.Or(c.base, c.index.Bases[0])
	at := place{c.base, indexfile.Stem(c.index.entry)}
	unlock, err := c.judging.Lock(c.ctx, at)
	if err != nil {
		return err
	}
	defer unlock()
	var broken tally
	var excused []indexfile.Name
	isProven := true
	for r := range c.unproven(at, list) {
		isProven = false
		holds, err := c.judgeRecord(r, last.records, &broken)
		if err != nil || broken.isFull() {
			return broken.verdict(c.index, err)
		}
		if !holds {
			excused = append(excused, r.Key())
		}
	}
	if !isProven && broken.count == 0 && list.Bytes() >= c.after.provenBytes && !c.after.Unsent {
		c.after.proofs.add(at, &proof{c.after.root, list.Except(indexfile.NewNames(excused))})
	}
	return broken.verdict(c.index, nil)
}
