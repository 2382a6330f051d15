package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// Chain returns the key lists.
func (s *State) Chain() *trust.Chain { return s.chain }

// Signer returns the online key, once the state is founded.
func (s *State) Signer() trust.Signer { return s.signer }

// Founded reports whether the state holds an online key.
func (s *State) Founded() bool { return s.Secret != "" }

// keysPage is about how many bytes of key lists make one reply. Each list repeats the keys
// before it, so the chain grows with the square of its length.
const keysPage = 4 << 20

// Keys returns what a rotation starts from.
func (s *State) Keys(q control.KeysQuery) control.Keys {
	keys := control.Keys{Head: s.Head().Version}
	size := 0
	for seq := min(q.After, s.chain.Seq()) + 1; seq <= s.chain.Seq(); seq++ {
		if q.After > 0 && size > keysPage {
			keys.More = true
			break
		}
		keys.Lists = append(keys.Lists, s.chain.Note(seq))
		size += len(s.chain.Note(seq))
	}
	return keys
}

// Lists returns a chain's signed key lists, in order.
func Lists(chain *trust.Chain) (lists [][]byte) {
	for seq := range chain.Seq() {
		lists = append(lists, chain.Note(seq+1))
	}
	return lists
}

// Extend adds to chain those of lists, which are in order, that it lacks.
func Extend(chain *trust.Chain, lists [][]byte) (_ *trust.Chain, err error) {
	for _, list := range lists {
		if !holds(chain, list) {
			if chain, err = chain.Extend(list); err != nil {
				return nil, err
			}
		}
	}
	return chain, nil
}

func holds(chain *trust.Chain, list []byte) bool {
	return slices.ContainsFunc(Lists(chain), func(held []byte) bool { return bytes.Equal(held, list) })
}

func signerFor(chain *trust.Chain, secret string) (trust.Signer, error) {
	signer, err := trust.NewSigner(secret)
	if err != nil {
		return signer, err
	}
	if signer.Public() != chain.Latest().Current().Key {
		return signer, fail.As(fail.ErrUsage, "the online key is not the one that key list %d names", chain.Seq())
	}
	return signer, nil
}

func (s *State) adopt(chain *trust.Chain, secret string) error {
	signer, err := signerFor(chain, secret)
	if err != nil {
		return err
	}
	s.chain = chain
	s.signer = signer
	s.Secret, s.KeyHolders = secret, nil
	s.ListDate = time.Time{} // so a new key clears the effect of a clock that was fast
	return s.signOrders(s.takedowns.Orders)
}

func (s *State) setCluster(next checkpoint.Cluster) {
	if s.AtVersion9() {
		s.KeyHolders = s.KeyHoldersAmong(next.Removed)
	}
	s.Cluster = next
}

// KeyHoldersAmong returns the addresses of the former members whose disks have the online key. The checkpoint may still list them.
func (s *State) KeyHoldersAmong(former []uint64) []string {
	holders := slices.Clone(s.KeyHolders)
	for _, m := range s.Cluster.Members {
		if slices.Contains(former, m.ID) {
			holders = append(holders, m.Address)
		}
	}
	return holders
}

func (s *State) found(secret string) error {
	if s.Founded() {
		return nil
	}
	return s.adopt(s.chain, secret)
}

// rotate closes the old key at the head, in the same step that retires it.
func (s *State) rotate(by credential.Identity, r control.Rotation) error {
	if _, err := s.Authorize(by, control.MayAdminister); err != nil {
		return err
	}
	if holds(s.chain, r.List) {
		return nil
	}
	head := s.Head().Version
	if r.Head != head {
		return fail.As(control.ErrHeadMoved, "the head is now %d, not %d", head, r.Head)
	}
	chain, err := s.chain.Extend(r.List)
	if err != nil {
		return err
	}
	if next := chain.Latest(); next.ID() != s.chain.Latest().Rotate(next.Current().Key, head).ID() {
		return fail.As(fail.ErrUsage, "the key list does not close the old key at version %d", head)
	}
	if r.OnlyCurrent && s.AtVersion9() && s.Late.KeySeq != 0 {
		s.Late.Below = cmp.Or(s.Late.Below, s.chain.Seq())
	} else {
		s.Late = late{}
	}
	return s.adopt(chain, r.Secret)
}

// Lacks reports whether note is a validly signed root that is not part of this
// history: one above the head, or another with a retained version's number.
func (s *State) Lacks(note []byte) (trust.SignedRoot, bool) {
	if len(note) == 0 || slices.ContainsFunc(s.roots[max(0, len(s.roots)-16):], func(r trust.SignedRoot) bool { return bytes.Equal(r.Note, note) }) {
		return trust.SignedRoot{}, false // the usual case, with no signature to check
	}
	theirs, err := s.chain.OpenRoot(note)
	if err != nil {
		return theirs, false
	}
	own, retained := s.Root(theirs.Version)
	return theirs, theirs.Version > s.Head().Version || (retained && own.ID() != theirs.ID())
}

// haltFormat is all that a state keeps of the root that halted it, as in release 0.4.0.
const haltFormat = "publishing has stopped: the origin was shown a signed version %d that it lacks (its head is %d), " +
	"so it has lost data or its key is in other hands; run slipway recover"

// LacksCheckpoint reports whether note is a checkpoint that the current key signed, and that is not part of this history.
func (s *State) LacksCheckpoint(note []byte) (trust.SignedCheckpoint, bool) {
	if len(note) == 0 || bytes.Equal(note, s.checkpoint.Signed().Note) {
		return trust.SignedCheckpoint{}, false // the usual case, with no signature to check
	}
	theirs, err := s.chain.OpenCheckpoint(note)
	if err != nil {
		return theirs, false
	}
	relation := checkpoint.Compare(s.checkpoint, checkpoint.PositionOf(theirs.Checkpoint))
	return theirs, relation == checkpoint.Ahead || relation == checkpoint.Forked
}

func (s *State) witness(note []byte) {
	if s.Halt != "" {
		return
	}
	if theirs, lacks := s.Lacks(note); lacks {
		s.Halt = fmt.Sprintf(haltFormat, theirs.Version, s.Head().Version)
	}
	if theirs, lacks := s.LacksCheckpoint(note); lacks {
		s.HaltedAt = checkpoint.PositionOf(theirs.Checkpoint)
		s.Halt = fmt.Sprintf("publishing has stopped: the origin was shown a signed checkpoint %d that it lacks, "+
			"so it has lost data or its key is in other hands; run slipway recover", theirs.Seq)
	}
}

// HaltedBy returns the version whose root stopped publishing, or 0.
func (s *State) HaltedBy() (version uint64) {
	_, _ = fmt.Sscanf(s.Halt, haltFormat, &version, new(uint64))
	return version
}
