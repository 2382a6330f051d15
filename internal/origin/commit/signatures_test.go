package commit

import (
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

const signedIndexes = "repomd.xml=1 repomd.xml.asc=1 Release=1 Release.gpg=1 a.db.tar.gz=1 a.db.tar.gz.sig=1 " +
	"a.db>a.db.tar.gz a.db.sig>a.db.tar.gz.sig notes=1 notes.sig=1"

func TestAnIndexChangesOnlyWithItsSignature(t *testing.T) {
	rows := []row{
		{name: "dnf", send: "repomd.xml=2", refused: fail.ErrConflict, want: `"repomd.xml.asc"`},
		{name: "apt", send: "Release=2 Release.gpg=1", refused: fail.ErrConflict, want: `"Release.gpg"`},
		{name: "pacman", send: "a.db.tar.gz=2", refused: fail.ErrConflict, want: `"a.db.tar.gz.sig"`},
		{name: "repointed", send: "b=2 a.db>b", refused: fail.ErrConflict, want: `"a.db.sig"`},
		{name: "signed again", send: "Release=2 Release.gpg=2", want: "~Release ~Release.gpg"},
		{name: "no longer signed", send: "Release=2 -Release.gpg", want: "~Release -Release.gpg"},
		{name: "no index", send: "notes=2", want: "~notes"},
	}
	for i := range rows {
		rows[i].base, rows[i].flags = signedIndexes, "base"
	}
	run(t, rows)
}

func TestAStagedIndexMayBeSignedLater(t *testing.T) {
	m := newMemory(t)
	preview := m.force(Head{}, signedIndexes)
	preview.Published = preview.Tree
	_, err := New(m, m.request(preview, "Release=2", "base")).Apply(t.Context(), preview, 10)
	m.check(err)
}
