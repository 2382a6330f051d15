package session

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// StateDir returns chosen, or if that is empty $SLIPWAY_STATE, or else the
// folder slipway in the user's XDG state folder.
func StateDir(chosen string) (string, error) {
	if dir := cmp.Or(chosen, os.Getenv("SLIPWAY_STATE")); dir != "" {
		return dir, nil
	}
	if base := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(base) {
		return filepath.Join(base, "slipway"), nil
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return "", fail.As(fail.ErrUsage, "no folder for this client's state (%w): give --state or set SLIPWAY_STATE", err)
	}
	return filepath.Join(home, ".local", "state", "slipway"), nil
}

// state is what a client remembers of one repository, in a folder named for
// its root key:
//
//	roots/N   the highest signed roots seen; see [floor]
//	keys-N    key list N, from 2 on; only the highest is needed
//	mirrors   the newest mirror list
//	takedowns the newest takedown orders
//	latency   how quickly mirrors answered; see package serverset
//	cache-1   pieces of large files; see package diskcache
//
// Processes share the folder without any lock, so one that is suspended holds
// up no other.
type state struct {
	base      string // of all repositories
	dir       string
	everyList bool // see [Options.EveryKeyList]

	mu   sync.Mutex
	keys *trust.Chain
	// unsaved numbers the last of its lists, which the disk has refused.
	unsaved []uint64
}

func openState(chosen string, repo config.Repo, everyList bool) (*state, error) {
	base, err := StateDir(chosen)
	if err != nil {
		return nil, err
	}
	s := &state{base: base, dir: filepath.Join(base, "repos", object.Sum([]byte(repo.Name + "\n" + repo.RootKey)).String()[:32]), everyList: everyList}
	if s.keys, err = repo.Chain(); err != nil {
		return nil, err
	}
	// Only repos is private. The folder above it often holds a package manager's
	// list too, which is read by another user.
	if err := cmp.Or(durable.MkdirAll(base, 0o755), durable.MkdirAll(s.dir, 0o700)); err != nil {
		return nil, fmt.Errorf("client state: %w; give --state or set SLIPWAY_STATE to use another folder", err)
	}
	return s, s.reloadKeys()
}

func (s *state) path(name string) string { return filepath.Join(s.dir, name) }

const keysPrefix = "keys-"

func (s *state) keyPath(seq uint64) string { return s.path(keysPrefix + strconv.FormatUint(seq, 10)) }

func (s *state) chain() *trust.Chain {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.keys
}

// reloadKeys adds the key lists that any process has saved.
func (s *state) reloadKeys() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	seq := s.keys.Seq() + 1
	if !s.everyList {
		newest, err := s.newestSavedKeys()
		if err != nil {
			return err
		}
		seq = max(seq, newest)
	}
	for ; ; seq++ {
		path := s.keyPath(seq)
		note, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		longer, err := s.keys.SkipTo(seq, note)
		if err != nil {
			return fmt.Errorf("%s is damaged; delete it to fetch it again: %w", path, err)
		}
		s.keys = longer
		s.unsaved = nil // it has all their keys
	}
}

func (s *state) newestSavedKeys() (newest uint64, _ error) {
	entries, err := os.ReadDir(s.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	for _, entry := range entries {
		if number, isList := strings.CutPrefix(entry.Name(), keysPrefix); isList {
			seq, _ := strconv.ParseUint(number, 10, 64) // or it is a temporary file
			newest = max(newest, seq)
		}
	}
	return newest, err
}

// addKeyList verifies and saves key list seq, unless the chain has it by now.
func (s *state) addKeyList(seq uint64, note []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seq <= s.keys.Seq() {
		return nil
	}
	longer, err := s.keys.SkipTo(seq, note)
	if err != nil {
		return err
	}
	s.keys = longer
	s.unsaved = append(s.unsaved, seq)
	_ = s.saveKeysLocked() // a takedown under the new key can't wait for the disk
	return nil
}

// saveKeys must succeed before anything is saved that those keys have signed.
func (s *state) saveKeys() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.saveKeysLocked()
}

func (s *state) saveKeysLocked() error {
	for ; len(s.unsaved) > 0; s.unsaved = s.unsaved[1:] {
		seq := s.unsaved[0]
		if err := durable.WriteFile(s.keyPath(seq), s.keys.Note(seq), 0o644); err != nil {
			return err
		}
	}
	return nil
}
