package backup

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/disk"
)

const (
	format = 1

	headName    = "backup.json"
	lockName    = "lock"
	dataDirName = "data"
	// A run writes in a folder that is named after the contents which it began with.
	workPrefix = "partial-"
	// nextName is the new contents, in that folder, from when its files start moving out.
	nextName = "next.json"
)

// head is the one file that is ever replaced.
type head struct {
	Format   int       `json:"format"`
	Contents object.ID `json:"contents"`
	// These are for people and monitors.
	Version uint64    `json:"version"`
	Time    time.Time `json:"time"`
}

// contents is one state of a backup. Its file is named after its hash.
type contents struct {
	// Origin is what the origin had. The store lacks some of it if the run failed.
	Origin control.Inventory `json:"origin"`
	// Earlier has the last copies of the stages and the record whose trees it so lacks.
	Earlier state.Unmirrored `json:"earlier,omitzero"`
	// Pruned stand for the closed volumes of the audit log that are damaged.
	Pruned prunedVolumes `json:"pruned,omitempty"`
	// Version is the newest in the store.
	Version uint64    `json:"version"`
	Time    time.Time `json:"time"`
	// Root is a second copy of that version's signed root, without which no file could be found.
	Root []byte `json:"root,omitempty"`
	// Files gives, for each path in the store, the name of its file in the data folder.
	Files map[string]string `json:"files"`
}

// A folder holds a store as files that never change.
type folder struct {
	dir      string
	id       object.ID // of the contents; zero until a run has ended
	contents contents
}

// Exists reports whether dir holds a backup.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, headName))
	return err == nil
}

// readFolder takes a folder with no head for an empty backup.
func readFolder(dir string) (*folder, error) {
	f := &folder{dir: dir}
	data, err := os.ReadFile(filepath.Join(dir, headName))
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	}
	if err != nil {
		return nil, err
	}
	var h head
	if err := json.Unmarshal(data, &h); err != nil {
		return nil, f.damaged(headName, err)
	}
	if h.Format != format {
		return nil, fmt.Errorf("the backup in %q has format %d, which this release can't read", dir, h.Format)
	}
	err = f.readContents(h.Contents)
	if errors.Is(err, fs.ErrNotExist) && f.readContentsAfter(h.Time) {
		return f, nil
	}
	if err != nil {
		return nil, f.damaged(contentsName(h.Contents), err)
	}
	return f, nil
}

func (f *folder) readContents(id object.ID) error {
	data, err := os.ReadFile(f.dataPath(contentsName(id)))
	if err != nil {
		return err
	}
	if object.Sum(data) != id {
		return errors.New("wrong hash")
	}
	f.id = id
	f.contents, err = parseContents(data)
	return err
}

// readContentsAfter looks for the contents of a later run. A copy has those beside an old head if it was made by comparing sizes.
func (f *folder) readContentsAfter(t time.Time) (found bool) {
	names, _ := fs.Glob(os.DirFS(f.dataPath("")), "*.json") // the pattern is sound
	return slices.ContainsFunc(names, func(name string) bool {
		id, _ := object.ParseID(strings.TrimSuffix(name, ".json")) // or one that names no file
		return f.readContents(id) == nil && f.contents.Time.After(t)
	})
}

func parseContents(data []byte) (c contents, err error) {
	if err := json.Unmarshal(data, &c); err != nil {
		return c, err
	}
	for inStore, name := range c.Files {
		if !filepath.IsLocal(inStore) || !filepath.IsLocal(name) {
			return c, fmt.Errorf("%q leads out of the backup", inStore)
		}
	}
	return c, nil
}

func (f *folder) damaged(name string, cause error) error {
	return fail.As(fail.ErrCorrupt, "the backup in %q is damaged, or was only partly copied: %s: %v; "+
		"no run can repair that file, so copy it again, or back up into a new folder", f.dir, name, cause)
}

