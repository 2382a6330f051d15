package publish

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// Three working copies with one state folder edit their files and ignore rules, publish, check out
// and revert at random, and are interrupted. Unlike [TestRandomHistoriesAgreeWithAModel] this predicts
// no outcome. It knows only what each copy's user has done, and asserts that:
//
//   - a publish changes only paths that its user has edited, and without --overwrite only from what that user last had there;
//   - a publish that succeeds leaves out no edit, but for ignored paths;
//   - a checkout takes no edit and no ignored file off the disk, unless told to discard it;
//   - a checkout that succeeds leaves no other path behind the head;
//   - a refill from a later copy brings back nothing that the head has left behind;
//   - a copy can always be brought up to date.
func TestRandomHistoriesLoseNothing(t *testing.T) {
	r := newRig(t)
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, r, seed)
			for range 60 {
				h.step()
			}
			for _, c := range h.copies {
				h.catchUp(c)
			}
		})
	}
}

type history struct {
	t        *testing.T
	random   *rand.Rand
	admin    *user
	copies   []*modelCopy
	head     tree
	versions []uint64
	rules    map[string]string // the text of each ignore file, by how a [tree] shows it
	log      []string
}

type modelCopy struct {
	*user
	name string
	// clean is the disk without its user's unpublished edits.
	clean tree
	// written are the paths that the last command may have changed, if that was an interrupted checkout. Until the
	// next one has recorded them, a deletion there looks like work that was never done, so the model only writes files.
	written []string
	// earlierRules are the disks and versions of the checkouts that have been interrupted since one last finished.
	earlierRules []tree
}

var ruleSets = []string{"", "*.log\n", "/db/\n", "*.log\ndb\n", "/.slipwayignore\n*.log\n", "b\n"}

func newHistory(t *testing.T, r *rig, seed uint64) *history {
	h := &history{t: t, random: rand.New(rand.NewPCG(seed, 2)), admin: r.user(t), rules: map[string]string{}}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("\n" + strings.Join(h.log, "\n"))
		}
	})
	for _, text := range ruleSets {
		h.rules[file(text)] = text
	}
	first := r.user(t)
	first.prefix = new(fmt.Sprint("history/", seed))
	h.admin.prefix = first.prefix
	h.admin.mustTar("kept=", ".slipwayignore="+ruleSets[seed%4])
	h.head = h.admin.head()
	for _, name := range []string{"A", "B", "C"} {
		c := &modelCopy{user: first.otherCopy(), name: name, clean: maps.Clone(h.head)}
		check(t, c.checkout(steady()))
		h.copies = append(h.copies, c)
	}
	return h
}

func (h *history) logf(format string, args ...any) {
	h.log = append(h.log, fmt.Sprintf(format, args...))
}

// logState notes what a command starts from.
func (h *history) logState(c *modelCopy, disk tree) {
	for i, t := range []tree{h.head, c.clean, disk} {
		var entries []string
		for _, name := range slices.Sorted(maps.Keys(t)) {
			text, isRules := h.rules[t[name]]
			switch {
			case t[name] == dir:
				entries = append(entries, name+"/")
			case isRules:
				entries = append(entries, fmt.Sprintf("%s=%q", name, text))
			default:
				entries = append(entries, fmt.Sprintf("%s=%.4s", name, strings.Fields(t[name])[2]))
			}
		}
		h.logf("%s:   %-5s %s", c.name, []string{"head", "clean", "disk"}[i], strings.Join(entries, " "))
	}
}

func (h *history) step() {
	c := h.copies[h.random.IntN(len(h.copies))]
	for range h.random.IntN(3) {
		h.edit(c)
	}
	switch choice := h.random.IntN(11); {
	case choice == 10:
		h.refill(c)
	case choice < 4:
		h.publish(c)
	case choice < 9:
		var discard []string
		if onDisk := slices.Sorted(maps.Keys(readTree(h.t, c.dir))); h.random.IntN(2) == 0 {
			discard = []string{[]string{"", onDisk[h.random.IntN(len(onDisk))]}[h.random.IntN(2)]}
		}
		_ = h.checkout(c, &flakyVersion{stopAfter: max(-1, h.random.IntN(12)-9), baseExpired: h.random.IntN(4) == 0}, discard...)
	case len(h.versions) > 0:
		h.revert(h.versions[max(0, len(h.versions)-1-h.random.IntN(2))])
	}
}

