package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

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
	// Unconfirmed is the next list, if a rotation sent it and has had no answer.
	Unconfirmed []byte `json:"unconfirmed,omitempty"`
}

const (
	listsSuffix = ".lists"
	listsFormat = 1
)

// recoveryRoom is the part of a key list, in bytes, that rotations may not use: about 70 keys.
const recoveryRoom = 8 << 10

func loadRootKey(file string, repo config.Repo) (rootKey, error) {
	signer, err := credential.LoadSigner(file)
	if err == nil && signer.Public() != repo.RootKey {
		err = fail.As(control.ErrDenied, "%s is not the root key of the repository %q", file, repo.Name)
	}
	return rootKey{signer, longestLists(file)}, err
}

// longestLists returns the file that has remembered the most, or one that can't be read and so may have.
func longestLists(keyFile string) string {
	longest := noteFile(keyFile, listsSuffix)
	most := 0
	for _, name := range existingNotes(keyFile, listsSuffix) {
		file, err := rootKey{listsFile: name}.readLists()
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

func (k rootKey) saveLists(chain *trust.Chain, unconfirmed []byte) error {
	return durable.WriteJSON(config.LinkTarget(k.listsFile), listsFile{listsFormat, state.Lists(chain), unconfirmed})
}

// saveRecovery leaves a rotation noted as unconfirmed, in case the recovery is abandoned.
func (k rootKey) saveRecovery(chain *trust.Chain) error {
	file, err := k.readLists()
	if err != nil {
		return err
	}
	return k.saveLists(chain, file.Unconfirmed)
}

func (k rootKey) readLists() (file listsFile, _ error) {
	err := durable.ReadJSON(k.listsFile, &file)
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	}
	if err == nil && file.Format != listsFormat {
		err = fmt.Errorf("unknown format %d", file.Format)
	}
	return file, err
}

// withUnconfirmed extends chain by the rotations that may be in force: those at the end of a log, and one
// that got no answer. To leave one out could fork the chain. It is not in force if another list
// has its place, or if the old key went on to sign the newest version that is known under chain.
func (k rootKey) withUnconfirmed(chain *trust.Chain, inLog [][]byte, newestUnder func(*trust.Chain) uint64) (*trust.Chain, error) {
	file, err := k.readLists()
	for _, note := range append(slices.Clip(inLog), file.Unconfirmed) {
		longer, notNext := chain.Extend(note)
		if notNext == nil && newestUnder(chain) < longer.Latest().Current().First {
			chain = longer
		}
	}
	return chain, err
}

// extendTo extends chain to a key list that was found by itself, if there is one.
// A list of another chain matters only if this chain's next recovery would use its numbers.
func (k rootKey) extendTo(chain *trust.Chain, note []byte) (*trust.Chain, error) {
	if len(note) == 0 {
		return chain, nil
	}
	last, err := chain.OpenKeyList(note)
	if err != nil {
		return nil, err
	}
	// After --up-to, a list no longer determines all those before it. But the remembered ones may be of another chain.
	starts := []*trust.Chain{chain}
	if remembered, err := k.loadLists(chain, 0); err == nil {
		if seq := min(remembered.Seq(), last.Seq-1); seq > chain.Seq() {
			starts = []*trust.Chain{remembered.Through(seq), chain}
		}
	}
	for _, start := range starts {
		if longer, err := k.signUpTo(start, last, note); err == nil {
			return longer, nil
		}
	}
	if last.Epoch() <= chain.Latest().Epoch() {
		return chain, nil
	}
	return nil, fmt.Errorf("its key list %d is a recovery's, and doesn't continue those of the servers and this disk", last.Seq)
}

// signUpTo extends chain to the list last, which was read from note. The lists between are
// signed again: that gives the same bytes, which the hashes up to the last one confirm.
func (k rootKey) signUpTo(chain *trust.Chain, last trust.KeyList, note []byte) (*trust.Chain, error) {
	for len(chain.Latest().Keys)+1 < len(last.Keys) {
		between, err := k.SignKeyList(chain.Latest().Toward(last))
		if err != nil {
			return nil, err
		}
		if chain, err = chain.Extend(between); err != nil {
			return nil, err
		}
	}
	return chain.Extend(note)
}

// loadLists extends chain with the lists that were remembered, short of list
// abandon unless that is 0.
func (k rootKey) loadLists(chain *trust.Chain, abandon uint64) (*trust.Chain, error) {
	file, err := k.readLists()
	if err == nil && abandon > 0 && abandon <= uint64(len(file.Lists)) {
		err = checkUnused(chain, file.Lists[abandon-1:])
		file.Lists = file.Lists[:abandon-1]
		if last := len(file.Lists) - 1; last >= 0 && bytes.Equal(file.Lists[last], file.Unconfirmed) {
			file.Lists = file.Lists[:last] // the recovery only took that rotation to be in force
		}
	}
	if err == nil {
		chain, err = state.Extend(chain, file.Lists)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", k.listsFile, err)
	}
	return chain, nil
}

// checkUnused refuses to forget a list that has been in force: one in chain, or a rotation's.
func checkUnused(chain *trust.Chain, notes [][]byte) error {
	for _, note := range notes {
		list, err := chain.OpenKeyList(note)
		if err != nil {
			return err
		}
		if bytes.Equal(chain.Note(list.Seq), note) {
			return fail.As(fail.ErrUsage, "key list %d can't be abandoned, since a server, this data folder, repo.toml or the state folder has it", list.Seq)
		}
		if !isRecovery(list.Keys, list.Seq) {
			return fail.As(fail.ErrUsage, "key list %d can't be abandoned, since a rotation put it into force", list.Seq)
		}
	}
	return nil
}

// isRecovery reports whether list seq, which added the seq'th of the keys, opened a fresh range.
func isRecovery(keys []trust.OnlineKey, seq uint64) bool {
	return seq > 1 && trust.Epoch(keys[seq-1].First) > trust.Epoch(keys[seq-2].First)
}

// Rotate replaces the online key, and returns the new key list. The old key is
// closed at the head, in the step that retires it.
func (a *Admin) Rotate(ctx context.Context, rootKeyFile string) (trust.KeyList, error) {
	return a.RotateAbandoning(ctx, rootKeyFile, 0)
}

// RotateAbandoning is Rotate that forgets the key lists from number abandon on,
// which recoveries made whose nodes were never started.
func (a *Admin) RotateAbandoning(ctx context.Context, rootKeyFile string, abandon uint64) (trust.KeyList, error) {
	root, err := loadRootKey(rootKeyFile, a.repo)
	if err != nil {
		return trust.KeyList{}, err
	}
	if err := a.fenceOldCluster(ctx); err != nil {
		return trust.KeyList{}, err
	}
	var saved Saved
	if a.ReadState != nil { // before the head is read, which it could otherwise overtake
		if saved, err = a.ReadState(a.repo); err != nil {
			return trust.KeyList{}, fmt.Errorf("the state folder may have seen a version that the origin lacks: %w; mend it, or name another with --state", err)
		}
	}
	// The new secret goes to the leader, so a removed node must not pass for that.
	release, err := a.origin.ConfirmLeader(ctx)
	if err != nil {
		return trust.KeyList{}, err
	}
	defer release()
	// A halted origin has been shown a version that the rotation would put beyond recovery.
	if _, err := control.Begin.Do(ctx, a.origin, control.None{}); err != nil {
		return trust.KeyList{}, err
	}
	if err := a.refuseIfOrdersLost(ctx); err != nil {
		return trust.KeyList{}, err
	}
	for {
		chain, err := a.rotateOnce(ctx, root, abandon, saved)
		if errors.Is(err, control.ErrHeadMoved) {
			continue
		}
		if err != nil {
			return trust.KeyList{}, err
		}
		if err := root.saveLists(chain, nil); err != nil {
			return trust.KeyList{}, fmt.Errorf("the key was replaced, but that could not be noted beside the root key: %w", err)
		}
		return chain.Latest(), nil
	}
}

// readChain returns the origin's key lists and its head, which stands still for a moment.
func (a *Admin) readChain(ctx context.Context) (_ *trust.Chain, head uint64, _ error) {
	chain, err := a.repo.Chain()
	if err != nil {
		return nil, 0, err
	}
	keys := control.Keys{More: true}
	for keys.More {
		if keys, err = control.ReadKeys.Do(ctx, a.origin, control.KeysQuery{After: chain.Seq()}); err != nil {
			return nil, 0, err
		}
		if chain, err = state.Extend(chain, keys.Lists); err != nil {
			return nil, 0, err
		}
	}
	return chain, keys.Head, nil
}

func (a *Admin) rotateOnce(ctx context.Context, root rootKey, abandon uint64, saved Saved) (*trust.Chain, error) {
	chain, head, err := a.readChain(ctx)
	if err != nil {
		return nil, err
	}
	if len(chain.Note(chain.Seq())) > trust.MaxKeyListNote-recoveryRoom {
		return nil, fmt.Errorf("key list %d is nearly as long as readers accept, and the rest is kept for recoveries", chain.Seq())
	}
	known, err := root.loadLists(chain, abandon)
	if err != nil {
		return nil, err
	}
	if next := chain.Seq() + 1; next <= known.Seq() && isRecovery(known.Latest().Keys, next) {
		return nil, fmt.Errorf("the origin lacks key list %d, which a recovery made: if its node was never started, "+
			"add --abandon-list %[1]d; otherwise this is not the recovered origin, or it has lost data and needs slipway recover", next)
	} else if next <= known.Seq() {
		return nil, fmt.Errorf("the origin lacks key list %d, so it has lost data or been replaced: run slipway recover", known.Seq())
	}
	if err := refuseIfBehind(chain, head, saved); err != nil {
		return nil, err
	}
	current := chain.Latest()
	chain, secret, err := root.appendKeyList(chain, func(key string) trust.KeyList { return current.Rotate(key, head) })
	if err == nil {
		err = root.saveLists(known, chain.Note(chain.Seq()))
	}
	if err == nil {
		_, err = control.Rotate.Do(ctx, a.origin, control.Rotation{List: chain.Note(chain.Seq()), Secret: secret, Head: head})
	}
	return chain, err
}

// refuseIfBehind fails if the state folder has seen more than the origin has. No
// recovery can keep a version above the one at which a rotation has closed its key.
func refuseIfBehind(chain *trust.Chain, head uint64, saved Saved) error {
	if list, err := chain.OpenKeyList(saved.KeyList); err == nil && list.Seq > chain.Seq() {
		return fmt.Errorf("the state folder has key list %d, which the origin lacks, so it has lost data or been replaced: run slipway recover", list.Seq)
	}
	if root, err := chain.OpenRoot(saved.Root); err == nil && root.Version > head {
		return fmt.Errorf("the state folder has seen version %d, and the origin's head is %d, so it has lost data or its key is in other hands: "+
			"run slipway recover, which replaces the key too, with --up-to %[2]d if a thief signed that version", root.Version, head)
	}
	return nil
}
