package indexguard

import (
	"errors"
	"os"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// The database names gone-1-any.pkg.tar.zst.
func TestKnownADatabaseInLrzipNamesNoMissingPackage(t *testing.T) {
	m, database := newMemory(), testrepo.Must(os.ReadFile("testdata/core.db.tar.lrz"))
	head := m.set(t, object.ID{}, "os/other-1-any.pkg.tar.zst", m.file("1"))
	var fault error
	if !isFault(t, m.check(t, New(""), head, m.set(t, head, "os/core.db", m.file(string(database))))) {
		fault = errors.New("it landed")
	}
	testbug.Known(t, "pacman-database-in-a-rare-compression-is-unread", fault)
}
