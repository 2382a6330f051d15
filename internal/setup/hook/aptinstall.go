package hook

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/pinlist"
	"github.com/harborline/slipway/internal/session"
	"github.com/harborline/slipway/internal/setup"
	"github.com/harborline/slipway/internal/setup/pin"
	"github.com/harborline/slipway/internal/trust"
)

// maxEarlierPins covers 48 hours of an update every three minutes.
const maxEarlierPins = 1000

// earlierPins returns the versions that a pin's file has named before, newest first.
func earlierPins(file string) (versions []uint64, _ error) {
	err := durable.ReadJSON(file+setup.EarlierPinsSuffix, &versions)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("delete %s, which can't be read: %w", file+setup.EarlierPinsSuffix, err)
	}
	return versions, nil
}

func addEarlierPin(file string, version uint64) error {
	versions, err := earlierPins(file)
	if err != nil {
		return err
	}
	versions = slices.Compact(slices.Insert(versions, 0, version))
	text, err := json.Marshal(versions[:min(len(versions), maxEarlierPins)])
	if err != nil {
		return err
	}
	return durable.WriteFile(file+setup.EarlierPinsSuffix, text, 0o644)
}

// An aptInstall finds the version of the index that apt is installing from. That is older than the
// pin if an update has failed, or has run since apt read the index. apt's requests give it away by their hashes.
type aptInstall struct {
	folder *pin.Folder
	path   string
	// list is of the pin that had the last file, and earlier has the others.
	list    pin.List
	earlier []uint64
	// sessions are by version.
	sessions map[uint64]*session.Session
	// unanswered means that a lookup has failed. apt is then left to try, since it is more patient.
	unanswered bool
}

func newAptInstall(folder *pin.Folder, path, file string, list pin.List) (*aptInstall, error) {
	earlier, err := earlierPins(file)
	if err != nil {
		return nil, err
	}
	earlier = slices.DeleteFunc(earlier, func(version uint64) bool { return trust.Epoch(version) != trust.Epoch(list.Version) })
	return &aptInstall{folder: folder, path: path, list: list, earlier: earlier, sessions: map[uint64]*session.Session{}}, nil
}

func (a *aptInstall) close() {
	for _, s := range a.sessions {
		_ = s.Close()
	}
}

// listFor returns the list to fetch a file from. The hash is empty if the index has no SHA-256.
func (a *aptInstall) listFor(ctx context.Context, name, sha256 string) (pin.List, error) {
	if a.unanswered {
		return a.list, nil
	}
	found, err := a.has(ctx, a.list.Version, name, sha256)
	a.unanswered = errors.Is(err, fail.ErrUnavailable)
	if lacks := err == nil && !found; !lacks {
		return a.list, nil
	}
	for i, version := range a.earlier {
		found, err := a.has(ctx, version, name, sha256)
		if errors.Is(err, fail.ErrExpired) {
			break
		}
		if err != nil {
			return pin.List{}, err
		}
		if found {
			list, err := a.folder.List(ctx, pin.At(version))
			if err == nil {
				a.list, a.earlier = list, slices.Concat(a.earlier[:i], []uint64{a.list.Version}, a.earlier[i+1:])
			}
			return list, err
		}
	}
	return pin.List{}, fail.As(fail.ErrExpired, "version %d lacks this file as the package index has it, so the index has expired or is wrong; run: %s",
		a.list.Version, pinlist.Apt.UpdateCommand())
}

func (a *aptInstall) has(ctx context.Context, version uint64, name, sha256 string) (bool, error) {
	name = path.Join(a.path, name)
	if a.sessions[version] == nil {
		s, err := a.folder.Reader.At(ctx, version, name)
		if err != nil {
			return false, err
		}
		a.sessions[version] = s
	}
	item, err := a.sessions[version].Resolve(ctx, name)
	if _, absent := errors.AsType[*manifest.NoPathError](err); absent {
		return false, nil
	}
	return sha256 == "" || item.Sum.String() == sha256, err
}