func (h *history) revert(version uint64) {
	outcome, err := h.admin.revert(version)
	h.logf("revert %d: %d, %v", version, outcome.Version, err)
	h.allow(err)
	h.head = h.admin.head()
}

// allow fails the test for any error but a refusal or an injected fault.
func (h *history) allow(err error) {
	h.t.Helper()
	expected := errors.Is(err, fail.ErrConflict) || errors.Is(err, fail.ErrUnknownOutcome) || errors.Is(err, errInterrupted)
	if err != nil && !expected && !strings.Contains(err.Error(), "is published as a folder with excluded paths") {
		h.t.Fatal(err)
	}
}

func (h *history) edit(c *modelCopy) {
	var names []string
	for range h.random.IntN(3) {
		names = append(names, []string{"a", "b", "db"}[h.random.IntN(3)])
	}
	name := path.Join(path.Join(names...), []string{"a", "b", "db", "x.log", "x.log", pathlist.IgnoreFile}[h.random.IntN(6)])
	if slices.ContainsFunc(c.written, func(w string) bool { return manifest.Within(w, name) || manifest.Within(name, w) }) {
		if info, err := os.Lstat(c.at(name)); err == nil && info.Mode().IsRegular() && path.Base(name) != pathlist.IgnoreFile {
			c.write(name, fmt.Sprint(h.random.Uint64()))
			h.logf("%s: write %s, after the interruption", c.name, name)
		}
		return
	}
	for i := range names {
		if parent := c.at(path.Join(names[:i+1]...)); os.MkdirAll(parent, 0o755) != nil {
			check(h.t, errors.Join(os.Remove(parent), os.Mkdir(parent, 0o755)))
		}
	}
	check(h.t, os.RemoveAll(c.at(name)))
	switch choice := h.random.IntN(7); {
	case choice < 2:
		h.logf("%s: rm %s", c.name, name)
	case path.Base(name) == pathlist.IgnoreFile:
		text := ruleSets[h.random.IntN(len(ruleSets))]
		c.write(name, text)
		h.logf("%s: write %s %q", c.name, name, text)
	case choice == 3:
		check(h.t, os.Symlink(fmt.Sprint("nowhere-", len(h.log)), c.at(name)))
		h.logf("%s: symlink %s", c.name, name)
	case choice == 2:
		check(h.t, os.Mkdir(c.at(name), 0o755))
		h.logf("%s: mkdir %s", c.name, name)
	default:
		c.write(name, fmt.Sprint(h.random.Uint64())) // which no other file has ever held
		h.logf("%s: write %s", c.name, name)
	}
}

// ignores reports whether a tree's ignore files name a path.
func (h *history) ignores(in tree, name string, isDir bool) bool {
	filter := pathlist.Filter{Rules: pathlist.LenientRules(), Enter: func(dir string, above *pathlist.Rules) (*pathlist.Rules, error) {
		return above.With(dir, strings.NewReader(h.rules[in[manifest.Join(dir, pathlist.IgnoreFile)]]))
	}}
	excluded, err := filter.Excludes(name, isDir)
	check(h.t, err)
	return excluded
}

func (h *history) anyIgnores(trees []tree, name string, isDir bool) bool {
	return slices.ContainsFunc(trees, func(in tree) bool { return h.ignores(in, name, isDir) })
}

// leaf is what a tree has at a path, unless that is a directory.
func (t tree) leaf(name string) string {
	if t[name] == dir {
		return ""
	}
	return t[name]
}

func (t tree) set(name, value string) {
	t[name] = value
	if value == "" {
		delete(t, name)
	}
}

// holds reports whether some path beneath a directory passes a test.
func (t tree) holds(dir string, test func(name string) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(t)), func(name string) bool { return strings.HasPrefix(name, dir+"/") && test(name) })
}

func always(string) bool { return true }

