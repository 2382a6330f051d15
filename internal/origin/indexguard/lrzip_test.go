package indexguard

import (
	"os"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// The databases name gone-1-any.pkg.tar.zst, or can't be read.
func TestADatabaseInLrzipNamesNoMissingPackage(t *testing.T) {
	for file, want := range map[string]string{"core.db.tar.lrz": "gone-1-any.pkg.tar.zst", "zpaq.db.tar.lrz": "can't be read"} {
		m, database := newMemory(), testrepo.Must(os.ReadFile("testdata/"+file))
		head := m.set(t, object.ID{}, "os/other-1-any.pkg.tar.zst", m.file("1"))
		if err := m.check(t, New(""), head, m.set(t, head, "os/core.db", m.file(string(database)))); !isFault(t, err) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", file, err)
		}
	}
}
