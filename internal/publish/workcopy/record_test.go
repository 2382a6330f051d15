package workcopy

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/slipway/internal/protocol/control"
)

// restarted is the disk as the next process finds it, with no lock held.
type restarted struct{ vfs.FS }

func (restarted) Lock(name string) (io.Closer, error) { return vfs.NewMem().Lock(filepath.Base(name)) }

func TestAFullDiskFailsTheUpdateAndTheNextRunFinishesIt(t *testing.T) {
	defer func(fs vfs.FS) { recordFS = fs }(recordFS)
	for _, file := range []string{".sst", "MANIFEST", ".dbtmp"} {
		t.Run(file, func(t *testing.T) {
			recordFS = restarted{vfs.Default}
			c := open(t, "a")
			commit(t, c, nil, "+a")
			write(t, "b")
			edits, err := scan(t, c, Scan{})
			check(t, err)
			check(t, c.Sending(control.Ticket{ID: "id", Version: 1}, edits, false))

			recordFS = errorfs.Wrap(recordFS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpCreate && strings.Contains(filepath.Base(op.Path), file) {
					return syscall.ENOSPC
				}
				return nil
			}))
			if err := c.Landed(edits); err == nil || !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
				t.Fatalf("got %v, want a full disk", err)
			}
			recordFS = restarted{vfs.Default}
			check(t, c.Resume(t.Context(), func(context.Context, string, string) (control.Outcome, bool, error) {
				return control.Outcome{}, true, nil
			}))
			commit(t, c, nil)
		})
	}
}

func TestADamagedRecordIsAnError(t *testing.T) {
	c := open(t, "a")
	commit(t, c, nil, "+a")
	tables, _ := filepath.Glob(c.file(recordName + "/*.sst"))
	table, err := os.ReadFile(tables[0])
	check(t, err)
	table[0] ^= 1
	check(t, os.WriteFile(tables[0], table, 0o600))
	if _, err := scan(t, c, Scan{}); err == nil || !strings.Contains(err.Error(), "the working copy's record") {
		t.Errorf("got %v", err)
	}
}
