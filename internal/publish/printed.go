package publish

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// A publish with nothing to change prints the head's number, which a script may take for its own and revert.
// So the state folder has an empty file printed/REPOSITORY/VERSION.SOURCE.HOW for each of the last numbers that were printed.

const (
	maxPrinted = 1000

	printedAsMade      = ".made"
	printedAsUnchanged = ".unchanged"
)

func (p *Publisher) printedDir() string {
	return filepath.Join(p.StateDir, "printed", workcopy.ShortHash(p.Repo.RootKey))
}

func printedPrefix(version uint64) string { return fmt.Sprintf("%020d.", version) }

// notePrinted comes before an outcome is reported.
func (p *Publisher) notePrinted(outcome control.Outcome, publisher string) error {
	if outcome.Staged != nil {
		return nil
	}
	dir := p.printedDir()
	how := printedAsUnchanged
	if outcome.Made && !trust.IsRecovery(outcome.Version) {
		how = printedAsMade
	}
	source := workcopy.ShortHash(fmt.Sprintf("%q %q %q", publisher, p.Request.Scope, p.treeName))
	if p.reversal != nil {
		source = p.revertSource()
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, printedPrefix(outcome.Version)+source+how), nil, 0o600); err != nil {
		return err
	}
	notes, err := os.ReadDir(dir)
	for _, old := range notes[:max(0, len(notes)-maxPrinted)] {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, old.Name())))
	}
	return err
}

func (p *Publisher) revertSource() string { return workcopy.ShortHash("revert " + p.revertKey) }

// revertedBefore reports whether this state folder has seen the same revert through, so that to ask again is no retry.
func (p *Publisher) revertedBefore() bool {
	notes, _ := fs.Glob(os.DirFS(p.printedDir()), "*."+p.revertSource()+printedAsMade) // the pattern is sound
	return len(notes) > 0
}

// refuseRevertingOthers refuses a version whose number was printed for a source that didn't make it.
func (p *Publisher) refuseRevertingOthers(version uint64) error {
	notes, err := fs.Glob(os.DirFS(p.printedDir()), printedPrefix(version)+"*")
	if err != nil {
		return err
	}
	for _, note := range notes {
		if stem, unchanged := strings.CutSuffix(note, printedAsUnchanged); unchanged && !slices.Contains(notes, stem+printedAsMade) {
			return fail.As(workcopy.ErrRefused, "conflict: nothing was published, because %d was printed by a publish with nothing to change, and is somebody else's version; "+
				`check "slipway log", and to revert it all the same give --allow-undo`, version)
		}
	}
	return nil
}
