package hook

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session"
)

// maxEarlierPins covers 48 hours of an update every three minutes.
const maxEarlierPins = 1000

var (
	errInNoPin = errors.New("no pinned version has the file")
	// errNotLookedUp comes with the pin's list, which is likely to be right.
	errNotLookedUp = errors.New("the file can't be looked up in the signed version")
)

// earlierPins returns the versions that a pin's file has named, newest first.
func earlierPins(file string) (versions []uint64, _ error) {
	err := durable.ReadJSON(file+setup.EarlierPinsSuffix, &versions)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("delete %s, which can't be read: %w", file+setup.EarlierPinsSuffix, err)
	}
	return versions, nil
}

// rememberPins adds to those, newest first. A version of 0 is none.
func rememberPins(file string, newer ...uint64) error {
	versions, err := earlierPins(file)
	if err != nil {
		return err
	}
	versions = slices.Compact(slices.DeleteFunc(slices.Concat(newer, versions), func(version uint64) bool { return version == 0 }))
	text, err := json.Marshal(versions[:min(len(versions), maxEarlierPins)])
	if err != nil {
		return err
	}
	return durable.WriteFile(file+setup.EarlierPinsSuffix, text, 0o644)
}

// movePin saves the list of an update, and remembers its version and the one that the file named.
func movePin(source setup.Source, folder *pin.Folder, file string, list pin.List) error {
	old, err := folder.Read(file)
	if err != nil {
		return err
	}
	if err := pinlist.MakeFolder(file); err != nil {
		return err
	}
	// If the source had another repository before, that one's indexes are about to be replaced.
	dir, own := filepath.Split(file)
	names, _ := fs.Glob(os.DirFS(filepath.Clean(dir)), setup.PinFiles(source.Name)) // fails only for a bad pattern
	for _, name := range names {
		if strings.HasPrefix(name, own) {
			continue
		}
		if err := os.RemoveAll(dir + name); err != nil {
			return err
		}
	}
	if old.Version < list.Version {
		if err := rememberPins(file, list.Version, old.Version); err != nil {
			return err
		}
	}
	return folder.Save(file, list)
}

// A pinSearch finds the version of the index that a tool is installing from. That is older than the pin if an update
// has failed, or has run since the tool read the index. A hash gives it away: of apt's package, or of pacman's database.
type pinSearch struct {
	folder *pin.Folder
	path   string
	// list is of the pin that had the last file, and earlier has the others.
	list    pin.List
	earlier []uint64
	// sessions are by version.
	sessions map[uint64]*session.Session
	// unanswered is why no server answered a lookup. No more are made, or each would wait in turn.
	unanswered error
}

func newPinSearch(folder *pin.Folder, path, file string, list pin.List) (*pinSearch, error) {
	earlier, err := earlierPins(file)
	if err != nil {
		return nil, err
	}
	earlier = slices.DeleteFunc(earlier, func(version uint64) bool { return trust.Epoch(version) != trust.Epoch(list.Version) })
	search := &pinSearch{folder: folder, path: path, list: list, earlier: earlier, sessions: map[uint64]*session.Session{}}
	if list.Unanswered {
		search.unanswered = fail.As(fail.ErrUnavailable, "no server answers")
	}
	return search, nil
}

func (p *pinSearch) close() {
	for _, s := range p.sessions {
		_ = s.Close()
	}
}

// listFor returns the list to fetch a file from. The hash is empty if the index has no SHA-256.
func (p *pinSearch) listFor(ctx context.Context, name, sha256 string) (pin.List, error) {
	found, err := p.has(ctx, p.list.Version, name, sha256)
	if err != nil {
		return p.list, fmt.Errorf("%w: %w", errNotLookedUp, err)
	}
	if found {
		return p.list, nil
	}
	for i, version := range p.earlier {
		found, err := p.has(ctx, version, name, sha256)
		if errors.Is(err, fail.ErrExpired) {
			break
		}
		if err != nil {
			return pin.List{}, err
		}
		if found {
			list, err := p.folder.List(ctx, pin.At(version))
			if err == nil {
				p.list, p.earlier = list, slices.Concat(p.earlier[:i], []uint64{p.list.Version}, p.earlier[i+1:])
			}
			return list, err
		}
	}
	return p.list, errInNoPin
}

// expect looks up, in one exchange, files that listFor is about to be asked for.
func (p *pinSearch) expect(ctx context.Context, names []string) {
	var paths []string
	for _, name := range names {
		paths = append(paths, path.Join(p.path, name))
	}
	s, err := p.session(ctx, p.list.Version, paths...)
	if err == nil {
		err = s.Locate(ctx, paths)
	}
	p.note(err)
}

func (p *pinSearch) note(err error) {
	if errors.Is(err, fail.ErrUnavailable) {
		p.unanswered = err
	}
}

func (p *pinSearch) session(ctx context.Context, version uint64, expected ...string) (*session.Session, error) {
	if p.unanswered != nil {
		return nil, p.unanswered
	}
	if p.sessions[version] == nil {
		s, err := p.folder.Reader.At(ctx, version, expected...)
		if err != nil {
			return nil, err
		}
		p.sessions[version] = s
	}
	return p.sessions[version], nil
}

func (p *pinSearch) has(ctx context.Context, version uint64, name, sha256 string) (_ bool, err error) {
	defer func() { p.note(err) }()
	name = path.Join(p.path, name)
	s, err := p.session(ctx, version, name)
	if err != nil {
		return false, err
	}
	item, err := s.Resolve(ctx, name)
	if isAbsent(err) {
		return false, nil
	}
	return sha256 == "" || item.Sum.String() == sha256, err
}

// open returns a file of the version that had the last one.
func (p *pinSearch) open(ctx context.Context, name string) (treeFile, error) {
	s, err := p.session(ctx, p.list.Version)
	if err != nil {
		return treeFile{}, err
	}
	return openFile(ctx, s, path.Join(p.path, name))
}
