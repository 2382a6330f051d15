package export

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"reflect"
	"time"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// stateFormat 1 had no checksum.
const stateFormat = 2

var errDamaged = errors.New("the export's records are damaged")

// state is what an export remembers besides the log, and the names of its trees.
type state struct {
	Format  int    `json:"format"`
	RootKey string `json:"root_key"`
	Prefix  []byte `json:"prefix"`

	Head   head   `json:"head"`
	Served served `json:"served"`
	// Retired is the machine's uptime when each tree was first seen out of service.
	Retired map[string]time.Duration `json:"retired"`
	// Sound means that the work tree's files are durable, and right as of that
	// entry of the log. It is 0 while the tree is being written, and so after a crash.
	Sound uint64 `json:"sound"`
	// Fetching is the last version that files were fetched for.
	Fetching uint64 `json:"fetching,omitempty"`

	Orders obeyed `json:"orders"`

	// Checksum is the hash of the rest, as JSON. So a new field must be left out while it is empty.
	Checksum object.ID `json:"checksum,omitzero"`
}

func (s state) checksum() object.ID {
	s.Checksum = object.ID{}
	data, _ := json.Marshal(s) // fails only for a type that it can't write
	return object.Sum(data)
}

// head is what the log adds up to.
type head struct {
	Seq     uint64    `json:"seq"` // the log's last entry; a later file is left from a crash
	Version uint64    `json:"version"`
	Tree    object.ID `json:"tree,omitzero"` // the prefix's
	Stamp   int64     `json:"stamp"`
	Exclude [][]byte  `json:"exclude"`
	// Needed is the last entry that changed more than folders' times.
	Needed uint64 `json:"needed"`
	// Compared is the last entry that came from comparing everything, and so may add files of any age.
	Compared uint64 `json:"compared"`
	// Ahead says that a recovery has left some file with a later time than the version's, which its next change must pass.
	Ahead bool `json:"ahead,omitempty"`
	// KeepsLostFound is false until the first comparison of a log from 0.6.0, which left a published lost+found out.
	KeepsLostFound bool `json:"keeps_lost_found,omitempty"`
	// Links is the last entry that changed a symlink, or 0; see [changeLog.links].
	Links uint64 `json:"links,omitempty"`
}

// served is the newest version that a tree is known to equal. That is above the
// one in its name once a version has changed only what the export leaves out.
type served struct {
	Tree    string `json:"tree"`
	Version uint64 `json:"version"`
}

// load reads the state and the trees' names. Each attempt begins with it, since a
// write that failed may have reached the disk.
func (e *Export) load() (err error) {
	if e.trees, err = e.listTrees(); err != nil {
		return err
	}
	e.state = state{}
	err = durable.ReadJSON(e.path(privateName, "state"), &e.state)
	if errors.Is(err, fs.ErrNotExist) && len(e.trees) == 0 {
		e.state.Format = stateFormat
	} else if err != nil {
		return readFailure(err)
	} else if e.state.Format != 1 && e.state.Format <= stateFormat && e.state.Checksum != e.state.checksum() {
		return damaged(errors.New("the state has the wrong checksum"))
	}
	if e.state.Format > stateFormat {
		return fail.As(fail.ErrUsage, "%s was made by a later release", e.opts.Dir)
	}
	if len(e.trees) > 0 && e.trees[len(e.trees)-1].seq > e.state.Head.Seq {
		return damaged(errors.New("a tree is newer than the export's state"))
	}
	rootKey := e.opts.Session.Repo.RootKey
	prefix := e.opts.Prefix
	if e.state.Head.Seq == 0 { // nothing binds it yet
		if e.state.RootKey != rootKey {
			e.state = state{Format: stateFormat, RootKey: rootKey}
		}
		e.state.Prefix = nil
		if prefix != nil {
			e.state.Prefix = []byte(*prefix)
		}
	}
	if e.state.RootKey != rootKey {
		return fail.As(fail.ErrUsage, "%s is an export of another repository", e.opts.Dir)
	}
	if prefix != nil && *prefix != string(e.state.Prefix) {
		return fail.As(fail.ErrUsage, "%s is an export of %q; use another folder for another prefix", e.opts.Dir, "/"+string(e.state.Prefix))
	}
	return nil
}

func damaged(cause error) error {
	return fmt.Errorf("%w (%w); start a new export that adopts the tree in service", errDamaged, cause)
}

// readFailure calls a record damaged if it is missing or can't be decoded. A system call that failed may work next time.
func readFailure(err error) error {
	if _, system := errors.AsType[*fs.PathError](err); system && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return damaged(err)
}

// change saves an edit of the state, if it makes any difference.
func (e *Export) change(edit func(*state)) error {
	next := e.state
	next.Retired = maps.Clone(next.Retired)
	edit(&next)
	if reflect.DeepEqual(next, e.state) {
		return nil
	}
	next.Format = stateFormat
	next.Checksum = next.checksum()
	data, err := json.Marshal(next)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(e.path(privateName, "state"), data, 0o644); err != nil {
		return err
	}
	e.state = next
	return nil
}

// removeIfPresent is os.Remove for a file that may be absent.
func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
