package commit

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/spill"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// copying is [memory.request] with copies such as "cp:a:b" and "mv:a:b" among the changes. "old:a:b" names the base as its version.
func (m *memory) copying(base Head, text, flags string) (Request, error) {
	ctx := m.t.Context()
	copies, list := new(control.Copies), control.NewCopyWriter()
	var own []string
	for word := range strings.FieldsSeq(text) {
		parts := strings.Split(word, ":")
		if len(parts) == 1 {
			own = append(own, word)
			continue
		}
		dest, into := strings.CutSuffix(parts[2], "/")
		m.check(list.Add(control.Copy{Source: parts[1], Dest: dest, Into: into, Move: parts[0] == "mv"}))
		if parts[0] == "old" {
			copies.Version = 1
		}
	}
	var err error
	copies.List, err = list.Finish()
	m.check(err)
	r := m.request(base, strings.Join(own, " "), flags)
	r.Intent.Copies = copies
	r.Expansion, err = Expand(ctx, manifest.Tree{Nodes: m, Root: base.Tree}, r.Intent, spill.New(m.t.TempDir()))
	m.check(err)
	var merged []manifest.Change
	for c, err := range r.Expansion.Merge(r.Changes(ctx)) {
		if err != nil {
			return r, err
		}
		merged = append(merged, c)
	}
	r.Changes = sequence(merged)
	return r, nil
}

func TestCopiesAndMoves(t *testing.T) {
	const tree = "t/a=1 t/d/b=2 s/a=0"
	for _, r := range []row{
		{name: "a folder", base: tree, send: "cp:t:n", want: "+n +n/a +n/d +n/d/b"},
		{name: "a move", base: tree, send: "mv:t/d:s/d", want: "+s/d +s/d/b -t/d -t/d/b"},
		{name: "into a folder", base: tree, send: "cp:t/d/b:s/", want: "+s/b"},
		{name: "beneath itself", base: tree, send: "cp:t/d:t/d/e", want: "+t/d/e +t/d/e/b"},
		{name: "two folders into one", base: tree, send: "cp:t/d:n cp:s:n cp:s:n", want: "+n +n/a +n/b"},
		{name: "two that disagree", base: tree, send: "cp:t:n cp:s:n", refused: fail.ErrUsage, want: `"n/a"`},
		{name: "over a file", base: tree, send: "cp:t:s", refused: fail.ErrConflict, want: `"s/a"`},
		{name: "over one that was seen", base: tree, send: "cp:t/a:s/a", flags: "base", want: "~s/a"},
		{name: "over one that has changed", base: tree, meanwhile: "s/a=9", send: "cp:t/a:s/a", flags: "base", refused: fail.ErrConflict, want: `"s/a"`},
		{name: "a file over a folder", base: tree, send: "cp:t/a:s", flags: "base", refused: fail.ErrUsage, want: "is a folder"},
		{name: "no source", base: tree, send: "cp:x:n own=1", refused: fail.ErrNotFound, want: `"x"`},
		{name: "a move into itself", base: tree, send: "mv:t:t/d", refused: fail.ErrUsage, want: "itself"},
		{name: "from beyond a symlink", base: tree + " l>t", send: "mv:l/a:n", refused: fail.ErrUsage, want: "real path"},
		{name: "to beyond a symlink", base: tree + " l>s", send: "cp:t/d:l/d", flags: "base", refused: fail.ErrUsage, want: "real path"},
		{name: "a symlink that dangles", base: tree + " t/d/l>../a t/d/k>b", send: "cp:t/d:n", want: "+n +n/b +n/k +n/l [n/l]"},

		{name: "the source changes", base: tree, meanwhile: "t/d/b=3", send: "cp:t:n", refused: fail.ErrConflict, want: `"t/d/b"`},
		{name: "the source goes", base: tree, meanwhile: "-t", send: "cp:t/a:n", refused: fail.ErrConflict, want: `"t/a"`},
		{name: "a named version's goes", base: tree, meanwhile: "-t", send: "old:t/a:n", want: "+n"},
		{name: "the source gains", base: tree, meanwhile: "t/d/c=3", send: "cp:t/d:n", want: "+n +n/b"},
		{name: "a moved one gains", base: tree, meanwhile: "t/d/c=3", send: "mv:t/d:n", flags: "overwrite", refused: fail.ErrConflict, want: `"t/d/c"`},

		{name: "its own index", base: tree, send: "cp:t/a:s/a cp:t/d/b:s/ s/a=0", want: "+s/b"},
		{name: "all but one", base: tree, send: "cp:t:n -n/d", flags: "base delete=n/d", want: "+n +n/a"},
		{name: "in place of a folder", base: tree, send: "cp:t/d:s -s", flags: "base delete=s", want: "-s/a +s/b"},

		{name: "from outside the grant", base: tree, send: "cp:t/a:s/n", flags: "grant=s", want: "+s/n"},
		{name: "a move from there", base: tree, send: "mv:t/a:s/n", flags: "grant=s", refused: control.ErrDenied, want: `"t/a"`},
		{name: "a move to there", base: tree, send: "mv:s/a:t/n", flags: "grant=s", refused: control.ErrDenied, want: `"t/n"`},
		{name: "an older index", base: "t/Release=OLD s/Release=NEW", send: "cp:t:s", flags: "base", refused: errOlderIndex, want: "s/Release"},
		{name: "most of the tree", base: tree, send: "mv:t:n", flags: "guarded", refused: control.ErrMassDelete, want: "4 of the 6"},
	} {
		t.Run(r.name, func(t *testing.T) {
			m := newMemory(t)
			base := m.force(Head{}, r.base)
			head := m.force(base, r.meanwhile)
			request, err := m.copying(base, r.send, r.flags)
			c := New(m, request)
			var result Result
			if err == nil {
				result, err = c.Apply(t.Context(), head, 100)
			}
			if r.meanwhile != "" {
				first, err := c.Apply(t.Context(), base, 100)
				m.check(err)
				_, err = c.Rebase(t.Context(), first, head, 100)
				if _, overlaps := errors.AsType[*manifest.OverlapError](err); overlaps != (r.refused != nil) {
					t.Errorf("carrying it over gave %v", err)
				}
			}
			if r.refused != nil {
				wantRefusal(t, err, r.refused, r.want)
				return
			}
			m.check(err)
			got := m.diff(head.Tree, result.Root.Tree)
			if dangling := result.Notes.Dangling; dangling.Total > 0 {
				got += fmt.Sprint(" ", dangling.Paths)
			}
			if got != r.want {
				t.Errorf("got %q, want %q", got, r.want)
			}
			for change, err := range manifest.Diff(t.Context(), m, head.Tree, result.Root.Tree) {
				if err != nil || (change.New.Kind != manifest.Absent && change.New.Stamp != 100) {
					t.Errorf("%s has the stamp %d: %v", change.Path, change.New.Stamp, err)
				}
			}
		})
	}
}
