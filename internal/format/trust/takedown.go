package trust

import (
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	// MaxTakedownsNote bounds the note, in bytes. It has room for about 20,000 orders, once they are [Takedowns.Fitted].
	MaxTakedownsNote = 4 << 20
	// MaxReason bounds an order's reason, in bytes.
	MaxReason = 1024
)

// An Order withdraws one file's bytes, under every name and from every version.
type Order struct {
	ID     uint64    `json:"id"`     // from 1 up
	File   object.ID `json:"sha256"` // of the whole file
	Reason string    `json:"reason"`
	// Stamp is the newest version's or prepared stage's, when the order was given. Entries up to it
	// have lost their content, unless it is restored. A later one was published after a lift.
	Stamp int64 `json:"stamp"`
	// Lifted means that the bytes may be published again.
	Lifted bool `json:"lifted"`
	// Objects are what the file's entries point to: File itself, or a chunk list.
	// There are none if the whole file is also a part of another.
	Objects []object.ID `json:"objects,omitempty"`
	// Versions are those that added the file, whose patches may hold its bytes, and the newest when the order was given.
	Versions []uint64 `json:"versions,omitempty"`
}

// Restored reports whether the order has been lifted, and the origin has had the file since. Old entries may then get their content back.
func (o Order) Restored() bool {
	return o.Lifted && (len(o.Objects) == 0 || slices.Contains(o.Versions, 0))
}

// AsRestored marks a lifted order so. The mark is a version 0, which earlier releases can read, and pass over.
func (o Order) AsRestored() Order {
	if !o.Restored() {
		o.Versions = slices.Concat([]uint64{0}, o.Versions)
	}
	return o
}

// Unconfirmed reports whether the order is in force on the word of a retired key alone. It then erases nothing.
func (o Order) Unconfirmed() bool {
	return !o.Lifted && len(o.Objects) == 0 && slices.Contains(o.Versions, 0)
}

// AsUnconfirmed marks an order in force so. The mark is signed with it, and so outlasts rotations and recoveries.
func (o Order) AsUnconfirmed() Order {
	o.Objects = nil
	o.Versions = slices.Concat([]uint64{0}, o.Versions)
	return o
}

// Err is what a reader of the file is told.
func (o Order) Err() error {
	if o.Lifted {
		return fail.As(fail.ErrTakenDown, "erased by takedown %d, and not published again since that was lifted: %q", o.ID, o.Reason)
	}
	return fail.As(fail.ErrTakenDown, "taken down by order %d: %q", o.ID, o.Reason)
}

// Takedowns is every order that was ever given, oldest first.
type Takedowns struct {
	Repository string
	// Serial rises with each change. See [TakedownSerial].
	Serial uint64
	Orders []Order
}

// TakedownSerial numbers a note after the key list that it is signed under, and
// then the changes so far. So a new key's note replaces any that an old key signed.
func TakedownSerial(keySeq uint64, changes uint32) uint64 { return keySeq<<32 | uint64(changes) }

// Latest returns the last order that names a file.
func (t Takedowns) Latest(file object.ID) (Order, bool) {
	for i := len(t.Orders) - 1; i >= 0; i-- {
		if t.Orders[i].File == file {
			return t.Orders[i], true
		}
	}
	return Order{}, false
}

// Check refuses a file against which an order is in force.
func (t Takedowns) Check(file object.ID) error {
	order, found := t.Latest(file)
	if found && !order.Lifted {
		return order.Err()
	}
	return nil
}

// Explain returns the reason why an entry could not be read, if an order erased
// its content, and otherwise cause.
func (t Takedowns) Explain(file object.ID, stamp int64, cause error) error {
	order, found := t.Latest(file)
	if found && stamp <= order.Stamp {
		return order.Err()
	}
	return cause
}

// InForce reports whether any order has not been lifted.
func (t Takedowns) InForce() bool {
	return slices.ContainsFunc(t.Orders, func(o Order) bool { return !o.Lifted })
}

