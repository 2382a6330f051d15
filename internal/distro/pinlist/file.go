package pinlist

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
)

// ErrSuperseded says that a list was not written, because another process was
// writing one for another version.
var ErrSuperseded = errors.New("another process is writing a list for another version")

var urlInLine = regexp.MustCompile(`(?i)https?://\S+`)

// Read returns the version that the list in a file names, and its servers. The
// version is 0 if there is no such file or it names none.
//
// A mirror chooses its own address, which may look like a version's. So the
// version is the one that every line names.
func Read(path string) (version uint64, servers []string, err error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, nil, err
	}
	urls := urlInLine.FindAllString(string(text), -1)
	if len(urls) == 0 {
		return 0, nil, nil
	}
	for _, version := range versionsIn(urls[len(urls)-1]) {
		servers = nil
		for _, url := range urls {
			if server := ServerOf(url, version); !slices.Contains(servers, server) { // a Metalink repeats some
				servers = append(servers, server)
			}
		}
		if !slices.Contains(servers, "") {
			return version, servers, nil
		}
	}
	return 0, nil, nil
}

// ServerOf returns the server of a URL in a version, or "" if it names no such version.
func ServerOf(url string, version uint64) string {
	if server, _, ok := strings.Cut(url+"/", fmt.Sprintf("/v/%d/", version)); ok {
		return server
	}
	return ""
}

// NamesVersion reports whether a server's address could pass for a version's.
func NamesVersion(server string) bool { return len(versionsIn(server)) > 0 }

// versionsIn returns each N for which a URL's path has v/N.
func versionsIn(url string) (versions []uint64) {
	const schemeAndHost = 3
	names := strings.Split(url, "/")
	for i := schemeAndHost; i+1 < len(names); i++ {
		if version, err := strconv.ParseUint(names[i+1], 10, 64); err == nil && names[i] == "v" {
			versions = append(versions, version)
		}
	}
	return versions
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
// check is called last, and can still stop it.
//
// It takes no lock, which a suspended process could hold for ever. Instead each
// writer makes a draft, deletes the drafts of other versions, reads the list, and
// then renames its draft. Of two writers, the one that made its draft later either
// deletes the other's or reads what that became.
func Raise(path, text string, version uint64, check func() error) error {
	dir := filepath.Dir(path)
	prefix := "." + filepath.Base(path) + ".draft-"
	draft, err := durable.WriteTemp(dir, fmt.Sprint(prefix, version, "-*"), []byte(text), 0o644)
	if err != nil {
		return err
	}
	defer os.Remove(draft)
	if err := deleteOtherDrafts(dir, prefix, version); err != nil {
		return err
	}
	listed, _, err := Read(path)
	if err != nil {
		return err
	}
	if err := check(); err != nil {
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

func deleteOtherDrafts(dir, prefix string, version uint64) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		rest, isDraft := strings.CutPrefix(entry.Name(), prefix)
		number, _, _ := strings.Cut(rest, "-")
		drafted, _ := strconv.ParseUint(number, 10, 64)
		if !isDraft || drafted == version {
			continue
		}
		if err := os.Remove(filepath.Join(dir, entry.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
