package workcopy

import (
	"errors"
	"io"
	"os"
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
)

func TestAFolderIsClosedIfItsOwnerMayDoMoreThanOthers(t *testing.T) {
	// Programs that write tars give a folder 0644 or 0 unless told otherwise.
	for p, closed := range map[Permissions]bool{0o700: true, 0o2770: true, 0o711: true, 0o754: true, 0o755: false, 0o705: false, 0o644: false, 0: false} {
		if p.Closed() != closed {
			t.Errorf("%o is closed: %v", p, !closed)
		}
	}
}

func TestNothingInAClosedFolderIsUploaded(t *testing.T) {
	c := open(t, "staged/deep/f")
	check(t, errors.Join(os.Chmod(".", 0o755), os.Chmod("staged", 0o750)))
	upload := func(path string, content io.Reader, sink manifest.Sink) (manifest.Entry, error) {
		t.Errorf("%s was read", path)
		return manifest.StreamFile(content, sink)
	}
	for _, listed := range [][]string{nil, {"staged/deep/f"}, {"staged/deep"}} {
		if _, err := scan(t, c, Scan{Build: upload}, listed...); !errors.Is(err, ErrSecret) {
			t.Errorf("with the list %q: %v", listed, err)
		}
	}
}
