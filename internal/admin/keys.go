package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

// A rootKey is the offline key. A file beside it remembers the key lists that it
// has put into force, so that a recovery from a disk that missed some of them
// neither forks the chain nor reuses a range.
type rootKey struct {
	trust.Signer
	listsFile string
}

type listsFile struct {
	Format int      `json:"format"`
	Lists  [][]byte `json:"lists"`
}

const listsFormat = 1

func loadRootKey(file string, repo config.Repo) (rootKey, error) {
	signer, err := credential.LoadSigner(file)
	if err == nil && signer.Public() != repo.RootKey {
		err = fail.As(control.ErrDenied, "%s is not the root key of the repository %q", file, repo.Name)
	}
	return rootKey{signer, file + ".lists"}, err
}

// appendKeyList extends chain with a list, made by next, that names a new online key.
func (k rootKey) appendKeyList(chain *trust.Chain, next func(key string) trust.KeyList) (_ *trust.Chain, secret string, err error) {
	secret, online, err := newSigner(fmt.Sprintf("%s-online-%d", chain.Repository(), chain.Seq()+1))
	if err != nil {
		return nil, "", err
	}
	list, err := k.SignKeyList(next(online.Public()))
	if err == nil {
		chain, err = chain.Extend(list)
	}
	return chain, secret, err
}

func (k rootKey) saveLists(chain *trust.Chain) error {
	return durable.WriteJSON(k.listsFile, listsFile{listsFormat, state.Lists(chain)})
}

// loadLists extends chain with the lists that were remembered.
func (k rootKey) loadLists(chain *trust.Chain) (*trust.Chain, error) {
	var file listsFile
	err := durable.ReadJSON(k.listsFile, &file)
	if errors.Is(err, fs.ErrNotExist) {
		return chain, nil
	}
	if err == nil && file.Format != listsFormat {
		err = fmt.Errorf("unknown format %d", file.Format)
	}
	if err == nil {
		chain, err = state.Extend(chain, file.Lists)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", k.listsFile, err)
	}
	return chain, nil
}

// Rotate replaces the online key, and returns the new key list. The old key is
// closed at the head, in the step that retires it.
func (a *Admin) Rotate(ctx context.Context, rootKeyFile string) (trust.KeyList, error) {
	root, err := loadRootKey(rootKeyFile, a.repo)
	if err != nil {
		return trust.KeyList{}, err
	}
	for {
		chain, err := a.rotateOnce(ctx, root)
		if errors.Is(err, control.ErrHeadMoved) {
			continue
		}
		if err != nil {
			return trust.KeyList{}, err
		}
		if err := root.saveLists(chain); err != nil {
			return trust.KeyList{}, fmt.Errorf("the key was replaced, but that could not be noted beside the root key: %w", err)
		}
		return chain.Latest(), nil
	}
}

func (a *Admin) rotateOnce(ctx context.Context, root rootKey) (*trust.Chain, error) {
	chain, err := a.repo.Chain()
	if err != nil {
		return nil, err
	}
	keys, err := control.ReadKeys.Do(ctx, a.origin, control.None{})
	if err != nil {
		return nil, err
	}
	if chain, err = state.Extend(chain, keys.Lists); err != nil {
		return nil, err
	}
	if known, err := root.loadLists(chain); err != nil {
		return nil, err
	} else if known.Seq() > chain.Seq() {
		return nil, fmt.Errorf("the origin lacks key list %d, so it has lost data or been replaced: run slipway recover", known.Seq())
	}
	current := chain.Latest()
	chain, secret, err := root.appendKeyList(chain, func(key string) trust.KeyList { return current.Rotate(key, keys.Head) })
	if err == nil {
		_, err = control.Rotate.Do(ctx, a.origin, control.Rotation{List: chain.Note(chain.Seq()), Secret: secret, Head: keys.Head})
	}
	return chain, err
}
