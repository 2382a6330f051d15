package stage

import (
	"bufio"
	"context"
	"io"
	"iter"
	"maps"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A step is one of a revision's changes to the preview, with how that stood to the head.
type step struct {
	manifest.Change
	facts     facts
	published manifest.Entry // what the head had
}

type facts uint8

const (
	// recorded is on every step but those of release 0.6.0, which have no facts and no published entry.
	recorded facts = 1 << iota
	// restsOnStage says that an earlier revision had named the path.
	restsOnStage
	// knewContent says that the publisher expected what the head had, and knewVersion that its base had that very entry.
	knewContent
	knewVersion
	// beneathLeaf says that the revision has put a file or symlink above the path.
	beneathLeaf
	// ownEntry is only in the encoding, where it says that published is not Old, and so follows.
	ownEntry
	// takesOut says that the deletion is meant only for what the stage has.
	takesOut
	// borrowed says that another stage may have had the file under embargo, and that the publisher didn't mean to end that.
	borrowed
)

func (s step) has(f facts) bool { return s.facts&f != 0 }

// knewItExists reports whether the publisher has seen what the head has at the path.
func (s step) knewItExists() bool { return s.has(knewContent) && s.published.Kind != manifest.Absent }

// mayTakeOut reports whether a deletion may be meant only for what the stage has.
func (s step) mayTakeOut() bool {
	return s.Old.Kind != manifest.Absent && s.New.Kind == manifest.Absent && !s.knewItExists() && !s.has(beneathLeaf)
}

// appendFacts encodes all but the change.
func appendFacts(dst []byte, s step) []byte {
	if s.published.Same(s.Old) && s.published.Stamp == s.Old.Stamp {
		return append(dst, byte(s.facts))
	}
	return manifest.AppendChange(append(dst, byte(s.facts|ownEntry)), manifest.Change{Old: s.published})
}

func readFacts(in *bufio.Reader, c manifest.Change) (step, error) {
	bits, err := in.ReadByte()
	s := step{Change: c, facts: facts(bits) &^ ownEntry, published: c.Old}
	if facts(bits)&ownEntry == 0 {
		return s, err
	}
	own, err := manifest.ReadChange(in)
	s.published = own.Old
	return s, err
}

// steps adds the facts to an effect's changes.
func (e Effect) steps(ctx context.Context, nodes manifest.Loader) iter.Seq2[step, error] {
	return func(yield func(step, error) bool) {
		leaf := "" // the last that the effect has put in a folder's place
		for c, err := range stamped(e.changes(ctx, nodes, true), e.Head) {
			var s step
			if err == nil {
				s, err = e.stepOf(ctx, nodes, c)
			}
			if leaf != "" && manifest.Within(c.Path, leaf) {
				s.facts |= beneathLeaf
			} else if c.Old.Kind == manifest.Dir && isLeaf(c.New) {
				leaf = c.Path
			}
			if e.TakesOut && (s.mayTakeOut() || s.DeletesUnseen()) {
				s.facts |= takesOut
			}
			if c.New.Kind == manifest.File && e.Borrows != nil && e.Borrows(c) {
				s.facts |= borrowed
			}
			if !yield(s, err) {
				return
			}
		}
	}
}

func isLeaf(e manifest.Entry) bool { return e.Kind == manifest.File || e.Kind == manifest.Symlink }

func (e Effect) stepOf(ctx context.Context, nodes manifest.Loader, c manifest.Change) (s step, err error) {
	s = step{Change: c, facts: recorded}
	if s.published, err = (manifest.Tree{Nodes: nodes, Root: e.Head.Tree}).Find(ctx, c.Path); err != nil {
		return s, err
	}
	s.published = withoutContent(s.published)
	if !s.published.Same(c.Old) || e.Preview.quiet.has(c.Path) {
		s.facts |= restsOnStage
	}
	if e.AddOnly && s.published.Kind != manifest.Absent && !s.published.Same(c.New) { // whatever it knew, it can't accept that
		return s, nil
	}
	if e.Base == nil {
		if right, expects := e.expected[hashOf(c.Path)]; right || (!expects && s.published.Kind == manifest.Absent) {
			s.facts |= knewContent
		}
		return s, nil
	}
	seen, err := manifest.Tree{Nodes: nodes, Root: *e.Base}.Find(ctx, c.Path)
	if seen.Same(s.published) {
		s.facts |= knewContent
		if seen.Stamp == s.published.Stamp {
			s.facts |= knewVersion
		}
	}
	return s, err
}

// steps yields those of a stored revision.
func (o Objects) steps(ctx context.Context, tree object.ID, revision uint64, each func(step) error) error {
	changesFile, err := manifest.Tree{Nodes: o.nodes(), Root: tree}.Lookup(ctx, changesDir+"/"+nameOf(revision))
	if err != nil {
		return err
	}
	factsFile, err := o.find(ctx, tree, factsDir, revision)
	if err != nil {
		return err
	}
	changes, facts := o.open(ctx, changesFile), o.open(ctx, factsFile)
	for c, err := range control.Stream(changes, manifest.ReadChange) {
		s := step{Change: c, published: c.Old}
		if err == nil && factsFile.Kind == manifest.File {
			s, err = readFacts(facts, c)
		}
		if err != nil {
			return err
		}
		if err := each(s); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// PathOf returns one at which some revision of a stage brings a file, or "" if none that can be read does.
func (o Objects) PathOf(ctx context.Context, found state.Stage, file object.ID) (path string) {
	for _, revision := range found.Revisions {
		_ = o.steps(ctx, found.Tree, revision.Number, func(s step) error { // the others may tell
			if s.New.Sum == file {
				path = s.Path
			}
			return nil
		})
	}
	return path
}

// writeFacts also tells the preview of each step, and the revision of those that may take a file out.
func (e Effect) writeFacts(ctx context.Context, nodes manifest.Loader, to io.Writer, r *Revision) (err error) {
	if e.expected, err = e.rightlyExpected(ctx, nodes); err != nil {
		return err
	}
	out := bufio.NewWriter(to)
	quiet := pathSet{}
	for s, err := range e.steps(ctx, nodes) {
		if err != nil {
			return err
		}
		r.mayTakeOut = r.mayTakeOut || s.mayTakeOut()
		if s.published.Same(s.New) {
			quiet.add(s.Path)
		}
		switch {
		case !s.mayTakeOut() && !s.has(takesOut):
		case e.Preview.hidesHead:
			e.Preview.Outdated = true
		case s.has(takesOut) && isLeaf(s.Old) && s.published.Kind != manifest.Dir && len(r.uncovered) < maxOverruled:
			r.uncovered = append(r.uncovered, manifest.Change{Path: s.Path, New: s.published})
		case s.published.Kind != manifest.Absent:
			e.Preview.Outdated = true
		}
		if _, err := out.Write(appendFacts(out.AvailableBuffer(), s)); err != nil {
			return err
		}
	}
	maps.Copy(e.Preview.quiet, quiet)
	return out.Flush()
}

// rightlyExpected says, of each path at which a request with no base expects something, whether the head has that.
func (e Effect) rightlyExpected(ctx context.Context, nodes manifest.Loader) (map[pathHash]bool, error) {
	right := map[pathHash]bool{}
	if e.Base != nil || e.Asked == nil || e.TakesOut {
		return right, nil
	}
	for c, err := range e.Asked.Changes(ctx) {
		if err != nil {
			return nil, err
		}
		if c.Old.Kind == manifest.Absent {
			continue
		}
		published, err := manifest.Tree{Nodes: nodes, Root: e.Head.Tree}.Find(ctx, c.Path)
		if err != nil {
			return nil, err
		}
		right[hashOf(c.Path)] = published.Same(c.Old)
	}
	return right, nil
}
