package commit

import (
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

func TestAnAddOnlyKey(t *testing.T) {
	denied := control.ErrDenied
	run(t, []row{
		{name: "adds", base: "d/a=1", send: "d/ d/a=1 d/b=2 e/f=3 l>d", flags: "addonly", want: "+d/b +e +e/f +l"},
		{name: "changes a file", base: "a=1", send: "a=2", flags: "addonly base", refused: denied, want: `change or delete "a"`},
		{name: "repoints a symlink", base: "l>a", send: "l>b", flags: "addonly base", refused: denied, want: `"l"`},
		{name: "overwrites what has just come", meanwhile: "a=1", send: "a=2", flags: "addonly overwrite", refused: denied, want: `"a"`},
		{name: "puts a file over a folder", base: "d/", send: "d=1", flags: "addonly overwrite", refused: denied, want: `"d"`},
		{name: "puts a folder over a file", base: "d=1", send: "d/f=1", flags: "addonly overwrite", refused: denied, want: `"d"`},
		{name: "puts a folder over a symlink", base: "d>x", send: "d/f=1", flags: "addonly overwrite", refused: denied, want: `"d"`},
		{name: "deletes", base: "a=1", send: "-a", flags: "addonly base", refused: denied, want: `"a"`},
		{name: "syncs a file away", base: "a=1 b=1", send: "a=1", flags: "addonly base sync", refused: denied, want: `"b"`},
		{name: "syncs an empty folder away", base: "a=1 d/", send: "a=1", flags: "addonly base sync", refused: denied, want: `"d"`},
		{name: "reverts a deletion", send: "a=1", flags: "addonly undoes=of:1", refused: denied, want: "may not revert"},
		{name: "adds an ignore file", base: "d/a=1", send: "d/.slipwayignore=*.deb", flags: "addonly", refused: denied, want: "bind other publishers"},
	})
	wantRefusal(t, CheckControls(control.Grant{AddOnly: true}, manifest.Change{}), denied, "spread, land or drop")
}