// checkPermitted fails if this user may not read one of the files, which the store would take for damage.
func (f *folder) checkPermitted() error {
	for _, name := range f.contents.Files {
		file, err := os.Open(f.dataPath(name))
		if errors.Is(err, fs.ErrPermission) {
			return fmt.Errorf("this user must be able to read all of the backup: %w", err)
		}
		if err == nil {
			file.Close()
		}
	}
	return nil
}

func contentsName(id object.ID) string { return id.String() + ".json" }

func (f *folder) dataPath(name string) string { return filepath.Join(f.dir, dataDirName, name) }

func (f *folder) workDir() string { return filepath.Join(f.dir, workPrefix+f.id.String()[:16]) }

// overlay shows the folder's store at work, which takes all changes to it.
func (f *folder) overlay(work string) disk.Overlay {
	lower := map[string]string{}
	for inStore, name := range f.contents.Files {
		lower[filepath.Join(work, inStore)] = f.dataPath(name)
	}
	return disk.Overlay{FS: store.OS, Lower: lower}
}

// commit makes the store in the work folder, which is closed, the backup's own.
func (f *folder) commit(next contents) error {
	work := f.workDir()
	overlay := f.overlay(work)
	paths, err := store.Files(overlay, work)
	if err != nil {
		return err
	}
	run := strings.ToLower(rand.Text()[:12]) // so that no name ever has two contents
	next.Files = map[string]string{}
	for _, inStore := range paths {
		next.Files[inStore] = f.contents.Files[inStore]
		if upper := filepath.Join(work, inStore); overlay.Resolve(upper) == upper {
			next.Files[inStore] = run + "-" + path.Base(inStore)
		}
	}
	if err := durable.WriteJSON(filepath.Join(work, nextName), next); err != nil {
		return err
	}
	return f.finishCommit()
}

// finishCommit does what is left of a commit, if one has begun. Each step may be repeated.
func (f *folder) finishCommit() error {
	work := f.workDir()
	data, err := os.ReadFile(filepath.Join(work, nextName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	next, err := parseContents(data)
	if err != nil {
		return fmt.Errorf("delete %q, which is damaged: %w", work, err)
	}
	if err := durable.MkdirAll(f.dataPath(""), 0o700); err != nil {
		return err
	}
	for inStore, name := range next.Files {
		if name == f.contents.Files[inStore] {
			continue
		}
		if _, err := os.Stat(f.dataPath(name)); err == nil {
			continue
		}
		if err := os.Rename(filepath.Join(work, inStore), f.dataPath(name)); err != nil {
			return fmt.Errorf("finish the run in %q, or delete that folder: %w", work, err)
		}
	}
	id := object.Sum(data)
	if _, err := os.Stat(f.dataPath(contentsName(id))); err != nil {
		if err := durable.WriteFile(f.dataPath(contentsName(id)), data, 0o600); err != nil {
			return err
		}
	}
	if err := durable.SyncDir(f.dataPath("")); err != nil {
		return err
	}
	if err := durable.WriteJSON(filepath.Join(f.dir, headName), head{format, id, next.Version, next.Time}); err != nil {
		return err
	}
	f.id, f.contents = id, next
	return f.prune()
}

// prune deletes the files that the contents don't name, and the work of earlier runs.
func (f *folder) prune() error {
	named := map[string]bool{contentsName(f.id): true}
	for _, name := range f.contents.Files {
		named[name] = true
	}
	if err := removeIf(f.dataPath(""), func(name string) bool { return !named[name] }); err != nil {
		return err
	}
	return removeIf(f.dir, func(name string) bool { return strings.HasPrefix(name, workPrefix) })
}

func removeIf(dir string, unwanted func(name string) bool) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !unwanted(entry.Name()) {
			continue
		}
		if err := os.RemoveAll(filepath.Join(dir, entry.Name())); err != nil {
			return err
		}
	}
	return durable.SyncDir(dir)
}