func (h *history) publish(c *modelCopy) {
	options := []option{ignoring, func(p *Publisher) { p.Request.AllowMassDelete = true }}
	checked := h.random.IntN(4) == 0
	if checked {
		options = append(options, checking(passes))
	}
	overwrites := h.random.IntN(5) == 0
	if overwrites {
		options = append(options, overwriting)
	}
	fault := fault(h.random.IntN(10))
	if fault <= loseUploads {
		options = append(options, failing(fault))
	}
	disk, before := readTree(h.t, c.dir), h.head
	h.logState(c, disk)
	c.written = nil
	var listed []string
	if h.random.IntN(3) == 0 {
		listed = differences(c.clean, disk)
	}
	outcome, err := c.publish(listed, options...)
	h.logf("%s: publish %q, checked %v, overwrites %v, fault %d: %d, %v", c.name, listed, checked, overwrites, fault, outcome.Version, err)
	h.allow(err)
	h.head = h.admin.head()
	landed := err == nil
	if errors.Is(err, fail.ErrUnknownOutcome) {
		landed = h.settle(c)
	}
	if outcome.Made {
		h.versions = append(h.versions, outcome.Version)
	}

	edits := differences(c.clean, disk)
	for _, name := range differences(before, h.head) {
		won := overwrites && slices.ContainsFunc(edits, func(edit string) bool {
			return edit == name || manifest.Within(edit, name) || (manifest.Within(name, edit) && disk[edit] != dir)
		})
		madeParent := before[name] == "" && h.head[name] == dir && h.head.holds(name, always)
		switch {
		case !landed:
			h.t.Fatalf("a failed publish changed %q", name)
		case h.head[name] != disk[name] && (h.head[name] != "" || !h.ignores(disk, name, disk[name] == dir)):
			h.t.Fatalf("%q was published as something that the disk doesn't hold", name)
		case h.ignores(disk, name, before[name] == dir) && before[name] != "" && h.head[name] == "":
			h.t.Fatalf("the ignored %q was deleted", name)
		case h.ignores(disk, name, disk[name] == dir) && h.head[name] != "":
			h.t.Fatalf("the ignored %q was published", name)
		case madeParent, won:
		case disk[name] == c.clean[name]:
			h.t.Fatalf("%q was changed, though nobody edited it", name)
		case before[name] != c.clean[name]:
			h.t.Fatalf("somebody else's change to %q was overwritten", name)
		}
		c.clean.set(name, h.head[name])
	}
	if !landed {
		return
	}
	for _, name := range differences(c.clean, disk) {
		staysIgnored := h.ignores(disk, name, c.clean[name] == dir) && c.clean[name] != ""
		staysAsHolder := c.clean.holds(name, func(inside string) bool { return h.ignores(disk, inside, c.clean[inside] == dir) })
		switch {
		case disk[name] != "" && h.ignores(disk, name, disk[name] == dir):
			if !staysIgnored && !staysAsHolder {
				c.clean.set(name, "")
			}
		case disk[name] == "" && (staysIgnored || staysAsHolder):
		case h.head[name] != disk[name]:
			h.t.Fatalf("the edit of %q was left out", name)
		default:
			c.clean.set(name, disk[name])
		}
	}
}

// settle does what a copy's next command does first, and reports whether its interrupted publish had landed.
func (h *history) settle(c *modelCopy) (landed bool) {
	_, err := c.run(nil, func(p *Publisher) error {
		wc, err := workcopy.Open(h.t.Context(), p.copyAt(c.dir))
		if err != nil {
			return err
		}
		defer wc.Close()
		return wc.Resume(h.t.Context(), func(ctx context.Context, request, publisher string) (outcome control.Outcome, _ bool, err error) {
			outcome, landed, err = p.Settle(ctx, request, publisher)
			return outcome, landed, err
		})
	})
	check(h.t, err)
	return landed
}