// CoversPatch reports whether a version's patch may hold erased bytes. Any patch up to an order's
// last version may: a mirror keeps versions that the origin could not search, as they had expired or were given up.
func (t Takedowns) CoversPatch(version uint64) bool {
	return slices.ContainsFunc(t.Orders, func(o Order) bool {
		return len(o.Versions) > 0 && version <= slices.Max(o.Versions)
	})
}

// shortReason stands for the reason of an order that has made room for later ones.
const shortReason = "see the audit log"

// Fitted returns orders that would overfill a note with the reasons of the oldest cut, first of those that are lifted.
// They also keep only the versions that matter. It makes room for some more, so that this is seldom needed.
func (t Takedowns) Fitted() Takedowns {
	const signatureRoom, spare = 1 << 10, MaxTakedownsNote / 16
	excess := len(encode(&t)) + signatureRoom - MaxTakedownsNote
	if excess <= 0 {
		return t
	}
	t.Orders = slices.Clone(t.Orders)
	sizeOf := func(o Order) int { return len(encode(&Takedowns{Orders: []Order{o}})) }
	for _, lifted := range []bool{true, false} {
		for i, order := range t.Orders[:len(t.Orders)-1] {
			if order.Lifted != lifted || excess+spare <= 0 {
				continue
			}
			short := order
			if len(order.Reason) > len(shortReason) {
				short.Reason = shortReason
			}
			last := slices.Max(slices.Concat([]uint64{0}, order.Versions))
			short.Versions = slices.DeleteFunc(slices.Clone(order.Versions), func(v uint64) bool { return v != 0 && v != last })
			t.Orders[i], excess = short, excess-sizeOf(order)+sizeOf(short)
		}
	}
	return t
}

// Validate reports why the note could not be signed.
func (t Takedowns) Validate() error {
	for i, order := range t.Orders {
		if order.ID != uint64(i)+1 {
			return fmt.Errorf("order %d is out of sequence", order.ID)
		}
		if order.Reason == "" {
			return errors.New("a takedown needs a reason")
		}
		if err := checkLength("the reason", order.Reason, MaxReason); err != nil {
			return err
		}
	}
	return checkLength("the repository's name", t.Repository, MaxName)
}

func (*Takedowns) kind() kind { return kind{"takedowns", MaxTakedownsNote} }

func (t *Takedowns) fields(c *codec) {
	c.line("repository", &t.Repository)
	c.line("serial", &t.Serial)
	for i := 0; ; i++ {
		if c.reading && c.err == nil && c.next("order") {
			t.Orders = append(t.Orders, Order{})
		}
		if i == len(t.Orders) {
			return
		}
		o := &t.Orders[i]
		c.line("order", &o.ID, &o.File, &o.Stamp, &o.Lifted, &o.Reason)
		lines(c, "object", &o.Objects, func(id *object.ID) []any { return []any{id} })
		lines(c, "version", &o.Versions, func(version *uint64) []any { return []any{version} })
	}
}

// SignedTakedowns is Takedowns with its note. The zero value has no orders.
type SignedTakedowns struct {
	Takedowns
	Note []byte
}

// SignTakedowns signs the orders. Only the current online key's signature counts.
func (s Signer) SignTakedowns(t Takedowns) (SignedTakedowns, error) {
	note, err := s.sign(&t)
	return SignedTakedowns{t, note}, err
}

// OpenTakedowns verifies the orders under the current key.
func (c *Chain) OpenTakedowns(signed []byte) (SignedTakedowns, error) {
	var t Takedowns
	kept, err := c.openOnline(signed, &t, &t.Repository, c.isCurrent)
	if err != nil {
		return SignedTakedowns{}, err
	}
	if t.Serial>>32 != c.Seq() {
		return SignedTakedowns{}, corrupt("takedowns note has the serial of another key list")
	}
	return SignedTakedowns{t, kept}, nil
}

// ParseTakedowns reads a note that was verified before it was stored. An empty one has no orders.
func ParseTakedowns(note []byte) (SignedTakedowns, error) {
	if len(note) == 0 {
		return SignedTakedowns{}, nil
	}
	signed := SignedTakedowns{Note: note}
	if _, err := parse(note, &signed.Takedowns, nil); err != nil {
		return SignedTakedowns{}, err
	}
	return signed, nil
}
