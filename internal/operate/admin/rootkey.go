package admin

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A RootKey is the offline key. A file beside it remembers the key lists that it
// has put into force, so that a recovery from a disk that missed some of them
// neither forks the chain nor reuses a range.
type RootKey struct {
	trust.Signer
	ListsFile string
}

type listsFile struct {
	Format int `json:"format"`
	plan.Remembered
}

const (
	listsSuffix = ".lists"
	listsFormat = 1
)

// LoadRootKey reads a repository's root key.
func LoadRootKey(file string, repo config.Repo) (RootKey, error) {
	signer, err := credential.LoadSigner(file)
	if err := errors.Join(err, config.CheckIsFile(file)); err != nil {
		return RootKey{}, err
	}
	if signer.Public() != repo.RootKey {
		return RootKey{}, fail.As(control.ErrDenied, "%s is not the root key of the repository %q", file, repo.Name)
	}
	return RootKey{signer, longestLists(file)}, nil
}

// longestLists returns the file that has remembered the most, or one that can't be read and so may have.
func longestLists(keyFile string) string {
	longest := noteFile(keyFile, listsSuffix)
	most := 0
	for _, name := range existingNotes(keyFile, listsSuffix) {
		file, err := RootKey{ListsFile: name}.Remembered()
		if err != nil {
			return name
		}
		if len(file.Lists) > most {
			longest = name
			most = len(file.Lists)
		}
	}
	return longest
}

// Remembered returns the lists that are noted beside the key, if any.
func (k RootKey) Remembered() (plan.Remembered, error) {
	file := listsFile{Remembered: plan.Remembered{File: k.ListsFile}}
	err := durable.ReadJSON(k.ListsFile, &file)
	if errors.Is(err, fs.ErrNotExist) {
		return file.Remembered, nil
	}
	if err != nil {
		return file.Remembered, fmt.Errorf("%s: %w", k.ListsFile, err)
	}
	if file.Format != listsFormat {
		return file.Remembered, fmt.Errorf("%s: unknown format %d", k.ListsFile, file.Format)
	}
	return file.Remembered, nil
}

// Rekey signs a recovery's key lists, and returns the new online key's secret. It saves nothing.
func (k RootKey) Rekey(r plan.Rekey) (chain *trust.Chain, secret string, err error) {
	for chain = r.Chain; !r.Suffices(chain.Latest()); {
		current := chain.Latest()
		chain, secret, err = k.appendKeyList(chain, func(key string) trust.KeyList { return r.Next(current, key) })
		if err != nil {
			return nil, "", err
		}
	}
	return chain, secret, nil
}

// appendKeyList extends chain with a list, made by next, that names a new online key.
func (k RootKey) appendKeyList(chain *trust.Chain, next func(key string) trust.KeyList) (_ *trust.Chain, secret string, err error) {
	secret, online, err := newSigner(fmt.Sprintf("%s-online-%d", chain.Repository(), chain.Seq()+1))
	if err != nil {
		return nil, "", err
	}
	list, err := k.SignKeyList(next(online.Public()))
	if err != nil {
		return nil, "", err
	}
	chain, err = chain.Extend(list)
	return chain, secret, err
}

func (k RootKey) saveLists(chain *trust.Chain, unconfirmed []byte) error {
	return durable.WriteJSON(config.LinkTarget(k.ListsFile), listsFile{listsFormat, plan.Remembered{Lists: state.Lists(chain), Unconfirmed: unconfirmed}})
}

// RememberRecovery notes a recovery's lists. It leaves a rotation noted as unconfirmed, in case the recovery is abandoned.
func (k RootKey) RememberRecovery(chain *trust.Chain) error {
	remembered, err := k.Remembered()
	if err != nil {
		return err
	}
	return k.saveLists(chain, remembered.Unconfirmed)
}
