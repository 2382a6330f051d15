package commit

import (
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
)

func TestANameStandsForOneChange(t *testing.T) {
	hash := strings.Repeat("0123abcd", 4)
	for _, c := range []struct {
		name, base, first, undoes, since, again, flags string
		refusal                                        string
	}{
		{name: "the same", first: "index=1 pool/a=1", again: "index=1 pool/ pool/a=1"},
		{name: "other bytes", first: "index=1 pool/a=1", again: "index=2 pool/a=2"},
		{name: "also where the first changed none", base: "b=1", first: "a=1 b=1", again: "a=2 b=2"},
		{name: "fewer paths", first: "a=1 b=1", again: "a=2"},
		{name: "none", first: "a=1"},
		{name: "more paths", first: "d/a=1", again: "d/a=1 d/b=1"},
		{name: "a folder's deletion, and more", base: "d/e/x=", first: "-d", again: "-d z="},
		{name: "a sync that deleted", base: "a=1 old=", first: "-old b=1", again: "a=2 b=2", flags: "sync"},
		{name: "an index's parts have new names", first: "repomd=1 a" + hash + "=1", again: "repomd=2 b" + hash + "=2"},
		{name: "its version has expired", base: "b=1", first: "a=1 b=1", since: "-a -b", again: "a=1 b=1"},
		{name: "it had nothing to change", base: "a=1", first: "a=1", again: "a=2"},
		{name: "the same revert", first: "a=1", undoes: "of 5", flags: "undoes=of:5"},
		{name: "a revert of the head", first: "a=1", undoes: "of 5", flags: "undoes=of:7"},
		{name: "nothing after a revert", first: "a=1", undoes: "of 5"},

		{name: "another prefix", first: "amd64/z=", again: "arm64/z=", refusal: `"arm64/z"`},
		{name: "one index, another package", first: "index=1 pool/a=", again: "index=2 pool/b=", refusal: `"pool/b"`},
		{name: "after expiry too", first: "index=1 pool/a=", since: "x=", again: "index=2 pool/b=", refusal: `"pool/b"`},
		{name: "another file's edit", base: "a= b=", first: "a=2", again: "b=2", refusal: `"b"`},
		{name: "another deletion", base: "a= b=", first: "-a", again: "-b", refusal: `"b"`},
		{name: "another sync", first: "a=", again: "b=", flags: "sync", refusal: `"b"`},
		{name: "a sync that only deletes", base: "p/a= q/a=", first: "-p/a", again: "q/", flags: "sync prefix=q", refusal: `nothing in "q"`},
		{name: "a sync that would delete its file", first: "a= b=", again: "a=", flags: "sync", refusal: `has "b"`},
		{name: "a revert of another folder", first: "p/a=1", undoes: "of 5", flags: "undoes=of:5 prefix=q", refusal: `nothing in "q"`},
		{name: "only hashed names", first: "a" + hash + "=", again: "b" + hash + "=", refusal: `"b0123`},
		{name: "after nothing to change", base: "a=", first: "a=", again: "b=", refusal: `"b"`},
		{name: "another revert", first: "a=1", undoes: "of 5", flags: "undoes=of:9", refusal: "is a revert of 5"},
		{name: "a revert with its publish's name", first: "a=1", flags: "undoes=of:7", refusal: "is no revert"},
		{name: "a publish with a revert's name", first: "a=1", undoes: "of 5", again: "a=2", refusal: "is a revert of 5"},
	} {
		t.Run(c.name, func(t *testing.T) {
			m := newMemory(t)
			base := m.force(Head{}, c.base)
			landed := m.force(base, c.first)
			err := New(m, m.request(base, c.again, c.flags)).CheckRepeat(t.Context(), Earlier{
				Version: 7, Made: landed.Tree != base.Tree, Undoes: c.undoes, Tree: m.force(landed, c.since).Tree, Expired: c.since != "",
				Paths: func(yield func(control.Path, error) bool) {
					for word := range strings.FieldsSeq(m.diff(base.Tree, landed.Tree)) {
						if !yield(control.Path(word[1:]), nil) {
							return
						}
					}
				},
			})
			if c.refusal == "" {
				m.check(err)
			} else {
				wantRefusal(t, err, fail.ErrUsage, c.refusal)
			}
		})
	}
}
