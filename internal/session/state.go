package session

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/trust"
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
// its root key. Each file is a signed note, replaced atomically:
//
//	floor     the highest root seen, read and written only under floor.lock
//	keys-N    key list N, from 2 on
//	mirrors   the newest mirror list
type state struct {
	dir string

	mu   sync.Mutex
	keys *trust.Chain
}

func openState(chosen string, repo config.Repo) (*state, error) {
	base, err := StateDir(chosen)
	if err != nil {
		return nil, err
	}
	s := &state{dir: filepath.Join(base, "repos", object.Sum([]byte(repo.Name + "\n" + repo.RootKey)).String()[:32])}
	if s.keys, err = repo.Chain(); err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(s.dir, 0o700); err != nil {
		return nil, fmt.Errorf("client state: %w", err)
	}
	return s, s.reloadKeys()
}

func (s *state) path(name string) string { return filepath.Join(s.dir, name) }

func (s *state) keyPath(seq uint64) string { return s.path("keys-" + strconv.FormatUint(seq, 10)) }

func (s *state) chain() *trust.Chain {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.keys
}

// reloadKeys adds the key lists that any process has saved.
func (s *state) reloadKeys() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		path := s.keyPath(s.keys.Seq() + 1)
		note, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		longer, err := s.keys.Extend(note)
		if err != nil {
			return fmt.Errorf("%s is damaged; delete it to fetch it again: %w", path, err)
		}
		s.keys = longer
	}
}

// addKeyList verifies and saves key list seq, unless the chain has it by now.
func (s *state) addKeyList(seq uint64, note []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seq <= s.keys.Seq() {
		return nil
	}
	longer, err := s.keys.Extend(note)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(s.keyPath(seq), longer.Note(seq), 0o644); err != nil {
		return err
	}
	s.keys = longer
	return nil
}

// withFloor runs use on the floor, while no other process can change it.
func (s *state) withFloor(use func(floor trust.SignedRoot) error) error {
	lock := flock.New(s.path("floor.lock"))
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("lock the floor: %w", err)
	}
	defer lock.Close()

	var floor trust.SignedRoot
	note, err := os.ReadFile(s.path("floor"))
	if err == nil {
		floor, err = trust.ParseRoot(note)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("can't read %s, which keeps this client from going back (delete it to start afresh): %w", s.path("floor"), err)
	}
	return use(floor)
}

func (s *state) floor() (floor trust.SignedRoot, err error) {
	err = s.withFloor(func(stored trust.SignedRoot) error {
		floor = stored
		return nil
	})
	return floor, err
}

// raise makes a verified root the floor if it is higher. It returns the floor,
// which is then durable.
func (s *state) raise(root trust.SignedRoot) (floor trust.SignedRoot, err error) {
	err = s.withFloor(func(stored trust.SignedRoot) error {
		switch floor = stored; {
		case root.Version > floor.Version:
			floor = root
			return durable.WriteFile(s.path("floor"), root.Note, 0o644)
		case root.Version == floor.Version && root.Root != floor.Root:
			return fail.As(fail.ErrCorrupt, "two different roots are signed as version %d: %q and %q", root.Version, floor.Note, root.Note)
		}
		// The process that wrote the floor may have died before it synced the name.
		return durable.SyncDir(s.dir)
	})
	return floor, err
}