func (h *history) checkout(c *modelCopy, v *flakyVersion, discard ...string) error {
	before := readTree(h.t, c.dir)
	h.logState(c, before)
	err := c.checkout(v, discard...)
	h.logf("%s: checkout, discard %q, stop after %d: %v", c.name, discard, v.stopAfter, err)
	h.allow(err)
	disk := readTree(h.t, c.dir)
	discarded := func(name string) bool { return len(discard) > 0 && manifest.Within(name, discard[0]) }
	ignored := func(name string) bool { return h.anyIgnores([]tree{before, h.head}, name, before[name] == dir) }
	earlierRules := c.earlierRules
	mayBeSpared := func(name string) bool {
		return ignored(name) || h.anyIgnores(earlierRules, name, true)
	}
	c.written = nil
	if errors.Is(err, errInterrupted) {
		c.written = slices.DeleteFunc(append(differences(before, disk), differences(c.clean, h.head)...), func(name string) bool {
			stillToReplace := disk.leaf(name) != "" && h.head.leaf(name) != "" && disk[name] != h.head[name]
			return stillToReplace
		})
		c.earlierRules = append(c.earlierRules, before, h.head)
	} else if err == nil {
		c.earlierRules = nil
	}
	for _, name := range differences(before, disk) {
		edited := before.leaf(name) != c.clean.leaf(name)
		switch {
		case errors.Is(err, fail.ErrConflict):
			h.t.Fatalf("a refused checkout changed %q", name)
		case disk[name] != h.head[name] && (disk[name] != "" || err == nil):
			h.t.Fatalf("%q became something that the head doesn't hold", name)
		case edited && !discarded(name):
			h.t.Fatalf("the edit of %q was lost", name)
		case before[name] != "" && ignored(name) && h.head[name] == "":
			h.t.Fatalf("the ignored %q was removed", name)
		case edited && before.leaf(name) != "" && ignored(name) && discard[0] == "":
			h.t.Fatalf("the edit of the ignored %q was discarded, though nobody named it", name)
		}
		if halfDiscarded := disk[name] != h.head[name] && before[name] != c.clean[name]; !halfDiscarded {
			c.clean.set(name, disk[name])
		}
	}
	if errors.Is(err, fail.ErrConflict) {
		return err
	}
	for _, name := range differences(c.clean, disk) {
		if disk[name] == h.head[name] {
			c.clean.set(name, disk[name])
		}
	}
	for _, name := range differences(disk, h.head) {
		switch {
		case disk[name] != "" && ignored(name):
		case disk[name] != "" && mayBeSpared(name):
		case h.head[name] == "" && disk.holds(name, mayBeSpared):
			if parent := path.Dir(name); discarded(name) && (parent == "." || c.clean[parent] == dir) {
				c.clean[name] = dir
				if err != nil {
					c.written = append(c.written, name)
				}
			}
		case err != nil:
		case h.head[name] == "" && disk.holds(name, always):
			c.clean.set(name, "")
		case disk[name] == c.clean[name]:
			h.t.Fatalf("%q was left behind the head", name)
		case discarded(name) && path.Base(name) != pathlist.IgnoreFile:
			h.t.Fatalf("the edit of %q wasn't discarded", name)
		}
	}
	return err
}

// refill fills a copy from another, which has just published a new file, and may have had that reverted.
func (h *history) refill(c *modelCopy) {
	source := h.copies[h.random.IntN(len(h.copies))]
	if source == c || len(c.written) > 0 {
		return
	}
	name := fmt.Sprint("new-", len(h.log))
	source.write(name, name)
	earlier := len(h.versions)
	h.publish(source)
	if len(h.versions) == earlier {
		return
	}
	if h.random.IntN(2) == 0 {
		h.revert(h.versions[len(h.versions)-1])
	}
	c.refillFrom(source.user)
	h.logf("%s: refill from %s", c.name, source.name)
	if h.checkout(c, steady()) != nil {
		h.catchUp(c)
		return
	}
	disk := readTree(h.t, c.dir)
	for _, name := range differences(disk, h.head) {
		if disk.leaf(name) != h.head.leaf(name) && disk[name] == source.clean[name] && disk[name] != c.clean[name] && !h.ignores(disk, name, disk[name] == dir) {
			h.t.Fatalf("the source's outdated %q passes for an edit", name)
		}
	}
}

// catchUp moves a copy's ignored files aside, and discards the rest. It must then equal the head, and have nothing to publish.
func (h *history) catchUp(c *modelCopy) {
	disk := readTree(h.t, c.dir)
	for name, held := range disk {
		if h.anyIgnores([]tree{disk, h.head}, name, held == dir) || h.anyIgnores(c.earlierRules, name, true) || path.Base(name) == pathlist.IgnoreFile {
			check(h.t, os.RemoveAll(c.at(name)))
		}
	}
	check(h.t, h.checkout(c, steady(), ""))
	c.mustPublish()
	if got := readTree(h.t, c.dir); !maps.Equal(got, h.head) || !maps.Equal(c.head(), h.head) {
		h.t.Fatalf("%s differs from the head at %q, and changed %q", c.name, differences(got, h.head), differences(c.head(), h.head))
	}
}
