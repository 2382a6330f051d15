package pinlist

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/fail"
)

// ErrSuperseded says that a list was not written, because another process was
// writing one for a higher version.
var ErrSuperseded = errors.New("another process is writing a list for a higher version")

var versionInURL = regexp.MustCompile(`/v/(\d+)[/\s]`)

// Version returns the version that the list in a file names, or 0 if there is no
// such file or it names none.
func Version(path string) (uint64, error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	match := versionInURL.FindSubmatch(text)
	if match == nil {
		return 0, nil
	}
	return strconv.ParseUint(string(match[1]), 10, 64)
}

// MakeFolder makes the folders above a list, such that every user can enter them
// whatever the umask. Package managers download as a user with no privileges.
func MakeFolder(path string) error {
	dir := filepath.Dir(path)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := MakeFolder(dir); err != nil {
		return err
	}
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return os.Chmod(dir, 0o755)
}

// Raise replaces a list atomically and durably, but never with a lower version.
// The caller must have made version the client's floor, and checkHighest must fail
// if the floor has risen since.
//
// It takes no lock, which a suspended process could hold for ever. Instead each
// writer makes a draft, deletes the drafts of lower versions, checks the floor, and
// then renames its draft. Take two writers, Low and High. If Low checks the floor
// after High raised it, Low gives up. If before, then Low's draft exists by the
// time High looks, so Low has either finished or lost its draft.
func Raise(path, text string, version uint64, checkHighest func() error) error {
	dir := filepath.Dir(path)
	prefix := "." + filepath.Base(path) + ".draft-"
	draft, err := durable.WriteTemp(dir, fmt.Sprint(prefix, version, "-*"), []byte(text), 0o644)
	if err != nil {
		return err
	}
	defer os.Remove(draft)
	if err := deleteDraftsBelow(dir, prefix, version); err != nil {
		return err
	}
	listed, err := Version(path)
	if err != nil {
		return err
	}
	if err := checkHighest(); err != nil {
		return err
	}
	if listed > version { // it was written with another state folder
		return fail.As(fail.ErrUnavailable, "it names version %d, and the newest on offer is %d; to go back, delete it", listed, version)
	}
	err = os.Rename(draft, path)
	if errors.Is(err, fs.ErrNotExist) {
		return ErrSuperseded
	}
	if err != nil {
		return err
	}
	return durable.SyncDir(dir)
}

func deleteDraftsBelow(dir, prefix string, version uint64) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		rest, isDraft := strings.CutPrefix(entry.Name(), prefix)
		number, _, _ := strings.Cut(rest, "-")
		drafted, _ := strconv.ParseUint(number, 10, 64)
		if !isDraft || drafted >= version {
			continue
		}
		if err := os.Remove(filepath.Join(dir, entry.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
