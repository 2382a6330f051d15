package trust

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/mod/sumdb/note"

	"github.com/harborline/slipway/internal/format/object"
)

// EpochSize is the most versions that one online key may sign. Because every
// range ends, a stolen key cannot push clients' floors out of recovery's reach.
const EpochSize = 1_000_000_000

// Epoch returns how many recoveries came before a version.
func Epoch(version uint64) uint64 { return (max(version, 1) - 1) / EpochSize }

// IsRecovery reports whether a version is the one that a recovery made.
func IsRecovery(version uint64) bool { return version > 1 && version%EpochSize == 1 }

// KeyList names every online key that the repository has had, oldest first.
// The last is current and the others are retired.
type KeyList struct {
	Repository string
	Seq        uint64    // counts from 1
	Previous   object.ID // the ID of list Seq-1; zero for the first
	Keys       []OnlineKey
}

// OnlineKey is a public key and the versions that it may sign, inclusive. A key
// that was retired unused has Last = First-1.
type OnlineKey struct {
	Key         string
	First, Last uint64
}

// FirstKeyList starts a repository's chain with one online key.
func FirstKeyList(repository, key string) KeyList {
	return KeyList{Repository: repository, Seq: 1, Keys: []OnlineKey{{key, 1, EpochSize}}}
}

// Rotate returns the next list, in which the current key ends at version head
// and key takes over the rest of its range.
func (l KeyList) Rotate(key string, head uint64) KeyList {
	current := l.Current()
	return l.succeed(head, OnlineKey{key, max(head+1, current.First), current.Last})
}

// Recover returns the next list, in which the current key ends at version head
// and key starts above every number that an earlier key could have signed.
func (l KeyList) Recover(key string, head uint64) KeyList {
	end := l.Current().Last
	return l.succeed(head, OnlineKey{key, end + 1, end + EpochSize})
}

// UpTo returns the list with no retired key reaching above version last.
func (l KeyList) UpTo(last uint64) KeyList {
	l.Keys = slices.Clone(l.Keys)
	for i, key := range l.Keys[:len(l.Keys)-1] {
		l.Keys[i].Last = min(key.Last, max(last, key.First-1))
	}
	return l
}

func (l KeyList) succeed(head uint64, key OnlineKey) KeyList {
	keys := slices.Clone(l.Keys)
	retired := &keys[len(keys)-1]
	retired.Last = min(retired.Last, max(head, retired.First-1))
	return KeyList{Repository: l.Repository, Seq: l.Seq + 1, Previous: l.ID(), Keys: append(keys, key)}
}

// Current returns the key that signs new roots, heartbeats and mirror lists.
func (l KeyList) Current() OnlineKey { return l.Keys[len(l.Keys)-1] }

// Before returns the highest number below version that some key may have
// signed, or 0. After a recovery that is far below it.
func (l KeyList) Before(version uint64) uint64 {
	for _, k := range slices.Backward(l.Keys) {
		if k.First < version && k.First <= k.Last {
			return min(k.Last, version-1)
		}
	}
	return 0
}

// ID identifies the list, whoever signed it.
func (l KeyList) ID() object.ID { return object.Sum([]byte(encode(&l))) }

// Validate reports why the list could not be signed.
func (l KeyList) Validate() error {
	if l.Seq == 0 || len(l.Keys) == 0 {
		return errors.New("a key list needs a number and a key")
	}
	var used uint64
	seen := map[uint32]bool{}
	for i, k := range l.Keys {
		verifier, err := note.NewVerifier(k.Key)
		switch {
		case err != nil:
			return fmt.Errorf("key %d: %w", i+1, err)
		case seen[verifier.KeyHash()]:
			return fmt.Errorf("key %d is listed twice", i+1)
		case k.First <= used:
			return fmt.Errorf("key %d starts at version %d, which is not above %d", i+1, k.First, used)
		case k.Last < k.First-1 || k.Last-(k.First-1) > EpochSize || k.Last > math.MaxInt64:
			return fmt.Errorf("key %d has the impossible range %d to %d", i+1, k.First, k.Last)
		}
		seen[verifier.KeyHash()] = true
		used = k.Last
	}
	if current := l.Current(); current.Last < current.First {
		return errors.New("the current key may sign no version")
	}
	return checkLength("the repository's name", l.Repository, MaxName)
}

// follows reports why l cannot come after previous, which is the zero KeyList at the start of a chain.
// Two chains that have forked differ in a key, so that shows even if lists between are left out.
func (l KeyList) follows(previous KeyList) error {
	if l.Seq <= previous.Seq {
		return fmt.Errorf("list %d is newer", previous.Seq)
	}
	var parent object.ID
	if previous.Seq > 0 {
		parent = previous.ID()
	}
	if l.Seq == previous.Seq+1 && l.Previous != parent {
		return errors.New("it continues a different chain")
	}
	if uint64(len(l.Keys)) != l.Seq {
		return errors.New("it must add exactly one key")
	}
	for i, was := range previous.Keys {
		if now := l.Keys[i]; now.Key != was.Key || now.First != was.First || now.Last > was.Last {
			return fmt.Errorf("it replaces key %d or widens its range", i+1)
		}
		if l.Current().Last < was.Last {
			return errors.New("its new key ends below an earlier one")
		}
	}
	return nil
}

func (*KeyList) kind() kind { return kind{"keys", MaxKeyListNote} }

func (l *KeyList) fields(c *codec) {
	c.line("repository", &l.Repository)
	c.line("sequence", &l.Seq)
	c.line("previous", &l.Previous)
	lines(c, "key", &l.Keys, func(k *OnlineKey) []any { return []any{&k.Key, &k.First, &k.Last} })
}
